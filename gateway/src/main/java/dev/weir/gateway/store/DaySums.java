package dev.weir.gateway.store;

import dev.weir.core.edge.WindowEdges;
import dev.weir.core.job.Job;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashSet;
import java.util.Iterator;
import java.util.List;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.stream.Stream;

/**
 * One query's last day, as {@link QuarterHourSums}s. Guarded by the {@link ResultStore}; what it
 * hands out is immutable.
 */
final class DaySums {

  private final TotalsRules rules;
  private final int shards;
  private final ShortWindows shortWindows;
  private final long windowMs;
  private final long horizonMs;
  private final NavigableMap<Long, QuarterHourSums> byStart = new TreeMap<>();
  private final HeldGroups groups = new HeldGroups();

  /** The starts of the periods that have changed since their size was last checked. */
  private final Set<Long> grown = new HashSet<>();

  private long bytes;

  DaySums(Job job, TotalsRules rules, int shards, ShortWindows shortWindows) {
    this.shortWindows = shortWindows;
    this.rules = rules;
    this.shards = shards;
    this.windowMs = rules.schedule().slideMs();
    this.horizonMs = RetentionHorizons.ofTotalsMs(job);
  }

  /** Adds a result, unless it is here already. */
  void add(ShardResult result) {
    ShardQuarterHourSums sums = sums(result);
    if (sums.entry(result.positionMs()).isEmpty()) {
      put(sums.plus(result));
    }
  }

  /** The sums to which a result or a recount belongs. */
  ShardQuarterHourSums sums(ShardResult result) {
    return period(QuarterHourSums.startOf(result.positionMs())).shards().get(result.shard());
  }

  Optional<WindowIndexEntry> entry(long startMs, int shard) {
    return Optional.ofNullable(byStart.get(QuarterHourSums.startOf(startMs)))
        .flatMap(period -> period.shards().get(shard).entry(startMs));
  }

  void put(ShardQuarterHourSums sums) {
    long startMs = sums.key().periodMs();
    replace(startMs, period(startMs).with(sums));
    grown.add(startMs);
    while (byStart.firstKey() < byStart.lastKey() - horizonMs - QuarterHourSums.LENGTH_MS) {
      forgetOldest();
    }
  }

  private QuarterHourSums period(long startMs) {
    QuarterHourSums period = byStart.get(startMs);
    return period == null ? new QuarterHourSums(rules, shards, startMs) : period;
  }

  private void replace(long startMs, QuarterHourSums period) {
    QuarterHourSums before = byStart.put(startMs, period);
    bytes += period.bytes() - (before == null ? 0 : before.bytes());
    List<ColumnarTable> old = before == null ? new ArrayList<>() : new ArrayList<>(before.tables());
    for (ColumnarTable table : period.tables()) {
      if (!old.remove(table)) {
        groups.hold(table);
      }
    }
    old.forEach(groups::release);
  }

  private void forgetOldest() {
    QuarterHourSums oldest = byStart.pollFirstEntry().getValue();
    bytes -= oldest.bytes();
    oldest.tables().forEach(groups::release);
  }

  /** Gives up the rollups of any period in which one takes more than this to add to or to save. */
  void limitRollupsTo(long mostBytes) {
    for (long startMs : grown) {
      QuarterHourSums period = period(startMs);
      if (period.tables().stream().anyMatch(table -> table.unpackedBytes() > mostBytes)) {
        replace(startMs, period.withoutSums());
      }
    }
    grown.clear();
  }

  int groups() {
    return groups.size();
  }

  /**
   * Frees memory by dropping the oldest period's rollups, but not its index entries. Returns false
   * if no rollups are left.
   */
  boolean shrink() {
    var oldest =
        byStart.entrySet().stream()
            .filter(
                period ->
                    period.getValue().shards().stream().anyMatch(ShardQuarterHourSums::hasSums))
            .findFirst();
    oldest.ifPresent(period -> replace(period.getKey(), period.getValue().withoutSums()));
    return oldest.isPresent();
  }

  void clear() {
    while (!byStart.isEmpty()) {
      forgetOldest();
    }
  }

  long bytes() {
    return bytes + groups.bytes();
  }

  Stream<ShardQuarterHourSums> all() {
    return byStart.values().stream().flatMap(period -> period.shards().stream());
  }

  /** For each window that starts in a range, the entries of the shards that have published it. */
  List<List<WindowIndexEntry>> windows(long fromMs, long toMs) {
    return periods(fromMs, toMs).stream().flatMap(p -> p.windows(fromMs, toMs).stream()).toList();
  }

  /** The end of the newest window that every shard has published. */
  Optional<Long> newestEndMs() {
    for (QuarterHourSums period : byStart.descendingMap().values()) {
      Optional<Long> endMs =
          period.windows(0, Long.MAX_VALUE).stream()
              .filter(window -> window.size() == shards)
              .map(window -> window.get(0).positionMs() + windowMs)
              .max(Long::compare);
      if (endMs.isPresent()) {
        return endMs;
      }
    }
    return Optional.empty();
  }

  private Collection<QuarterHourSums> periods(long fromMs, long toMs) {
    return fromMs == toMs
        ? List.of()
        : byStart.subMap(QuarterHourSums.startOf(fromMs), toMs).values();
  }

  WindowCountsByCertainty counts(long fromMs, long toMs) {
    return QuarterHourSums.counts(windows(fromMs, toMs), shards)
        .plus(reopened(shortIn(fromMs, toMs)))
        .outOf((int) ((toMs - fromMs) / windowMs));
  }

  /**
   * The events that were counted here as unused, and that a range of windows may lack. The range
   * may be of another version.
   *
   * <p>In event time a window counts the late and wild events that came while it was the next to
   * close. A range may lack those that came during it, whose times may be wrong, and those that
   * came at any time after it with times that may be in it.
   */
  UnusedEvents unusedFor(long fromMs, long toMs) {
    UnusedEvents own = counted(fromMs, toMs);
    if (!rules.query().isInEventTime() || fromMs == toMs) {
      return own;
    }
    long latenessMs = rules.schedule().latenessMs();
    UnusedEvents during = counted(fromMs - latenessMs - windowMs + 1, toMs - latenessMs);
    UnusedEvents after =
        periods(toMs - latenessMs, Long.MAX_VALUE).stream()
            .filter(period -> period.unused().late() > 0)
            .flatMap(period -> period.events(toMs - latenessMs, Long.MAX_VALUE))
            .filter(events -> events.mayHaveLateEventsOf(fromMs, toMs))
            .map(WindowEvents::unused)
            .reduce(UnusedEvents.NONE, UnusedEvents::plus);
    return new UnusedEvents(
        own.all(),
        own.invalid() + counted(toMs, toMs + latenessMs).invalid(),
        during.late() + after.late(),
        during.wild(),
        during.lateError() + after.lateError());
  }

  /** What the windows that start in a range have counted. */
  private UnusedEvents counted(long fromMs, long toMs) {
    return periods(fromMs, toMs).stream()
        .map(period -> period.unused(fromMs, toMs))
        .reduce(UnusedEvents.NONE, UnusedEvents::plus);
  }

  /** How many windows in a range lack what came before their version, and are not yet recounted. */
  private int cutByChange(long fromMs, long toMs) {
    long untilMs = Math.min(toMs, rules.predatesChangeUntilMs());
    return fromMs < untilMs
        ? QuarterHourSums.counts(windows(fromMs, untilMs), shards).uncounted()
        : 0;
  }

  /** The doubt about the cuts at which a range begins and ends. */
  WindowEdges edges(long fromMs, long toMs) {
    return edgesOfWindow(fromMs).then(edgesOfWindow(toMs - windowMs));
  }

  /** A shard that did not know the cuts says nothing of them, and has wide rows instead. */
  private WindowEdges edgesOfWindow(long positionMs) {
    return entries(positionMs).stream()
        .map(WindowIndexEntry::edges)
        .filter(edges -> !edges.isSound())
        .findAny()
        .orElse(WindowEdges.SOUND);
  }

  boolean lacksStragglers(long fromMs, long toMs) {
    return !shortIn(fromMs, toMs).isEmpty();
  }

  /** The entries of each window in a range that lacks stragglers. */
  private List<List<WindowIndexEntry>> shortIn(long fromMs, long toMs) {
    return shortWindows.in(rules, fromMs, toMs, this::entries).stream().map(this::entries).toList();
  }

  private List<WindowIndexEntry> entries(long positionMs) {
    return windows(positionMs, positionMs + 1).stream().flatMap(List::stream).toList();
  }

  private WindowCountsByCertainty reopened(List<List<WindowIndexEntry>> windows) {
    return QuarterHourSums.counts(windows, shards).toReopen();
  }

  /**
   * Covers each range between some window boundaries: with rollups where they fit, and with single
   * windows at the edges.
   *
   * @param rows gives the rows of single windows, or throws {@link UnanswerableException}
   */
  List<RangeContributions> spans(
      List<Long> boundsMs, Function<List<ResultLocation>, List<ShardResult>> rows) {
    List<RangeContributions> spans = new ArrayList<>();
    List<List<List<WindowIndexEntry>>> edges = new ArrayList<>();
    for (int index = 1; index < boundsMs.size(); index++) {
      long fromMs = boundsMs.get(index - 1);
      long toMs = boundsMs.get(index);
      RangeContributions span = new RangeContributions(rules);
      List<List<WindowIndexEntry>> edge = new ArrayList<>();
      for (QuarterHourSums period : periods(fromMs, toMs)) {
        span.drawsOn(period);
        if (period.fits(fromMs, toMs)) {
          span.addAll(period.whole(rules));
        } else {
          edge.addAll(period.windows(fromMs, toMs));
        }
      }
      span.count(QuarterHourSums.counts(edge, shards));
      span.count(RangeEvents.of(edge));
      span.count(RangeEvents.ofCutByChange(cutByChange(fromMs, toMs)));
      List<List<WindowIndexEntry>> lacking = shortIn(fromMs, toMs);
      if (!lacking.isEmpty()) {
        span.add(List.of(new UnboundedContribution(rules)));
        span.count(reopened(lacking));
      }
      span.countRestAsMissing((int) ((toMs - fromMs) / windowMs));
      if (fromMs < toMs) {
        span.extendBy(edges(fromMs, toMs));
      }
      spans.add(span);
      edges.add(edge);
    }
    // All are asked for at once, so that whatever must be read from Kafka is read in one go.
    Iterator<ShardResult> found =
        rows.apply(
                edges.stream()
                    .flatMap(List::stream)
                    .flatMap(List::stream)
                    .map(WindowIndexEntry::best)
                    .toList())
            .iterator();
    for (int index = 0; index < spans.size(); index++) {
      for (List<WindowIndexEntry> window : edges.get(index)) {
        List<ShardContribution> pieces = new ArrayList<>();
        window.forEach(
            e -> pieces.add(new ShardContribution.Single(found.next(), e.certainty(), rules)));
        spans.get(index).add(pieces);
      }
    }
    return spans;
  }

  /** How the bounds of each recounted window in a range held. */
  List<BoundMissCounts> checks(long fromMs, long toMs) {
    return windows(fromMs, toMs).stream()
        .filter(window -> window.stream().anyMatch(WindowIndexEntry::isRecounted))
        .map(
            window ->
                window.stream()
                    .map(WindowIndexEntry::checks)
                    .reduce(BoundMissCounts.NONE, BoundMissCounts::plus))
        .toList();
  }
}
