package dev.weir.tap;

import dev.weir.core.control.Plan;
import dev.weir.core.digest.Draft;
import dev.weir.core.digest.Routing;
import dev.weir.core.digest.Terms;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ExecutionException;
import java.util.function.BiConsumer;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.errors.TopicExistsException;
import org.apache.kafka.common.errors.UnknownTopicOrPartitionException;
import org.apache.kafka.common.header.Header;
import org.apache.kafka.common.serialization.ByteArrayDeserializer;
import org.apache.kafka.common.serialization.ByteArraySerializer;

/**
 * A tap's own clients: terms and plans come in, and digests go out. They are apart from the
 * application's producer, so that digests can neither fill its buffer nor join its transactions.
 */
final class Line implements AutoCloseable {

  private static final Duration PATIENCE = Duration.ofSeconds(10);

  /** A digest is of use for a second or so. */
  private static final Map<String, String> DIGESTS_TOPIC =
      Map.of(
          "cleanup.policy", "delete",
          "retention.ms", "300000",
          "segment.ms", "300000",
          "compression.type", "producer");

  /**
   * Empty and not null. The application's producer runs the same compiled code, and once that has
   * seen both kinds of key it allocates six more buffers for each event.
   */
  private static final byte[] NO_KEY = {};

  private final Settings settings;
  private final KafkaConsumer<byte[], byte[]> consumer;
  private KafkaProducer<byte[], byte[]> producer;
  private String digests;
  private Routing routing;

  Line(Settings settings) {
    this.settings = settings;
    consumer = consumer(5000);
  }

  private KafkaConsumer<byte[], byte[]> consumer(int fetchWaitMs) {
    Map<String, Object> own =
        Map.of(
            "allow.auto.create.topics",
            false,
            "auto.offset.reset",
            "earliest",
            "fetch.max.wait.ms",
            fetchWaitMs);
    return new KafkaConsumer<>(
        settings.client(own), new ByteArrayDeserializer(), new ByteArrayDeserializer());
  }

  /** Gets ready to publish, and gives the job's terms. Empty if no job is there yet. */
  Optional<Terms> open() throws InterruptedException {
    if (partitionsOf(settings.topic("plan")).isEmpty()) {
      return Optional.empty();
    }
    Terms terms = readTerms();
    digests = settings.topic("digests");
    if (partitionsOf(digests).isEmpty()) {
      createDigests(consumer.partitionsFor(terms.topic(), PATIENCE).size());
    }
    routing = new Routing(partitionsOf(digests).size());
    if (routing.width() == 0) {
      return Optional.empty();
    }
    List<TopicPartition> plans = partitionsOf(settings.topic("plan"));
    consumer.assign(plans);
    consumer
        .endOffsets(plans, PATIENCE)
        .forEach((plan, end) -> consumer.seek(plan, Math.max(0, end - 1)));
    producer = producer();
    return Optional.of(terms);
  }

  private List<TopicPartition> partitionsOf(String topic) {
    return consumer.partitionsFor(topic, PATIENCE).stream()
        .map(info -> new TopicPartition(topic, info.partition()))
        .toList();
  }

  /** With a consumer of its own, since a fetch that waits holds up all else on its connection. */
  private Terms readTerms() {
    TopicPartition job = new TopicPartition(settings.topic("job"), 0);
    try (var once = consumer(10)) {
      once.assign(List.of(job));
      for (var record : once.poll(PATIENCE)) {
        Header terms = record.headers().lastHeader(Terms.HEADER);
        if (terms != null) {
          return Terms.parse(terms.value())
              .orElseThrow(() -> new KafkaException("The job is run by another version of Weir"));
        }
      }
    }
    throw new KafkaException("Nothing could be read from " + job.topic());
  }

  private void createDigests(int partitions) throws InterruptedException {
    if (partitions == 0) {
      throw new UnknownTopicOrPartitionException("The job's input topic does not exist");
    }
    Admin admin = Admin.create(settings.client(Map.of()));
    try {
      // One replica: a lost digest costs a fetch, and a copy would cost as much as it saves.
      NewTopic topic = new NewTopic(digests, partitions, (short) 1).configs(DIGESTS_TOPIC);
      admin.createTopics(List.of(topic)).all().get();
    } catch (ExecutionException e) {
      if (!(e.getCause() instanceof TopicExistsException)) {
        throw new KafkaException("Cannot create " + digests + ": " + e.getCause(), e);
      }
    } finally {
      admin.close(Duration.ZERO);
    }
  }

  private KafkaProducer<byte[], byte[]> producer() {
    Map<String, Object> own =
        Map.of(
            "acks",
            "1",
            "enable.idempotence",
            false,
            "compression.type",
            "lz4",
            "linger.ms",
            5,
            "batch.size",
            16 << 10,
            "client.id",
            "weir-tap-" + System.identityHashCode(this),
            "buffer.memory",
            Math.max(1 << 20, settings.memoryBytes() / 8),
            "max.block.ms",
            20,
            "request.timeout.ms",
            1000,
            "delivery.timeout.ms",
            2000);
    return new KafkaProducer<>(
        settings.client(own), new ByteArraySerializer(), new ByteArraySerializer());
  }

  /** Hands over each shard's plans that have come, without waiting for any. */
  void receive(BiConsumer<Integer, Plan> each) {
    for (var record : consumer.poll(Duration.ZERO)) {
      Plan.parse(record.value()).ifPresent(plan -> each.accept(record.partition(), plan));
    }
  }

  @SuppressWarnings("FutureReturnValueIgnored") // The reader does without one that is lost.
  void publish(Draft draft) {
    byte[] digest = draft.seal();
    producer.send(
        new ProducerRecord<>(
            digests, routing.of(draft.partition(), digest.length), NO_KEY, digest));
  }

  @Override
  @SuppressWarnings("deprecation") // What replaces it is absent from clients before 4.1.
  public void close() {
    try {
      consumer.close(Duration.ZERO);
    } finally {
      if (producer != null) {
        producer.close(Duration.ofMillis(200));
      }
    }
  }
}
