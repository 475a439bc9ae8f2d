package dev.weir.gateway.store;

import dev.weir.gateway.row.ShardResult;
import dev.weir.gateway.row.UnanswerableException;
import dev.weir.kafka.follow.BatchFollower;
import java.util.Optional;
import java.util.function.Supplier;
import org.apache.kafka.common.errors.InterruptException;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Does something to a store, and first reads whatever old rows or rollups that needs. */
public final class OldData {
  private static final Logger LOG = LoggerFactory.getLogger(OldData.class);

  private OldData() {}

  /**
   * It waits out Kafka's failures, and throws {@link UnanswerableException} if the data is gone.
   */
  public static <T> T readFor(Supplier<T> change) {
    while (true) {
      try {
        return change.get();
      } catch (UnanswerableException notYet) {
        Optional<UnanswerableException> failure = notYet.read();
        if (failure.isPresent() && failure.get().why() != UnanswerableException.Why.CATCHING_UP) {
          throw failure.get();
        }
        failure.ifPresent(any -> pause());
      }
    }
  }

  /** It is left for a later search if the rows that it must be weighed with cannot be had. */
  public static void addRecount(ResultStore store, ShardResult... recount) {
    try {
      readFor(
          () -> {
            store.addRecount(recount);
            return null;
          });
    } catch (UnanswerableException gone) {
      store.archive().noteLoss();
      LOG.warn(
          "Totals cannot use the recount of {}: {}", recount[0].positionMs(), gone.getMessage());
    }
  }

  /** Waits a moment. */
  public static void pause() {
    try {
      Thread.sleep(BatchFollower.WAIT_MS);
    } catch (InterruptedException e) {
      throw new InterruptException(e);
    }
  }
}
