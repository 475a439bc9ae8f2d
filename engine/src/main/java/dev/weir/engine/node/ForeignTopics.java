package dev.weir.engine.node;

import dev.weir.core.job.SetupException;
import dev.weir.engine.InputSettingsWatcher;
import dev.weir.kafka.JobIdHeader;
import dev.weir.kafka.KafkaSettings;
import dev.weir.kafka.follow.RecordSink;
import dev.weir.kafka.follow.TopicReader;
import java.time.Duration;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicBoolean;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.DescribeConfigsOptions;
import org.apache.kafka.common.IsolationLevel;
import org.apache.kafka.common.TopicPartition;

/**
 * Finds other programs' topics that have the names of a job's own. One that an operator made for
 * the job is empty. One that was written passes only as what an earlier job left: brokers stamp it,
 * and its records have all expired, or it or another of these has a record with a job's id.
 */
record ForeignTopics(KafkaSettings kafka, Admin admin) {

  private static final int LAST_RECORDS = 100;
  private static final Duration PATIENCE = Duration.ofSeconds(15);

  static SetupException refusal(List<String> taken) {
    return new SetupException(
        ("The job would take over %s, to which something other than this job has written. Give it"
                + " another `namespace:`.")
            .formatted(String.join(", ", taken)));
  }

  /** Of some topics that exist, and that the job has not used yet. */
  List<String> among(Collection<String> present) {
    if (present.isEmpty()) {
      return List.of();
    }
    try (var reader = new TopicReader(kafka, IsolationLevel.READ_UNCOMMITTED, PATIENCE)) {
      List<String> written = present.stream().filter(topic -> isWritten(reader, topic)).toList();
      boolean mayBeLeftOver = written.stream().anyMatch(topic -> hasJobsId(reader, topic));
      return written.stream()
          .filter(topic -> hasProducersStamps(topic) || !(mayBeLeftOver || isEmpty(reader, topic)))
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
    Map<TopicPartition, Long> ends = reader.ends(reader.partitionsOf(topic));
    Map<TopicPartition, Long> starts = reader.starts(List.copyOf(ends.keySet()));
    AtomicBoolean isFound = new AtomicBoolean();
    reader.readRanges(
        partition -> Math.max(starts.get(partition), ends.get(partition) - LAST_RECORDS),
        ends,
        RecordSink.of(record -> isFound.compareAndSet(false, JobIdHeader.of(record).isPresent())),
        isFound::get);
    return isFound.get();
  }

  private boolean hasProducersStamps(String topic) {
    return InputSettingsWatcher.settingsOf(admin, topic, new DescribeConfigsOptions())
        .filter(config -> !InputSettingsWatcher.isStampedByBrokers(config))
        .isPresent();
  }
}
