package dev.weir.engine.job;

import dev.weir.kafka.InputPartitions;
import dev.weir.kafka.JobIdHeader;
import dev.weir.kafka.TopicNames;
import dev.weir.kafka.follow.RecordSink;
import dev.weir.kafka.follow.TopicReader;
import java.nio.charset.StandardCharsets;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.ToIntFunction;
import java.util.stream.Stream;
import org.apache.kafka.common.KafkaException;

/**
 * Shows from the rest of Kafka that a batch of the job topic, which no replica has, held nothing
 * that is needed. A version that had finished is merely found to have finished again.
 */
final class DamagedJobTopic {
  private DamagedJobTopic() {}

  /** Throws a {@link KafkaException} unless what is left of the topic says all that it did. */
  static void requireHarmless(
      JobHistory left, List<InputPartitions> spareNumbers, TopicReader reader, TopicNames topics) {
    if (left.versions().isEmpty()
        || hasBegun(reader, topics.ofVersion(left.versions().size() + 1))
        || hasBegunIn(reader, left.latest().namesIn(topics))) {
      throw failure(topics, "version " + (left.versions().size() + 1) + " of the job");
    } else if (hasLostToAnother(left.first(), reader, topics)) {
      throw failure(topics, "version 1 of the job");
    } else if (Stream.concat(
            Stream.of(lastStated(left)),
            spareNumbers.stream()
                .filter(spare -> spare.topics().equals(left.partitions().topics())))
        .noneMatch(
            stated ->
                isOnlyNumbering(
                    left.partitions(), stated, topic -> reader.partitionsOf(topic).size()))) {
      throw failure(topics, "the order in which the sources gained partitions");
    }
  }

  /** A version's first ledger is committed with it, and is never deleted. */
  private static boolean hasBegun(TopicReader reader, TopicNames version) {
    var hasRecord = new AtomicBoolean();
    reader.readAll(
        version.ledger(),
        RecordSink.of(any -> hasRecord.set(true))
            .whenPassedOver((any, offset) -> hasRecord.set(true)));
    return hasRecord.get();
  }

  /** The same for the version after one, if it shares that one's topics. */
  private static boolean hasBegunIn(TopicReader reader, TopicNames last) {
    String suffix =
        new TopicNames(last.namespace(), last.jobVersion() + 1, 0, last.topicsOf()).keyInLedger("");
    var hasRecord = new AtomicBoolean();
    reader.readAll(
        last.ledger(),
        RecordSink.of(
                record -> {
                  if (record.key() != null
                      && new String(record.key(), StandardCharsets.UTF_8).endsWith(suffix)) {
                    hasRecord.set(true);
                  }
                })
            .mending());
    return hasRecord.get();
  }

  /** Nodes that begin a job together each propose one, and the ledger names the winner. */
  private static boolean hasLostToAnother(
      JobManifest first, TopicReader reader, TopicNames topics) {
    Set<String> ids = new HashSet<>();
    reader.readAll(
        topics.ofVersion(1).ledger(),
        RecordSink.of(record -> JobIdHeader.of(record).ifPresent(ids::add)).mending());
    return !ids.isEmpty() && !ids.contains(first.id());
  }

  private static InputPartitions lastStated(JobHistory history) {
    return history.versions().stream()
        .map(JobManifest::inputs)
        .filter(Objects::nonNull)
        .reduce(history.partitions(), (earlier, later) -> later);
  }

  /** Whether the partitions that were added to a stated table can have had no other numbers. */
  static boolean isOnlyNumbering(
      InputPartitions left, InputPartitions stated, ToIntFunction<String> partitionsOf) {
    return stated.isOpen()
        || (Collections.indexOfSubList(left.runs(), stated.runs()) == 0
            && stated.topics().stream()
                    .filter(
                        topic ->
                            partitionsOf.applyAsInt(topic)
                                != stated.countBelow(Integer.MAX_VALUE, topic))
                    .count()
                < 2);
  }

  private static KafkaException failure(TopicNames topics, String lost) {
    return new KafkaException(
        "A batch of %s is damaged on every replica, and may have held %s. Restore that partition from a backup."
            .formatted(topics.job(), lost));
  }
}
