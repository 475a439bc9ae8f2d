package dev.weir.tools.verify.truth;

import com.dynatrace.hash4j.hashing.Hashing;
import java.util.HashMap;
import java.util.Map;

/**
 * How often each value came, which gives a percentile or a distinct count with no sketch.
 *
 * @param counts a text is known by 64 bits of another hash than the engine's
 */
record ExactValues(Map<Long, Long> counts) {

  static ExactValues none() {
    return new ExactValues(new HashMap<>());
  }

  void add(Object value, long times) {
    long key = value instanceof Long n ? n : Hashing.xxh3_64().hashCharsToLong(value.toString());
    counts.merge(key, times, Long::sum);
  }

  void absorb(ExactValues other) {
    other.counts.forEach(this::add);
  }

  /** As Flink's PERCENTILE. There must be a value. */
  double percentile(double fraction) {
    long[] sorted = counts.keySet().stream().mapToLong(value -> value).sorted().toArray();
    long events = counts.values().stream().mapToLong(count -> count).sum();
    double position = fraction * (double) (events - 1);
    double before = nth(sorted, (long) position);
    return before + position % 1 * (nth(sorted, (long) Math.ceil(position)) - before);
  }

  private double nth(long[] sorted, long position) {
    int index = 0;
    for (long passed = counts.get(sorted[0]); passed <= position; ) {
      passed += counts.get(sorted[++index]);
    }
    return (double) sorted[index];
  }
}
