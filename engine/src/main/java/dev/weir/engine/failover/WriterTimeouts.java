package dev.weir.engine.failover;

import dev.weir.kafka.TopicNames;
import java.util.HashMap;
import java.util.Map;
import java.util.OptionalInt;

/**
 * All that differs between the producers of {@link FencedWriter}s.
 *
 * @param transactionMs how long a dead writer's open transaction may hide later records
 * @param deliveryMs how long a record is sent again
 * @param blockMs how long one call may wait
 * @param requestMs empty for that of any other client
 * @param codec of the records that the producer packs itself, which results are not
 */
public record WriterTimeouts(
    int transactionMs, int deliveryMs, int blockMs, OptionalInt requestMs, String codec) {

  /** For whatever has a deadline: better to fail soon, so that a standby can take over. */
  public static final WriterTimeouts OF_RESULTS =
      new WriterTimeouts(15_000, 10_000, 5000, OptionalInt.empty());

  /** Alerts are few and small, and users read them with whichever codecs their clients have. */
  public static final WriterTimeouts OF_ALERTS = OF_RESULTS.compressed("none");

  /** Publishers wait for a change's transaction, so one that is abandoned must not last long. */
  public static final WriterTimeouts OF_CHANGES =
      new WriterTimeouts(4000, 4000, 10_000, OptionalInt.empty());

  public static final WriterTimeouts OF_RECOUNTS =
      new WriterTimeouts(60_000, 15_000, 15_000, OptionalInt.of(5000));

  /** A deposed broker holds a request until it is given up, and only then is another one sought. */
  public static final WriterTimeouts OF_EXPORTS =
      new WriterTimeouts(60_000, 30_000, 15_000, OptionalInt.of(10_000));

  private WriterTimeouts(int transactionMs, int deliveryMs, int blockMs, OptionalInt requestMs) {
    this(transactionMs, deliveryMs, blockMs, requestMs, "lz4");
  }

  public WriterTimeouts compressed(String other) {
    return new WriterTimeouts(transactionMs, deliveryMs, blockMs, requestMs, other);
  }

  public WriterTimeouts times(int factor) {
    return new WriterTimeouts(
        factor * transactionMs, factor * deliveryMs, factor * blockMs, requestMs, codec);
  }

  Map<String, Object> producerSettings(String transactionalId, int longestTransactionMs) {
    Map<String, Object> settings = new HashMap<>();
    settings.put("transactional.id", transactionalId);
    settings.put("transaction.timeout.ms", Math.min(transactionMs, longestTransactionMs));
    settings.put("delivery.timeout.ms", deliveryMs);
    settings.put("max.block.ms", blockMs);
    requestMs.ifPresent(ms -> settings.put("request.timeout.ms", ms));
    // Transactions need these three, whatever the user's file says for other producers.
    settings.put("acks", "all");
    settings.put("enable.idempotence", true);
    settings.put("retries", Integer.MAX_VALUE);
    settings.put("metadata.max.idle.ms", Integer.MAX_VALUE);
    settings.put("compression.type", codec);
    settings.put("linger.ms", 1000); // Until the flush, so that a result goes in one request.
    settings.put("send.buffer.bytes", -1); // Or a large batch would take several round trips.
    settings.put("batch.size", 256 << 10);
    settings.put("max.request.size", TopicNames.LARGEST_RECORD_BYTES);
    return settings;
  }
}
