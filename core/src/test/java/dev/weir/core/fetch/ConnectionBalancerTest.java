package dev.weir.core.fetch;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class ConnectionBalancerTest {

  private final ConnectionBalancer connectionBalancer = new ConnectionBalancer();
  private long nowMs;

  @Test
  void aQuietBrokerGetsOneConnection() {
    assertThat(settle(50_000, 60_000, 70_000)).containsOnly(0);
  }

  @Test
  void hotPartitionsEachGetAConnectionAndKeepIt() {
    List<Integer> ways = settle(300_000, 150_000, 300_000, 1000);

    assertThat(ways.subList(0, 3)).doesNotHaveDuplicates();
    assertThat(settle(320_000, 140_000, 290_000, 1000)).isEqualTo(ways);
    assertThat(settle(60_000, 30_000, 60_000, 200)).isEqualTo(ways);
  }

  @Test
  void partitionsReturnToOneConnectionOnceTheirBrokerIsQuiet() {
    List<Integer> ways = settle(300_000, 300_000);
    connectionBalancer.spread(Map.of(0, 1.0, 1, 1.0), way -> false, nowMs);

    assertThat(List.of(connectionBalancer.wayOf(0), connectionBalancer.wayOf(1)))
        .isEqualTo(ways)
        .doesNotHaveDuplicates();
    assertThat(settle(1, 1)).containsOnly(0);
  }

  @Test
  void manyPartitionsAreSharedAmongAFewConnections() {
    List<Integer> ways = settle(IntStream.range(0, 20).map(p -> 100_000).toArray());

    for (int way = 0; way < ConnectionBalancer.MOST_WAYS; way++) {
      assertThat(ways).filteredOn(Integer.valueOf(way)::equals).hasSizeBetween(4, 6);
    }
  }

  @Test
  void aPartitionThatIsBeingFetchedStaysWhereItIs() {
    connectionBalancer.spread(Map.of(0, 1e6, 1, 1e6), way -> false, nowMs);

    assertThat(List.of(connectionBalancer.wayOf(0), connectionBalancer.wayOf(1))).containsOnly(0);
  }

  @Test
  void aSlowConnectionSharesItsLoadEvenlyUntilItsBrokerHasLongBeenWell() {
    connectionBalancer.wasSlow(0, nowMs);
    assertThat(settle(9000, 9000, 9000, 9000)).containsExactlyInAnyOrder(0, 0, 1, 1);

    nowMs += 60_000;
    assertThat(settle(9000, 9000, 9000, 9000)).containsOnly(0);
  }

  private List<Integer> settle(int... events) {
    Map<Integer, Double> demands = new TreeMap<>();
    IntStream.range(0, events.length).forEach(p -> demands.put(p, (double) events[p]));
    for (int step = 0; step < 100; step++) {
      connectionBalancer.spread(demands, way -> true, nowMs);
    }
    return demands.keySet().stream().map(connectionBalancer::wayOf).toList();
  }
}
