package dev.weir.engine.failover;

import static org.assertj.core.api.Assertions.assertThat;

import dev.weir.kafka.probe.ProbeConnection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.apache.kafka.common.Node;
import org.apache.kafka.common.TopicPartition;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(60)
class ReplicasSeenTest {
  private static final TopicPartition LEDGER = new TopicPartition("ledger", 0);
  private static final TopicPartition RESULTS = new TopicPartition("results", 0);

  private final Map<TopicPartition, List<Node>> inSync =
      new HashMap<>(Map.of(LEDGER, brokers(0, 1, 2), RESULTS, brokers(0, 1, 2)));
  private final Map<Integer, Integer> restarts = new HashMap<>();
  private final Set<Integer> frozen = new HashSet<>();
  private OptionalInt coordinator = OptionalInt.of(0);
  private Set<String> others = Set.of();
  private boolean areOthersDone = true;
  private long nowNs;
  private ReplicasSeen before = look();

  @Test
  void aFailoverLosesNothingAndTheFrozenBrokerIsNotAwaited() {
    frozen.add(0);
    coordinator = OptionalInt.of(1);

    assertThat(look().haveKeptAllSince(before)).isTrue();
  }

  @Test
  void aCoordinatorThatHasRestartedMayHaveForgotten() {
    restarts.put(0, 1);

    assertThat(look().haveKeptAllSince(before)).isFalse();
  }

  @Test
  void soMayOneThatKnowsNoneOfTheIds() {
    coordinator = OptionalInt.empty();

    assertThat(look().haveKeptAllSince(before)).isFalse();
  }

  @Test
  void aReplicaThatWasBehindAtEitherTimeIsNoWitness() {
    restarts.put(1, 1);
    inSync.put(RESULTS, brokers(1));
    ReplicasSeen withOneInSync = look();
    assertThat(withOneInSync.haveKeptAllSince(before)).isFalse();

    inSync.put(RESULTS, brokers(2));
    assertThat(look().haveKeptAllSince(withOneInSync)).isFalse();
  }

  @Test
  void anotherWriterOfTheLedgerMayHaveLostItsCoordinator() {
    others = Set.of("a change of the job");
    assertThat(look().haveKeptAllSince(before)).isFalse();

    before = look();
    assertThat(look().haveKeptAllSince(before)).isTrue();

    areOthersDone = false;
    assertThat(look().haveKeptAllSince(before)).isFalse();
  }

  @Test
  void nothingFollowsFromALookOfLongAgo() {
    nowNs += ReplicasSeen.LONGEST_GAP.toNanos() + 1;

    assertThat(look().haveKeptAllSince(before)).isFalse();
  }

  private ReplicasSeen look() {
    return new ReplicasSeen(
        new ReplicasSeen.Holders(Map.copyOf(inSync), coordinator, others, areOthersDone),
        nowNs,
        this::ping);
  }

  private CompletableFuture<Optional<ProbeConnection>> ping(Node broker) {
    int id = broker.id();
    return frozen.contains(id)
        ? new CompletableFuture<>()
        : CompletableFuture.completedFuture(
            Optional.of(new ProbeConnection(1, id, restarts.getOrDefault(id, 0))));
  }

  private static List<Node> brokers(Integer... ids) {
    return Stream.of(ids).map(id -> new Node(id, "broker" + id, 9092)).toList();
  }
}
