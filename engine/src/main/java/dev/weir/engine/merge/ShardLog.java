package dev.weir.engine.merge;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.weir.core.merge.Ledger;
import dev.weir.core.merge.Pulse;
import dev.weir.core.sample.Partial;
import dev.weir.engine.Context;
import dev.weir.engine.kafka.KafkaSettings;
import dev.weir.engine.kafka.Topics;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.errors.TimeoutException;

/** What a seat reads: its shard's ledger from the start, and then its partials and pulses too. */
final class ShardLog implements AutoCloseable {

  /** Hears each record, in order within the ledger and within the partials. */
  interface Listener {
    void claimed(String node, long offset);

    void published(Ledger ledger, long offset);

    void pulse(Pulse pulse);

    /** Empty if it is corrupt. */
    void partial(Optional<Partial> partial, long offset);
  }

  private static final Duration TIMEOUT = Duration.ofSeconds(5);

  private final KafkaConsumer<byte[], byte[]> consumer;
  private final TopicPartition ledger;
  private final TopicPartition partials;
  private final Listener listener;

  ShardLog(Context context, int shard, Listener listener) {
    this.listener = listener;
    ledger = new TopicPartition(context.topics().ledger(), shard);
    partials = new TopicPartition(context.topics().partials(), shard);
    consumer =
        context
            .kafka()
            .consumer(
                Map.of(
                    "fetch.max.wait.ms",
                    900,
                    // Kafka would stop at a bad batch for ever. Each record has a checksum of its
                    // own.
                    "check.crcs",
                    false,
                    "max.partition.fetch.bytes",
                    4 << 20,
                    "max.poll.records",
                    5000,
                    "receive.buffer.bytes",
                    -1));
    consumer.assign(List.of(ledger));
  }

  void readLedgerToEnd() {
    readLedgerTo(consumer.endOffsets(List.of(ledger), TIMEOUT).get(ledger));
  }

  /** Returns once every ledger record before the offset has been heard, or throws. */
  void readLedgerTo(long offset) {
    long untilNs = System.nanoTime() + TIMEOUT.toNanos();
    while (consumer.position(ledger, TIMEOUT) < offset) {
      if (System.nanoTime() > untilNs) {
        throw new TimeoutException("Cannot read " + ledger + " up to offset " + offset);
      }
      poll(10);
    }
  }

  void followPartials(long offset) {
    consumer.assign(List.of(ledger, partials));
    consumer.seek(partials, offset);
  }

  void holdPartials(boolean hold) {
    if (hold) {
      consumer.pause(List.of(partials));
    } else {
      consumer.resume(List.of(partials));
    }
  }

  void poll(long timeoutMs) {
    for (ConsumerRecord<byte[], byte[]> record : consumer.poll(Duration.ofMillis(timeoutMs))) {
      if (Arrays.equals(record.key(), Topics.pulseKey())) {
        Pulse.parse(record.value()).ifPresent(listener::pulse);
      } else if (record.topic().equals(partials.topic())) {
        listener.partial(Partial.parse(record.value()), record.offset());
      } else if (isKeyed(record, Publisher.CLAIM_KEY)) {
        listener.claimed(new String(record.value(), UTF_8), record.offset());
      } else if (isKeyed(record, Publisher.LEDGER_KEY)) {
        listener.published(Ledger.parse(record.value()), record.offset());
      }
    }
  }

  /** False for a tombstone, which cannot unpublish a window. */
  private static boolean isKeyed(ConsumerRecord<byte[], byte[]> record, String key) {
    return record.value() != null && Arrays.equals(record.key(), key.getBytes(UTF_8));
  }

  @Override
  public void close() {
    KafkaSettings.closeNow(consumer);
  }
}
