package dev.weir.tap;

import java.util.concurrent.atomic.AtomicInteger;
import org.apache.kafka.clients.producer.RecordMetadata;

/**
 * Copies that the log has saved at consecutive offsets. The producer's network thread lengthens the
 * run without a lock, which would make it wait out each event's cache misses one by one. One other
 * thread at a time may digest it meanwhile.
 */
final class Saved {

  private static final int LONGEST = 128;

  private final int transaction;
  private final int partition;
  private final long firstOffset;
  private final long timeMs;
  private final Copy[] copies = new Copy[LONGEST];
  private final AtomicInteger length = new AtomicInteger(1);
  private int digested;

  Saved(Copy first, int transaction, RecordMetadata where) {
    this.transaction = transaction;
    partition = where.partition();
    firstOffset = where.offset();
    timeMs = where.timestamp();
    copies[0] = first;
  }

  int transaction() {
    return transaction;
  }

  /** Adds a copy if it is the next of this run, and says whether it was. */
  boolean extend(Copy copy, int itsTransaction, RecordMetadata where) {
    int before = length.getPlain();
    boolean isNext =
        before < LONGEST
            && where.offset() == firstOffset + before
            && where.partition() == partition
            && where.timestamp() == timeMs
            && itsTransaction == transaction;
    if (isNext) {
      copies[before] = copy;
      length.setRelease(before + 1);
    }
    return isNext;
  }

  /** Hands over the copies that have not been handed over yet. */
  void drainTo(Digester digester) {
    for (int end = length.getAcquire(); digested < end; digested++) {
      digester.add(partition, firstOffset + digested, timeMs, copies[digested]);
    }
  }
}
