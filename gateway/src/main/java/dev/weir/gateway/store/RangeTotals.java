package dev.weir.gateway.store;

import dev.weir.core.job.Query;
import java.util.ArrayList;
import java.util.List;

/**
 * What a {@link ResultStore} can add up over a range of windows. Thread safe. It takes the store's
 * lock to find immutable pieces, never to add them up.
 */
public final class RangeTotals {

  private final ResultStore store;
  private final QueryHistoryCatalog catalog;
  private final StoreLoadProgress progress;
  private final TotalsMemory memory;
  private final RepeatedTotalsCache early = new RepeatedTotalsCache();

  RangeTotals(
      ResultStore store,
      QueryHistoryCatalog catalog,
      StoreLoadProgress progress,
      TotalsMemory memory) {
    this.store = store;
    this.catalog = catalog;
    this.progress = progress;
    this.memory = memory;
  }

  /** The complete windows in a range, with the recount in place of each result that has one. */
  public List<WindowResult> recountedWindows(Query query, long fromMs, long toMs) {
    synchronized (store) {
      progress.requireResultsFrom(fromMs);
      return totalled(query, fromMs).recountedWindows(fromMs, toMs, store::rows);
    }
  }

  /** Whether {@link #recountedWindows} say all that a total of a range must allow for. */
  public boolean windowsSuffice(Query query, long fromMs, long toMs) {
    synchronized (store) {
      return catalog.lineage(query).windowsSuffice(catalog.history(query), fromMs, toMs);
    }
  }

  public WindowCountsByCertainty counts(Query query, long fromMs, long toMs) {
    synchronized (store) {
      return totalled(query, fromMs).counts(fromMs, toMs);
    }
  }

  /** What covers a range whose ends are window boundaries. */
  public RangeContributions span(Query query, long fromMs, long toMs) {
    return continuation(query, fromMs, fromMs, toMs);
  }

  /** What takes a total that began at {@code startMs} on from one boundary to another. */
  public RangeContributions continuation(Query query, long startMs, long fromMs, long toMs) {
    return spans(query, startMs, List.of(fromMs, toMs)).get(0);
  }

  /** The late and invalid events that a range may lack. */
  public UnusedEvents unused(Query query, long fromMs, long toMs) {
    synchronized (store) {
      return totalled(query, fromMs).unusedFor(fromMs, toMs);
    }
  }

  public TotalsMemory memory() {
    return memory;
  }

  /** About the most memory that any total of a query needs. */
  private long mostBytesToTotal(Query query) {
    synchronized (store) {
      long groups = catalog.lineage(query).groups() + store.cachedGroups();
      return TotalsMemory.bytesFor(catalog.history(query).rules(), groups, groups);
    }
  }

  /** The memory that totals of a span need, or 0 if it is too little to be worth counting. */
  public long bytesToTotal(Query query, long fromMs, long toMs, GroupFilter filter, int[] by) {
    return mostBytesToTotal(query) <= memory.smallBytes()
        ? 0
        : span(query, fromMs, toMs).bytesToTotal(filter, by, memory.mostBytes());
  }

  /** The totals of a span. It is quicker for a long range that is asked about again. */
  public TotalsAccumulator sum(Query query, long fromMs, long toMs, GroupFilter filter, int[] by) {
    long cutMs = roundUp(query, RepeatedTotalsCache.cutMs(fromMs, toMs, filter));
    if (cutMs == fromMs || cutMs >= toMs) {
      return span(query, fromMs, toMs).running(filter, by);
    }
    List<RangeContributions> parts = spans(query, fromMs, List.of(fromMs, cutMs, toMs));
    TotalsAccumulator totals =
        early.running(store.keyOf(query), fromMs, cutMs, parts.get(0), filter, by);
    totals.add(parts.get(1));
    return totals;
  }

  /** The same span, cut at the first window boundary from each multiple of a step. */
  public CumulativeSeries series(Query query, long fromMs, long toMs, long stepMs) {
    List<Long> boundsMs = new ArrayList<>(List.of(fromMs));
    long atMs = fromMs;
    do {
      long nextStepMs = (atMs / stepMs + 1) * stepMs;
      atMs = Math.min(toMs, roundUp(query, nextStepMs));
      boundsMs.add(atMs);
    } while (atMs < toMs);
    return new CumulativeSeries(
        store.rulesOfSaved(store.keyOf(query)),
        boundsMs.subList(1, boundsMs.size()),
        spans(query, fromMs, boundsMs));
  }

  private long roundUp(Query query, long timeMs) {
    return store.scheduleAt(query, timeMs).roundUp(timeMs);
  }

  private List<RangeContributions> spans(Query query, long startMs, List<Long> boundsMs) {
    synchronized (store) {
      QueryAcrossVersions lineage = totalled(query, boundsMs.get(0));
      List<RangeContributions> spans = lineage.spans(catalog.history(query), boundsMs, store::rows);
      for (int index = 0; index < spans.size(); index++) {
        spans.get(index).setUnusedSoFar(lineage.unusedFor(startMs, boundsMs.get(index + 1)));
      }
      return spans;
    }
  }

  /** How the bounds of the windows that start in a range have held, as far as recounts show. */
  public CoverageAudit audit(Query query, long fromMs, long toMs) {
    synchronized (store) {
      return totalled(query, fromMs).audit(catalog.history(query), fromMs, toMs);
    }
  }

  /** A query's lineage, if its sums have all that there is from a time on. */
  private QueryAcrossVersions totalled(Query query, long fromMs) {
    progress.requireSumsFrom(fromMs);
    store.requireWithinHorizon(query, fromMs);
    return catalog.lineage(query);
  }
}
