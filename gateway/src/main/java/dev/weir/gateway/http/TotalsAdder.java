package dev.weir.gateway.http;

import dev.weir.core.job.Job;
import dev.weir.core.job.Query;
import dev.weir.core.job.Validity;
import dev.weir.gateway.row.GroupFilter;
import dev.weir.gateway.row.UnanswerableException;
import dev.weir.gateway.store.RangeTotals;
import dev.weir.gateway.store.RangeTotals.Sum;
import dev.weir.gateway.store.ResultStore;
import dev.weir.gateway.totals.BreakdownTotals;
import dev.weir.gateway.totals.GroupTotal;
import dev.weir.gateway.totals.TotalsOfWholes;
import dev.weir.gateway.totals.UnusedEvents;
import dev.weir.gateway.totals.WindowCountsByCertainty;
import java.util.List;
import java.util.Optional;
import java.util.function.Supplier;

/**
 * Adds up the totals of one request. A breakdown gets narrower bounds where the caller may read
 * another query that has its whole groups.
 *
 * @param alone whether it runs on the one thread that may add up large totals
 */
record TotalsAdder(
    ResultStore store,
    Job job,
    AuthorizedGroupFilter selection,
    RequestedWindowRange range,
    boolean alone) {

  Ranking rank(int[] by, TotalsOrder order) {
    if (alone && by.length > 0 && !drawsOnWholes()) {
      var span = store.totals().span(selection.query(), range.fromMs(), range.toMs());
      return Ranking.byEstimates(store.totals(), span, selection.filter(), by, order, true);
    }
    var rules = store.versions().rulesOfSaved(store.versions().keyOf(selection.query()));
    return Ranking.of(rules, add(by), order);
  }

  Sum add(int[] by) {
    if (!drawsOnWholes()) {
      return sum(selection.query(), selection.filter(), by);
    }
    List<Query> wholes =
        job.queries().stream()
            .filter(other -> QueryAccess.mayRead(job, other, selection.access()))
            .filter(this::usedTheSameEvents)
            .toList();
    return wholes.stream()
        .flatMap(whole -> withinWholes(whole, by).stream())
        .findFirst()
        .or(() -> wholes.stream().flatMap(whole -> ofWholes(whole, by).stream()).findFirst())
        .or(() -> wholes.stream().flatMap(whole -> limitedBy(whole, by).stream()).findFirst())
        .orElseGet(() -> sum(selection.query(), selection.filter(), by));
  }

  /** An event may be invalid for one query only, and then the other's sums are no limit. */
  private boolean usedTheSameEvents(Query whole) {
    Query parts = selection.query();
    Validity validity = new Validity(job);
    boolean takesMore = validity.takesEveryEvent(whole, parts);
    boolean takesLess = validity.takesEveryEvent(parts, whole);
    return whole.isOfMergers()
        && ((takesMore && takesLess)
            || (invalidIn(whole) == invalidIn(parts)
                && (takesMore || takesLess || invalidIn(whole) == 0)));
  }

  private long invalidIn(Query query) {
    return store.totals().unused(query, range.fromMs(), range.toMs()).invalid();
  }

  void requireMemory(int[] by) {
    long bytes =
        store
            .totals()
            .bytesToTotal(selection.query(), range.fromMs(), range.toMs(), selection.filter(), by);
    store.totals().memory().require(bytes, alone);
  }

  private Optional<Sum> withinWholes(Query whole, int[] by) {
    Query query = selection.query();
    RangeTotals totals = store.totals();
    Optional<BreakdownTotals> breakdown = BreakdownTotals.of(job, whole, query);
    if (breakdown.isEmpty()
        || by.length == 0
        || !totals.windowsSuffice(whole, range.fromMs(), range.toMs())
        || !totals.windowsSuffice(query, range.fromMs(), range.toMs())
        || store.versions().firstPositionMs(whole) > range.fromMs()) {
      return Optional.empty();
    }
    UnusedEvents unused = totals.unused(query, range.fromMs(), range.toMs());
    return pairsWith(whole, by)
        .map(
            pairs -> {
              int missing = (int) windowsOf(query) - pairs.size();
              return breakdown.get().totals(pairs, missing, unused, selection.filter(), by);
            })
        .map(rows -> new Sum(rows, countsOf(query), unused));
  }

  /** Empty if some of the single windows are gone. The range's sums give a total without them. */
  private Optional<List<BreakdownTotals.Pair>> pairsWith(Query whole, int[] by) {
    Supplier<List<BreakdownTotals.Pair>> pairs =
        () ->
            BreakdownTotals.Pair.match(
                store.totals().recountedWindows(whole, range.fromMs(), range.toMs()),
                store.totals().recountedWindows(selection.query(), range.fromMs(), range.toMs()));
    try {
      var found = alone ? UnanswerableException.afterReads(pairs) : pairs.get();
      requireMemory(by);
      return Optional.of(found);
    } catch (UnanswerableException refusal) {
      if (refusal.why() != UnanswerableException.Why.FORGOTTEN) {
        throw refusal;
      }
      return Optional.empty();
    }
  }

  private Optional<Sum> ofWholes(Query whole, int[] by) {
    return standIn(whole, selection.filter(), by).map(wholes -> restated(whole, wholes));
  }

  /** A single total that picks among the parts of some whole groups is no more than those. */
  private Optional<Sum> limitedBy(Query whole, int[] by) {
    Query query = selection.query();
    GroupFilter ofWholes =
        selection.filter().onlyAt(at -> whole.groupBy().contains(query.groupBy().get(at)));
    return standIn(whole, ofWholes, by)
        .filter(any -> by.length == 0)
        .map(
            wholes -> {
              Sum own = sum(query, selection.filter(), by);
              GroupTotal most = restated(whole, wholes).totals().get(0);
              return new Sum(
                  List.of(wholes.limit(own.totals().get(0), most)), own.counts(), own.unused());
            });
  }

  /** Empty too if the breakdown is exact by itself. */
  private Optional<TotalsOfWholes> standIn(Query whole, GroupFilter filter, int[] by) {
    Query query = selection.query();
    return TotalsOfWholes.of(job, whole, query, filter, by)
        .filter(any -> windowsOf(whole) == windowsOf(query))
        .filter(any -> store.versions().isUniform(whole, range.fromMs(), range.toMs()))
        .filter(any -> !countsOf(query).areAllExact());
  }

  private Sum restated(Query whole, TotalsOfWholes wholes) {

    Sum sum = sum(whole, wholes.filter(), wholes.by());
    return new Sum(wholes.restate(sum.totals()), sum.counts(), sum.unused());
  }

  private Sum sum(Query query, GroupFilter filter, int[] by) {
    return store.totals().sum(query, range.fromMs(), range.toMs(), filter, by, alone);
  }

  private boolean drawsOnWholes() {
    Query query = selection.query();
    return query.isOfMergers() && job.isBreakdown(query);
  }

  private WindowCountsByCertainty countsOf(Query query) {
    return store.totals().counts(query, range.fromMs(), range.toMs());
  }

  private long windowsOf(Query query) {
    return store.versions().windowsIn(query, range.fromMs(), range.toMs());
  }
}
