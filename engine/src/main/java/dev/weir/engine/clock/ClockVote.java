package dev.weir.engine.clock;

import static dev.weir.engine.clock.ClockOffsetEstimator.monotonicMs;

import dev.weir.kafka.KafkaSettings;
import dev.weir.kafka.TopicNames;
import dev.weir.kafka.log.BrokerClient;
import dev.weir.kafka.probe.BrokerClockProbe;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.OptionalLong;
import java.util.Set;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.common.Node;
import org.apache.kafka.common.PartitionInfo;
import org.slf4j.event.Level;

/**
 * Asks every broker for the time, for a job that otherwise reads only one. Each stamps a small
 * topic of its own, which is made when it is first needed. One thread owns an instance.
 */
final class ClockVote implements AutoCloseable {
  private static final long ANSWER_MS = 1500;

  private final TopicNames topics;
  private final BrokerClient brokers;
  private final ClockPartitionAssigner assigner;

  /** Those that owe a stamp. They are not asked again, so nothing piles up at a frozen one. */
  private final Set<Node> asking = new HashSet<>();

  ClockVote(KafkaSettings kafka, Admin admin, TopicNames topics) {
    this.topics = topics;
    brokers = new BrokerClient(kafka, topics.status());
    assigner = new ClockPartitionAssigner(admin, topics, Level.INFO);
  }

  /** Whether there is no other broker, or Kafka has refused the topics. */
  boolean isImpossible() {
    return brokers.isOnlyBroker() || assigner.wasRefused();
  }

  /** Whether there are other brokers, whose clocks cannot be read. */
  boolean isRefused() {
    return !brokers.isOnlyBroker() && assigner.wasRefused();
  }

  /**
   * By how much the median clock is ahead of this machine's, which breaks a tie. Empty unless most
   * brokers answer.
   */
  OptionalLong aheadMs() {
    long untilMs = monotonicMs() + ANSWER_MS;
    do {
      brokers.poll(10);
    } while (brokers.partitionsOf(topics.status()).isEmpty() && monotonicMs() < untilMs);
    List<Node> live = brokers.allBrokers();
    if (brokers.isOnlyBroker() || brokers.partitionsOf(topics.status()).isEmpty()) {
      return OptionalLong.empty();
    }
    var median = new ClockOffsetEstimator(0);
    List<Node> voters = new ArrayList<>();
    Set<Node> awaited = new HashSet<>();
    for (Node broker : live) {
      for (PartitionInfo clock : clockOf(broker)) {
        // A rebalancer may have moved it. Whoever leads it then has that vote, but only one.
        Node leader = clock.leader();
        if (leader != null && live.contains(leader) && asking.add(leader)) {
          awaited.add(leader);
          ask(clock, median, () -> voters.add(leader));
        }
      }
    }
    while (awaited.stream().anyMatch(asking::contains) && monotonicMs() < untilMs) {
      brokers.poll(10);
    }
    return 2 * voters.size() > live.size()
        ? OptionalLong.of(median.offsetMs())
        : OptionalLong.empty();
  }

  private void ask(PartitionInfo clock, ClockOffsetEstimator median, Runnable onStamp) {
    long sentMs = System.currentTimeMillis();
    new BrokerClockProbe(brokers)
        .ask(
            clock,
            stamp -> {
              asking.remove(clock.leader());
              if (stamp.isPresent()) {
                median.heard(
                    clock.leader().id(), stamp.getAsLong(), sentMs, System.currentTimeMillis());
                onStamp.run();
              }
            });
  }

  private List<PartitionInfo> clockOf(Node broker) {
    return assigner.hasTopicFor(broker.id(), monotonicMs())
        ? brokers.partitionsOf(topics.clockOf(broker.id()))
        : List.of();
  }

  @Override
  public void close() {
    brokers.close();
  }
}
