package dev.weir.gateway.log;

import static dev.weir.kafka.KafkaFutures.await;

import dev.weir.core.job.Job;
import dev.weir.engine.InputSettingsWatcher;
import dev.weir.kafka.KafkaSettings;
import dev.weir.kafka.TimeSearch;
import dev.weir.kafka.TopicNames;
import dev.weir.kafka.TopicSpec;
import dev.weir.kafka.probe.ProvenAdmin;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.AlterConfigOp;
import org.apache.kafka.clients.admin.ConfigEntry;
import org.apache.kafka.clients.admin.DescribeConfigsOptions;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.config.ConfigResource;
import org.apache.kafka.common.errors.InvalidConfigurationException;
import org.apache.kafka.common.errors.PolicyViolationException;
import org.apache.kafka.common.errors.UnknownTopicOrPartitionException;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps results, recounts and corrections for as long as their rollups would last, while some are
 * not rolled up. The topics' retention is its only state. It moves between two values of Weir's
 * own, so one that an operator has chosen is left alone. For any thread.
 */
public record RetentionHold(KafkaSettings kafka, TopicNames topics) {

  private static final Logger LOG = LoggerFactory.getLogger(RetentionHold.class);

  static final long USUAL_MS = TopicSpec.RESULTS_RETENTION.toMillis();

  /** The odd millisecond tells it from an operator's choice. */
  static final long HELD_MS = TopicSpec.ROLLUPS_RETENTION.toMillis() + 1;

  private static final long SAVED_WITHIN_MS = Duration.ofMinutes(30).toMillis();

  /** How long a result can wait for a working gateway, which saves a quarter once it has passed. */
  static long savedWithinMs(Job job) {
    return SAVED_WITHIN_MS + 2 * job.windowLengthMs();
  }

  /**
   * Holds if a result came after the last rollup, and before a time. It reads no record, so it
   * suits a node that has no room for a gateway's work.
   */
  public void holdIfUnsavedBefore(long timeMs) {
    try (Admin admin = ProvenAdmin.of(kafka)) {
      long savedMs = new OffsetsByTime(admin, topics.rollups(), 1).newestMs();
      if (new TimeSearch(admin)
          .first(new TopicPartition(topics.results(), 0), savedMs)
          .filter(result -> result.stampMs() < timeMs)
          .isPresent()) {
        hold();
      }
    }
  }

  void hold() {
    if (change(
        USUAL_MS, HELD_MS, List.of(topics.results(), topics.recounts(), topics.corrections()))) {
      LOG.info("Topic {} keeps its results until a gateway has rolled them up", topics.results());
    }
  }

  /** The results go last, since their retention is what shows a hold. */
  void release() {
    if (change(
        HELD_MS, USUAL_MS, List.of(topics.corrections(), topics.recounts(), topics.results()))) {
      LOG.info("The results in {} are rolled up, and expire as usual again", topics.results());
    }
  }

  private boolean change(long fromMs, long toMs, List<String> inOrder) {
    var set =
        new AlterConfigOp(
            new ConfigEntry("retention.ms", Long.toString(toMs)), AlterConfigOp.OpType.SET);
    boolean isChanged = false;
    try (Admin admin = ProvenAdmin.of(kafka)) {
      for (String topic : inOrder) {
        if (setting(admin, topic, "retention.ms").orElse(toMs) == fromMs) {
          var resource = new ConfigResource(ConfigResource.Type.TOPIC, topic);
          await(admin.incrementalAlterConfigs(Map.of(resource, List.of(set))).all());
          isChanged = true;
        }
      }
    } catch (PolicyViolationException | InvalidConfigurationException refused) { // Or unauthorized.
      LOG.warn(
          "Kafka will not let this node set retention.ms={} on {}, which keep results for as long as they are not rolled up: {}",
          toMs,
          inOrder,
          refused.getMessage());
    }
    return isChanged;
  }

  /** Empty if the topic is absent, or its settings are hidden. */
  static Optional<Long> setting(Admin admin, String topic, String name) {
    try {
      return InputSettingsWatcher.settingsOf(admin, topic, new DescribeConfigsOptions())
          .map(config -> config.get(name))
          .map(entry -> Long.parseLong(entry.value()));
    } catch (UnknownTopicOrPartitionException absent) {
      return Optional.empty();
    }
  }
}
