package dev.weir.engine.merge;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.weir.core.merge.Ledger;
import dev.weir.core.sample.Partial;
import dev.weir.engine.Context;
import dev.weir.engine.kafka.KafkaSettings;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.OffsetSpec;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.errors.TimeoutException;

/** What a seat reads: its shard's ledger from the start, and then its partials as well. */
final class ShardLog implements AutoCloseable {

  /** Hears each record, in order within the ledger and within the partials. */
  interface Listener {
    void claimed(String node, long offset);

    void published(Ledger ledger, long offset);

    /** Empty if it is corrupt. */
    void partial(Optional<Partial> partial, long offset);
  }

  private static final Duration TIMEOUT = Duration.ofSeconds(5);

  private static final long END_IS_FRESH_NS = Duration.ofMillis(1200).toNanos();

  private final Admin admin;
  private final KafkaConsumer<byte[], byte[]> consumer;
  private final TopicPartition ledger;
  private final TopicPartition partials;
  private final Listener listener;
  private CompletableFuture<Long> end;
  private long endAskedNs;

  ShardLog(Context context, int shard, Listener listener) {
    this.listener = listener;
    admin = context.admin();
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

  /**
   * Whether it has read all the partials that there were a moment ago. It asks, and does not wait
   * for the answer: a consumer that has been cut off would go on believing that it had no lag.
   */
  boolean hasAllPartials() {
    long nowNs = System.nanoTime();
    if (end == null || nowNs - endAskedNs > END_IS_FRESH_NS) {
      endAskedNs = nowNs;
      end =
          admin
              .listOffsets(Map.of(partials, OffsetSpec.latest()))
              .partitionResult(partials)
              .toCompletionStage()
              .thenApply(found -> found.offset())
              .exceptionally(failure -> Long.MAX_VALUE)
              .toCompletableFuture();
    }
    return end.getNow(Long.MAX_VALUE) <= consumer.position(partials, TIMEOUT);
  }

  void poll(long timeoutMs) {
    for (ConsumerRecord<byte[], byte[]> record : consumer.poll(Duration.ofMillis(timeoutMs))) {
      if (record.topic().equals(partials.topic())) {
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
