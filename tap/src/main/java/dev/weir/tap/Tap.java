package dev.weir.tap;

import dev.weir.core.control.Plan;
import dev.weir.core.digest.Draft;
import dev.weir.core.digest.Terms;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicReferenceArray;
import org.apache.kafka.clients.producer.RecordMetadata;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A tap without its clients, and where its threads meet. The application's threads each borrow a
 * {@link Scribe}, and wait for nobody. The {@link Courier} learns offsets from the futures that
 * their sends gave, so there is no callback, and nothing runs on the producer's network thread.
 *
 * <p>It does nothing until it is given a job's terms, and nothing more after a failure of its own.
 * Applications use {@link TappedProducer} or {@link TapInterceptor}.
 */
public final class Tap {

  private static final Logger LOG = LoggerFactory.getLogger(Tap.class);

  /** A power of two. A thread that finds them all in use sends its event untapped. */
  private static final int SCRIBES = 16;

  /** Scribes stand a cache line apart, so that threads do not slow each other. */
  private static final int SPACING = 16;

  private final boolean transactional;
  private final long memoryBytes;
  private final Holdings holdings;
  private final AtomicReferenceArray<Scribe> scribes =
      new AtomicReferenceArray<>(SCRIBES * SPACING);
  private final Queue<Sheet> begun = new ConcurrentLinkedQueue<>();
  private volatile String topic;
  private volatile int transaction;

  // Guarded by this, which no send takes.
  private Terms terms;
  private Digester digester;
  private final List<Sheet> sheets = new ArrayList<>();
  private final List<Draft> committed = new ArrayList<>();

  /** Half of the memory is for events; tables and three stages of drafts share the rest. */
  public Tap(boolean transactional, long memoryBytes) {
    this.transactional = transactional;
    this.memoryBytes = memoryBytes;
    holdings = new Holdings(memoryBytes / 2);
  }

  /** A tap serves one job for life, since events in flight were sized on its terms. */
  @SuppressWarnings("NonAtomicVolatileUpdate") // Under the lock.
  public synchronized void begin(Terms given) {
    if (terms == null) {
      for (int i = 0; i < SCRIBES; i++) {
        scribes.set(
            i * SPACING, new Scribe(given, holdings, memoryBytes / 16 / SCRIBES, begun::add));
      }
    } else if (!terms.equals(given)) {
      throw new IllegalStateException(
          "The job has been replaced. Restart this producer to tap it.");
    }
    terms = given;
    transaction++; // Whatever was sent before is forgotten.
    digester = new Digester(given, holdings, memoryBytes / 8);
    topic = given.topic();
  }

  public synchronized void follow(int shard, Plan plan) {
    if (digester != null) {
      digester.follow(shard, plan);
    }
  }

  boolean watches(String sentTo) {
    return sentTo.equals(topic);
  }

  /** Tells one transaction's events from the next one's. Ask before the send. */
  public int transaction() {
    return transaction;
  }

  /**
   * Keeps an event that is being sent, if it can.
   *
   * @param partition where it is certain to go, or -1
   */
  public void keep(Copy copy, int partition, int sentIn, Future<RecordMetadata> answer) {
    int favourite = (int) Thread.currentThread().getId();
    for (int tried = 0; tried < SCRIBES; tried++) {
      int place = ((favourite + tried) & (SCRIBES - 1)) * SPACING;
      Scribe borrowed = scribes.getAndSet(place, null);
      if (borrowed != null) {
        borrowed.keep(copy, partition, sentIn, answer);
        scribes.setRelease(place, borrowed);
        return;
      }
    }
  }

  /** Digests what the log has acknowledged, which makes room for more events. Never throws. */
  public synchronized void settle() {
    if (digester == null) {
      return;
    }
    try {
      for (Sheet sheet = begun.poll(); sheet != null; sheet = begun.poll()) {
        sheets.add(sheet);
      }
      sheets.removeIf(sheet -> sheet.settle(this::digest));
    } catch (RuntimeException e) {
      LOG.error("The tap has failed, and is off. Events are sent as before.", e);
      end();
    }
  }

  /** An interceptor may have sent them to another topic. */
  private void digest(Sheet sheet, int from, int to, RecordMetadata first) {
    if (sheet.transaction == transaction && watches(first.topic())) {
      digester.add(sheet, from, to, first);
    }
  }

  private List<Draft> drafts() {
    settle();
    return digester == null ? List.of() : digester.take();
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

  /** The drafts that may be published now. The caller seals them. */
  public synchronized List<Draft> take() {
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
    committed.clear();
  }
}
