package dev.weir.engine.read;

import dev.weir.kafka.ProducerKind;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;

/**
 * Keeps a node's reader threads from handing their producer more than it holds. It would block
 * them, and a thread that waits for Kafka would look like one that is stuck. For any thread.
 */
final class ProducerRoom {

  /** The rest is for batches that are only begun, and for the producer's other users. */
  private static final long MOST_BYTES = ProducerKind.BUFFER_BYTES * 3L / 4;

  private final Set<Runnable> waiting = new LinkedHashSet<>();
  private long heldBytes;

  /**
   * Takes the room for a record if there is any, and otherwise runs something once there may be.
   */
  synchronized boolean take(int recordBytes, Runnable whenFreed) {
    if (heldBytes > 0 && heldBytes + charge(recordBytes) > MOST_BYTES) {
      waiting.add(whenFreed);
      return false;
    }
    heldBytes += charge(recordBytes);
    return true;
  }

  void free(int recordBytes) {
    List<Runnable> woken;
    synchronized (this) {
      heldBytes -= charge(recordBytes);
      woken = List.copyOf(waiting);
      waiting.clear();
    }
    woken.forEach(Runnable::run);
  }

  /** Small records share batches of a fixed size, which may be only half full. */
  private static long charge(int recordBytes) {
    return Math.max(recordBytes, Math.min(2L * recordBytes, ProducerKind.BULK_BATCH_BYTES));
  }
}
