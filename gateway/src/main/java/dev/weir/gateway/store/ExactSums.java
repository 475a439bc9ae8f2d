package dev.weir.gateway.store;

import dev.weir.core.arrival.edge.CutDoubt;
import dev.weir.core.arrival.edge.WindowEdges;
import dev.weir.core.job.Aggregate;
import dev.weir.core.job.Query;
import dev.weir.core.job.RecordLimits;
import dev.weir.core.sketch.Sketch;
import dev.weir.engine.result.ShardWindowRecord;
import dev.weir.gateway.row.GroupKeyValues;
import dev.weir.gateway.row.ServedBound;
import dev.weir.gateway.row.ShardResult;
import dev.weir.gateway.table.DiskCache;
import dev.weir.gateway.table.PageSpace;
import dev.weir.gateway.totals.Certainty;
import dev.weir.gateway.totals.TotalsRules;
import dev.weir.gateway.totals.UnusedEvents;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.stream.IntStream;

/**
 * The sums, extremes and sketches of some aggregates over those windows of a range that have exact
 * rows, for a bill. Each method may throw an {@code UnanswerableException} that can read what it
 * needs, and may then be called again. For one thread, while the store is not changing.
 */
public final class ExactSums {

  /** Past this, all from the first gap to the last is one, since each is slow to begin reading. */
  private static final int MOST_GAPS = 32;

  private static final int PERIODS_PER_STEP = 32;
  private static final int WINDOWS_PER_STEP = 16;

  /** The windows that start in [fromMs, toMs). */
  public record Stretch(long fromMs, long toMs) {}

  /** Takes each aggregate in whole units, with NaN for null and for those that are sketches. */
  public interface Receiver {
    void accept(GroupKeyValues group, double[] units, Map<Aggregate, Sketch> sketches);
  }

  /** One version's windows in the range. */
  private static final class Version {
    final QueryResultHistory history;

    /** For each aggregate, this version's slot, or its place among the extremes. */
    final int[] slots;

    final List<WholePeriod> wholes = new ArrayList<>();
    final List<List<WindowIndexEntry>> windows = new ArrayList<>();
    Rollup sums;

    Version(QueryResultHistory history, int[] slots) {
      this.history = history;
      this.slots = slots;
      sums = Rollup.none(history.rules(), Certainty.EXACT);
    }
  }

  private final ResultStore store;
  private final QueryAcrossVersions lineage;
  private final List<Version> versions = new ArrayList<>();
  private final List<Stretch> covered = new ArrayList<>();
  private final Stretch range;
  private final RecordLimits limits;
  private final List<Aggregate> aggregates;

  /** The aggregates are those of this version of the query. */
  public ExactSums(ResultStore store, Query query, List<Aggregate> aggregates, Stretch range) {
    this.store = store;
    this.range = range;
    this.aggregates = aggregates;
    lineage = store.catalog().lineage(query);
    QueryResultHistory asked = store.catalog().history(query);
    limits = lineage.limits(asked, range.fromMs, range.toMs);
    for (QueryResultHistory history : lineage.versions()) {
      int[] slots = aggregates.stream().mapToInt(each -> slotIn(history, asked, each)).toArray();
      if (slots.length > 0 && IntStream.of(slots).allMatch(slot -> slot >= 0)) {
        versions.add(new Version(history, slots));
      }
    }
    versions.forEach(version -> findExactWindows(version.history));
    List<Stretch> gaps = gaps();
    if (gaps.size() > MOST_GAPS) {
      covered.removeIf(each -> each.fromMs > range.fromMs && each.toMs < range.toMs);
    }
    covered.forEach(stretch -> versions.forEach(version -> plan(version, stretch)));
  }

  private static int slotIn(
      QueryResultHistory history, QueryResultHistory asked, Aggregate aggregate) {
    if (!aggregate.isSum() && !aggregate.isSketch()) {
      return history.rules().extremes().indexOf(asked.job(), asked.query(), aggregate);
    }
    int slot = asked.rules().slotOf(aggregate);
    SlotSource source = slot < 0 ? null : SlotSource.best(history, asked, slot);
    return source != null && source.isSame() ? source.slot() : -1;
  }

  private static Stretch within(QueryResultHistory history, Stretch stretch) {
    long fromMs = Math.max(stretch.fromMs, history.firstPositionMs());
    return new Stretch(fromMs, Math.max(fromMs, Math.min(stretch.toMs, history.endPositionMs())));
  }

  private void findExactWindows(QueryResultHistory history) {
    Stretch own = within(history, range);
    long slideMs = history.schedule().slideMs();
    NavigableSet<Long> lacking = history.facts().shortIn(own.fromMs, own.toMs);
    for (QuarterSummary quarter : history.periods().summaries(own.fromMs, own.toMs)) {
      long endMs = quarter.lastMs() + slideMs;
      if (quarter.isExactThroughout(slideMs)
          && lacking.subSet(quarter.firstMs(), endMs).isEmpty()) {
        cover(Math.max(own.fromMs, quarter.firstMs()), Math.min(own.toMs, endMs));
        continue;
      }
      for (List<WindowIndexEntry> window : history.facts().windows(quarter, own.fromMs, own.toMs)) {
        long atMs = window.get(0).positionMs();
        if (!lacking.contains(atMs)
            && window.stream().filter(each -> each.certainty() == Certainty.EXACT).count()
                == history.shards()) {
          cover(atMs, atMs + slideMs);
        }
      }
    }
  }

  private void cover(long fromMs, long toMs) {
    int last = covered.size() - 1;
    boolean continues = last >= 0 && covered.get(last).toMs == fromMs;
    covered.add(new Stretch(continues ? covered.remove(last).fromMs : fromMs, toMs));
  }

  private static void plan(Version version, Stretch stretch) {
    Stretch own = within(version.history, stretch);
    RangeCover.Plan plan = version.history.cover().plan(own.fromMs, own.toMs);
    version.wholes.addAll(plan.wholes());
    version.windows.addAll(plan.windows());
  }

  /** The loosest of the versions in the range. */
  public RecordLimits limits() {
    return limits;
  }

  /** The windows that it adds up, in order. */
  public List<Stretch> covered() {
    return covered;
  }

  /** The rest of the range. */
  public List<Stretch> gaps() {
    List<Stretch> gaps = new ArrayList<>();
    long fromMs = range.fromMs;
    for (Stretch stretch : covered) {
      gaps.add(new Stretch(fromMs, stretch.fromMs));
      fromMs = stretch.toMs;
    }
    gaps.add(new Stretch(fromMs, range.toMs));
    return gaps.stream().filter(gap -> gap.fromMs < gap.toMs).toList();
  }

  /** The events that some covered windows may lack. */
  public UnusedEvents unused(Stretch closed) {
    return lineage.unusedFor(closed.fromMs, closed.toMs);
  }

  /** The same in event time, without the late ones that came from a time on. */
  public UnusedEvents unused(Stretch closed, long untilMs) {
    return lineage.unusedFor(closed.fromMs, closed.toMs, untilMs);
  }

  /** The time, by the log's clock, until which their late events have been counted exactly. */
  public long lateCountedToMs(Stretch closed) {
    return lineage.lateEventsOf(closed.fromMs, closed.toMs).orElseThrow().countedToMs();
  }

  /** A time no earlier than that, until which results at least put a limit on them. */
  public long lateEstimatedToMs(Stretch closed) {
    long toMs = lineage.lateEventsOf(closed.fromMs, closed.toMs).orElseThrow().estimatedToMs();
    return unused(closed, toMs).isUncounted() ? lateCountedToMs(closed) : toMs;
  }

  /** By time, the doubt about each end of the range that a covered window has. */
  public SortedMap<Long, CutDoubt> doubts() {
    SortedMap<Long, CutDoubt> doubts = new TreeMap<>();
    for (Version version : versions) {
      for (Stretch own : covered.stream().map(each -> within(version.history, each)).toList()) {
        if (own.fromMs < own.toMs) {
          WindowEdges edges = version.history.facts().edges(own.fromMs, own.toMs);
          doubts.put(own.fromMs, edges.start());
          doubts.put(own.toMs, edges.end());
        }
      }
    }
    doubts.keySet().retainAll(List.of(range.fromMs, range.toMs));
    return doubts;
  }

  /** As {@link WindowEdges#copies}, for the covered windows. */
  public long copiesInDoubt() {
    long events = 0;
    for (Version version : versions) {
      for (Stretch own : covered.stream().map(each -> within(version.history, each)).toList()) {
        events +=
            own.fromMs < own.toMs ? version.history.facts().copiesInDoubt(own.fromMs, own.toMs) : 0;
      }
    }
    return events;
  }

  /** Adds up a few more rollups or windows, and says whether any were left. */
  public boolean addMore() {
    PageSpace scratch = store.room().disk().forPagesOf(DiskCache.Lifetime.SECONDS);
    for (Version version : versions) {
      TotalsRules rules = version.history.rules();
      var wholes = version.wholes.subList(0, Math.min(PERIODS_PER_STEP, version.wholes.size()));
      var windows = version.windows.subList(0, Math.min(WINDOWS_PER_STEP, version.windows.size()));
      if (!wholes.isEmpty() || !windows.isEmpty()) {
        List<PeriodRollups> periods = new ArrayList<>(rollupsOf(version.history, windows));
        periods.addAll(store.archive().read(wholes));
        version.sums =
            PeriodRollups.exactSum(rules, List.of(version.sums), periods, scratch).merged(scratch);
        wholes.clear();
        windows.clear();
        return true;
      }
    }
    return false;
  }

  private List<PeriodRollups> rollupsOf(
      QueryResultHistory history, List<List<WindowIndexEntry>> windows) {
    List<ShardResult> rows =
        store.rows(
            history, windows.stream().flatMap(List::stream).map(WindowIndexEntry::best).toList());
    Rollup none = Rollup.none(history.rules(), Certainty.EXACT);
    return IntStream.range(0, windows.size())
        .mapToObj(nth -> rows.subList(nth * history.shards(), (nth + 1) * history.shards()))
        .map(
            shards ->
                new PeriodRollups(
                    shards.stream()
                        .map(each -> Map.of(Certainty.EXACT, none.plus(List.of(each))))
                        .toList()))
        .toList();
  }

  /**
   * Once all is added, gives each group's sums under each version. It stops and returns false at
   * one that results or rollups do not hold exactly.
   */
  public boolean forEachGroup(Receiver receiver) {
    for (Version version : versions) {
      TotalsRules rules = version.history.rules();
      // Gateways before format 5 saved windows of only extremes as exact whatever their flags.
      if (rules.slots() == 0 && ShardWindowRecord.mayHideAGroup(version.sums.reasons())) {
        return false;
      }
      for (int row = 0; row < version.sums.table().size(); row++) {
        double[] sums = rules.zero();
        version.sums.addRow(sums, rules.noCeilings(), row);
        double[] units = new double[version.slots.length];
        Map<Aggregate, Sketch> sketches = new HashMap<>();
        for (int index = 0; index < units.length; index++) {
          int slot = version.slots[index];
          if (aggregates.get(index).isSketch()) {
            sketches.put(aggregates.get(index), version.sums.sketch(row, slot).orElseThrow());
            units[index] = Double.NaN;
            continue;
          }
          units[index] =
              aggregates.get(index).isSum()
                  ? unitsOf(rules.sum(sums, slot))
                  : rules.extremes().unitsOf(version.sums.extremeMark(row, slot), slot);
          if (Double.isInfinite(units[index])) {
            return false;
          }
        }
        if (!sketches.values().stream().allMatch(Sketch::isComplete)) {
          return false;
        }
        receiver.accept(version.sums.group(row), units, sketches);
      }
    }
    return true;
  }

  private static double unitsOf(ServedBound sum) {
    return sum.isNull() || (sum.isExact() && sum.low() == Math.rint(sum.low()))
        ? sum.estimate()
        : Double.POSITIVE_INFINITY;
  }
}
