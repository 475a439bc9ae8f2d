package dev.weir.engine.unique;

import dev.weir.core.recount.PublishedOffsetRanges;
import dev.weir.core.recount.UnrecountableReason;
import dev.weir.core.scan.EventBatch;
import dev.weir.engine.scan.RangeScan;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.BooleanSupplier;
import java.util.function.LongConsumer;
import java.util.function.LongPredicate;
import java.util.function.UnaryOperator;
import org.apache.kafka.common.KafkaException;

/**
 * The offsets of the copies in a run of windows of one version of the job. Once they are found, any
 * thread may ask.
 */
public final class Duplicates {
  /** The offsets [from, to) of one partition, with a bit for each. */
  private record Offsets(long from, long to, BitSet copies) {}

  /** Stragglers have come between the two passes, which must both begin again. */
  static final class InputChanged extends KafkaException {
    private static final long serialVersionUID = 1;

    InputChanged() {
      super("Events were stamped into a window while it was being read. Try again.");
    }
  }

  private final long fromMs;
  private final long toMs;
  private final long lengthMs;
  private final PublishedOffsetRanges known;
  private final List<Integer> partitions;
  private final Map<Integer, Offsets> byPartition = new ConcurrentHashMap<>();
  private final Map<Long, Long> countByWindow = new HashMap<>();
  private final Map<Long, Long> inDoubtByWindow = new HashMap<>();
  private Optional<UnrecountableReason> obstacle = Optional.empty();
  private LongPredicate isComplete = windowMs -> false;

  /** Present if no ids were read. */
  private Optional<BooleanSupplier> isSameInput = Optional.empty();

  Duplicates(
      long fromMs,
      long toMs,
      long lengthMs,
      PublishedOffsetRanges known,
      List<Integer> partitions) {
    this.fromMs = fromMs;
    this.toMs = toMs;
    this.known = known;
    this.lengthMs = lengthMs;
    this.partitions = partitions;
  }

  long fromMs() {
    return fromMs;
  }

  public long toMs() {
    return toMs;
  }

  boolean has(long windowMs) {
    return fromMs <= windowMs && windowMs < toMs;
  }

  PublishedOffsetRanges known() {
    return known;
  }

  /** A pass over its input. */
  RangeScan newScan() {
    return RangeScan.of(partitions.stream(), known, fromMs, toMs, lengthMs);
  }

  /** Why its own input cannot be read. It then has only one window. */
  public Optional<UnrecountableReason> obstacle() {
    return obstacle;
  }

  Duplicates stoppedBy(UnrecountableReason why) {
    obstacle = Optional.of(why);
    return this;
  }

  /** False if some earlier input could not be read, so that a window may have more copies. */
  public boolean isComplete(long windowMs) {
    return isComplete.test(windowMs);
  }

  void completeIf(LongPredicate test) {
    isComplete = test;
  }

  long countIn(long windowMs) {
    return countByWindow.getOrDefault(windowMs, 0L);
  }

  /** A window's events that unsound cuts may have wrongly made copies, or not copies. */
  long inDoubtIn(long windowMs) {
    return inDoubtByWindow.getOrDefault(windowMs, 0L);
  }

  /** The same for all its windows. */
  public long inDoubt() {
    return inDoubtByWindow.values().stream().mapToLong(Long::longValue).sum();
  }

  void cover(int partition, long from, long to) {
    byPartition.put(partition, new Offsets(from, to, new BitSet()));
  }

  /** Says that no event is a copy, so that the next pass is the first over this input. */
  Duplicates withoutIds(BooleanSupplier hasSameTopics) {
    isSameInput = Optional.of(hasSameTopics);
    return this;
  }

  /** After such a pass, whether a topic has been created again since the offsets were looked up. */
  boolean isOfReplacedInput() {
    return isSameInput.filter(test -> !test.getAsBoolean()).isPresent();
  }

  /** What takes the offsets of a partition's copies. */
  LongConsumer copiesIn(int partition) {
    Offsets its = byPartition.get(partition);
    return offset -> its.copies.set(Math.toIntExact(offset - its.from));
  }

  void count(long timeMs, int copies, int inDoubt) {
    if (inDoubt > 0) {
      inDoubtByWindow.merge(timeMs, (long) inDoubt, Long::sum);
    }
    if (copies > 0) {
      countByWindow.merge(timeMs - (timeMs - fromMs) % lengthMs, (long) copies, Long::sum);
    }
  }

  /** Whether each partition begins where it ended in the windows before. */
  boolean follows(Duplicates before) {
    return before.byPartition.entrySet().stream()
        .allMatch(
            its ->
                !byPartition.containsKey(its.getKey())
                    || byPartition.get(its.getKey()).from == its.getValue().to);
  }

  /** Throws unless a second pass has read the very offsets whose ids were looked at. */
  public void requireCovered(int partition, long from, long to) {
    Offsets its = byPartition.get(partition);
    if (its == null ? from != to && isSameInput.isEmpty() : its.from != from || its.to != to) {
      throw new InputChanged();
    }
  }

  /**
   * What makes each copy in a partition's batches look like a tombstone, which counts for nothing.
   * One thread then owns it.
   */
  public UnaryOperator<EventBatch> hidingIn(int partition) {
    Offsets its = byPartition.get(partition);
    return its == null ? UnaryOperator.identity() : new HiddenRecords(its.from, its.copies);
  }
}
