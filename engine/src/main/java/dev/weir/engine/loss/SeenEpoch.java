package dev.weir.engine.loss;

import java.util.HashMap;
import java.util.Map;
import java.util.function.IntToLongFunction;
import org.apache.kafka.common.TopicPartition;

/**
 * A partition's leader epoch, and the end that it was seen to reach in that. A restored broker
 * begins a new epoch where its backup ends, and compaction never moves an epoch's end. After a
 * clean change of leader the old epoch ends no sooner than any end that it gave.
 *
 * <p>A backup from before the epoch began may use its number again, and then this proves nothing.
 * So it also says whether other partitions have had a record since the epoch began. A log that
 * still has that record is from no such backup. For any thread.
 */
final class SeenEpoch {
  static final int UNKNOWN = -1;

  private final int number;
  private volatile long end;

  // Each other partition's latest stamp when it was first asked in this epoch, and last.
  private final Map<TopicPartition, Long> firstWitnessMs = new HashMap<>();
  private final Map<TopicPartition, Long> witnessMs = new HashMap<>();

  SeenEpoch(int number) {
    this.number = number;
  }

  /** Takes an end, and gives what is known with it. A deposed leader's end adds nothing. */
  SeenEpoch reach(int epoch, long newEnd) {
    SeenEpoch seen = epoch > number ? new SeenEpoch(epoch) : this;
    if (epoch == seen.number) {
      seen.end = Math.max(seen.end, newEnd);
    }
    return seen;
  }

  /** Takes another partition's latest stamp, which was asked for after this epoch was seen. */
  synchronized void witness(TopicPartition other, long stampMs) {
    if (stampMs > firstWitnessMs.computeIfAbsent(other, any -> stampMs)) {
      witnessMs.put(other, stampMs);
    }
  }

  synchronized boolean hasFirstWitness(TopicPartition other) {
    return firstWitnessMs.containsKey(other);
  }

  /** The stamp of a record that another partition took after this epoch began, or -1. */
  synchronized long witnessMs(TopicPartition other) {
    return witnessMs.getOrDefault(other, -1L);
  }

  /** Where it ends in a log whose leader has some epoch now, or else {@link Long#MAX_VALUE}. */
  long endIn(int currentEpoch, IntToLongFunction endOfEpoch) {
    return number != UNKNOWN && currentEpoch > number
        ? endOfEpoch.applyAsLong(number)
        : Long.MAX_VALUE;
  }

  /** Whether it was seen to reach further than that. */
  boolean hasPassed(long offset) {
    return end > offset;
  }
}
