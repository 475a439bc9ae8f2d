package dev.weir.gateway.store;

import dev.weir.core.job.Query;
import dev.weir.gateway.row.ResultsCursor;
import dev.weir.gateway.row.UnanswerableException;
import dev.weir.gateway.row.WindowResult;
import java.util.Optional;

/**
 * Where streams begin, resume and go next in a {@link ResultStore}. Thread safe, by the store's
 * lock.
 */
public final class StreamCursors {

  private final ResultStore store;
  private final QueryHistoryCatalog catalog;
  private final StoreLoadProgress progress;

  StreamCursors(ResultStore store, QueryHistoryCatalog catalog, StoreLoadProgress progress) {
    this.store = store;
    this.catalog = catalog;
    this.progress = progress;
  }

  /** A window, and the cursor of a subscriber that has received it. */
  public record Step(WindowResult window, ResultsCursor cursor) {}

  /** Where a new subscriber begins. */
  public record Head(Optional<WindowResult> latest, ResultsCursor cursor) {}

  public Head head(Query query) {
    synchronized (store) {
      return new Head(store.latest(query), catalog.lineage(query).head(progress.tail()));
    }
  }

  /** Throws unless every window after a cursor can still be sent. */
  public void requireResumable(Query query, ResultsCursor cursor) {
    synchronized (store) {
      if (!catalog.history(query).hasReached(cursor, progress.tail())) {
        throw progress.isRebuilding()
            ? StoreLoadProgress.stillRebuilding()
            : QueryResultHistory.cannotResume();
      }
      catalog.lineage(query).requireResumable(cursor);
      catalog.lineage(query).requirePastReplaced(cursor, store.shards(), progress.isRebuilding());
    }
  }

  /** Throws if a cursor covers a result that was committed after the cursor was given out. */
  public void requireUnchanged(Query query, ResultsCursor cursor, long givenMs) {
    synchronized (store) {
      if (catalog.lineage(query).lastCommitMs(cursor) > givenMs) {
        throw new UnanswerableException(
            UnanswerableException.Why.FORGOTTEN,
            "The results topic has lost its end since this event id. Subscribe again without"
                + " Last-Event-ID, and use history for the gap.");
      }
    }
  }

  /** Whether a cursor comes from a gateway that has read further than this one. */
  public boolean isBehind(ResultsCursor cursor) {
    synchronized (store) {
      return !progress.head().covers(cursor);
    }
  }

  /** The first window after a resumable cursor, if there is one yet. */
  public Optional<Step> next(Query query, ResultsCursor cursor) {
    synchronized (store) {
      return isBehind(cursor)
          ? Optional.empty()
          : catalog.lineage(query).next(cursor, store.shards(), progress.loadedFromMs());
    }
  }
}
