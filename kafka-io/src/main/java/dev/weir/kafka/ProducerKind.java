package dev.weir.kafka;

import java.time.Duration;
import java.util.HashMap;
import java.util.Map;

/**
 * The kinds of producer that Weir has, apart from those of transactions. {@code Producers} opens
 * them, and none of them then sends a record again only because Kafka is slow.
 */
public record ProducerKind(Map<String, Object> settings) {

  /** A deposed leader says nothing of its successor, so producers ask this often. */
  private static final int CHECK_LEADERS_MS = 2000;

  private static final int MOST_CONTROL_REQUESTS = 5;

  /** What an {@link #IN_ORDER} producer holds of unsaved records. A send blocks beyond that. */
  public static final int BUFFER_BYTES = 32 << 20;

  public static final int BULK_BATCH_BYTES = 128 << 10;

  private static final ProducerKind REPLICATED =
      new ProducerKind(
          Map.ofEntries(
              Map.entry("acks", "all"),
              Map.entry("enable.idempotence", false),
              Map.entry("linger.ms", 0),
              Map.entry("metadata.max.age.ms", CHECK_LEADERS_MS),
              Map.entry("max.request.size", TopicNames.LARGEST_RECORD_BYTES)));

  /**
   * Tries for ever, and keeps each partition's records in order. It writes a record twice if the
   * leader or the connection changes meanwhile, so its readers must tolerate repeats.
   *
   * <p>It does without Kafka's idempotence. A broker that has lost power has forgotten sequence
   * numbers, and may then refuse one batch at every retry (KAFKA-14359), with all others behind it.
   */
  public static final ProducerKind IN_ORDER =
      REPLICATED
          .givingUpAfter(Duration.ofMillis(Integer.MAX_VALUE))
          .with("metadata.max.idle.ms", Integer.MAX_VALUE)
          .with("max.in.flight.requests.per.connection", 1)
          .with("buffer.memory", BUFFER_BYTES)
          .with("send.buffer.bytes", -1);

  /** The same for many records at a time, which are worth gathering. */
  public static final ProducerKind BULK =
      IN_ORDER.with("linger.ms", 2).with("batch.size", BULK_BATCH_BYTES);

  /** The same for small records, of which none waits for the last one's acknowledgement. */
  public static final ProducerKind CONTROL =
      BULK.with("max.in.flight.requests.per.connection", MOST_CONTROL_REQUESTS);

  /** For reading a broker's clock, which must not wait for its followers. */
  public static final ProducerKind UNREPLICATED = prompt(Duration.ofSeconds(2)).with("acks", "1");

  public ProducerKind {
    settings = Map.copyOf(settings);
  }

  /** Gives a record up after so long, and may write it twice. */
  public static ProducerKind prompt(Duration patience) {
    return REPLICATED.givingUpAfter(patience);
  }

  /** Gives a record up after so long, and never writes it twice. */
  public static ProducerKind once(Duration patience) {
    return prompt(patience).with("enable.idempotence", true);
  }

  public ProducerKind compressed(String codec) {
    return with("compression.type", codec);
  }

  /** For a long stream of records. */
  public ProducerKind inLargeBatches() {
    return with("linger.ms", 5).with("batch.size", 256 << 10);
  }

  private ProducerKind givingUpAfter(Duration patience) {
    int ms = (int) patience.toMillis();
    return with("delivery.timeout.ms", ms).with("max.block.ms", ms);
  }

  private ProducerKind with(String name, Object value) {
    Map<String, Object> changed = new HashMap<>(settings);
    changed.put(name, value);
    return new ProducerKind(changed);
  }
}
