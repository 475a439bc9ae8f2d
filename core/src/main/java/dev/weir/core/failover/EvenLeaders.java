package dev.weir.core.failover;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * Chooses which replica of each shard should lead it, so that no node leads more than it must. A
 * close ends with the node that has most to write. See {@link LeaderShare} for the handover.
 *
 * <p>A node's shards have their standbys on different nodes where the seats allow it, so that no
 * one node gets them all when it dies or slows down.
 */
public final class EvenLeaders {

  private final List<List<String>> replicas;
  private final List<String> leaders = new ArrayList<>();
  private final Map<String, List<Integer>> led = new HashMap<>();

  private EvenLeaders(List<List<String>> replicas) {
    this.replicas = replicas.stream().map(nodes -> nodes.stream().sorted().toList()).toList();
    this.replicas.forEach(nodes -> nodes.forEach(node -> led.put(node, new ArrayList<>())));
  }

  /**
   * By shard; an empty name for one that has no replica. The order of a shard's replicas does not
   * matter.
   */
  public static List<String> among(List<List<String>> replicas) {
    var choice = new EvenLeaders(replicas);
    int most = 1;
    for (int shard = 0; shard < replicas.size(); shard++) {
      choice.leaders.add("");
      while (!replicas.get(shard).isEmpty() && !choice.place(shard, most, new HashSet<>())) {
        most++;
      }
    }
    choice.spreadStandbys();
    return List.copyOf(choice.leaders);
  }

  /** Shards change hands only around a cycle of nodes, so each node leads as many as before. */
  private void spreadStandbys() {
    for (boolean isBetter = true; isBetter; ) {
      isBetter = false;
      for (int shard = 0; shard < leaders.size(); shard++) {
        String leader = leaders.get(shard);
        String standby = standbyOf(shard);
        if (surplus(leader, standby) > 1 && passOn(standby, leader, new HashSet<>())) {
          isBetter = give(shard, standby);
        }
      }
    }
  }

  /** Has each node along a path give a shard to the next, unless that leaves a pair less even. */
  private boolean passOn(String from, String to, Set<String> tried) {
    tried.add(from);
    for (int shard : List.copyOf(led.get(from))) {
      String next = standbyOf(shard);
      if (!tried.contains(next)
          && surplus(from, next) > 0
          && (next.equals(to) || passOn(next, to, tried))) {
        return give(shard, next);
      }
    }
    return false;
  }

  /** Of the shards that two nodes share, how many more the first leads. */
  private long surplus(String node, String partner) {
    return node.equals(partner) ? 0 : ledWith(node, partner) - ledWith(partner, node);
  }

  private long ledWith(String leader, String standby) {
    return led.get(leader).stream().filter(shard -> standbyOf(shard).equals(standby)).count();
  }

  /** Its leader, if it has no other replica. */
  private String standbyOf(int shard) {
    String leader = leaders.get(shard);
    return replicas.get(shard).stream().filter(n -> !n.equals(leader)).findFirst().orElse(leader);
  }

  /** An augmenting path, as in bipartite matching: a full node may pass one of its shards on. */
  private boolean place(int shard, int most, Set<String> tried) {
    for (String node : replicas.get(shard)) {
      if (led.get(node).size() < most) {
        return give(shard, node);
      }
    }
    for (String node : replicas.get(shard)) {
      if (tried.add(node)) {
        for (int other : List.copyOf(led.get(node))) {
          if (place(other, most, tried)) {
            return give(shard, node);
          }
        }
      }
    }
    return false;
  }

  private boolean give(int shard, String node) {
    String last = leaders.set(shard, node);
    if (!last.isEmpty()) {
      led.get(last).remove(Integer.valueOf(shard));
    }
    return led.get(node).add(shard);
  }
}
