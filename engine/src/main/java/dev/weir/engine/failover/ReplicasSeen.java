package dev.weir.engine.failover;

import static java.util.stream.Collectors.toSet;

import dev.weir.kafka.KafkaFutures;
import dev.weir.kafka.probe.ProbeConnection;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.apache.kafka.common.Node;
import org.apache.kafka.common.TopicPartition;

/**
 * The brokers that held a writer's records at one moment. Two of these can show that Kafka has
 * forgotten nothing between them, so that no commit can have been {@linkplain TornCommits torn}.
 * That is so when one broker of three dies. See journal/decisions/ruling-out-a-power-cut.md.
 */
final class ReplicasSeen {

  /**
   * It outlasts a stock failover. In much longer, a replica could have fallen out of sync, and then
   * have copied a log that had lost its tail.
   */
  static final Duration LONGEST_GAP = Duration.ofSeconds(30);

  /**
   * What a survey found.
   *
   * @param coordinator empty if Kafka knows none of the writer's ids
   * @param othersInLedger the state of other writers there, whose coordinators may be elsewhere
   */
  record Holders(
      Map<TopicPartition, List<Node>> inSync,
      OptionalInt coordinator,
      Set<?> othersInLedger,
      boolean areOthersDone) {}

  private final Holders holders;
  private final long seenNs;
  private final Map<Integer, CompletableFuture<Optional<ProbeConnection>>> connections =
      new HashMap<>();

  /** It asks each of those brokers for an answer, unless there is only one, and does not wait. */
  ReplicasSeen(
      Holders holders,
      long nowNs,
      Function<Node, CompletableFuture<Optional<ProbeConnection>>> ping) {
    this.holders = holders;
    seenNs = nowNs;
    Set<Node> brokers = holders.inSync.values().stream().flatMap(List::stream).collect(toSet());
    if (brokers.size() > 1) {
      brokers.forEach(broker -> connections.put(broker.id(), ping.apply(broker)));
    }
  }

  /**
   * Whether the coordinator has run ever since, and so has a replica of each partition that was in
   * sync both times. It waits only for the answers that it needs.
   */
  boolean haveKeptAllSince(ReplicasSeen earlier) {
    if (seenNs - earlier.seenNs > LONGEST_GAP.toNanos()
        || !holders.areOthersDone
        || !holders.othersInLedger.equals(earlier.holders.othersInLedger)) {
      return false;
    }
    while (true) {
      var awaited =
          connections.values().stream()
              .filter(answer -> !answer.isDone())
              .toArray(CompletableFuture<?>[]::new);
      boolean isProven = isProvenSince(earlier);
      if (isProven || awaited.length == 0) {
        return isProven;
      }
      KafkaFutures.await(CompletableFuture.anyOf(awaited));
    }
  }

  private boolean isProvenSince(ReplicasSeen earlier) {
    return holders.coordinator.stream().anyMatch(broker -> hasRunSince(earlier, broker))
        && holders.inSync.keySet().stream().allMatch(each -> hasWitnessSince(earlier, each));
  }

  private boolean hasWitnessSince(ReplicasSeen earlier, TopicPartition partition) {
    return holders.inSync.get(partition).stream()
        .filter(earlier.holders.inSync.getOrDefault(partition, List.of())::contains)
        .anyMatch(replica -> hasRunSince(earlier, replica.id()));
  }

  private boolean hasRunSince(ReplicasSeen earlier, int broker) {
    Optional<ProbeConnection> now = connectionTo(broker);
    return now.isPresent() && now.equals(earlier.connectionTo(broker));
  }

  private Optional<ProbeConnection> connectionTo(int broker) {
    return Optional.ofNullable(connections.get(broker))
        .flatMap(answer -> answer.getNow(Optional.empty()));
  }
}
