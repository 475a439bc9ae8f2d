package dev.weir.gateway.log;

import dev.weir.core.sample.Block;
import dev.weir.engine.log.Batch;
import dev.weir.gateway.store.Cursor;
import dev.weir.gateway.store.Result;
import dev.weir.gateway.store.Store;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.Arrays;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Puts the results in one run of the results topic into the store, each once its commit marker has
 * been seen. For one thread.
 */
final class Loader {

  private static final Logger LOG = LoggerFactory.getLogger(Loader.class);

  private final Store store;
  private final long[] starts;
  private final ResultParser[] parsers;
  private final boolean[] inTransaction;
  private final Runnable onWindow;
  private boolean warned;

  Loader(Store store, Groups groups, long[] starts, Runnable onWindow) {
    this.store = store;
    this.starts = starts.clone();
    this.onWindow = onWindow;
    inTransaction = new boolean[starts.length];
    parsers = new ResultParser[starts.length];
    Arrays.setAll(parsers, shard -> new ResultParser(store.job(), groups));
  }

  void take(Batch batch, int shard) {
    if (batch.events() > 0) {
      for (Block.Events at = batch.open(); at.next(); ) {
        read(at, shard);
      }
    }
    if (batch.isTransactional()) {
      inTransaction[shard] = !batch.isMarker();
    }
    if (batch.isMarker()) {
      parsers[shard].endTransaction(batch.isAbortMarker());
    }
    if (!inTransaction[shard]) {
      boolean completed = false;
      for (Result result : parsers[shard].commit(batch.timestampMs())) {
        completed |= store.add(result);
      }
      if (completed) {
        onWindow.run();
      }
    }
  }

  private void read(Block.Events at, int shard) {
    try {
      parsers[shard].read(at.buffer(), at.valueStart(), at.valueLength(), at.offset());
    } catch (IOException | UncheckedIOException e) {
      if (!warned) {
        // The exception is left out because it quotes the record, which may be confidential.
        LOG.warn("Offset {} of shard {}'s results is not a result; skipping", at.offset(), shard);
        warned = true;
      }
    }
  }

  /** Whether a shard has been read to the end of a transaction. */
  boolean isIdle(int shard) {
    return parsers[shard].isIdle();
  }

  /** No result after this was passed over, although reading may have begun among its rows. */
  Cursor wholeAfter() {
    long[] offsets = new long[starts.length];
    Arrays.setAll(offsets, shard -> Math.max(starts[shard] - 1, parsers[shard].lastTornOffset()));
    return new Cursor(offsets);
  }
}
