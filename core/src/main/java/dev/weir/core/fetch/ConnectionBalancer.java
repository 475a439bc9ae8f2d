package dev.weir.core.fetch;

import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;
import java.util.function.IntPredicate;

/**
 * Chooses which of the connections to its leader each partition is fetched on.
 *
 * <p>A connection carries one socket buffer for each round trip, and a stock broker's is 100 KB:
 * two million events a second on loopback, and a tenth of that at 3 ms. So a connection that is
 * busy, or has fallen behind, passes a partition to a lighter one. Each connection is a fetch of
 * its own, so they all move back once the broker is quiet.
 */
final class ConnectionBalancer {

  static final int MOST_WAYS = 4;

  private static final double BUSY_EVENTS = 250_000;
  private static final double QUIET_EVENTS = BUSY_EVENTS / 3;
  private static final double WORTH_A_MOVE = 0.8;

  private final Map<Integer, Integer> ways = new HashMap<>();

  int wayOf(int partition) {
    return ways.getOrDefault(partition, 0);
  }

  /**
   * Moves at most one of a broker's partitions away, or all of them back.
   *
   * @param demands by partition: its events a second, and its backlog
   * @param isIdle whether a connection has no fetch under way, which a move would repeat
   */
  void spread(Map<Integer, Double> demands, IntPredicate isIdle) {
    double[] loads = new double[MOST_WAYS];
    demands.forEach((partition, events) -> loads[wayOf(partition)] += events);
    if (Arrays.stream(loads).sum() < QUIET_EVENTS) {
      ways.entrySet()
          .removeIf(way -> demands.containsKey(way.getKey()) && isIdle.test(way.getValue()));
      return;
    }
    int heaviest = 0;
    int lightest = 0;
    for (int way = 1; way < MOST_WAYS; way++) {
      heaviest = loads[way] > loads[heaviest] ? way : heaviest;
      lightest = loads[way] < loads[lightest] ? way : lightest;
    }
    if (loads[heaviest] < BUSY_EVENTS || !isIdle.test(heaviest)) {
      return;
    }
    // Moves the largest partition that still leaves the other connection clearly lighter than this
    // one was.
    double room = loads[heaviest] * WORTH_A_MOVE - loads[lightest];
    int from = heaviest;
    int to = lightest;
    demands.entrySet().stream()
        .filter(demand -> wayOf(demand.getKey()) == from && demand.getValue() < room)
        .max(Map.Entry.comparingByValue())
        .ifPresent(demand -> ways.put(demand.getKey(), to));
  }
}
