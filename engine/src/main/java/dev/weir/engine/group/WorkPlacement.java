package dev.weir.engine.group;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Who reads which partitions and who merges which shards. Whatever can stay where it is, stays.
 *
 * <p>Partitions are balanced by events for each CPU at its measured speed, not by number. Hashed
 * keys make a few of them hot, and one overloaded reader costs every group its accuracy. For the
 * same reason a new node is given nothing until it is warm, unless nobody else is.
 */
public final class WorkPlacement {

  static final int REPLICAS_PER_SHARD = 2;

  /** A move must cut the load of the busier of two nodes to this share of what it was. */
  private static final double WORTH_A_MOVE = 0.97;

  /**
   * A node as it describes itself on joining.
   *
   * @param speed as it was last told; see {@link NodeSpeedEstimator}
   * @param cold whether its code is still being compiled; an older version never says so
   * @param generation when it was given what it holds; the later of two claims is the true one
   */
  public record Member(
      String node,
      double cpus,
      double speed,
      boolean reads,
      boolean merges,
      boolean cold,
      int generation,
      List<Integer> partitions,
      List<Integer> shards) {

    /** An older version sends no speed. */
    public Member {
      speed = speed > 0 ? speed : 1;
    }

    boolean isColdNewcomer() {
      return cold && partitions.isEmpty() && (reads || shards.isEmpty());
    }

    Member at(double newSpeed) {
      return new Member(node, cpus, newSpeed, reads, merges, cold, generation, partitions, shards);
    }

    Member holding(Share share) {
      List<Integer> replicaHolders = List.copyOf(share.seats().keySet());
      return new Member(
          node, cpus, share.speed(), reads, merges, cold, 0, share.partitions(), replicaHolders);
    }
  }

  /**
   * What one node is given.
   *
   * @param seats for each of its shards, the nodes that hold its merger replicas
   * @param speed what it was taken to have, which it passes on to the next leader
   * @param dryRun for a cold node without partitions, those of others on which to warm up
   * @param awaited those of its partitions that another member must hand over first
   * @param given the partitions that it must hand over to other members
   */
  public record Share(
      List<Integer> partitions,
      Map<Integer, List<String>> seats,
      double speed,
      List<Integer> dryRun,
      List<Integer> awaited,
      List<Integer> given) {

    public static final Share NOTHING =
        new Share(List.of(), Map.of(), 1, List.of(), List.of(), List.of());

    /** An older version sends none of the last three. */
    public Share {
      dryRun = dryRun == null ? List.of() : dryRun;
      awaited = awaited == null ? List.of() : awaited;
      given = given == null ? List.of() : given;
    }
  }

  private static final class Holder {
    final Member member;
    final List<Integer> partitions = new ArrayList<>();
    final List<Integer> shards = new ArrayList<>();
    double load;

    Holder(Member member) {
      this.member = member;
    }

    double loadPerCpuWith(double moreLoad) {
      return (load + moreLoad) / (member.cpus() * member.speed());
    }

    /** How busy a node is, for placing merger replicas. Nodes without partitions get them first. */
    double replicaPlacementCost() {
      return shards.size() + (partitions.isEmpty() ? 0 : 0.75);
    }
  }

  private final double[] loads;
  private final List<Holder> holders;
  private final List<Holder> readers;
  private final List<List<Holder>> seats = new ArrayList<>();
  private final double peakBefore;

  /** By partition: the member that has been reading it. */
  private final Map<Integer, Holder> lastHolders = new TreeMap<>();

  /**
   * Computes the placement.
   *
   * @param events a recent window's events by partition; may be short or empty
   */
  public WorkPlacement(List<Member> members, int partitions, int shards, long[] events) {
    double floor = 1 + 0.02 * Arrays.stream(events).average().orElse(0);
    loads =
        IntStream.range(0, partitions)
            .mapToDouble(p -> floor + (p < events.length ? (double) events[p] : 0))
            .toArray();
    holders =
        members.stream()
            .sorted(
                Comparator.comparingInt(Member::generation).reversed().thenComparing(Member::node))
            .map(Holder::new)
            .toList();
    readers = fitFor(Member::reads, 1);
    if (!readers.isEmpty()) {
      placePartitions();
    }
    peakBefore = peak();
    for (int moves = 0; moves < 2 * partitions && lightenHeaviest(); moves++) {
      // Each round makes one move or one swap.
    }
    placeReplicas(shards);
  }

  /** The members that have a role. Cold newcomers are left out if there are enough warm members. */
  private List<Holder> fitFor(Predicate<Member> role, int enough) {
    List<Holder> all = holders.stream().filter(holder -> role.test(holder.member)).toList();
    return all.stream().filter(holder -> !holder.member.cold()).count() < enough
        ? all
        : all.stream().filter(holder -> !holder.member.isColdNewcomer()).toList();
  }

  /** The partitions on which a cold node warms up: about a fair share, including the busiest. */
  private List<Integer> dryRunFor(Holder holder) {
    if (!holder.member.cold() || !holder.member.reads() || !holder.partitions.isEmpty()) {
      return List.of();
    }
    long nodes = holders.stream().filter(each -> each.member.reads()).count();
    List<Integer> byLoad = busiestFirst().toList();
    return IntStream.range(0, byLoad.size())
        .filter(i -> i % nodes == 0)
        .mapToObj(byLoad::get)
        .toList();
  }

  private Stream<Integer> busiestFirst() {
    return IntStream.range(0, loads.length)
        .boxed()
        .sorted(Comparator.comparingDouble(partition -> -loads[partition]));
  }

  private void placePartitions() {
    for (Holder reader : readers) {
      for (int partition : reader.member.partitions()) {
        if (partition < loads.length && lastHolders.putIfAbsent(partition, reader) == null) {
          give(partition, reader);
        }
      }
    }
    busiestFirst()
        .filter(partition -> !lastHolders.containsKey(partition))
        .forEachOrdered(
            partition ->
                give(
                    partition,
                    Collections.min(
                        readers,
                        Comparator.comparingDouble(r -> r.loadPerCpuWith(loads[partition])))));
  }

  /** Tries the heaviest nodes first; one with a single hot partition cannot be helped. */
  private boolean lightenHeaviest() {
    List<Holder> byLoadPerCpu =
        readers.stream()
            .sorted(Comparator.comparingDouble(reader -> -reader.loadPerCpuWith(0)))
            .toList();
    // A node's load is compared as if it had one more partition, since an idle node may be too
    // small to take one.
    double usual = Arrays.stream(loads).average().orElse(0);
    return readers.stream()
        .min(Comparator.comparingDouble(reader -> reader.loadPerCpuWith(usual)))
        .map(to -> byLoadPerCpu.stream().anyMatch(from -> lighten(from, to)))
        .orElse(false);
  }

  private boolean lighten(Holder from, Holder to) {
    double best = from.loadPerCpuWith(0) * WORTH_A_MOVE;
    int bestOut = -1;
    int bestBack = -1;
    for (int out : from.partitions) {
      for (int i = -1; i < to.partitions.size(); i++) {
        int back = i < 0 ? -1 : to.partitions.get(i);
        double moved = loads[out] - (back < 0 ? 0 : loads[back]);
        double worst = Math.max(from.loadPerCpuWith(-moved), to.loadPerCpuWith(moved));
        if (from != to && worst < best) {
          best = worst;
          bestOut = out;
          bestBack = back;
        }
      }
    }
    if (bestOut < 0) {
      return lightenByOneOfMany(from, to);
    }
    move(bestOut, from, to);
    if (bestBack >= 0) {
      move(bestBack, to, from);
    }
    return true;
  }

  /**
   * Allows a move with only a small gain. With hundreds of partitions no single move gains much,
   * even if two nodes' loads are far apart.
   */
  private boolean lightenByOneOfMany(Holder from, Holder to) {
    for (int out : from.partitions) {
      if (to.loadPerCpuWith(loads[out])
          < from.loadPerCpuWith(-loads[out]) * WORTH_A_MOVE * WORTH_A_MOVE) {
        move(out, from, to);
        return true;
      }
    }
    return false;
  }

  private void move(int partition, Holder from, Holder to) {
    from.partitions.remove(Integer.valueOf(partition));
    from.load -= loads[partition];
    give(partition, to);
  }

  private void give(int partition, Holder to) {
    to.partitions.add(partition);
    to.load += loads[partition];
  }

  private void placeReplicas(int shards) {
    List<Holder> mergers = fitFor(Member::merges, REPLICAS_PER_SHARD);
    for (int shard = 0; shard < shards; shard++) {
      seats.add(new ArrayList<>());
      for (Holder merger : mergers) {
        if (merger.member.shards().contains(shard)
            && seats.get(shard).size() < REPLICAS_PER_SHARD) {
          seat(shard, merger);
        }
      }
    }
    for (int shard = 0; shard < shards; shard++) {
      List<Holder> replicaHolders = seats.get(shard);
      boolean whole = replicaHolders.size() == REPLICAS_PER_SHARD;
      while (replicaHolders.size() < Math.min(REPLICAS_PER_SHARD, mergers.size())) {
        seat(shard, leastCrowded(mergers, replicaHolders));
      }
      // Only one of a shard's replicas moves at a time, so that the other is always ready to
      // publish.
      if (whole && mergers.size() > REPLICAS_PER_SHARD) {
        Holder busiest =
            Collections.max(
                replicaHolders, Comparator.comparingDouble(Holder::replicaPlacementCost));
        Holder freest = leastCrowded(mergers, replicaHolders);
        if (busiest.replicaPlacementCost() - freest.replicaPlacementCost() > 1.5) {
          replicaHolders.remove(busiest);
          busiest.shards.remove(Integer.valueOf(shard));
          seat(shard, freest);
        }
      }
    }
  }

  private static Holder leastCrowded(List<Holder> mergers, List<Holder> except) {
    return mergers.stream()
        .filter(merger -> !except.contains(merger))
        .min(
            Comparator.comparingDouble(Holder::replicaPlacementCost)
                .thenComparingDouble(m -> m.loadPerCpuWith(0)))
        .orElseThrow();
  }

  private void seat(int shard, Holder holder) {
    seats.get(shard).add(holder);
    holder.shards.add(shard);
  }

  private double peak() {
    return readers.stream().mapToDouble(reader -> reader.loadPerCpuWith(0)).max().orElse(1);
  }

  /** The busiest reader's load for each CPU, as a share of what it would be if nothing moved. */
  public double peakLoadRatio() {
    return peak() / peakBefore;
  }

  /** By node. */
  public Map<String, Share> shares() {
    Map<String, Share> shares = new TreeMap<>();
    for (Holder holder : holders) {
      Map<Integer, List<String>> own = new TreeMap<>();
      for (int shard : holder.shards) {
        own.put(shard, seats.get(shard).stream().map(each -> each.member.node()).toList());
      }
      shares.put(
          holder.member.node(),
          new Share(
              holder.partitions.stream().sorted().toList(),
              own,
              holder.member.speed(),
              dryRunFor(holder),
              holder.partitions.stream()
                  .filter(p -> lastHolders.getOrDefault(p, holder) != holder)
                  .sorted()
                  .toList(),
              holder.member.partitions().stream()
                  .filter(p -> lastHolders.get(p) == holder && !holder.partitions.contains(p))
                  .toList()));
    }
    return shares;
  }
}
