package dev.weir.query.binary;

import dev.weir.core.job.Encoding;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;

/**
 * Holds a table's record back until the registry has been asked whether its id still means the same
 * schema. Events are {@linkplain SchemaRecheck checked afterwards}, but a row is never read again.
 * One question serves all records that were written before it. It never blocks. One thread owns an
 * instance.
 */
public final class ReusedIdGate {

  /** It was put after the topic had reached these ends. */
  private record Question(List<Long> ends, long askedNanos, CompletableFuture<Boolean> mayRead) {
    boolean covers(int partition, long offset) {
      return partition < ends.size() && offset < ends.get(partition);
    }
  }

  /** Null without a registry. */
  private final SchemaCache schemas;

  private final Map<Integer, Question> byId = new HashMap<>();

  /** By id, when the last question was put that had no answer before its records passed. */
  private final Map<Integer, Long> unconfirmedNanos = new HashMap<>();

  private final Set<Integer> reused = new HashSet<>();

  public ReusedIdGate(Encoding encoding) {
    schemas = encoding.registry().isPresent() ? SchemaCache.of(encoding) : null;
  }

  /**
   * Whether a record can be read now. If the registry is silent, it soon can.
   *
   * @param ends by partition, offsets that the topic has reached, which are beyond the record's
   */
  public boolean passes(byte[] value, int partition, long offset, List<Long> ends) {
    if (schemas == null || value == null) {
      return true;
    }
    int id = ConfluentFormatReader.idOf(Arrays.copyOf(value, Long.BYTES), 0, value.length);
    if (!schemas.hasSchema(id)) {
      return true;
    }
    Question asked = byId.get(id);
    if (asked == null || !asked.covers(partition, offset) || !asked.mayRead.getNow(true)) {
      long nowNanos = System.nanoTime();
      asked = new Question(ends, nowNanos, schemas.askBeforeReading(id, nowNanos));
      byId.put(id, asked);
    }
    boolean passes = asked.mayRead.getNow(false);
    if (passes && !schemas.isConfirmed(id, asked.askedNanos) && !isKnownReused(id)) {
      unconfirmedNanos.put(id, asked.askedNanos);
    }
    return passes;
  }

  /** Comparing schemas is slow, and an id never ceases to be reused. */
  private boolean isKnownReused(int id) {
    return reused.contains(id) || (schemas.isReused(id) && reused.add(id));
  }

  /** Whether an id that passed while the registry was silent has turned out reused. Told once. */
  public boolean findsMisreading() {
    unconfirmedNanos.entrySet().removeIf(its -> schemas.isConfirmed(its.getKey(), its.getValue()));
    return unconfirmedNanos.keySet().removeIf(this::isKnownReused);
  }

  /** For when the same offsets may hold other records. */
  public void forgetAnswers() {
    byId.clear();
  }
}
