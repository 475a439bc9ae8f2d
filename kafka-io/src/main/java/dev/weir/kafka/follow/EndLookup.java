package dev.weir.kafka.follow;

import dev.weir.core.fetch.InputLog.Question;
import dev.weir.kafka.log.BrokerClient;
import dev.weir.kafka.log.OffsetRequests;
import java.time.Duration;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.apache.kafka.common.IsolationLevel;
import org.apache.kafka.common.Node;
import org.apache.kafka.common.errors.TimeoutException;

/** Asks a partition's leader for its end, and looks out for a new leader while it waits. */
final class EndLookup {

  /** The least patience until a broker has first answered, since connecting may be slow. */
  private static final Duration CONNECTING = Duration.ofSeconds(10);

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
    long patienceNs = Math.max(patience.toNanos(), hasBeenAnswered ? 0 : CONNECTING.toNanos());
    Map<Integer, Long> ends = new HashMap<>();
    Set<Node> asked = new HashSet<>();
    for (long beganNs = System.nanoTime(); ends.isEmpty(); brokers.poll(50)) {
      if (Thread.currentThread().isInterrupted() || System.nanoTime() - beganNs > patienceNs) {
        throw new TimeoutException("Cannot find the end of " + brokers.partitions().at(partition));
      }
      brokers
          .leaderOf(partition)
          .ifPresent(
              leader -> {
                brokers.doubt(leader.node());
                if (asked.add(leader.node())) {
                  offsets.ends(
                      leader.node(),
                      List.of(new Question(partition, leader.epoch(), 0)),
                      found -> {
                        asked.remove(leader.node());
                        ends.putAll(found);
                      });
                }
              });
    }
    hasBeenAnswered = true;
    return ends.get(partition);
  }
}
