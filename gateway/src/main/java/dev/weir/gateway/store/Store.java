package dev.weir.gateway.store;

import dev.weir.core.job.Job;
import dev.weir.core.job.Query;
import java.time.Instant;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/**
 * The recent part of the results topic, in bounded memory. It knows which part that is, and refuses
 * a question that reaches outside it, so two gateways give the same answer or one gives none.
 *
 * <p>Thread safe. The lock is held to find immutable pieces, never to add them up or send them.
 */
public final class Store {

  /** Breakdowns are large and are looked at briefly, so they give up memory first. */
  private static final int BREAKDOWN_WEIGHT = 8;

  /** A window, and the cursor of a subscriber that has received it. */
  public record Step(Window window, Cursor cursor) {}

  /** Where a new subscriber begins. */
  public record Head(Optional<Window> latest, Cursor cursor) {}

  private final Job job;
  private final int shards;
  private final long firstWindowMs;
  private final long budgetBytes;
  private final Map<String, History> histories = new HashMap<>();

  // Every result after the tail and up to the head has been added.
  private Cursor tail;
  private Cursor head;
  private long loadedFromMs = Long.MAX_VALUE;

  public Store(Job job, int shards, long firstWindowMs, long budgetBytes) {
    this.job = job;
    this.shards = shards;
    this.firstWindowMs = firstWindowMs;
    this.budgetBytes = budgetBytes;
    this.tail = Cursor.start(shards);
    this.head = tail;
    for (Query query : job.queries()) {
      histories.put(query.name(), new History(job, query, shards));
    }
  }

  public Job job() {
    return job;
  }

  public int shards() {
    return shards;
  }

  public long firstWindowMs() {
    return firstWindowMs;
  }

  /** How far back in the log there is anything worth adding. */
  public long horizonMs() {
    return History.rollupHorizonMs(job.windowMs());
  }

  /** Adds a result unless it is here already, and says whether it completed a window. */
  public synchronized boolean add(Result result) {
    boolean completed = histories.get(result.summary().query()).add(result);
    head = head.with(result.shard(), Math.max(head.offset(result.shard()), result.offset()));
    fitBudget();
    return completed;
  }

  /** Does the work that {@link #add} put off. Call it when nobody is waiting. */
  public synchronized void tidy() {
    histories.values().forEach(History::rollUp);
    fitBudget();
  }

  private void fitBudget() {
    boolean shrunk = true;
    while (shrunk && bytes() > budgetBytes) {
      shrunk =
          job.queries().stream()
              .sorted(Comparator.comparingLong(this::weight).reversed())
              .anyMatch(query -> history(query).shrink());
    }
  }

  private long weight(Query query) {
    return history(query).bytes() * (job.isBreakdown(query) ? BREAKDOWN_WEIGHT : 1);
  }

  /**
   * Notes how far back the log has been read.
   *
   * @param after every result after this has been added
   * @param fromMs and so has every result of a window that starts at or after this; zero once
   *     nothing older is to come
   */
  public synchronized void loaded(Cursor after, long fromMs) {
    tail = after;
    loadedFromMs = fromMs;
    for (int shard = 0; shard < shards; shard++) {
      head = head.with(shard, Math.max(head.offset(shard), after.offset(shard)));
    }
  }

  public synchronized boolean rebuilding() {
    return loadedFromMs > 0;
  }

  public synchronized long bytes() {
    return histories.values().stream().mapToLong(History::bytes).sum();
  }

  /** The newest window that every shard has published. */
  public synchronized Optional<Window> latest(Query query) {
    Optional<Window> latest = history(query).latest();
    // A newer one could be hiding in what has not been read.
    requireLoaded(latest.map(Window::endMs).orElse(firstWindowMs));
    return latest;
  }

  /** The complete windows that start in a range, oldest first. */
  public synchronized List<Window> windows(Query query, long fromMs, long toMs) {
    requireLoaded(fromMs);
    return history(query).windows(fromMs, toMs);
  }

  /** Whichever complete windows are held from some time on; for display, as some may be absent. */
  public synchronized List<Window> held(Query query, long fromMs) {
    return history(query).held(fromMs, Long.MAX_VALUE);
  }

  /** What covers a range whose ends are window boundaries. */
  public synchronized Span span(Query query, long fromMs, long toMs) {
    requireLoaded(fromMs);
    tidy();
    History history = history(query);
    long oldestMs = history.latest().map(Window::endMs).orElse(toMs) - horizonMs();
    if (fromMs < oldestMs) {
      throw new Unanswerable(
          Unanswerable.Why.FORGOTTEN,
          "Totals reach back %d hours. Start after %s."
              .formatted(horizonMs() / 3_600_000, Instant.ofEpochMilli(oldestMs)));
    }
    return history.span(fromMs, toMs, firstWindowMs);
  }

  public synchronized Head head(Query query) {
    return new Head(latest(query), head);
  }

  /** Throws unless every window after a cursor can still be sent. */
  public synchronized void requireResumable(Query query, Cursor cursor) {
    if (!cursor.covers(tail)) {
      throw rebuilding() ? stillRebuilding() : History.cannotResume();
    }
    history(query).requireResumable(cursor);
  }

  /** Whether a cursor comes from a gateway that has read further than this one. */
  public synchronized boolean isBehind(Cursor cursor) {
    return !head.covers(cursor);
  }

  /** The first window after a resumable cursor, if there is one yet. */
  public synchronized Optional<Step> next(Query query, Cursor cursor) {
    return isBehind(cursor) ? Optional.empty() : history(query).next(cursor, loadedFromMs);
  }

  private void requireLoaded(long fromMs) {
    if (fromMs < loadedFromMs) {
      throw stillRebuilding();
    }
  }

  private static Unanswerable stillRebuilding() {
    return new Unanswerable(
        Unanswerable.Why.CATCHING_UP,
        "This gateway is still reading that far back. Try again soon, or ask another gateway.");
  }

  private History history(Query query) {
    return histories.get(query.name());
  }
}
