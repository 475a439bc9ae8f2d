package dev.weir.gateway.log;

import dev.weir.gateway.store.UnanswerableException;
import java.util.Optional;
import java.util.function.Supplier;
import org.apache.kafka.common.errors.InterruptException;

/** Does something to a store, and first reads whatever old rows or rollups that needs. */
final class OldData {

  private OldData() {}

  /**
   * It waits out Kafka's failures, and throws {@link UnanswerableException} if the data is gone.
   */
  static <T> T readFor(Supplier<T> change) {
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

  private static void pause() {
    try {
      Thread.sleep(TopicTailer.WAIT_MS);
    } catch (InterruptedException e) {
      throw new InterruptException(e);
    }
  }
}
