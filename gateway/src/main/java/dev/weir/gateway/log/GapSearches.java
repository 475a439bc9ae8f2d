package dev.weir.gateway.log;

import dev.weir.gateway.store.GapFiller;
import dev.weir.gateway.store.OldData;
import dev.weir.gateway.store.PastResults;
import dev.weir.gateway.store.ResultStore;

/** Runs a {@link GapFiller} whenever it is due, and ever less often while that does not help. */
final class GapSearches implements RetryingThread.Work {
  private static final long LEAST_PAUSE_MS = 250;
  private static final long MOST_PAUSE_MS = 60 * 60_000;

  private final ResultStore store;
  private final GapFiller filler;
  private long pauseMs = LEAST_PAUSE_MS;

  GapSearches(ResultStore store, PastResults past) {
    this.store = store;
    filler = new GapFiller(store, past, OldData::pause);
  }

  @Override
  public void run() throws InterruptedException {
    while (true) {
      Thread.sleep(pauseMs);
      if (filler.isDue()) {
        pauseMs = Math.min(MOST_PAUSE_MS, 4 * pauseMs);
        try {
          filler.search();
        } finally {
          store.archive().expectSearch(false);
        }
      }
      pauseMs = filler.isDue() ? pauseMs : LEAST_PAUSE_MS;
    }
  }
}
