package dev.weir.engine;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.weir.core.job.Job;
import dev.weir.kafka.DamagedBatches;
import dev.weir.kafka.KafkaFutures;
import dev.weir.kafka.KafkaSettings;
import dev.weir.kafka.TopicNames;
import dev.weir.query.binary.SavedSchema;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Supplier;
import org.apache.kafka.clients.consumer.Consumer;
import org.apache.kafka.clients.producer.Producer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.errors.RecordTooLargeException;
import org.apache.kafka.common.errors.TimeoutException;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps every schema that a node has had from a registry in a topic of the job, and gives this
 * process those that others have kept. One thread at a time uses an instance.
 */
public final class SchemaArchive implements WorkerThread.Task {

  private static final Logger LOG = LoggerFactory.getLogger(SchemaArchive.class);

  private static final Duration PATIENCE = Duration.ofSeconds(30);
  private static final Duration ROUND = Duration.ofMillis(500);

  /** A job with no registry can get one only by a change, which is announced in good time. */
  private static final long IDLE_MS = 3000;

  private static final Duration CHECK_EVERY = Duration.ofSeconds(5);

  private final KafkaSettings kafka;
  private final Supplier<JobHistory> history;
  private final TopicPartition partition;
  private long checkedNs = System.nanoTime();

  // Null until they are needed.
  private Consumer<byte[], byte[]> consumer;
  private Producer<byte[], byte[]> producer;

  public SchemaArchive(KafkaSettings kafka, Supplier<JobHistory> history) {
    this.kafka = kafka;
    this.history = history;
    Job job = history.get().outline(history.get().latest());
    partition = new TopicPartition(new TopicNames(job.namespace()).schemas(), 0);
  }

  /** Gives this process all the schemas that are kept, and blocks until it has. */
  public static void restore(KafkaSettings kafka, JobHistory history) {
    SchemaArchive archive = new SchemaArchive(kafka, () -> history);
    try {
      archive.catchUp();
    } finally {
      archive.finish();
    }
  }

  /** Only for a process that refuses to answer if it meets a schema that it cannot read. */
  public static void doNotWaitForFormerRegistries(JobHistory history) {
    Optional<String> current = history.outline(history.latest()).encoding().registry();
    history.versions().stream()
        .map(version -> history.outline(version).encoding().registry())
        .filter(address -> !address.equals(current))
        .forEach(address -> address.ifPresent(SavedSchema::giveUpIfSilent));
  }

  private List<String> registries() {
    JobHistory known = history.get();
    return known.versions().stream()
        .flatMap(version -> known.outline(version).encoding().registry().stream())
        .distinct()
        .toList();
  }

  /** A job that only older builds have run has no such topic. */
  private void catchUp() {
    if (registries().isEmpty() || consumer().partitionsFor(partition.topic(), PATIENCE).isEmpty()) {
      return;
    }
    long end = consumer.endOffsets(List.of(partition), PATIENCE).get(partition);
    long giveUpNs = System.nanoTime() + PATIENCE.toNanos();
    while (consumer.position(partition, PATIENCE) < end) {
      if (System.nanoTime() - giveUpNs > 0) {
        throw new TimeoutException("Cannot read " + partition.topic());
      }
      poll();
    }
  }

  private Consumer<byte[], byte[]> consumer() {
    if (consumer == null) {
      consumer = kafka.consumer(Map.of());
      consumer.assign(List.of(partition));
    }
    return consumer;
  }

  private void poll() {
    for (var record : DamagedBatches.pollPast(consumer(), ROUND)) {
      SavedSchema.parse(record.value()).ifPresent(SavedSchema::restore);
    }
  }

  @Override
  public void step() {
    List<String> registries = registries();
    if (registries.isEmpty()) {
      WorkerThread.rest(IDLE_MS);
      return;
    }
    try {
      poll();
      registries.forEach(address -> SavedSchema.unsavedAt(address).forEach(this::save));
    } catch (KafkaException e) {
      LOG.debug("Topic {} cannot be used now", partition.topic(), e);
      WorkerThread.rest(ROUND.toMillis());
    }
    if (System.nanoTime() - checkedNs >= CHECK_EVERY.toNanos()) {
      JobHistory known = history.get();
      known.outline(known.latest()).encoding().registry().ifPresent(SavedSchema::checkAgainAt);
      checkedNs = System.nanoTime();
    }
  }

  private void save(SavedSchema schema) {
    if (producer == null) {
      producer =
          kafka.producer(
              Map.of("acks", "all", "max.request.size", TopicNames.LARGEST_RECORD_BYTES));
    }
    byte[] key = schema.name().getBytes(UTF_8);
    try {
      KafkaFutures.await(
          producer.send(new ProducerRecord<>(partition.topic(), 0, key, schema.toBytes())));
    } catch (RecordTooLargeException e) {
      LOG.warn("Schema {} is too large for topic {}", schema.name(), partition.topic());
    }
    schema.restore();
  }

  @Override
  public void finish() {
    if (consumer != null) {
      KafkaSettings.closeNow(consumer);
    }
    if (producer != null) {
      producer.close(Duration.ZERO);
    }
  }
}
