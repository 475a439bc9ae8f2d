package dev.weir.gateway.store;

import dev.weir.core.job.Job;
import dev.weir.core.job.Query;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Iterator;
import java.util.List;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.stream.Stream;

/**
 * One query's last day, as {@link Period}s. Guarded by the {@link Store}; what it hands out is
 * immutable.
 */
final class Periods {

  private final Totalling totalling;
  private final int shards;
  private final long windowMs;
  private final NavigableMap<Long, Period> byStart = new TreeMap<>();
  private long bytes;

  Periods(Job job, Query query, int shards) {
    this.totalling = new Totalling(job, query);
    this.shards = shards;
    this.windowMs = job.windowMs();
  }

  /** Enough for "today" on the day when the clocks go back. */
  static long horizonMs(long windowMs) {
    return Math.max(25 * 3_600_000 + Period.LENGTH_MS, History.resultHorizonMs(windowMs));
  }

  /** Adds a result, unless it is here already. */
  void add(Result result) {
    ShardSums sums = sums(result);
    if (sums.entry(result.startMs()).isEmpty()) {
      put(sums.plus(result));
    }
  }

  /** The sums to which a result or a recount belongs. */
  ShardSums sums(Result result) {
    return period(Period.startOf(result.startMs())).shards().get(result.shard());
  }

  Optional<Entry> entry(long startMs, int shard) {
    return Optional.ofNullable(byStart.get(Period.startOf(startMs)))
        .flatMap(period -> period.shards().get(shard).entry(startMs));
  }

  void put(ShardSums sums) {
    long startMs = sums.key().periodMs();
    replace(startMs, period(startMs).with(sums));
    while (byStart.firstKey() < byStart.lastKey() - horizonMs(windowMs) - Period.LENGTH_MS) {
      bytes -= byStart.pollFirstEntry().getValue().bytes();
    }
  }

  private Period period(long startMs) {
    Period period = byStart.get(startMs);
    return period == null ? new Period(totalling, shards, startMs) : period;
  }

  private void replace(long startMs, Period period) {
    Period before = byStart.put(startMs, period);
    bytes += period.bytes() - (before == null ? 0 : before.bytes());
  }

  /** Gives up the oldest period's rollups, but not its entries. False if there are none left. */
  boolean shrink() {
    var oldest =
        byStart.entrySet().stream()
            .filter(period -> period.getValue().shards().stream().anyMatch(ShardSums::hasSums))
            .findFirst();
    oldest.ifPresent(period -> replace(period.getKey(), period.getValue().withoutSums()));
    return oldest.isPresent();
  }

  long bytes() {
    return bytes;
  }

  Stream<ShardSums> all() {
    return byStart.values().stream().flatMap(period -> period.shards().stream());
  }

  /** For each window that starts in a range, the entries of the shards that have published it. */
  List<List<Entry>> windows(long fromMs, long toMs) {
    return periods(fromMs, toMs).stream().flatMap(p -> p.windows(fromMs, toMs).stream()).toList();
  }

  private Collection<Period> periods(long fromMs, long toMs) {
    return byStart.subMap(Period.startOf(fromMs), toMs).values();
  }

  WindowCounts counts(long fromMs, long toMs) {
    return Period.counts(windows(fromMs, toMs), shards).outOf((int) ((toMs - fromMs) / windowMs));
  }

  /**
   * Covers each range between some window boundaries: with rollups where they fit, and with single
   * windows at the edges.
   *
   * @param rows gives the rows of single windows, or throws {@link Unanswerable}
   */
  List<Span> spans(List<Long> boundsMs, Function<List<Location>, List<Result>> rows) {
    List<Span> spans = new ArrayList<>();
    List<List<List<Entry>>> edges = new ArrayList<>();
    for (int index = 1; index < boundsMs.size(); index++) {
      long fromMs = boundsMs.get(index - 1);
      long toMs = boundsMs.get(index);
      Span span = new Span(totalling);
      List<List<Entry>> edge = new ArrayList<>();
      for (Period period : periods(fromMs, toMs)) {
        span.drawsOn(period);
        if (period.fits(fromMs, toMs)) {
          span.addAll(period.whole(totalling));
        } else {
          edge.addAll(period.windows(fromMs, toMs));
        }
      }
      span.count(Period.counts(edge, shards));
      span.countRestAsMissing((int) ((toMs - fromMs) / windowMs));
      spans.add(span);
      edges.add(edge);
    }
    // All are asked for at once, so that whatever must be read from Kafka is read in one go.
    Iterator<Result> found =
        rows.apply(
                edges.stream()
                    .flatMap(List::stream)
                    .flatMap(List::stream)
                    .map(Entry::best)
                    .toList())
            .iterator();
    for (int index = 0; index < spans.size(); index++) {
      for (List<Entry> window : edges.get(index)) {
        List<Piece> pieces = new ArrayList<>();
        window.forEach(e -> pieces.add(new Piece.Single(found.next(), e.certainty(), totalling)));
        spans.get(index).add(pieces);
      }
    }
    return spans;
  }

  Audit audit(long fromMs, long toMs) {
    List<Checks> checks =
        windows(fromMs, toMs).stream()
            .filter(window -> window.stream().anyMatch(Entry::isRecounted))
            .map(window -> window.stream().map(Entry::checks).reduce(Checks.NONE, Checks::plus))
            .toList();
    return Audit.of(checks, totalling.query());
  }
}
