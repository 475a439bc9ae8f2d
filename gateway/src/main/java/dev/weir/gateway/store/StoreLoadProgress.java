package dev.weir.gateway.store;

import dev.weir.gateway.row.ResultsCursor;
import dev.weir.gateway.row.ShardResult;
import dev.weir.gateway.row.UnanswerableException;
import java.util.List;

/**
 * Which parts of the results and recounts topics a {@link ResultStore} has been given, and so which
 * questions it can answer. A new gateway follows the results forward from the present, while it
 * loads older ones backward. Guarded by the store.
 */
final class StoreLoadProgress {

  private int shards;

  // Every result after the tail and up to the head has been added.
  private ResultsCursor tail;
  private ResultsCursor head;

  /** Every result of a window that starts at or after this has been added. */
  private long loadedFromMs;

  // The sums hold every result up to the first of these, and every recount up to the second.
  private ResultsCursor restored;
  private ResultsCursor recounted;

  // Past these, something may be added after what follows it in the log. Null if nothing is.
  private ResultsCursor resultsSettled;
  private ResultsCursor recountsSettled;
  private boolean summed;
  private boolean expectingRecounts;

  /** Notes that the store has forgotten everything. */
  void clear(int shardCount) {
    shards = shardCount;
    tail = ResultsCursor.start(shards);
    head = tail;
    recounted = tail;
    restored = null;
    resultsSettled = null;
    recountsSettled = null;
    loadedFromMs = Long.MAX_VALUE;
    summed = false;
  }

  void addedResult(ShardResult result) {
    head = head.atLeast(result.shard(), result.offset());
  }

  void addedRecount(ShardResult recount) {
    recounted = recounted.atLeast(recount.shard(), recount.offset());
  }

  void restored(DaySumsSnapshot snapshot) {
    restored = snapshot.results();
    recounted = snapshot.recounts();
  }

  /** See {@link ResultStore#loaded}. */
  void loaded(ResultsCursor after, long fromMs) {
    tail = after;
    loadedFromMs = fromMs;
    for (int shard = 0; shard < shards; shard++) {
      head = head.atLeast(shard, after.offset(shard));
    }
    summed = fromMs == 0 || (restored != null && restored.covers(after));
  }

  void resultsSettled(ResultsCursor upTo) {
    resultsSettled = upTo;
  }

  void recountsSettled(ResultsCursor upTo) {
    recountsSettled = upTo;
  }

  void expectRecounts(boolean expecting) {
    expectingRecounts = expecting;
  }

  ResultsCursor tail() {
    return tail;
  }

  ResultsCursor head() {
    return head;
  }

  /** Gives sums the cursors from which another store can go on and miss nothing. */
  DaySumsSnapshot snapshotOf(List<ShardQuarterHourSums> sums) {
    return new DaySumsSnapshot(
        resultsSettled == null ? head : head.atMost(resultsSettled),
        recountsSettled == null ? recounted : recounted.atMost(recountsSettled),
        sums);
  }

  /** The cursor up to which the sums hold every result. */
  ResultsCursor summedTo() {
    return summed ? head : restored;
  }

  long loadedFromMs() {
    return loadedFromMs;
  }

  boolean isSummed() {
    return summed;
  }

  boolean isReady() {
    return summed && !expectingRecounts;
  }

  boolean isRebuilding() {
    return loadedFromMs > 0;
  }

  /** Throws unless every result of the windows that start at or after a time has been added. */
  void requireResultsFrom(long fromMs) {
    if (fromMs < loadedFromMs) {
      throw stillRebuilding();
    }
  }

  /** Throws unless the sums can answer for the windows that start at or after a time. */
  void requireSumsFrom(long fromMs) {
    if (!summed) {
      requireResultsFrom(fromMs);
    } else if (expectingRecounts) {
      throw stillRebuilding();
    }
  }

  static UnanswerableException stillRebuilding() {
    return new UnanswerableException(
        UnanswerableException.Why.CATCHING_UP,
        "This gateway is still reading that far back. Try again soon, or ask another gateway.");
  }
}
