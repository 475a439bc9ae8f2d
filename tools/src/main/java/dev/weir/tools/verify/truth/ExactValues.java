package dev.weir.tools.verify.truth;

import com.dynatrace.hash4j.hashing.Hashing;
import com.fasterxml.jackson.annotation.JsonCreator;
import com.fasterxml.jackson.annotation.JsonValue;
import java.util.Arrays;
import java.util.stream.IntStream;

/**
 * Every value that came, which gives a percentile or a distinct count with no sketch. A text is
 * known by 64 bits of another hash than the engine's. Reading sorts them in place, so it is for one
 * thread at a time.
 */
final class ExactValues {
  private long[] values;
  private int size;
  private boolean isSorted;

  @JsonCreator(mode = JsonCreator.Mode.DELEGATING)
  ExactValues(long[] values) {
    this.values = values;
    size = values.length;
  }

  static ExactValues none() {
    return new ExactValues(new long[0]);
  }

  @JsonValue
  long[] sorted() {
    sort();
    return Arrays.copyOf(values, size);
  }

  private void sort() {
    if (!isSorted) {
      Arrays.sort(values, 0, size);
      isSorted = true;
    }
  }

  void add(Object value, long times) {
    long key = value instanceof Long n ? n : Hashing.xxh3_64().hashCharsToLong(value.toString());
    int from = extend(Math.toIntExact(times));
    Arrays.fill(values, from, size, key);
  }

  void absorb(ExactValues other) {
    int from = extend(other.size);
    System.arraycopy(other.values, 0, values, from, size - from);
  }

  /** Gives the place of the first new value. */
  private int extend(int more) {
    isSorted = false;
    size = Math.addExact(size, more);
    if (size > values.length) {
      values = Arrays.copyOf(values, Math.max(size, values.length + values.length / 2));
    }
    return size - more;
  }

  long distinct() {
    sort();
    return IntStream.range(0, size).filter(i -> i == 0 || values[i] != values[i - 1]).count();
  }

  /** As Flink's PERCENTILE. There must be a value. */
  double percentile(double fraction) {
    sort();
    double position = fraction * (size - 1);
    double before = (double) values[(int) position];
    return before + position % 1 * ((double) values[(int) Math.ceil(position)] - before);
  }
}
