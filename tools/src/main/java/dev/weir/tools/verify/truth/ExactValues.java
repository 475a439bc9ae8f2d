package dev.weir.tools.verify.truth;

import com.dynatrace.hash4j.hashing.Hashing;
import com.fasterxml.jackson.annotation.JsonCreator;
import com.fasterxml.jackson.annotation.JsonValue;
import java.util.Arrays;
import java.util.stream.IntStream;

/**
 * Every value that came, which gives a percentile or a distinct count with no sketch. A text is
 * known by 64 bits of another hash than the engine's.
 */
final class ExactValues {
  private long[] values;
  private int size;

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
    long[] sorted = Arrays.copyOf(values, size);
    Arrays.sort(sorted);
    return sorted;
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
    size = Math.addExact(size, more);
    if (size > values.length) {
      values = Arrays.copyOf(values, Math.max(size, values.length + values.length / 2));
    }
    return size - more;
  }

  long distinct() {
    long[] sorted = sorted();
    return IntStream.range(0, size).filter(i -> i == 0 || sorted[i] != sorted[i - 1]).count();
  }

  /** As Flink's PERCENTILE. There must be a value. */
  double percentile(double fraction) {
    long[] sorted = sorted();
    double position = fraction * (size - 1);
    double before = (double) sorted[(int) position];
    return before + position % 1 * ((double) sorted[(int) Math.ceil(position)] - before);
  }
}
