package dev.weir.tools.generate;

import dev.weir.tools.traffic.GeneratedAdEvent;
import java.util.List;

/**
 * One sender thread's way into the topic, as an idempotent producer. One thread uses it at a time.
 * Any method may block, until the thread is interrupted, and throws once a send has failed for
 * good.
 */
interface EventSink extends AutoCloseable {

  /** Does what would otherwise hold up the first event. */
  void connect();

  void send(int partition, byte[] key, byte[] value);

  /** The same to wherever the event belongs. */
  default void send(GeneratedAdEvent event, byte[] key, byte[] value) {
    send(event.partition(), key, value);
  }

  /** Sends whatever has lingered long enough, and then waits for up to {@code waitMs}. */
  void idle(long waitMs);

  /**
   * Ends a stretch of events, which a transactional sink commits or aborts.
   *
   * @return what has been acknowledged since the last call, if the sink keeps receipts
   */
  List<AckedRange> endStretch(boolean abort);

  /** Waits until everything that was sent is acknowledged. */
  void flush();

  /** Abandons whatever is not acknowledged. */
  @Override
  void close();
}
