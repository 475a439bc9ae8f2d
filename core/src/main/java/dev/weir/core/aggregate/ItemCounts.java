package dev.weir.core.aggregate;

import dev.weir.core.job.Aggregate;
import java.math.BigDecimal;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.stream.LongStream;

/** How often each of a group's items came, which gives exactly what a sketch estimates. */
final class ItemCounts {
  private final Map<Long, Long> counts = new HashMap<>();

  void add(long item, long times) {
    counts.merge(item, times, Long::sum);
  }

  void addAll(ItemCounts other) {
    other.counts.forEach(this::add);
  }

  /** In whole units. */
  Optional<BigDecimal> valueOf(Aggregate aggregate) {
    if (aggregate.kind() == Aggregate.Kind.DISTINCT) {
      return Optional.of(BigDecimal.valueOf(counts.size()));
    }
    return counts.isEmpty() ? Optional.empty() : Optional.of(percentile(aggregate.fraction()));
  }

  private BigDecimal percentile(double fraction) {
    long[] items = counts.keySet().stream().mapToLong(Long::longValue).sorted().toArray();
    long last = LongStream.of(items).map(counts::get).sum() - 1;
    BigDecimal position = BigDecimal.valueOf(fraction).multiply(BigDecimal.valueOf(last));
    BigDecimal before = at(items, position.longValue());
    BigDecimal after = at(items, Math.min(last, position.longValue() + 1));
    return before.add(position.remainder(BigDecimal.ONE).multiply(after.subtract(before)));
  }

  private BigDecimal at(long[] items, long position) {
    int index = 0;
    for (long passed = counts.get(items[0]);
        passed <= position;
        passed += counts.get(items[index])) {
      index++;
    }
    return BigDecimal.valueOf(items[index]);
  }
}
