package dev.weir.engine;

import static dev.weir.kafka.KafkaFutures.await;

import dev.weir.engine.job.JobHistory;
import dev.weir.engine.job.JobManifest;
import dev.weir.kafka.KafkaSettings;
import dev.weir.kafka.RepeatedFailure;
import dev.weir.kafka.probe.CountOnly;
import dev.weir.kafka.probe.RoutineAdmin;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.Config;
import org.apache.kafka.clients.admin.ConfigEntry;
import org.apache.kafka.clients.admin.DescribeConfigsOptions;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.config.ConfigResource;
import org.apache.kafka.common.errors.TimeoutException;
import org.apache.kafka.common.errors.TopicAuthorizationException;
import org.apache.kafka.common.errors.UnknownTopicOrPartitionException;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Checks the input topic's settings every two seconds. A batch that is fetched is checked by its
 * own header. This check covers the offsets that are skipped, and tells the operator what to fix.
 */
public final class InputSettingsWatcher {

  private static final Logger LOG = LoggerFactory.getLogger(InputSettingsWatcher.class);

  public static final int EVERY_MS = 2000;
  private static final int STEPS_BETWEEN_IDS = 4;
  private static final int ANSWER_MS = 1000;
  private static final long REMINDER_MS = 30_000;

  /** Settings last seen this long ago are not relied on. A frozen broker explains less. */
  private static final long STALE_MS = 15_000;

  private final KafkaSettings kafka;
  private final Admin admin;
  private final SharedTopicDescription description;
  private final String topic;
  private final JobManifest manifest;
  private final LogClock clock;
  private final RepeatedFailure failures =
      RepeatedFailure.tolerated("The input's settings cannot be read");

  /** The first source's watcher looks after those of the others. */
  private final Map<Integer, InputSettingsWatcher> others = new ConcurrentHashMap<>();

  private volatile Optional<Routine> routine = Optional.empty();
  private volatile long lookedMs;
  private volatile long unfitUntilMs = -1;
  private volatile boolean areHidden;
  private volatile long gapSeenMs = -1;
  private volatile String topicId = "";
  private volatile int partitions;
  private volatile Durability durability = Durability.UNKNOWN;
  private long steps;
  private long warnedMs;

  /** Clients for the looks at the settings and at the id, which every node takes. */
  private record Routine(RoutineAdmin settings, RoutineAdmin ids) {}

  /** Lets its looks rely on other nodes' proofs. Running the result closes the clients for that. */
  public Runnable shareProofs() {
    var settings = new RoutineAdmin(kafka, Duration.ofMillis(EVERY_MS));
    var ids = new RoutineAdmin(kafka, Duration.ofMillis((long) STEPS_BETWEEN_IDS * EVERY_MS));
    routine = Optional.of(new Routine(settings, ids));
    return () -> {
      settings.close();
      ids.close();
    };
  }

  /** The topic must have been found fit just now, or else be {@linkplain #look looked} at first. */
  public InputSettingsWatcher(
      KafkaSettings kafka, Admin admin, String topic, JobManifest manifest, LogClock clock) {
    this.kafka = kafka;
    this.admin = admin;
    description = new SharedTopicDescription(admin, topic, clock);
    this.topic = topic;
    this.clock = clock;
    this.manifest = manifest;
    lookedMs = clock.nowMs();
  }

  /** The watcher of another of the job's sources. For any thread. */
  public InputSettingsWatcher ofSource(int source, JobHistory history) {
    return source == 0
        ? this
        : others.computeIfAbsent(
            source,
            first ->
                new InputSettingsWatcher(
                    kafka, admin, history.inputTopics().get(source), history.latest(), clock));
  }

  /** The input's id and partitions, for all of the node's shards. */
  public SharedTopicDescription description() {
    return description;
  }

  /** A topic's settings, or empty if this principal may not see them. */
  public static Optional<Config> settingsOf(
      Admin admin, String topic, DescribeConfigsOptions options) {
    ConfigResource resource = new ConfigResource(ConfigResource.Type.TOPIC, topic);
    try {
      return Optional.of(
          await(admin.describeConfigs(List.of(resource), options).values().get(resource)));
    } catch (TopicAuthorizationException hidden) {
      return Optional.empty();
    }
  }

  /** Whether a new job can follow the brokers' stamps, and so need not cut windows by arrival. */
  public static boolean isStampedByBrokers(Config config) {
    ConfigEntry stamps = config.get("message.timestamp.type");
    return stamps != null && "LogAppendTime".equals(stamps.value());
  }

  public static boolean isCompacted(Config config) {
    return config.get("cleanup.policy").value().contains("compact");
  }

  /**
   * Why a topic with these settings cannot be a job's input, and the command that fixes it.
   *
   * @param byArrival true unless the job has begun, and follows the brokers' stamps
   */
  public static Optional<String> faultOf(
      Config config, String topic, KafkaSettings kafka, boolean byArrival) {
    String fix =
        "Fix it with: kafka-configs.sh --bootstrap-server %s --alter --topic %s --add-config "
            .formatted(kafka.bootstrap(), topic);
    if (!byArrival && !isStampedByBrokers(config)) {
      return Optional.of(
          "Topic %s is stamped by its producers, but this job began on its brokers' stamps. %s%s"
              .formatted(topic, fix, "message.timestamp.type=LogAppendTime"));
    }
    if (isCompacted(config)) {
      return Optional.of(
          "Topic %s is compacted, which removes events without a trace. %s%s"
              .formatted(topic, fix, "cleanup.policy=delete"));
    }
    return Optional.empty();
  }

  /**
   * Whether a reader may take offsets of a window to be events that a broker stamped, without
   * fetching them: the topic has been neither compacted nor stamped by its producers at any look
   * since the window began. For any thread.
   *
   * <p>Older records can still mislead a search by time. What it finds is a window's edge only if
   * the batch there is {@linkplain dev.weir.core.scan.EventBatch#isSound sound}.
   */
  public boolean mayTrustUnseen(long windowMs) {
    return windowMs > Math.max(unfitUntilMs, areHidden ? gapSeenMs : -1)
        && clock.nowMs() - lookedMs < STALE_MS;
  }

  /**
   * Notes that a fetch has met offsets without records. While the settings are hidden, that stands
   * for a look which found compaction. For any thread.
   */
  public void noteGap() {
    gapSeenMs = clock.nowMs();
  }

  /** Whether the settings were right at the last look. For any thread. */
  public boolean isFit() {
    return unfitUntilMs != Long.MAX_VALUE
        && others.values().stream().allMatch(InputSettingsWatcher::isFit);
  }

  /** As of the last look. For any thread. */
  public Durability durability() {
    return durability;
  }

  /** False for a topic that has replaced the one on which the job began. For any thread. */
  public boolean isOriginal(String topicId) {
    return manifest.isInput(topicId);
  }

  /** The input's id of a few seconds ago, or an empty one at first. For any thread. */
  public String topicId() {
    return topicId;
  }

  /** Its proven partition count of a few seconds ago, or 0 at first. For any thread. */
  public int partitions() {
    return partitions;
  }

  /** Asks now, about any source's topic. It is false if there is no answer. For any thread. */
  public boolean isDeleted(String input) {
    try {
      await(admin.describeTopics(List.of(input), new CountOnly(ANSWER_MS)).allTopicNames());
      return false;
    } catch (UnknownTopicOrPartitionException deleted) {
      return true;
    } catch (TimeoutException unanswered) {
      return false;
    }
  }

  /** Looks at the settings now. Windows by arrival do without them if they are hidden. */
  public synchronized void look() {
    lookAtOwn(routine);
    others.values().forEach(other -> other.lookAtOwn(routine));
  }

  private void lookAtOwn(Optional<Routine> shared) {
    var options = new DescribeConfigsOptions().timeoutMs(ANSWER_MS);
    try {
      Optional<RoutineAdmin> ofSettings = shared.map(Routine::settings);
      long ageMs = ofSettings.map(RoutineAdmin::mostAgeMs).orElse(0L);
      Optional<Config> config =
          settingsOf(ofSettings.map(RoutineAdmin::admin).orElse(admin), topic, options);
      durability = Durability.of(config);
      areHidden = config.isEmpty();
      if (config.isPresent() || manifest.isByArrival(topic)) {
        heard(
            config.flatMap(seen -> faultOf(seen, topic, kafka, manifest.isByArrival(topic))),
            clock.nowMs(),
            ageMs);
      }
      if (steps++ % STEPS_BETWEEN_IDS == 0) {
        var soon = new CountOnly(ANSWER_MS);
        Admin ofIds = shared.map(its -> its.ids().admin()).orElse(admin);
        var found = await(ofIds.describeTopics(List.of(topic), soon).allTopicNames());
        partitions = found.get(topic).partitions().size();
        topicId = found.get(topic).topicId().toString();
      }
      failures.succeeded();
    } catch (UnknownTopicOrPartitionException deleted) {
      // It has no offsets to skip, and must not keep readers from skipping another source's.
      lookedMs = clock.nowMs();
      partitions = 0;
      failures.failed(deleted);
    } catch (KafkaException e) {
      failures.failed(e);
    }
  }

  private void heard(Optional<String> fault, long nowMs, long ageMs) {
    lookedMs = nowMs - ageMs;
    if (fault.isEmpty()) {
      unfitUntilMs = Math.min(unfitUntilMs, nowMs);
      return;
    }
    unfitUntilMs = Long.MAX_VALUE;
    if (nowMs - warnedMs > REMINDER_MS) {
      warnedMs = nowMs;
      LOG.error("Windows may be missing input. {}", fault.get());
    }
  }
}
