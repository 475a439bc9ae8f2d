package dev.weir.gateway.http;

import dev.weir.core.job.Job;
import dev.weir.core.job.Query;
import dev.weir.gateway.store.BreakdownTotals;
import dev.weir.gateway.store.GroupFilter;
import dev.weir.gateway.store.GroupTotal;
import dev.weir.gateway.store.RangeTotals;
import dev.weir.gateway.store.ResultStore;
import dev.weir.gateway.store.TotalsAccumulator;
import dev.weir.gateway.store.TotalsOfWholes;
import dev.weir.gateway.store.WindowCountsByCertainty;
import java.util.List;
import java.util.Optional;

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

  record Sum(List<GroupTotal> totals, WindowCountsByCertainty counts) {}

  Sum add(int[] by) {
    requireMemory(by);
    List<Query> wholes =
        job.queries().stream()
            .filter(other -> AuthorizedGroupFilter.mayRead(job, other, selection.access()))
            .toList();
    return wholes.stream()
        .flatMap(whole -> withinWholes(whole, by).stream())
        .findFirst()
        .or(() -> wholes.stream().flatMap(whole -> ofWholes(whole, by).stream()).findFirst())
        .orElseGet(() -> sum(selection.query(), selection.filter(), by));
  }

  void requireMemory(int[] by) {
    requireMemory(selection.query(), selection.filter(), by);
  }

  private void requireMemory(Query query, GroupFilter filter, int[] by) {
    long bytes = store.totals().bytesToTotal(query, range.fromMs(), range.toMs(), filter, by);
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
        || store.firstPositionMs(whole) > range.fromMs()) {
      return Optional.empty();
    }
    List<BreakdownTotals.Pair> pairs =
        BreakdownTotals.Pair.match(
            totals.recountedWindows(whole, range.fromMs(), range.toMs()),
            totals.recountedWindows(query, range.fromMs(), range.toMs()));
    int missing = (int) windowsOf(query) - pairs.size();
    return Optional.of(
        new Sum(breakdown.get().totals(pairs, missing, selection.filter(), by), countsOf(query)));
  }

  private Optional<Sum> ofWholes(Query whole, int[] by) {
    Query query = selection.query();
    Optional<TotalsOfWholes> wholes = TotalsOfWholes.of(job, whole, query, selection.filter(), by);
    if (wholes.isEmpty()
        || windowsOf(whole) != windowsOf(query)
        || !store.isUniform(whole, range.fromMs(), range.toMs())) {
      return Optional.empty();
    }
    WindowCountsByCertainty own = countsOf(query);
    if (own.estimated() + own.open() == 0) {
      return Optional.empty();
    }
    requireMemory(whole, wholes.get().filter(), wholes.get().by());
    Sum sum = sum(whole, wholes.get().filter(), wholes.get().by());
    return Optional.of(new Sum(wholes.get().restate(sum.totals), sum.counts));
  }

  private Sum sum(Query query, GroupFilter filter, int[] by) {
    TotalsAccumulator sums = store.totals().sum(query, range.fromMs(), range.toMs(), filter, by);
    return new Sum(sums.totals(), sums.counts());
  }

  private WindowCountsByCertainty countsOf(Query query) {
    return store.totals().counts(query, range.fromMs(), range.toMs());
  }

  private long windowsOf(Query query) {
    return store.windowsIn(query, range.fromMs(), range.toMs());
  }
}
