package dev.weir.core.control;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.ToDoubleFunction;
import java.util.stream.IntStream;

/**
 * Decides which partitions to move between a node's reader threads. Hashed keys make a few
 * partitions hot, and a reader thread has one core at most, so this is done before a burst as well
 * as in one. A move costs a partial and an empty reservoir, so small differences are left alone.
 */
public final class ThreadBalancer {

  /** Reader threads are numbered by their place in the list given. */
  public record Move(int partition, int to) {}

  /** The weight of the newest measurement in the moving average of a partition's demand. */
  private static final double FORGETTING = 0.3;

  /** A move must take at least this share off the busiest reader thread. */
  private static final double LEAST_GAIN = 0.06;

  /** A reader thread that needs less of a core than this could meet even a tenfold burst. */
  private static final double IDLE_CORES = 0.08;

  private Map<Integer, Double> remembered = Map.of();

  /**
   * Call about once a second. A reader thread gives or takes at most one partition each time.
   *
   * @param readerThreads the events a second that each reader thread must read in each of its
   *     partitions
   * @param eventNs what an event costs
   */
  public List<Move> moves(List<Map<Integer, Double>> readerThreads, double eventNs) {
    Map<Integer, Double> demand = new HashMap<>();
    readerThreads.forEach(demand::putAll);
    demand.replaceAll(
        (p, now) -> FORGETTING * now + (1 - FORGETTING) * remembered.getOrDefault(p, now));
    remembered = demand;

    double[] loads =
        readerThreads.stream()
            .mapToDouble(l -> l.keySet().stream().mapToDouble(demand::get).sum())
            .toArray();
    List<Integer> order =
        IntStream.range(0, loads.length)
            .boxed()
            .sorted(Comparator.comparingDouble(l -> loads[l]))
            .toList();
    List<Move> moves = new ArrayList<>();
    for (int pair = 0; pair < order.size() / 2; pair++) {
      int to = order.get(pair);
      int from = order.get(order.size() - 1 - pair);
      if (loads[from] * eventNs / 1e9 > IDLE_CORES) {
        best(readerThreads.get(from).keySet(), loads[from], loads[to])
            .ifPresent(partition -> moves.add(new Move(partition, to)));
      }
    }
    return moves;
  }

  private Optional<Integer> best(Set<Integer> partitions, double heavy, double light) {
    ToDoubleFunction<Integer> gain =
        partition -> Math.min(remembered.get(partition), heavy - light - remembered.get(partition));
    return partitions.stream()
        .sorted()
        .max(Comparator.comparingDouble(gain))
        .filter(partition -> gain.applyAsDouble(partition) > LEAST_GAIN * heavy);
  }
}
