package dev.weir.kafka;

import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.function.Function;
import java.util.function.ObjLongConsumer;
import java.util.function.Predicate;
import org.apache.kafka.clients.consumer.Consumer;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.common.IsolationLevel;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.errors.TimeoutException;

/**
 * Reads a partition backwards in growing stretches, for when its last few records will usually do.
 *
 * <p>A first read includes what is not committed, and so waits for nobody's open transaction. It
 * also fixes the end, up to which a read of committed records must then wait.
 */
public final class PartitionTail {

  /** In place of an offset: wherever the partition ends when it is first read. */
  public static final long LOG_END = -1;

  private static final Duration PATIENCE = Duration.ofSeconds(5);
  private static final Duration POLL = Duration.ofMillis(10);
  private static final int FIRST_STRETCH = 8;
  private static final int LONGEST_STRETCH = 1 << 17;

  /** A record about a moment is stamped after it, but for the skew between brokers. */
  private static final long SKEW_MS = 120_000;

  /** Polls in another way than a consumer does by itself. */
  public interface Poller {
    Iterable<ConsumerRecord<byte[], byte[]>> poll(Consumer<byte[], byte[]> consumer, Duration wait);
  }

  private final Function<IsolationLevel, Consumer<byte[], byte[]>> consumers;
  private final TopicPartition partition;
  private final long sinceMs;
  private long end = LOG_END;
  private long start;
  private long lastDamaged = -1;
  private Optional<Poller> soundCopies = Optional.empty();
  private OptionalLong trimmedAtMs = OptionalLong.empty();

  /** It need not read what was written before {@code sinceMs}. */
  public PartitionTail(
      Function<IsolationLevel, Consumer<byte[], byte[]>> consumers,
      TopicPartition partition,
      long sinceMs) {
    this.consumers = consumers;
    this.partition = partition;
    this.sinceMs = sinceMs;
  }

  public static Function<IsolationLevel, Consumer<byte[], byte[]>> consumersOf(
      KafkaSettings kafka) {
    return kafka::briefConsumer;
  }

  /** Makes it read only what is before an offset. */
  public PartitionTail endingAt(long offset) {
    end = offset;
    return this;
  }

  /**
   * Makes a read of committed records take a damaged batch from another replica.
   *
   * @param copies makes a poller that does so, given whom to tell of offsets that no replica has
   */
  public PartitionTail withSoundCopies(Function<ObjLongConsumer<TopicPartition>, Poller> copies) {
    soundCopies = Optional.of(copies.apply(this::noteDamage));
    return this;
  }

  /** The partition's first offset, as the last read found it. */
  public long start() {
    return start;
  }

  /**
   * The first offset that is stamped at or after a time and is stable, or else {@link #LOG_END}.
   */
  public long firstOffsetFrom(long timeMs) {
    Consumer<byte[], byte[]> consumer = consumers.apply(IsolationLevel.READ_COMMITTED);
    try {
      if (consumer.partitionsFor(partition.topic(), PATIENCE).isEmpty()) {
        return LOG_END;
      }
      var found = consumer.offsetsForTimes(Map.of(partition, timeMs), PATIENCE).get(partition);
      return found == null ? LOG_END : found.offset();
    } finally {
      KafkaSettings.closeNow(consumer);
    }
  }

  /** The offset from which it reads back, once it has begun. */
  public long end() {
    return end;
  }

  /** Hands over records, and stops after the stretch in which one of them was enough. */
  public void read(IsolationLevel level, Predicate<ConsumerRecord<byte[], byte[]>> isEnough) {
    Consumer<byte[], byte[]> consumer = consumers.apply(level);
    try {
      if (!consumer.partitionsFor(partition.topic(), PATIENCE).isEmpty()) {
        readBack(new Stretches(consumer, level, isEnough));
      }
    } finally {
      KafkaSettings.closeNow(consumer);
    }
  }

  /** If the last read wanted records that are deleted, the stamp of the oldest that is left. */
  public OptionalLong trimmedAtMs() {
    return trimmedAtMs;
  }

  /** Whether any read has passed over a damaged record after an offset. */
  public boolean isDamagedAfter(long offset) {
    return lastDamaged > offset;
  }

  private void noteDamage(TopicPartition damaged, long offset) {
    lastDamaged = Math.max(lastDamaged, offset);
  }

  private void readBack(Stretches read) {
    Consumer<byte[], byte[]> consumer = read.consumer;
    List<TopicPartition> only = List.of(partition);
    consumer.assign(only);
    end = end < 0 ? consumer.endOffsets(only, PATIENCE).get(partition) : end;
    start = consumer.beginningOffsets(only, PATIENCE).get(partition);
    trimmedAtMs = OptionalLong.empty();
    long to = end;
    for (int length = FIRST_STRETCH; to > start; length = Math.min(LONGEST_STRETCH, 4 * length)) {
      long from = Math.max(start, to - length);
      read.between(from, to);
      if (read.hasEnough || read.oldestMs < sinceMs - SKEW_MS) {
        return;
      }
      to = from;
    }
    if (start > 0 && read.oldestMs != Long.MAX_VALUE) {
      trimmedAtMs = OptionalLong.of(read.oldestMs);
    }
  }

  private final class Stretches {
    private final Consumer<byte[], byte[]> consumer;
    private final Predicate<ConsumerRecord<byte[], byte[]>> isEnough;
    private final IsolationLevel level;
    private boolean hasEnough;
    private long oldestMs = Long.MAX_VALUE;

    Stretches(
        Consumer<byte[], byte[]> consumer,
        IsolationLevel level,
        Predicate<ConsumerRecord<byte[], byte[]>> isEnough) {
      this.level = level;
      this.consumer = consumer;
      this.isEnough = isEnough;
    }

    private Iterable<ConsumerRecord<byte[], byte[]>> poll() {
      if (soundCopies.isEmpty()) {
        return DamagedBatches.pollPast(consumer, POLL, PartitionTail.this::noteDamage);
      }
      return level == IsolationLevel.READ_COMMITTED
          ? soundCopies.get().poll(consumer, POLL)
          : DamagedBatches.pollPast(consumer, POLL);
    }

    void between(long from, long to) {
      consumer.seek(partition, from);
      long progressNs = System.nanoTime();
      for (long reached = from; reached < to; ) {
        for (var record : poll()) {
          if (record.offset() < to) {
            hasEnough |= isEnough.test(record);
            oldestMs = Math.min(oldestMs, record.timestamp());
          }
        }
        long position = consumer.position(partition, PATIENCE);
        if (position > reached) {
          reached = position;
          progressNs = System.nanoTime();
        } else if (System.nanoTime() - progressNs > PATIENCE.toNanos()) {
          throw new TimeoutException("Cannot read " + partition + " at offset " + reached);
        }
      }
    }
  }
}
