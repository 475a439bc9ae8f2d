package dev.weir.gateway.store;

import dev.weir.core.job.Query;
import dev.weir.core.job.WindowArithmetic;
import dev.weir.gateway.row.GroupFilter;
import dev.weir.gateway.row.RowSelection;
import dev.weir.gateway.row.UnanswerableException;
import dev.weir.gateway.row.WindowResult;
import dev.weir.gateway.totals.CumulativeSeries;
import dev.weir.gateway.totals.GroupTotal;
import dev.weir.gateway.totals.KeyEstimates;
import dev.weir.gateway.totals.RangeContributions;
import dev.weir.gateway.totals.TotalsAccumulator;
import dev.weir.gateway.totals.TotalsMemory;
import dev.weir.gateway.totals.UnusedEvents;
import dev.weir.gateway.totals.WindowCountsByCertainty;
import java.time.Instant;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.IntConsumer;

/**
 * What a {@link ResultStore} can add up over a range of windows. Thread safe. It takes the store's
 * lock to find immutable pieces, never to add them up.
 */
public final class RangeTotals {

  private static final int MOST_SPANS = 256;

  /** With fewer inexact windows than this, a merged run does more for a total than a cache. */
  private static final int MANY_WINDOWS = 720;

  private record Asked(QueryResultHistory history, long startMs, long fromMs, long toMs) {}

  /** The totals of a range, and what holds for all of them. */
  public record Sum(List<GroupTotal> totals, WindowCountsByCertainty counts, UnusedEvents unused) {}

  /**
   * What a range's totals are made from. They stay the same while this does.
   *
   * @param uses how many results, recounts and corrections its windows have had
   */
  public record Inputs(
      WindowCountsByCertainty counts, UnusedEvents unused, long uses, boolean isMisread) {}

  /** Those that were worked out since the store last changed. Guarded by the store. */
  private final Map<Asked, RangeContributions> knownSpans = new HashMap<>();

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

  /**
   * The same of whatever the store has been given, however old. Where Kafka has only the summary of
   * a quarter that the range ends in, it leaves that out.
   */
  public WindowCountsByCertainty countsSoFar(Query query, long fromMs, long toMs) {
    synchronized (store) {
      try {
        return catalog.lineage(query).counts(fromMs, toMs);
      } catch (UnanswerableException e) {
        if (e.needsRead()) {
          throw e;
        }
        return catalog.lineage(query).counts(fromMs, QuarterHourSums.startOf(toMs));
      }
    }
  }

  /** What covers a range whose ends are window boundaries. */
  public RangeContributions span(Query query, long fromMs, long toMs) {
    return continuation(query, fromMs, fromMs, toMs);
  }

  /** What takes a total that began at {@code startMs} on from one boundary to another. */
  private RangeContributions continuation(Query query, long startMs, long fromMs, long toMs) {
    synchronized (store) {
      progress.requireSumsFrom(fromMs);
      if (knownSpans.size() == MOST_SPANS) {
        forgetSpans();
      }
      return knownSpans.computeIfAbsent(
          new Asked(catalog.history(query), startMs, fromMs, toMs),
          any -> spans(query, startMs, List.of(fromMs, toMs)).get(0));
    }
  }

  /** The store calls this, with its lock, at every change. */
  void forgetSpans() {
    knownSpans.clear();
  }

  /** It needs no rows. */
  public Inputs inputsOf(Query query, long fromMs, long toMs) {
    synchronized (store) {
      return totalled(query, fromMs).inputsOf(fromMs, toMs);
    }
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

  /** The memory that the totals of a span need, if all their groups are held at once. */
  public long bytesToTotal(Query query, long fromMs, long toMs, GroupFilter filter, int[] by) {
    return span(query, fromMs, toMs).bytesToTotal(filter, by, memory.mostBytes());
  }

  /**
   * The totals of a span, over any number of groups.
   *
   * @param alone whether this is the one thread that may add up large totals
   */
  public Sum sum(Query query, long fromMs, long toMs, GroupFilter filter, int[] by, boolean alone) {
    RangeContributions span = span(query, fromMs, toMs);
    boolean isWorthCaching =
        !alone
            && span.counts().estimated() + span.counts().open() > MANY_WINDOWS
            && fromMs > store.newestCommitMs() - store.horizonMs();
    long cutMs =
        isWorthCaching ? roundUp(query, RepeatedTotalsCache.cutMs(fromMs, toMs, filter)) : fromMs;
    if (cutMs == fromMs || cutMs >= toMs) {
      return sum(span, filter, by, alone);
    }
    TotalsAccumulator totals =
        early.running(
            store.versions().keyOf(query),
            fromMs,
            cutMs,
            span(query, fromMs, cutMs),
            small(span, filter, by));
    totals.watchedBy(smallLimit(span, by)).add(continuation(query, fromMs, cutMs, toMs));
    return new Sum(totals.totals(), span.counts(), span.unusedSoFar());
  }

  /** The same for a span that is at hand. */
  public Sum sum(RangeContributions span, GroupFilter filter, int[] by, boolean alone) {
    List<GroupTotal> totals;
    if (alone) {
      totals =
          TotalsAccumulator.totalsInSlices(
              span.rules(),
              span,
              filter,
              by,
              keys -> memory.require(TotalsMemory.bytesFor(span.rules(), 0, keys), true));
    } else {
      TotalsAccumulator small = small(span, filter, by);
      small.add(span);
      totals = small.totals();
    }
    return new Sum(totals, span.counts(), span.unusedSoFar());
  }

  /** An empty one, which throws once it has too many groups to run beside others. */
  private TotalsAccumulator small(RangeContributions span, GroupFilter filter, int[] by) {
    requireFewGroups(span, filter, by);
    return new TotalsAccumulator(span.rules(), filter, by).watchedBy(smallLimit(span, by));
  }

  private void requireFewGroups(RangeContributions span, GroupFilter filter, int[] by) {
    if (filter.allowedAt(0).isEmpty()) {
      smallLimit(span, by).accept((int) span.leastGroups());
    }
  }

  private IntConsumer smallLimit(RangeContributions span, int[] by) {
    return groups ->
        memory.requireSmall(
            TotalsMemory.bytesFor(span.rules(), groups, by.length == 0 ? 1 : groups));
  }

  /** One of the measures' estimates for each total of a span. */
  public KeyEstimates estimates(
      RangeContributions span, GroupFilter filter, int[] by, int measure, boolean alone) {
    if (!alone) {
      requireFewGroups(span, filter, new int[0]);
    }
    KeyEstimates estimates = new KeyEstimates(span.rules(), by, measure);
    RowSelection selection = new RowSelection(filter);
    span.terms()
        .forEach(term -> estimates.add(term, selection, bytes -> memory.require(2 * bytes, alone)));
    estimates.addKeysWithoutRows(span.unusedSoFar(), filter);
    return estimates;
  }

  /**
   * Merges the rollups of one long range that has been asked about, or of today in UTC, which soon
   * will be. It may take seconds, and says whether there was anything to do.
   */
  public boolean mergeNextRun() {
    try {
      if (!catalog.runs().mergeNext(store.archive(), store.room())) {
        Query first = store.job().queries().get(0);
        store
            .latestEndMs(first)
            .ifPresent(
                endMs ->
                    span(
                        first,
                        Math.max(
                            store.versions().firstPositionMs(first),
                            roundUp(first, WindowArithmetic.floor(endMs, SavedPeriod.DAY_MS))),
                        endMs));
        return false;
      }
    } catch (UnanswerableException notNow) {
      return false;
    }
    synchronized (store) {
      forgetSpans();
    }
    return true;
  }

  /** The spans between some window boundaries. */
  public CumulativeSeries series(Query query, List<Long> boundsMs) {
    return new CumulativeSeries(
        boundsMs.subList(1, boundsMs.size()), spans(query, boundsMs.get(0), boundsMs));
  }

  private long roundUp(Query query, long timeMs) {
    return store.versions().scheduleAt(query, timeMs).roundUp(timeMs);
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
      store.requireWithinHorizon(query, fromMs);
      return totalled(query, fromMs).audit(catalog.history(query), fromMs, toMs);
    }
  }

  /** A query's lineage, if its sums have all that there is from a time on. */
  private QueryAcrossVersions totalled(Query query, long fromMs) {
    progress.requireSumsFrom(fromMs);
    QueryAcrossVersions lineage = catalog.lineage(query);
    long oldestMs =
        Math.min(store.horizonStartMs(query), lineage.savedFromMs().orElse(Long.MAX_VALUE));
    if (fromMs < oldestMs && store.archive().awaitsSearch()) {
      throw StoreLoadProgress.stillRebuilding();
    }
    if (fromMs < oldestMs) {
      throw new UnanswerableException(
          UnanswerableException.Why.FORGOTTEN,
          "Totals reach back to %s. Start there or later."
              .formatted(Instant.ofEpochMilli(oldestMs)));
    }
    return lineage;
  }
}
