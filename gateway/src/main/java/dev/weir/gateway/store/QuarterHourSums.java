package dev.weir.gateway.store;

import dev.weir.core.job.WindowArithmetic;
import dev.weir.gateway.totals.TotalsRules;
import dev.weir.gateway.totals.WindowCountsByCertainty;
import dev.weir.gateway.totals.WindowEvents;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Every shard's sums over the windows that start in one quarter of an hour. Immutable. */
final class QuarterHourSums {

  /** Every time zone's midnight falls on a multiple of this. */
  static final long LENGTH_MS = 15 * 60_000;

  private static final AtomicLong EDITIONS = new AtomicLong();

  private final long edition = EDITIONS.incrementAndGet();
  private final List<ShardQuarterHourSums> shards;

  // Worked out when first needed, under the store's lock.
  private NavigableMap<Long, List<WindowIndexEntry>> byWindow;
  private PeriodRollups rollups;
  private QuarterSummary summary;

  QuarterHourSums(TotalsRules rules, int shardCount, long startMs) {
    this(
        IntStream.range(0, shardCount)
            .mapToObj(s -> new ShardQuarterHourSums(rules, s, startMs))
            .toList());
  }

  private QuarterHourSums(List<ShardQuarterHourSums> shards) {
    this.shards = shards;
  }

  static long startOf(long timeMs) {
    return WindowArithmetic.floor(timeMs, LENGTH_MS);
  }

  /** A version number, which is greater than that of any period made before. */
  long edition() {
    return edition;
  }

  List<ShardQuarterHourSums> shards() {
    return shards;
  }

  QuarterHourSums with(ShardQuarterHourSums sums) {
    List<ShardQuarterHourSums> changed = new ArrayList<>(shards);
    changed.set(sums.key().shard(), sums);
    return new QuarterHourSums(changed);
  }

  boolean hasSums() {
    return shards.stream().allMatch(ShardQuarterHourSums::hasSums);
  }

  QuarterHourSums withoutSums() {
    return new QuarterHourSums(shards.stream().map(ShardQuarterHourSums::withoutSums).toList());
  }

  /** For each window that starts in a range, the entries of the shards that have published it. */
  Collection<List<WindowIndexEntry>> windows(long fromMs, long toMs) {
    return byWindow().subMap(fromMs, toMs).values();
  }

  private NavigableMap<Long, List<WindowIndexEntry>> byWindow() {
    if (byWindow == null) {
      byWindow = new TreeMap<>();
      for (ShardQuarterHourSums shard : shards) {
        for (WindowIndexEntry entry : shard.entries()) {
          byWindow.computeIfAbsent(entry.positionMs(), start -> new ArrayList<>()).add(entry);
        }
      }
    }
    return byWindow;
  }

  /** Each shard's counts, for the windows that start in a range. */
  Stream<WindowEvents> events(long fromMs, long toMs) {
    return windows(fromMs, toMs).stream().flatMap(List::stream).map(WindowIndexEntry::events);
  }

  PeriodRollups rollups() {
    if (rollups == null) {
      rollups = PeriodRollups.ofQuarter(shards);
    }
    return rollups;
  }

  QuarterSummary summary() {
    if (summary == null) {
      summary = QuarterSummary.of(byWindow(), shards.size());
    }
    return summary;
  }

  /** The position of the newest window that every shard has published. */
  Optional<Long> newestWholeMs() {
    return byWindow().descendingKeySet().stream()
        .filter(ms -> byWindow.get(ms).size() == shards.size())
        .findFirst();
  }

  /** Whether all shards have the same newest window. */
  boolean endsEvenly() {
    return shards.stream().noneMatch(shard -> shard.entries().isEmpty())
        && shards.stream()
                .map(shard -> shard.entries().get(shard.entries().size() - 1).positionMs())
                .distinct()
                .count()
            == 1;
  }

  /** Whether it has just those windows of a later edition that start before a time, unchanged. */
  boolean isPartOf(QuarterHourSums later, long toMs) {
    return IntStream.range(0, shards.size())
        .allMatch(
            shard ->
                later.shards.get(shard).entries().stream()
                    .takeWhile(entry -> entry.positionMs() < toMs)
                    .toList()
                    .equals(shards.get(shard).entries()));
  }

  int entries() {
    return shards.stream().mapToInt(shard -> shard.entries().size()).sum();
  }

  /** Counts the windows that every shard has published. */
  static WindowCountsByCertainty counts(
      Collection<List<WindowIndexEntry>> windows, int shardCount) {
    WindowCountsByCertainty counts = WindowCountsByCertainty.NONE;
    for (List<WindowIndexEntry> window : windows) {
      if (window.size() == shardCount) {
        counts =
            counts.plus(
                WindowCountsByCertainty.of(
                    window.stream()
                        .map(WindowIndexEntry::certainty)
                        .max(Comparator.naturalOrder())
                        .get(),
                    window.stream().anyMatch(WindowIndexEntry::isRecounted),
                    window.stream().anyMatch(WindowIndexEntry::isUncounted),
                    window.stream().anyMatch(WindowIndexEntry::late)));
      }
    }
    return counts;
  }

  long windowBytes() {
    return shards.stream().mapToLong(ShardQuarterHourSums::windowBytes).sum();
  }

  long bytes() {
    return shards.stream().mapToLong(ShardQuarterHourSums::bytes).sum();
  }
}
