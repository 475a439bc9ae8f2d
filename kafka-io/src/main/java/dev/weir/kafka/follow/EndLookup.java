package dev.weir.kafka.follow;

import dev.weir.core.fetch.InputLog.Question;
import dev.weir.kafka.log.BrokerClient;
import dev.weir.kafka.log.LeaderCheck;
import dev.weir.kafka.log.OffsetRequests;
import java.time.Duration;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import org.apache.kafka.common.IsolationLevel;
import org.apache.kafka.common.Node;

/** Asks a partition's proven leader for its end, and looks out for a new leader while it waits. */
final class EndLookup {

  /**
   * A dead leader fails each question at once, and every question is put to the other brokers too.
   */
  private static final long ASKS_AGAIN_NS = Duration.ofMillis(100).toNanos();

  private final BrokerClient brokers;
  private boolean hasBeenAnswered;

  EndLookup(BrokerClient brokers) {
    this.brokers = brokers;
  }

  long await(int partition, IsolationLevel level, Duration patience) {
    var offsets =
        level == IsolationLevel.READ_COMMITTED
            ? new OffsetRequests(brokers)
            : OffsetRequests.ofUncommitted(brokers);
    Map<Integer, Long> ends = new HashMap<>();
    Set<Node> asked = new HashSet<>();
    Map<Node, Long> askedNs = new HashMap<>();
    Consumer<BrokerClient.Leader> ask =
        leader -> {
          brokers.doubt(leader.node());
          long nowNs = System.nanoTime();
          long sinceNs = nowNs - askedNs.getOrDefault(leader.node(), nowNs - ASKS_AGAIN_NS);
          if (sinceNs >= ASKS_AGAIN_NS && asked.add(leader.node())) {
            askedNs.put(leader.node(), nowNs);
            var questions = List.of(new Question(partition, leader.epoch(), 0));
            Consumer<Map<Integer, Long>> hear =
                found -> {
                  asked.remove(leader.node());
                  ends.putAll(found);
                };
            offsets.ends(
                leader.node(), questions, new LeaderCheck(brokers).screening(questions, hear));
          }
        };
    new Patience(patience)
        .orWhileConnecting(() -> hasBeenAnswered)
        .repeat(
            () -> ends.isEmpty() ? 1 : 0,
            () -> {
              brokers.leaderOf(partition).ifPresent(ask);
              brokers.poll(50);
            },
            () -> "Cannot find the end of " + brokers.partitions().at(partition));
    hasBeenAnswered = true;
    return ends.get(partition);
  }
}
