package dev.weir.engine.transaction;

import dev.weir.kafka.DamagedBatches;
import dev.weir.kafka.KafkaSettings;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.apache.kafka.clients.consumer.Consumer;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.common.PartitionInfo;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.errors.TimeoutException;

/**
 * Reads a {@link Ledger} from its start, and beside it the <i>feeds</i>: the partitions from which
 * its writer makes the output. It is polled on the writer's own thread, since a writer must know
 * how far it has read before each step, and must be able to hold a feed back.
 *
 * @param <T> the ledger's state
 */
public final class LedgerConsumer<T> implements AutoCloseable {

  private static final Duration TIMEOUT = Duration.ofSeconds(5);
  private static final Duration GLANCE = Duration.ofMillis(20);

  /** Receives committed records, in order within each partition. */
  public interface Listener<T> {
    void state(T state);

    /** Any other record of the ledger. */
    default void inLedger(ConsumerRecord<byte[], byte[]> record) {}

    default void inFeed(ConsumerRecord<byte[], byte[]> record) {}

    default void damagedInFeed(long offset) {}
  }

  private final Ledger<T> ledger;

  /** For each partition that it follows, the offset after the last record heard. */
  private final Map<TopicPartition, Long> heardTo = new HashMap<>();

  private Consumer<byte[], byte[]> consumer;

  public LedgerConsumer(Ledger<T> ledger, Consumer<byte[], byte[]> consumer) {
    this.ledger = ledger;
    this.consumer = consumer;
    readFrom(ledger.partition(), 0);
  }

  /**
   * Carries on with another consumer. A leader that was deposed without knowing it goes on
   * answering fetches with nothing new, so the old one would never leave it.
   */
  public void reconnect(Consumer<byte[], byte[]> fresh) {
    close();
    consumer = fresh;
    consumer.assign(heardTo.keySet());
    heardTo.forEach(consumer::seek);
  }

  /** Begins to follow a feed, or goes back in it. */
  public void readFrom(TopicPartition feed, long offset) {
    heardTo.put(feed, offset);
    consumer.assign(heardTo.keySet());
    consumer.seek(feed, offset);
  }

  public void hold(TopicPartition feed, boolean hold) {
    if (hold) {
      consumer.pause(List.of(feed));
    } else {
      consumer.resume(List.of(feed));
    }
  }

  public long position(TopicPartition partition) {
    return consumer.position(partition, TIMEOUT);
  }

  public long ledgerPosition() {
    return position(ledger.partition());
  }

  public long ledgerEnd() {
    return consumer.endOffsets(List.of(ledger.partition()), TIMEOUT).get(ledger.partition());
  }

  /** The leaders of a topic's partitions, as far as it knows them without asking. */
  public List<PartitionInfo> knownLeaders(String topic) {
    try {
      return consumer.partitionsFor(topic, Duration.ZERO);
    } catch (TimeoutException notKnownYet) {
      return List.of();
    }
  }

  /**
   * Takes the offset of the writer's new claim. If it has already read past that, the topic was
   * replaced or cut back, and it starts again.
   */
  public void expectClaimAt(long offset) {
    if (ledgerPosition() > offset) {
      ledger.doubt();
      readFrom(ledger.partition(), 0);
    }
  }

  /** Polls until it has heard the ledger's records before an offset. */
  public void readLedgerTo(long offset, Listener<T> listener) {
    long untilNs = System.nanoTime() + TIMEOUT.toNanos();
    while (ledgerPosition() < offset) {
      if (System.nanoTime() - untilNs > 0) {
        throw new TimeoutException("Cannot read " + ledger.partition() + " to offset " + offset);
      }
      poll(GLANCE, listener);
    }
  }

  /** Gives how many bytes of values came. */
  public long poll(Duration timeout, Listener<T> listener) {
    long bytes = 0;
    for (var record :
        DamagedBatches.pollPast(consumer, timeout, (in, offset) -> skipped(in, offset, listener))) {
      bytes += Math.max(1, record.serializedValueSize());
      var partition = new TopicPartition(record.topic(), record.partition());
      heardTo.put(partition, record.offset() + 1);
      if (partition.equals(ledger.partition())) {
        ledger.hear(record).ifPresentOrElse(listener::state, () -> listener.inLedger(record));
      } else {
        listener.inFeed(record);
      }
    }
    return bytes;
  }

  private void skipped(TopicPartition partition, long offset, Listener<T> listener) {
    heardTo.put(partition, offset + 1);
    if (partition.equals(ledger.partition())) {
      ledger.doubt();
    } else {
      listener.damagedInFeed(offset);
    }
  }

  @Override
  public void close() {
    KafkaSettings.closeNow(consumer);
  }
}
