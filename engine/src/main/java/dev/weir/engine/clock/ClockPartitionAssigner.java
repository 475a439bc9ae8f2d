package dev.weir.engine.clock;

import static java.util.stream.Collectors.toSet;

import dev.weir.kafka.TopicNames;
import dev.weir.kafka.TopicSpec;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Stream;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.Config;
import org.apache.kafka.clients.admin.NewPartitions;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.common.ElectionType;
import org.apache.kafka.common.KafkaFuture;
import org.apache.kafka.common.Node;
import org.apache.kafka.common.PartitionInfo;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.config.ConfigResource;
import org.apache.kafka.common.errors.AuthorizationException;
import org.apache.kafka.common.errors.PolicyViolationException;
import org.apache.kafka.common.errors.RetriableException;
import org.apache.kafka.common.errors.TopicExistsException;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import org.slf4j.event.Level;

/**
 * Makes sure that each broker which is in sync for some input leads a partition of the clock topic.
 * Until it does, its clock cannot be read, and no window of an idle partition on it can be closed.
 */
final class ClockPartitionAssigner {

  private static final Logger LOG = LoggerFactory.getLogger(ClockPartitionAssigner.class);

  /** Limits the topic's growth, in case a partition rebalancer undoes each addition. */
  private static final int MOST_FOR_EACH_BROKER = 20;

  private static final long BETWEEN_REQUESTS_MS = 2000;
  private static final long AFTER_A_REFUSAL_MS = 60_000;

  private final Admin admin;
  private final TopicNames topics;
  private final String topic;
  private final Level ofRefusals;
  private final Set<String> extraTopics = ConcurrentHashMap.newKeySet();
  private final Set<String> refusedTopics = ConcurrentHashMap.newKeySet();
  private final Map<Integer, Long> createAgainMs = new HashMap<>();
  private long askAgainMs = Long.MIN_VALUE;

  ClockPartitionAssigner(Admin admin, TopicNames topics) {
    this(admin, topics, Level.ERROR);
  }

  /** Takes the level at which to log that a broker can have no topic of its own. */
  ClockPartitionAssigner(Admin admin, TopicNames topics, Level ofRefusals) {
    this.ofRefusals = ofRefusals;
    this.admin = admin;
    this.topics = topics;
    topic = topics.clock();
  }

  /** The clock topics of single brokers. The caller lists their partitions with the others. */
  Set<String> extraTopics() {
    return extraTopics;
  }

  /**
   * Asks for any new partitions or elections that are needed, without waiting. Nodes race to do so,
   * and all but one fail.
   *
   * @return whether leaders are expected to change
   */
  boolean mend(List<PartitionInfo> clock, List<PartitionInfo> input, long nowMs) {
    Set<Integer> serving =
        input.stream()
            .flatMap(each -> Arrays.stream(each.inSyncReplicas()))
            .map(Node::id)
            .collect(toSet());
    Set<Integer> unread = new HashSet<>(serving);
    Set<TopicPartition> leaderless = new HashSet<>();
    for (PartitionInfo partition : clock) {
      if (partition.leader() != null) {
        unread.remove(partition.leader().id());
      } else if (serving.contains(partition.replicas()[0].id())) {
        unread.remove(partition.replicas()[0].id());
        leaderless.add(new TopicPartition(partition.topic(), partition.partition()));
      }
    }
    boolean mayAsk = nowMs >= askAgainMs;
    if (mayAsk && !leaderless.isEmpty()) {
      askAgainMs = nowMs + BETWEEN_REQUESTS_MS;
      // A broker that returns with a new disk may rejoin before Kafka knows which folder has the
      // partition, and then Kafka holds no election for five minutes. Forcing one is safe, since
      // nobody reads this topic's records.
      LOG.info("Asking Kafka to elect leaders for {}, whose brokers are back", leaderless);
      admin.electLeaders(ElectionType.UNCLEAN, leaderless);
    }
    List<PartitionInfo> shared = clock.stream().filter(each -> each.topic().equals(topic)).toList();
    boolean mayGrow = !shared.isEmpty() && shared.size() < MOST_FOR_EACH_BROKER * serving.size();
    if (mayAsk && mayGrow && !unread.isEmpty()) {
      askAgainMs = nowMs + BETWEEN_REQUESTS_MS;
      LOG.info("Brokers {} lead no partition of {}, so some are added", unread, topic);
      add(shared, unread, serving);
    }
    return !unread.isEmpty() || clock.stream().anyMatch(partition -> partition.leader() == null);
  }

  /**
   * Adds partitions. If a policy forbids choosing their brokers, Kafka assigns them to the brokers
   * in turn.
   */
  @SuppressWarnings("FutureReturnValueIgnored") // The next look shows whether it worked.
  private void add(List<PartitionInfo> clock, Set<Integer> unread, Set<Integer> serving) {
    List<List<Integer>> homes = unread.stream().map(broker -> ledBy(broker, clock)).toList();
    admin
        .createPartitions(
            Map.of(topic, NewPartitions.increaseTo(clock.size() + homes.size(), homes)))
        .all()
        .whenComplete(
            (none, refusal) -> {
              if (refusal instanceof PolicyViolationException) {
                admin.createPartitions(
                    Map.of(topic, NewPartitions.increaseTo(clock.size() + serving.size())));
              } else if (refusal instanceof AuthorizationException) {
                unread.forEach(this::createTopicFor);
              }
            });
  }

  /** Whether a broker has a clock topic of its own. If not, it asks for one, without waiting. */
  boolean hasTopicFor(int broker, long nowMs) {
    boolean hasOne = extraTopics.contains(topics.clockOf(broker));
    if (!hasOne && nowMs >= createAgainMs.getOrDefault(broker, nowMs)) {
      createAgainMs.put(broker, nowMs + (wasRefused() ? AFTER_A_REFUSAL_MS : BETWEEN_REQUESTS_MS));
      createTopicFor(broker);
    }
    return hasOne;
  }

  boolean wasRefused() {
    return !refusedTopics.isEmpty();
  }

  /** Adding a partition takes the right to alter a topic, and this only the right to create one. */
  @SuppressWarnings("FutureReturnValueIgnored") // The next look shows whether it worked.
  private void createTopicFor(int broker) {
    TopicSpec spec = TopicSpec.ofClock(topics.clockOf(broker));
    Map<String, String> settings = new HashMap<>(spec.preferred());
    settings.putAll(spec.required());
    admin
        .createTopics(
            List.of(new NewTopic(spec.name(), Map.of(0, List.of(broker))).configs(settings)))
        .all()
        .whenComplete(
            (none, refusal) -> {
              if (refusal == null) {
                use(spec);
              } else if (refusal instanceof TopicExistsException) {
                useIfANodeMade(spec);
              } else if (!(refusal instanceof RetriableException)) {
                useIfAnAdministratorMade(spec, broker, refusal);
              }
            });
  }

  /** Kafka refuses a user who may create no topic even if the topic exists. */
  @SuppressWarnings("FutureReturnValueIgnored") // The next look shows whether it worked.
  private void useIfAnAdministratorMade(TopicSpec spec, int broker, Throwable refusal) {
    settingsOf(spec)
        .whenComplete(
            (config, failure) -> {
              if (config != null && spec.wasUsedFor(config)) {
                use(spec);
              } else if (refusedTopics.add(spec.name())) {
                LOG.atLevel(ofRefusals)
                    .log(
                        "The clock of broker {} cannot be read, since Kafka refused topic {} ({}). Run what 'weir topics' prints, or allow Alter on topic {}",
                        broker,
                        spec.name(),
                        refusal.getMessage(),
                        topic);
              }
            });
  }

  private KafkaFuture<Config> settingsOf(TopicSpec spec) {
    var resource = new ConfigResource(ConfigResource.Type.TOPIC, spec.name());
    return admin.describeConfigs(List.of(resource)).values().get(resource);
  }

  private void use(TopicSpec spec) {
    extraTopics.add(spec.name());
    refusedTopics.remove(spec.name());
  }

  /** Another node usually has, but another program's topic may have that name. */
  @SuppressWarnings("FutureReturnValueIgnored") // The next look shows whether it worked.
  private void useIfANodeMade(TopicSpec spec) {
    settingsOf(spec)
        .whenComplete(
            (config, refusal) -> {
              if (refusal instanceof AuthorizationException
                  || (config != null && spec.wasUsedFor(config))) {
                use(spec);
              } else if (config != null && refusedTopics.add(spec.name())) {
                LOG.atLevel(ofRefusals)
                    .log(
                        "A broker's clock cannot be read, since topic {} is not Weir's. Allow Alter on topic {}",
                        spec.name(),
                        topic);
              }
            });
  }

  /** Kafka wants as many replicas for a new partition as the first one has. */
  private static List<Integer> ledBy(int broker, List<PartitionInfo> clock) {
    Node[] first =
        clock.stream().filter(each -> each.partition() == 0).findAny().orElseThrow().replicas();
    return Stream.concat(Stream.of(broker), Arrays.stream(first).map(Node::id))
        .distinct()
        .limit(first.length)
        .toList();
  }
}
