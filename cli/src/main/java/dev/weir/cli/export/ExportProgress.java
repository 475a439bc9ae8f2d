package dev.weir.cli.export;

import static dev.weir.kafka.KafkaFutures.await;
import static java.nio.charset.StandardCharsets.UTF_8;

import dev.weir.kafka.KafkaSettings;
import dev.weir.kafka.PartitionTail;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.UUID;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.OffsetSpec;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.IsolationLevel;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.errors.TopicAuthorizationException;
import org.apache.kafka.common.header.Header;

/**
 * How far an export has got. A power cut can take rows and leave their group's offsets, or the
 * reverse. So the rows are the truth: each has a header with the offset reached in every source of
 * its partition. The group's offsets serve only where no row says.
 */
final class ExportProgress {
  private static final String HEADER = "weir.exported";

  private final KafkaSettings kafka;
  private final String into;
  private final int partitions;

  /** Each source's name in a header. It changes if the source's topic is made again. */
  private final Map<TopicPartition, Long> keys = new HashMap<>();

  private final Map<TopicPartition, SourcePosition> next = new HashMap<>();
  private final Set<TopicPartition> cutShort = new HashSet<>();

  /** Finds out where to go on, once every earlier export is fenced. */
  ExportProgress(
      KafkaSettings kafka, String group, Set<TopicPartition> sources, String into, int partitions) {
    this.kafka = kafka;
    this.into = into;
    this.partitions = partitions;
    try (Admin admin = kafka.admin()) {
      var names = sources.stream().map(TopicPartition::topic).distinct().toList();
      var topics = await(admin.describeTopics(names).allTopicNames());
      // A consumer would wait for ever if Kafka has forgotten a transaction among the offsets.
      var saved = await(admin.listConsumerGroupOffsets(group).partitionsToOffsetAndMetadata());
      for (TopicPartition source : sources) {
        String name = group + topics.get(source.topic()).topicId() + source.partition();
        keys.put(source, UUID.nameUUIDFromBytes(name.getBytes(UTF_8)).getMostSignificantBits());
        SourcePosition at =
            saved.get(source) == null ? SourcePosition.START : SourcePosition.of(saved.get(source));
        next.put(source, at);
        if (at.offset() > 0 && at.offset() < start(admin, source)) {
          cutShort.add(source);
        }
      }
      followRows(admin);
    } catch (TopicAuthorizationException mayOnlyWrite) {
      // The group's offsets are all that it has.
    }
  }

  private void followRows(Admin admin) {
    Map<TopicPartition, SourcePosition> found = new HashMap<>();
    boolean saysAll = true;
    for (int p = 0; p < partitions; p++) {
      var output = new TopicPartition(into, p);
      var tail = new PartitionTail(PartitionTail.consumersOf(kafka), output, 0);
      Map<TopicPartition, SourcePosition> saved = new HashMap<>(next);
      saved.keySet().removeIf(source -> source.partition() % partitions != output.partition());
      var said = positionsIn(tail, keys, saved);
      said.ifPresent(
          offsets ->
              offsets.forEach((source, at) -> found.merge(source, at, SourcePosition::orLater)));
      saysAll &= said.isPresent() ? !said.get().isEmpty() : start(admin, output) == 0;
    }
    if (saysAll) {
      next.replaceAll(
          (source, offset) -> SourcePosition.START); // No row was ever made from the others.
    }
    next.putAll(found);
  }

  private static long start(Admin admin, TopicPartition partition) {
    var offsets = admin.listOffsets(Map.of(partition, OffsetSpec.earliest()));
    return await(offsets.partitionResult(partition)).offset();
  }

  /**
   * What a partition's last row says. If later rows are damaged, the group's offsets speak for
   * them.
   */
  static Optional<Map<TopicPartition, SourcePosition>> positionsIn(
      PartitionTail tail,
      Map<TopicPartition, Long> keys,
      Map<TopicPartition, SourcePosition> saved) {
    var last = lastRowOf(tail);
    var said = last.map(row -> offsetsIn(row, keys));
    if (!tail.isDamagedAfter(last.map(ConsumerRecord::offset).orElse(-1L))) {
      return said;
    }
    Map<TopicPartition, SourcePosition> latest = new HashMap<>(said.orElse(Map.of()));
    saved.forEach((source, at) -> latest.merge(source, at, SourcePosition::orLater));
    return Optional.of(latest);
  }

  private static Optional<ConsumerRecord<byte[], byte[]>> lastRowOf(PartitionTail tail) {
    tail.read(IsolationLevel.READ_UNCOMMITTED, any -> true);
    List<ConsumerRecord<byte[], byte[]>> rows = new ArrayList<>();
    tail.read(IsolationLevel.READ_COMMITTED, rows::add);
    return rows.stream().max(Comparator.comparingLong(ConsumerRecord::offset));
  }

  private static Map<TopicPartition, SourcePosition> offsetsIn(
      ConsumerRecord<byte[], byte[]> row, Map<TopicPartition, Long> keys) {
    Header header = row.headers().lastHeader(HEADER);
    return header == null || header.value() == null
        ? Map.of()
        : SourcePosition.inHeader(header.value(), keys);
  }

  SourcePosition next(TopicPartition source) {
    return next.get(source);
  }

  /** The sources from which records were deleted before they could be copied. */
  Set<TopicPartition> cutShort() {
    return cutShort;
  }

  /** The record for a row that was made from another. They must come in their sources' order. */
  ProducerRecord<byte[], byte[]> rowFrom(
      ConsumerRecord<byte[], byte[]> origin, SourcePosition after, byte[] key, byte[] value) {
    next.put(new TopicPartition(origin.topic(), origin.partition()), after);
    int partition = origin.partition() % partitions;
    Map<Long, SourcePosition> feeding = new HashMap<>();
    keys.keySet().stream()
        .filter(source -> source.partition() % partitions == partition)
        .forEach(source -> feeding.put(keys.get(source), next.get(source)));
    var row = new ProducerRecord<>(into, partition, key, value);
    row.headers().add(HEADER, SourcePosition.toHeader(feeding));
    return row;
  }
}
