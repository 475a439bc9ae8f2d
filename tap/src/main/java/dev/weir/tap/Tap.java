package dev.weir.tap;

import dev.weir.core.control.Plan;
import dev.weir.core.digest.Draft;
import dev.weir.core.digest.Terms;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicReference;
import org.apache.kafka.clients.producer.RecordMetadata;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Where a tap's threads meet. The application's threads make copies and peek, and take no lock. The
 * producer's network thread digests them as they are acknowledged. The {@link Courier} holds the
 * lock just long enough to take what is ready.
 *
 * <p>It does nothing until it is given a job's terms, and nothing more after a failure of its own.
 */
final class Tap {

  private static final Logger LOG = LoggerFactory.getLogger(Tap.class);

  /** The objects around a copy's bytes. */
  private static final int COPY_OVERHEAD_BYTES = 160;

  /** Room is given back in lumps, so that the threads seldom write to the same counter. */
  private static final int RETURN_BYTES = 16 << 10;

  private final boolean transactional;
  private final long memoryBytes;
  private final AtomicLong roomForCopies;
  private final AtomicReference<Peek> peek = new AtomicReference<>();
  private volatile String topic;
  private volatile int transaction;

  // Guarded by this.
  private Terms terms;
  private Digester digester;
  private final List<Draft> committed = new ArrayList<>();
  private long returnedBytes;

  /** Half of the memory is for copies; tables and three stages of drafts share the rest. */
  Tap(boolean transactional, long memoryBytes) {
    this.transactional = transactional;
    this.memoryBytes = memoryBytes;
    roomForCopies = new AtomicLong(memoryBytes / 2);
  }

  /** A tap serves one job for life, since copies in flight were sized on its terms. */
  void begin(Terms given) {
    Digester made = new Digester(given, memoryBytes / 8);
    synchronized (this) {
      if (terms != null && !terms.equals(given)) {
        throw new IllegalStateException(
            "The job has been replaced. Restart this producer to tap it.");
      }
      terms = given;
      digester = made;
    }
    peek.set(new Peek(given));
    topic = given.topic();
  }

  synchronized void follow(int shard, Plan plan) {
    if (digester != null) {
      digester.follow(shard, plan);
    }
  }

  boolean watches(String sentTo) {
    return sentTo.equals(topic);
  }

  /** Tells one transaction's events from the next one's. */
  int transaction() {
    return transaction;
  }

  /** Null if there is no room. Otherwise {@link #settle} must be given the copy, once. */
  Copy copy(byte[] key, byte[] value) {
    long bytes = weight(key == null ? 0 : key.length, value == null ? 0 : value.length);
    if (roomForCopies.addAndGet(-bytes) < 0) {
      roomForCopies.addAndGet(bytes);
      return null;
    }
    Copy copy = Copy.of(key, value);
    // The bytes are in this core's cache now, and will not be when they are acknowledged. If
    // another thread has the peek, it is left until then all the same.
    Peek borrowed = peek.getAndSet(null);
    if (borrowed != null) {
      borrowed.findSizes(copy);
      peek.setRelease(borrowed);
    }
    return copy;
  }

  private static long weight(long keyLength, long valueLength) {
    return keyLength + valueLength + COPY_OVERHEAD_BYTES;
  }

  /** Gives back the room of a copy whose event was never sent. */
  void abandon(Copy copy) {
    roomForCopies.addAndGet(weight(copy.keyLength(), copy.valueLength()));
  }

  /** Digests an event that the log has acknowledged. Never throws. */
  synchronized void settle(Copy copy, int sentInTransaction, RecordMetadata saved) {
    returnedBytes += weight(copy.keyLength(), copy.valueLength());
    if (returnedBytes >= RETURN_BYTES) {
      roomForCopies.addAndGet(returnedBytes);
      returnedBytes = 0;
    }
    if (digester != null && sentInTransaction == transaction && describes(saved, copy)) {
      try {
        digester.add(saved.partition(), saved.offset(), saved.timestamp(), copy);
      } catch (RuntimeException e) {
        LOG.error("The tap has failed, and is off. Events are sent as before.", e);
        end();
      }
    }
  }

  /** A broker may confirm a retried batch without saying where it is. */
  private static boolean describes(RecordMetadata saved, Copy copy) {
    return saved.hasOffset()
        && saved.hasTimestamp()
        && Math.max(0, saved.serializedKeySize()) == copy.keyLength()
        && Math.max(0, saved.serializedValueSize()) == copy.valueLength();
  }

  /** Lets the transaction's digests go if it is known to be committed, and else forgets them. */
  @SuppressWarnings("NonAtomicVolatileUpdate") // Under the lock.
  synchronized void endTransaction(boolean isCommitted) {
    transaction++;
    List<Draft> drafts = digester == null ? List.of() : digester.take();
    if (isCommitted && committed.stream().mapToLong(Draft::bytes).sum() < memoryBytes / 16) {
      committed.addAll(drafts);
    }
  }

  /** The drafts that may be published now. */
  synchronized List<Draft> take() {
    if (!transactional) {
      return digester == null ? List.of() : digester.take();
    }
    List<Draft> taken = List.copyOf(committed);
    committed.clear();
    return taken;
  }

  synchronized void end() {
    topic = null;
    digester = null;
  }
}
