package dev.weir.gateway.store;

import dev.weir.gateway.row.ResultTopic;
import dev.weir.gateway.row.ShardResult;
import dev.weir.gateway.totals.TotalsRules;
import java.util.List;

/**
 * Looks in Kafka for whatever the rollups lack, and adds it to a store, from which the {@link
 * RollupWriter} saves it. So no cursor or snapshot has the last word on what is saved. A search is
 * due at the start, and whenever the store has had to let go of something unsaved. For one thread.
 */
public final class GapFiller {
  /** So many old quarters may await the writer, which is well under what a store holds. */
  private static final int MOST_UNSAVED_QUARTERS = 192;

  /** The gaps are worked out again after so many results, and at the end of each gap. */
  private static final int RESULTS_PER_LOOK = 64;

  private final ResultStore store;
  private final PastResults past;
  private final Runnable awaitWriter;

  /** It calls {@code awaitWriter} for as long as the writer is too far behind. */
  public GapFiller(ResultStore store, PastResults past, Runnable awaitWriter) {
    this.store = store;
    this.past = past;
    this.awaitWriter = awaitWriter;
  }

  public boolean isDue() {
    return store.ready() && store.archive().isWritten() && !store.archive().isSearched();
  }

  /** Another search is still due afterwards, if the store had no room for all that was found. */
  public void search() {
    long losses = store.archive().losses();
    // Queries' windows are not quite in the order of their positions.
    long oldestMs =
        past.first(0, any -> true).map(ShardResult::positionMs).orElse(Long.MAX_VALUE)
            - store.horizonMs();
    for (ResultTopic topic :
        List.of(ResultTopic.RESULTS, ResultTopic.RECOUNTS, ResultTopic.CORRECTIONS)) {
      Pass pass;
      do {
        pass = new Pass(topic, oldestMs);
        if (pass.gaps.sinceMs() < Long.MAX_VALUE) {
          past.read(topic, pass.gaps.sinceMs(), pass.gaps, pass::take);
        }
      } while (pass.skipsAhead);
    }
    store.archive().searchedAfter(losses);
  }

  /** Reads one topic, until it ends or the next gap is yet to come. */
  private final class Pass {
    private final ResultTopic topic;
    private final long oldestMs;
    private final RollupGaps gaps;
    private int addedSinceLook;
    private boolean skipsAhead;

    Pass(ResultTopic topic, long oldestMs) {
      this.oldestMs = oldestMs;
      this.topic = topic;
      gaps = store.gapsIn(topic, oldestMs);
    }

    boolean take(ShardResult result) {
      String query = TotalsRules.key(result.query(), result.jobVersion());
      if (gaps.has(query, result.positionMs())) {
        add(result);
        if (++addedSinceLook == RESULTS_PER_LOOK || !gaps.has(query, result.summary().endMs())) {
          addedSinceLook = 0;
          skipsAhead =
              store.gapsIn(topic, oldestMs).sinceMs()
                  > Math.max(gaps.sinceMs(), result.committedMs());
          while (store.oldUnsavedQuarters() > MOST_UNSAVED_QUARTERS) {
            awaitWriter.run();
          }
        }
      }
      return !skipsAhead;
    }

    private void add(ShardResult result) {
      if (topic == ResultTopic.RESULTS) {
        OldData.readFor(() -> store.addToSums(result));
      } else {
        OldData.addRecount(store, result);
      }
    }
  }
}
