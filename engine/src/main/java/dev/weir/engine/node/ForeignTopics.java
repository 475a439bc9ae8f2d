package dev.weir.engine.node;

import dev.weir.engine.InputSettingsWatcher;
import dev.weir.kafka.JobIdHeader;
import dev.weir.kafka.JsonRecords;
import dev.weir.kafka.KafkaSettings;
import dev.weir.kafka.TopicNames;
import dev.weir.kafka.TopicSpec;
import dev.weir.kafka.follow.RecordSink;
import dev.weir.kafka.follow.TopicReader;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Predicate;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.Config;
import org.apache.kafka.clients.admin.ConfigEntry;
import org.apache.kafka.clients.admin.DescribeConfigsOptions;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.common.IsolationLevel;
import org.apache.kafka.common.TopicPartition;

/**
 * Finds other programs' topics that have the names of a job's own. One that an operator made for
 * the job is empty. One that was written passes only as what an earlier job left: brokers stamp it,
 * and its records have all expired, or it has a record with a job's id, or another of these has and
 * it shows that it was that job's too.
 */
record ForeignTopics(KafkaSettings kafka, Admin admin, TopicNames names) {

  private static final int LAST_RECORDS = 100;
  private static final Duration PATIENCE = Duration.ofSeconds(15);
  private static final Pattern NODE_NAME = Pattern.compile(".*-[0-9a-f]{6}");

  record Report(String node, int version) {}

  /** Of some topics that exist, and that the job has not used yet. */
  List<String> among(Collection<TopicSpec> present) {
    return Stream.concat(
            writtenByOthers(present.stream().map(TopicSpec::name).toList()).stream(),
            present.stream().filter(this::wouldBeMadeToExpire).map(TopicSpec::name))
        .distinct()
        .sorted()
        .toList();
  }

  /** Whoever asked for compaction means to keep each key, even if none is written yet. */
  private boolean wouldBeMadeToExpire(TopicSpec spec) {
    return !spec.isCompacted()
        && settingsOf(spec.name())
            .filter(config -> !hasWeirsBatchSize(config))
            .flatMap(config -> ownValueOf(config, "cleanup.policy"))
            .filter("compact"::equals)
            .isPresent();
  }

  /** Nodes give it to a topic, and so does the command that they print for an operator. */
  static boolean hasWeirsBatchSize(Config config) {
    return ownValueOf(config, TopicSpec.MAX_BATCH)
        .filter(Integer.toString(TopicNames.LARGEST_RECORD_BYTES)::equals)
        .isPresent();
  }

  private static Optional<String> ownValueOf(Config config, String setting) {
    return Optional.ofNullable(config.get(setting))
        .filter(entry -> entry.source() == ConfigEntry.ConfigSource.DYNAMIC_TOPIC_CONFIG)
        .map(ConfigEntry::value);
  }

  private List<String> writtenByOthers(List<String> present) {
    if (present.isEmpty()) {
      return List.of();
    }
    try (var reader = new TopicReader(kafka, IsolationLevel.READ_UNCOMMITTED, PATIENCE)) {
      List<String> written =
          present.stream()
              .filter(topic -> isWritten(reader, topic) && !hasOnlyNodesRecords(reader, topic))
              .toList();
      List<String> withJobsId = written.stream().filter(topic -> hasJobsId(reader, topic)).toList();
      Predicate<String> isLeftOver =
          topic ->
              withJobsId.contains(topic)
                  || isEmpty(reader, topic)
                  || (!withJobsId.isEmpty() && wasAJobs(topic, withJobsId));
      return written.stream()
          .filter(topic -> hasProducersStamps(topic) || !isLeftOver.test(topic))
          .toList();
    }
  }

  private static boolean isWritten(TopicReader reader, String topic) {
    return reader.ends(reader.partitionsOf(topic)).values().stream().anyMatch(end -> end > 0);
  }

  private static boolean isEmpty(TopicReader reader, String topic) {
    Map<TopicPartition, Long> ends = reader.ends(reader.partitionsOf(topic));
    return ends.equals(reader.starts(List.copyOf(ends.keySet())));
  }

  private static boolean hasJobsId(TopicReader reader, String topic) {
    return endsWithAny(reader, topic, record -> JobIdHeader.of(record).isPresent());
  }

  /** A job whose ledger is there was not removed, and all the topics that any job has were its. */
  private boolean wasAJobs(String topic, List<String> withJobsId) {
    return (withJobsId.contains(names.ledger()) && names.all().contains(topic))
        || settingsOf(topic).filter(ForeignTopics::hasWeirsBatchSize).isPresent();
  }

  /**
   * A node reads the time before it proposes a job. And a broker may make a status topic on demand,
   * for a gateway that has outlived its job.
   */
  private boolean hasOnlyNodesRecords(TopicReader reader, String topic) {
    return (topic.equals(names.status()) || topic.equals(names.clock()))
        && !isEmpty(reader, topic)
        && !endsWithAny(reader, topic, each -> !isClockReading(each) && !isNodesReport(each));
  }

  private static boolean isClockReading(ConsumerRecord<byte[], byte[]> record) {
    return record.key() == null && (record.value() == null || record.value().length == 0);
  }

  /** Each has a version, and is keyed by the node that it names. */
  private static boolean isNodesReport(ConsumerRecord<byte[], byte[]> record) {
    String key = record.key() == null ? "" : new String(record.key(), StandardCharsets.UTF_8);
    return NODE_NAME.matcher(key).matches()
        && Optional.ofNullable(record.value())
            .flatMap(json -> JsonRecords.parse(json, Report.class))
            .filter(report -> report.version() > 0 && key.equals(report.node()))
            .isPresent();
  }

  private static boolean endsWithAny(
      TopicReader reader, String topic, Predicate<ConsumerRecord<byte[], byte[]>> test) {
    Map<TopicPartition, Long> ends = reader.ends(reader.partitionsOf(topic));
    Map<TopicPartition, Long> starts = reader.starts(List.copyOf(ends.keySet()));
    AtomicBoolean isFound = new AtomicBoolean();
    reader.readRanges(
        partition -> Math.max(starts.get(partition), ends.get(partition) - LAST_RECORDS),
        ends,
        RecordSink.of(record -> isFound.compareAndSet(false, test.test(record))),
        isFound::get);
    return isFound.get();
  }

  private Optional<Config> settingsOf(String topic) {
    return InputSettingsWatcher.settingsOf(admin, topic, new DescribeConfigsOptions());
  }

  private boolean hasProducersStamps(String topic) {
    return settingsOf(topic)
        .filter(config -> !InputSettingsWatcher.isStampedByBrokers(config))
        .isPresent();
  }
}
