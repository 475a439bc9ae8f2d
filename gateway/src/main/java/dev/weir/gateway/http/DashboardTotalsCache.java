package dev.weir.gateway.http;

import dev.weir.core.job.Query;
import dev.weir.gateway.store.CoverageAudit;
import dev.weir.gateway.store.GroupFilter;
import dev.weir.gateway.store.ResultStore;
import dev.weir.gateway.store.TotalsAccumulator;
import dev.weir.gateway.store.TotalsMemory;
import dev.weir.gateway.store.UnanswerableException;
import dev.weir.gateway.store.WindowCountsByCertainty;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The totals that dashboards show, worked out once for all of them. Tabs differ in what they pick,
 * but their periods have only a few starts: midnight in a few zones, and a few quarters of an hour.
 * For each start this keeps running totals by the first group field, and adds each window to them.
 * So the work for a window grows with neither the number of tabs nor the length of the period.
 *
 * <p>A recount, or a window that is published out of order, changes the past. The totals are then
 * added up afresh half way between two windows, when no tab is waiting. Until then they are those
 * of a moment ago, whose bounds still hold.
 *
 * <p>Thread safe.
 */
final class DashboardTotalsCache {

  private static final Logger LOG = LoggerFactory.getLogger(DashboardTotalsCache.class);

  /** Fewer if they are large, since together they get the memory of one large total. */
  private static final int MOST_STARTS = 24;

  /** While recounts keep coming, it rests this many times as long as a refresh took. */
  private static final int REST_FACTOR = 100;

  private static final DashboardSummaryRenderer TOO_LARGE =
      DashboardSummaryRenderer.refusing(ApiError.of(TotalsMemory.tooLarge()));

  private record Key(String query, GroupFilter limits, long fromMs, boolean clipped) {}

  private final ResultStore store;
  private final FairRequestExecutor workers;
  private final Map<Key, Start> byKey = new HashMap<>();
  private final FairShareResourceLimiter<Key> keys =
      new FairShareResourceLimiter<>(MOST_STARTS, byKey::remove);

  DashboardTotalsCache(ResultStore store, FairRequestExecutor workers) {
    this.store = store;
    this.workers = workers;
  }

  /**
   * The summary of a view up to at least a window's end. The future never fails, but its value may
   * be a refusal.
   */
  CompletableFuture<DashboardSummaryRenderer> upTo(DashboardSelection view, long toMs) {
    // Where the groups of all are too many, a token for a few of them gets totals of its own.
    return upTo(view, view.otherLimits(), toMs)
        .thenCompose(
            shared ->
                shared.equals(TOO_LARGE)
                    ? upTo(view, view.covered().filter(), toMs)
                    : CompletableFuture.completedFuture(shared));
  }

  private synchronized CompletableFuture<DashboardSummaryRenderer> upTo(
      DashboardSelection view, GroupFilter limits, long toMs) {
    return startOf(view, limits, toMs)
        .map(start -> start.upTo(toMs, view))
        .orElseGet(() -> CompletableFuture.completedFuture(tooMany()));
  }

  /** Empty if there is no room for another. */
  private Optional<Start> startOf(DashboardSelection view, GroupFilter limits, long toMs) {
    RequestedWindowRange range = view.range(store, toMs);
    Query query = view.covered().query();
    Object caller = view.covered().access().caller();
    Key key = new Key(store.keyOf(query), limits, range.fromMs(), range.clipped());
    if (!byKey.containsKey(key) && keys.offer(caller, key)) {
      byKey.put(key, new Start(key, query, caller));
    }
    return Optional.ofNullable(byKey.get(key));
  }

  /** For the totals from one start. */
  private long mostBytes() {
    return store.totals().memory().mostBytes() / 4;
  }

  /** Counts a start as several if it is large, which may evict it or others. */
  private synchronized void weigh(Start start, long bytes) {
    long weight = 1 + bytes * MOST_STARTS / store.totals().memory().mostBytes();
    if (weight > 1 && start.equals(byKey.get(start.key))) {
      keys.add(start.caller, start.key, weight);
    }
  }

  /** Adds up in advance the periods whose start will move with the next window. */
  private synchronized void prepareNext(Start start) {
    long toMs = start.wantedToMs;
    for (DashboardSelection view : List.copyOf(start.views.values())) {
      var unused =
          startOf(view, start.key.limits, toMs + start.slideMs)
              .filter(next -> next.key.fromMs < toMs)
              .map(next -> next.upTo(toMs, view));
    }
    start.views.clear();
  }

  /** Frees the totals that no tab has wanted for a few windows. */
  synchronized void forgetUnused() {
    long nowMs = System.currentTimeMillis();
    byKey
        .values()
        .removeIf(start -> start.wantedAtMs < nowMs - 3 * start.slideMs && keys.remove(start.key));
  }

  private static DashboardSummaryRenderer tooMany() {
    return DashboardSummaryRenderer.refusing(
        ApiError.tooMany("This gateway follows too many different periods. Try another."));
  }

  /** The running totals from one start. */
  private final class Start {
    final Key key;
    final Query query;
    final Object caller;
    final long slideMs;

    // Guarded by the outer lock.
    final Map<RequestedWindowRange.Asked, DashboardSelection> views = new HashMap<>();
    long wantedToMs;
    long wantedAtMs = System.currentTimeMillis();
    CompletableFuture<DashboardSummaryRenderer> wanted;

    // Guarded by this.
    private TotalsAccumulator running;
    private CoverageAudit audit;
    private long runningToMs;
    private boolean refreshing;
    private long restsUntilNs = System.nanoTime();

    Start(Key key, Query query, Object caller) {
      this.caller = caller;
      this.key = key;
      this.query = query;
      this.slideMs = store.schedule(query).slideMs();
    }

    CompletableFuture<DashboardSummaryRenderer> upTo(long toMs, DashboardSelection view) {
      views.putIfAbsent(view.period(), view);
      if (toMs > wantedToMs) {
        wantedAtMs = System.currentTimeMillis();
        var summary = new CompletableFuture<DashboardSummaryRenderer>();
        wantedToMs = toMs;
        wanted = summary;
        // The work is queued as a caller of its own, since the first tab to ask may have a long
        // queue of its own requests.
        workers.submit(
            key, () -> summary.complete(summarize(toMs)), () -> summary.complete(tooMany()));
      }
      return wanted;
    }

    private synchronized DashboardSummaryRenderer summarize(long toMs) {
      try {
        if (running == null) {
          running = addUp(toMs);
          audit = store.totals().audit(query, key.fromMs, toMs);
        } else if (toMs > runningToMs) {
          running.add(store.totals().continuation(query, key.fromMs, runningToMs, toMs));
        }
        runningToMs = Math.max(runningToMs, toMs);
        refreshLater();
        RequestedWindowRange range = new RequestedWindowRange(key.fromMs, runningToMs, key.clipped);
        long bytes = running.bytes();
        requireMemory(bytes);
        weigh(this, bytes);
        return DashboardSummaryRenderer.of(store, query, range, running, audit);
      } catch (RuntimeException failure) {
        running = null;
        boolean tooLarge =
            failure instanceof UnanswerableException cause
                && cause.why() == UnanswerableException.Why.TOO_LARGE;
        return tooLarge ? TOO_LARGE : DashboardSummaryRenderer.refusing(explain(failure));
      }
    }

    private TotalsAccumulator addUp(long toMs) {
      int[] by = query.stated().groupBy().isEmpty() ? new int[0] : new int[] {0};
      requireMemory(store.totals().bytesToTotal(query, key.fromMs, toMs, key.limits, by));
      return store.totals().span(query, key.fromMs, toMs).running(key.limits, by);
    }

    private void requireMemory(long bytes) {
      if (bytes > mostBytes()) {
        throw TotalsMemory.tooLarge();
      }
    }

    /** All refreshes count as one caller, so they always leave a worker free for requests. */
    private void refreshLater() {
      if (!refreshing) {
        refreshing = true;
        CompletableFuture.delayedExecutor(
                slideMs / 2,
                TimeUnit.MILLISECONDS,
                task -> workers.submit(DashboardTotalsCache.this, task, this::refreshed))
            .execute(this::refresh);
      }
    }

    private void refresh() {
      try {
        prepareNext(this);
        long toMs;
        synchronized (this) {
          toMs = runningToMs;
          if (running == null
              || !isDue(running.counts(), store.totals().counts(query, key.fromMs, toMs))) {
            return;
          }
        }
        long startNs = System.nanoTime();
        TotalsAccumulator fresh = addUp(toMs);
        CoverageAudit freshAudit = store.totals().audit(query, key.fromMs, toMs);
        synchronized (this) {
          running = fresh;
          audit = freshAudit;
          restsUntilNs = startNs + REST_FACTOR * (System.nanoTime() - startNs);
          runningToMs = toMs;
        }
      } catch (RuntimeException failure) {
        LOG.debug("Totals were not refreshed: {}", explain(failure).getMessage());
      } finally {
        refreshed();
      }
    }

    /**
     * Whether to refresh now. A total with an open bound is of little use, so a recount that closes
     * one is applied at once.
     */
    private boolean isDue(WindowCountsByCertainty held, WindowCountsByCertainty now) {
      return held.open() != now.open()
          || (!held.equals(now) && System.nanoTime() - restsUntilNs >= 0);
    }

    private synchronized void refreshed() {
      refreshing = false;
    }
  }

  private static ApiError explain(RuntimeException failure) {
    if (failure instanceof UnanswerableException cause) {
      return ApiError.of(cause);
    }
    LOG.error("Failed to add up a dashboard's totals", failure);
    return ApiError.internal();
  }
}
