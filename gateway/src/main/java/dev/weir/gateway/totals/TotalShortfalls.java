package dev.weir.gateway.totals;

import dev.weir.core.estimate.BoundAccumulator;
import dev.weir.core.job.Aggregate;
import dev.weir.core.job.Condition;
import dev.weir.core.job.Job;
import dev.weir.core.job.JobTrait;
import dev.weir.core.job.SourceSubset;
import dev.weir.core.merge.SubsetCounts;
import dev.weir.core.recount.LackingEvents;
import dev.weir.core.recount.ShortfallCause;
import dev.weir.core.sample.UnusedByGroup;
import dev.weir.core.sample.UnusedByGroup.Counts;
import dev.weir.gateway.row.GroupFilter;
import dev.weir.gateway.row.GroupKeyValues;
import dev.weir.gateway.row.ShardRows;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.IntToDoubleFunction;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Holds one query's totals to the job's tolerance, by {@link LackingEvents}, and widens those that
 * are past it.
 */
final class TotalShortfalls {
  private final TotalsRules rules;
  private final double tolerance;
  private final List<Optional<SourceSubset>> subsetOfSlot;

  /** Whether an invalid event may be in a count all the same, by its key. */
  private final boolean countsInvalid;

  private final boolean takesEveryEvent;
  private final boolean ownsEveryEvent;

  TotalShortfalls(TotalsRules rules) {
    this.rules = rules;
    Job job = rules.job();
    tolerance = job.tolerance();
    subsetOfSlot =
        IntStream.range(0, rules.slots())
            .mapToObj(slot -> SourceSubset.of(job, rules.query(), rules.measure(slot).numerator()))
            .toList();
    countsInvalid = job.keyGivesStratum() && !rules.query().isInEventTime();
    // Older results count tombstones as events, and those in event time count what came during a
    // window, whichever window it is of. So a COUNT(*) is the better guide there.
    boolean countsOthers = job.has(JobTrait.UNUSED_IN_TOTAL) || rules.query().isInEventTime();
    takesEveryEvent = job.takesEveryEvent(rules.query());
    ownsEveryEvent =
        takesEveryEvent && (!countsOthers || rules.slotOf(Aggregate.count(Condition.ALWAYS)) < 0);
  }

  /** Results do not say how many events passed a WHERE, but sums of such sizes take so many. */
  WindowEvents withOwnEvents(WindowEvents events, ShardRows rows) {
    if (ownsEveryEvent) {
      return events;
    }
    UnusedEvents unused = events.unused();
    double[] sizes =
        rules.bySlot(
            slot ->
                IntStream.range(0, rows.size())
                    .mapToDouble(row -> Math.abs(rules.estimateOf(rows, row, slot)))
                    .filter(Double::isFinite)
                    .sum());
    Map<String, SubsetCounts> bySource = new HashMap<>(unused.bySource());
    for (SourceSubset subset : takesEveryEvent ? List.<SourceSubset>of() : rules.subsets()) {
      IntToDoubleFunction own =
          slot -> subsetOfSlot.get(slot).filter(subset::contains).isPresent() ? sizes[slot] : 0;
      bySource.computeIfPresent(
          subset.name(),
          (name, its) ->
              new SubsetCounts(
                  fewestUsed(own, its.invalid()) + its.unused(),
                  its.invalid(),
                  its.late(),
                  its.wild()));
    }
    long invalid = unused.invalid() - unused.owners().unselected();
    long own = fewestUsed(slot -> sizes[slot], invalid) + invalid + unused.late() + unused.wild();
    return events.with(unused.with(bySource).with(unused.owners().withOwn(own)));
  }

  /** It may be negative for one shard, since shard 0 has the invalid events that name no group. */
  private long fewestUsed(IntToDoubleFunction unitsOfSlot, long invalid) {
    long inSums =
        IntStream.range(0, rules.slots())
            .mapToLong(
                slot ->
                    rules
                        .limits()
                        .fewestEvents(
                            rules.measure(slot).numerator(), unitsOfSlot.applyAsDouble(slot)))
            .max()
            .orElse(0);
    return inSums - (countsInvalid ? invalid : 0);
  }

  /** For the totals of the groups that pass a filter, kept apart by some of their positions. */
  OfTotals of(UnusedEvents unused, GroupFilter filter, int[] by) {
    return new OfTotals(unused, filter, by);
  }

  /** What each total of one answer may lack. */
  final class OfTotals {
    private final UnusedEvents shown;
    private final GroupFilter filter;
    private final List<ShortfallCause> ofQuery;
    private final Map<GroupKeyValues, Counts> byKey = new HashMap<>();
    private final Counts ofAny;

    /** For the totals that would be called exact. Null unless later input was sampled. */
    private final OfTotals ofExact;

    /** What a pace goes by, since it must stay finite. Null unless later input is uncounted. */
    private final OfTotals ofCounted;

    private OfTotals(UnusedEvents unused, GroupFilter filter, int[] by) {
      this.filter = filter;
      shown = filter.hidesUnlisted() ? unused.roundedUp() : unused;
      ofQuery = unused.causes(tolerance);
      UnusedByGroup byGroup = unused.owners().byGroup();
      byGroup
          .listed()
          .forEach(
              (values, its) -> {
                var group = new GroupKeyValues(values.toArray(String[]::new));
                if (group.size() == rules.groupFields() && filter.test(group)) {
                  byKey.merge(group.project(by), its, Counts::plus);
                }
              });
      boolean isByGroup =
          IntStream.range(0, rules.groupFields()).allMatch(at -> filter.fixes(at, by));
      var unread = new Counts(0, unused.owners().unread(), 0);
      ofAny = unread.plus(isByGroup ? byGroup.unlistedOfOne() : byGroup.dropped());
      ofExact = unused.unsampled() == 0 ? null : of(unused.withUnsampledAsUnread(), filter, by);
      ofCounted = unused.isUncounted() ? of(unused.withoutUnseen(), filter, by) : null;
    }

    /** Those that had unused events. One that had nothing else has no row in any result. */
    Set<GroupKeyValues> keys() {
      return byKey.keySet();
    }

    /**
     * If a total lacks too many events, this widens its sums by each at its worst, and says why.
     */
    List<ShortfallCause> allowFor(GroupKeyValues key, double[] sums) {
      return allowFor(key, sums, sums);
    }

    /** The same for a total's pace, which assumes that uncounted input had no late event. */
    void assumeFor(GroupKeyValues key, double[] judged, double[] pace) {
      (ofCounted == null ? this : ofCounted).allowFor(key, judged, pace);
    }

    private List<ShortfallCause> allowFor(GroupKeyValues key, double[] judged, double[] sums) {
      if (ofExact != null && hasAnExactColumn(judged)) {
        return ofExact.allowFor(key, judged, sums);
      } else if (!ofQuery.isEmpty()) {
        widen(sums, Long.MAX_VALUE);
        if (shown.isUncounted()) {
          rules.addCeilings(sums, rules.bySlot(slot -> Double.POSITIVE_INFINITY));
        }
        return ofQuery;
      }
      Counts lacking = byKey.getOrDefault(key, Counts.NONE).plus(ofAny);
      boolean isOfAllGroups = key.size() == 0 && filter.restrictedPositions() == 0;
      if (isOfAllGroups
          || lacking.all() == 0
          || !LackingEvents.of(
                  fewestUsed(slot -> BoundAccumulator.estimate(judged, slot), lacking.invalid()),
                  lacking)
              .exceed(tolerance)) {
        return List.of();
      }
      widen(
          sums,
          filter.hidesUnlisted() && ofAny.all() > 0
              ? UnusedEvents.roundUp(lacking.all())
              : lacking.all());
      return Stream.of(ShortfallCause.values())
          .filter(cause -> cause.eventsOf(lacking) > 0)
          .toList();
    }

    private boolean hasAnExactColumn(double[] sums) {
      return rules.slots() == 0
          || IntStream.range(0, rules.slots()).anyMatch(slot -> rules.sum(sums, slot).isExact());
    }

    private void widen(double[] sums, long mostEvents) {
      rules.addCeilings(
          sums, rules.bySlot(slot -> mostWorth(Math.min(mostEvents, mostLacked(slot)), slot)));
    }

    /** Events that were read are counted by item. Each of the others may be a whole record. */
    private double mostWorth(long events, int slot) {
      long unread = Math.min(events, shown.owners().unread() + shown.lateError());
      double perRecord = rules.cap(slot);
      double perCounted = perRecord / rules.limits().mostItems() * rules.limits().itemsPerCount();
      return (double) unread * perRecord + (double) (events - unread) * perCounted;
    }

    private long mostLacked(int slot) {
      return subsetOfSlot
          .get(slot)
          .map(subset -> shown.mostCounted(subset.name()))
          .orElse(shown.mostCounted())
          .plusLate(shown.owners().unread())
          .lacking();
    }
  }
}
