package dev.weir.cli.export;

import dev.weir.cli.export.ResultFlattener.Row;
import dev.weir.cli.export.ResultFlattener.Source;
import dev.weir.kafka.KafkaSettings;
import dev.weir.kafka.TopicNames;
import dev.weir.kafka.Transactions;
import dev.weir.kafka.log.SoundCopies;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.LongSupplier;
import org.apache.kafka.clients.consumer.Consumer;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.clients.producer.Producer;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.errors.TopicAuthorizationException;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Copies results, recounts and corrections to a topic of flat rows, exactly once: the rows and the
 * offsets that they came from are committed in one transaction. After any exception an instance is
 * finished, and the next carries on from what was committed.
 */
public final class FlatRowExporter implements AutoCloseable {

  private static final Logger LOG = LoggerFactory.getLogger(FlatRowExporter.class);
  private static final Duration POLL = Duration.ofMillis(500);

  private final KafkaSettings kafka;
  private final TopicNames topics;
  private final FlattenersByJobVersion rows;
  private final String into;
  private final Producer<byte[], byte[]> producer;
  private final Consumer<byte[], byte[]> consumer;

  private final Map<TopicPartition, TornWindows> torn = new HashMap<>();

  /** The offsets of the {@code group} say what is done, where the rows themselves do not. */
  public FlatRowExporter(
      KafkaSettings kafka,
      TopicNames topics,
      FlattenersByJobVersion rows,
      String into,
      String group,
      String transactionalId) {
    this.kafka = kafka;
    this.topics = topics;
    this.rows = rows;
    this.into = into;
    producer =
        kafka.producer(
            Map.ofEntries(
                Map.entry("transactional.id", transactionalId),
                Map.entry("acks", "all"),
                Map.entry("compression.type", "lz4"),
                Map.entry("linger.ms", 100),
                Map.entry("max.request.size", TopicNames.LARGEST_RECORD_BYTES),
                Map.entry("batch.size", 256 << 10),
                Map.entry("request.timeout.ms", 10_000)));
    consumer =
        kafka.consumer(
            Map.of("group.id", group, "max.poll.records", 10_000, "request.timeout.ms", 10_000));
  }

  /** Fences any earlier exporter, and then copies until something fails. */
  public void run(int shards) {
    producer.initTransactions();
    Set<TopicPartition> sources = new HashSet<>();
    boolean hasCorrections = hasCorrections();
    for (int shard = 0; shard < shards; shard++) {
      sources.add(new TopicPartition(topics.results(), shard));
      sources.add(new TopicPartition(topics.recounts(), shard));
      if (hasCorrections) {
        sources.add(new TopicPartition(topics.corrections(), shard));
      }
    }
    consumer.assign(sources);
    String group = consumer.groupMetadata().groupId();
    var progress =
        new ExportProgress(kafka, group, sources, into, producer.partitionsFor(into).size());
    sources.forEach(source -> consumer.seek(source, progress.next(source).offset()));
    for (TopicPartition source : sources) {
      LongSupplier logStart = () -> consumer.beginningOffsets(Set.of(source)).get(source);
      torn.put(source, new TornWindows(progress.next(source), logStart));
    }
    progress
        .cutShort()
        .forEach(source -> LOG.warn("Some of {} was deleted before it could be exported", source));
    var sound = new SoundCopies(kafka, (source, offset) -> torn.get(source).lost());
    LOG.info("Exporting to {}", into);
    while (true) {
      List<ConsumerRecord<byte[], byte[]>> records = sound.poll(consumer, POLL);
      if (!records.isEmpty()) {
        producer.beginTransaction();
        records.forEach(record -> copy(record, progress));
        // Every partition is committed each time, since Kafka forgets an offset that is left alone.
        Map<TopicPartition, OffsetAndMetadata> done = new HashMap<>();
        sources.forEach(
            each ->
                done.put(
                    each, torn.get(each).position().at(consumer.position(each)).toGroupOffset()));
        producer.sendOffsetsToTransaction(done, consumer.groupMetadata());
        Transactions.commit(producer);
      }
    }
  }

  /** A job that only older builds have run has no such topic, and older rights do not name it. */
  private boolean hasCorrections() {
    try {
      return !consumer.partitionsFor(topics.corrections()).isEmpty();
    } catch (TopicAuthorizationException e) {
      LOG.warn(
          "Corrections are not exported. Allow Read on {}, and start again", topics.corrections());
      return false;
    }
  }

  private Source sourceOf(String topic) {
    if (topic.equals(topics.results())) {
      return Source.RESULT;
    }
    return topic.equals(topics.recounts()) ? Source.RECOUNT : Source.CORRECTION;
  }

  private void copy(ConsumerRecord<byte[], byte[]> record, ExportProgress progress) {
    Source source = sourceOf(record.topic());
    TornWindows windows = torn.get(new TopicPartition(record.topic(), record.partition()));
    windows.reach(record.offset());
    rows.of(record)
        .flatMap(own -> own.flatten(record.value(), source))
        .filter(row -> !windows.isEndedBy(record.value()))
        .ifPresent(row -> send(row, record, windows.position(), progress));
  }

  @SuppressWarnings("FutureReturnValueIgnored") // The commit fails if any send did.
  private void send(
      Row row,
      ConsumerRecord<byte[], byte[]> origin,
      SourcePosition after,
      ExportProgress progress) {
    byte[] key = row.key().getBytes(StandardCharsets.UTF_8);
    producer.send(progress.rowFrom(origin, after, key, row.valueBytes()));
  }

  @Override
  public void close() {
    producer.close(Duration.ZERO);
    KafkaSettings.closeNow(consumer);
  }
}
