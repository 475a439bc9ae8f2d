package dev.weir.core.fetch;

import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.IntPredicate;

/**
 * Chooses which of the connections to its leader each partition is fetched on.
 *
 * <p>A connection carries one socket buffer for each round trip, and a stock broker's is 100 KB:
 * two million events a second on loopback, and a tenth of that at 3 ms. So a connection that is
 * busy, or has fallen behind, passes a partition to a lighter one. One that has proved slow, as
 * when a broker's host is crowded, shares its load evenly with the lightest. Each connection is a
 * fetch of its own, so they all move back once the broker is quiet.
 */
final class ConnectionBalancer {

  static final int MOST_WAYS = 4;

  private static final double BUSY_EVENTS = 250_000;
  private static final double QUIET_EVENTS = BUSY_EVENTS / 3;
  private static final double WORTH_A_MOVE = 0.8;

  /** A broker that was slow keeps its connections for so long, however few its events. */
  private static final long SLOWNESS_LASTS_MS = 30_000;

  private final Map<Integer, Integer> ways = new HashMap<>();

  /** By partition, when its connection last proved too slow. */
  private final Map<Integer, Long> slowMs = new HashMap<>();

  /** The partitions whose connection has yet to be relieved for that. */
  private final Set<Integer> awaitingRelief = new HashSet<>();

  int wayOf(int partition) {
    return ways.getOrDefault(partition, 0);
  }

  /** Notes that the connection which has just answered for a partition has too much to carry. */
  void wasSlow(int partition, long nowMs) {
    slowMs.put(partition, nowMs);
    awaitingRelief.add(partition);
  }

  /**
   * Moves some of a broker's partitions off one connection, or all of them back.
   *
   * @param demands by partition: its events a second, and its backlog
   * @param isIdle whether a connection has no fetch under way, which a move would repeat
   */
  void spread(Map<Integer, Double> demands, IntPredicate isIdle, long nowMs) {
    double[] loads = new double[MOST_WAYS];
    int slow = -1;
    boolean wasSlowLately = false;
    for (var demand : demands.entrySet()) {
      Integer partition = demand.getKey();
      loads[wayOf(partition)] += demand.getValue();
      slow = awaitingRelief.remove(partition) ? wayOf(partition) : slow;
      Long atMs = slowMs.get(partition);
      wasSlowLately |= atMs != null && Math.abs(nowMs - atMs) < SLOWNESS_LASTS_MS;
    }
    if (!wasSlowLately && Arrays.stream(loads).sum() < QUIET_EVENTS) {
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
    if (slow >= 0 && isIdle.test(slow)) {
      boolean moved = true;
      while (moved) {
        moved = moveOne(demands, loads, slow, lightest);
      }
    } else if (loads[heaviest] >= BUSY_EVENTS && isIdle.test(heaviest)) {
      moveOne(demands, loads, heaviest, lightest);
    }
  }

  /**
   * Moves the largest partition that still leaves the other connection clearly lighter than this
   * one was, and says whether there was one.
   */
  private boolean moveOne(Map<Integer, Double> demands, double[] loads, int from, int to) {
    double room = from == to ? 0 : loads[from] * WORTH_A_MOVE - loads[to];
    Optional<Map.Entry<Integer, Double>> largest =
        demands.entrySet().stream()
            .filter(demand -> wayOf(demand.getKey()) == from && demand.getValue() < room)
            .max(Map.Entry.comparingByValue());
    largest.ifPresent(
        demand -> {
          ways.put(demand.getKey(), to);
          loads[from] -= demand.getValue();
          loads[to] += demand.getValue();
        });
    return largest.isPresent();
  }
}
