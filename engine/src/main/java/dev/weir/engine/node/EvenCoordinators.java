package dev.weir.engine.node;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;

/**
 * Gives each shard of a new job a partition of Kafka's transaction log, on whose replicas its
 * topics will be. Brokers lead shards in turn. Among the partitions that a broker leads, a seeded
 * search picks those that load the followers most evenly.
 */
final class EvenCoordinators {

  /** The first follower copies a shard's partials, which are some times its results. */
  private static final int FIRST_FOLLOWER_WEIGHT = 8;

  private static final int MOVES_PER_SHARD = 4000;

  /** At first a move may add this much to the sum of squared loads, to get out of a dead end. */
  private static final int MOST_UPHILL = 16 * FIRST_FOLLOWER_WEIGHT;

  private final List<List<Integer>> log;
  private final Map<Integer, Long> loadByBroker = new HashMap<>();

  private EvenCoordinators(List<List<Integer>> log) {
    this.log = log;
  }

  /**
   * By shard, and on to the end of a whole turn, so that shards that are added later can repeat the
   * list. Empty if there is nothing to choose.
   *
   * @param log the replicas of each partition of the transaction log
   * @param first shard 0's partition
   */
  static List<Integer> choose(List<List<Integer>> log, int first, int shards) {
    Map<Integer, List<Integer>> byLeader = new LinkedHashMap<>();
    for (int i = 0; i < log.size(); i++) {
      int partition = (first + i) % log.size();
      byLeader.computeIfAbsent(log.get(partition).get(0), any -> new ArrayList<>()).add(partition);
    }
    List<List<Integer>> turn = List.copyOf(byLeader.values());
    if (turn.size() < 2) {
      return List.of();
    }
    List<Integer> chosen = new ArrayList<>();
    while (chosen.size() < shards) {
      turn.forEach(led -> chosen.add(led.get(0)));
    }
    new EvenCoordinators(log).evenFollowers(chosen.subList(0, shards), turn);
    return List.copyOf(chosen);
  }

  private void evenFollowers(List<Integer> chosen, List<List<Integer>> turn) {
    chosen.forEach(partition -> load(partition, 1));
    Random random = new Random(0);
    long moves = (long) MOVES_PER_SHARD * (chosen.size() - 1);
    for (long left = moves; left > 0; left--) {
      int shard = 1 + random.nextInt(chosen.size() - 1);
      List<Integer> led = turn.get(shard % turn.size());
      int other = led.get(random.nextInt(led.size()));
      if (move(chosen.get(shard), other) <= MOST_UPHILL * left / moves) {
        chosen.set(shard, other);
      } else {
        move(other, chosen.get(shard));
      }
    }
  }

  private long move(int from, int to) {
    return load(from, -1) + load(to, 1);
  }

  /** Adds shards to a partition's followers, and gives the rise in the sum of squared loads. */
  private long load(int partition, int shards) {
    List<Integer> replicas = log.get(partition);
    long rise = 0;
    for (int place = 1; place < replicas.size(); place++) {
      long more = (long) shards * (place == 1 ? FIRST_FOLLOWER_WEIGHT : 1);
      long now = loadByBroker.merge(replicas.get(place), more, Long::sum);
      rise += more * (2 * now - more);
    }
    return rise;
  }
}
