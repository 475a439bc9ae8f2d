package dev.weir.tap;

import dev.weir.core.control.Plan;
import dev.weir.core.digest.Draft;
import dev.weir.core.digest.Terms;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicReferenceArray;
import org.apache.kafka.clients.producer.RecordMetadata;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Where a tap's threads meet. The application's threads each borrow a {@link Copier}, and wait for
 * nobody. The producer's network thread digests copies as they are acknowledged, a run at a time.
 * The {@link Courier} holds the lock just long enough to take what is ready.
 *
 * <p>It does nothing until it is given a job's terms, and nothing more after a failure of its own.
 */
final class Tap {

  private static final Logger LOG = LoggerFactory.getLogger(Tap.class);

  /** A power of two. A thread that finds them all in use sends its event untapped. */
  private static final int COPIERS = 16;

  /** Copiers stand a cache line apart, so that threads do not slow each other. */
  private static final int SPACING = 16;

  /** An answer that takes longer than this gives a digest that no reader still waits for. */
  private static final long SLOWEST_ANSWER_MS = 500;

  private final boolean transactional;
  private final long memoryBytes;
  private final Pages pages;
  private final AtomicReferenceArray<Copier> copiers =
      new AtomicReferenceArray<>(COPIERS * SPACING);
  private volatile String topic;
  private volatile int transaction;

  /** The last run that was acknowledged. Only the network thread replaces it, under the lock. */
  private Saved latest;

  /** The courier's own. */
  private Terms terms;

  // Guarded by this.
  private Digester digester;
  private final List<Draft> committed = new ArrayList<>();

  /** Half of the memory is for copies; tables and three stages of drafts share the rest. */
  Tap(boolean transactional, long memoryBytes, long lingerMs) {
    this.transactional = transactional;
    this.memoryBytes = memoryBytes;
    pages =
        new Pages(
            memoryBytes / 2, lingerMs + SLOWEST_ANSWER_MS, () -> System.nanoTime() / 1_000_000);
  }

  /** A tap serves one job for life, since copies in flight were sized on its terms. */
  void begin(Terms given) {
    if (terms == null) {
      for (int i = 0; i < COPIERS; i++) {
        copiers.set(i * SPACING, new Copier(given, pages));
      }
    } else if (!terms.equals(given)) {
      throw new IllegalStateException(
          "The job has been replaced. Restart this producer to tap it.");
    }
    terms = given;
    Digester made = new Digester(given, memoryBytes / 8);
    synchronized (this) {
      digester = made;
    }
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

  /** Copies an event that is about to be sent, if it can. */
  void copy(byte[] key, byte[] value, Copy into) {
    into.page = null; // A serializer may itself have sent something.
    int favourite = Thread.currentThread().hashCode();
    for (int tried = 0; tried < COPIERS; tried++) {
      int place = ((favourite + tried) & (COPIERS - 1)) * SPACING;
      Copier borrowed = copiers.getAndSet(place, null);
      if (borrowed != null) {
        borrowed.copy(key, value, into);
        copiers.setRelease(place, borrowed);
        return;
      }
    }
  }

  /** Takes an event that the log has acknowledged. For the network thread. Never throws. */
  void settle(Copy copy, int sentInTransaction, RecordMetadata where) {
    if (describes(where, copy)
        && (latest == null || !latest.extend(copy, sentInTransaction, where))) {
      beginRun(new Saved(copy, sentInTransaction, where));
    }
  }

  private synchronized void beginRun(Saved run) {
    digestLatest();
    latest = run;
  }

  private void digestLatest() {
    if (digester != null && latest != null && latest.transaction() == transaction) {
      try {
        latest.drainTo(digester);
      } catch (RuntimeException e) {
        LOG.error("The tap has failed, and is off. Events are sent as before.", e);
        end();
      }
    }
  }

  private List<Draft> drafts() {
    digestLatest();
    return digester == null ? List.of() : digester.take();
  }

  /** A broker may confirm a retried batch without saying where it is. */
  private static boolean describes(RecordMetadata saved, Copy copy) {
    return copy.page != null
        && saved.hasOffset()
        && saved.hasTimestamp()
        && Math.max(0, saved.serializedKeySize()) == copy.keyLength
        && Math.max(0, saved.serializedValueSize()) == copy.valueLength;
  }

  /** Lets the transaction's digests go if it is known to be committed, and else forgets them. */
  @SuppressWarnings("NonAtomicVolatileUpdate") // Under the lock.
  synchronized void endTransaction(boolean isCommitted) {
    List<Draft> drafts = drafts();
    transaction++;
    if (isCommitted && committed.stream().mapToLong(Draft::bytes).sum() < memoryBytes / 16) {
      committed.addAll(drafts);
    }
  }

  /** The drafts that may be published now. */
  synchronized List<Draft> take() {
    if (!transactional) {
      return drafts();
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
