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
    final List<Integer> shards = new ArrayList<>();
    List<Integer> partitions = List.of();
    double utilization;

    Holder(Member member) {
      this.member = member;
    }

    /** How busy a node is, for placing merger replicas. Nodes without partitions get them first. */
    double replicaPlacementCost() {
      return shards.size() + (partitions.isEmpty() ? 0 : 0.75);
    }
  }

  private final double[] loads;
  private final List<Holder> holders;
  private final List<List<Holder>> seats = new ArrayList<>();
  private final double peakLoadRatio;

  /** By partition: the member that has been reading it. */
  private final Holder[] lastHolders;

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
    lastHolders = new Holder[partitions];
    List<Holder> readers = fitFor(Member::reads, 1);
    peakLoadRatio = readers.isEmpty() ? 1 : placePartitions(readers);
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
  private List<Integer> dryRun() {
    long nodes = Math.max(1, holders.stream().filter(each -> each.member.reads()).count());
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

  /** Returns the {@link #peakLoadRatio}. */
  private double placePartitions(List<Holder> readers) {
    double[] capacities =
        readers.stream().mapToDouble(each -> each.member.cpus() * each.member.speed()).toArray();
    PartitionBalancer balancer = new PartitionBalancer(loads, capacities);
    for (int reader = 0; reader < readers.size(); reader++) {
      for (int partition : readers.get(reader).member.partitions()) {
        if (partition < loads.length && lastHolders[partition] == null) {
          lastHolders[partition] = readers.get(reader);
          balancer.give(partition, reader);
        }
      }
    }
    busiestFirst().filter(p -> lastHolders[p] == null).forEachOrdered(balancer::giveToFreest);
    double peakBefore = balancer.peakUtilization();
    balancer.balance();
    for (int reader = 0; reader < readers.size(); reader++) {
      Holder holder = readers.get(reader);
      holder.partitions = balancer.partitionsOf(reader);
      holder.utilization = balancer.utilizationOf(reader);
    }
    return balancer.peakUtilization() / peakBefore;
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
                .thenComparingDouble(m -> m.utilization))
        .orElseThrow();
  }

  private void seat(int shard, Holder holder) {
    seats.get(shard).add(holder);
    holder.shards.add(shard);
  }

  /** The busiest reader's load for each CPU, as a share of what it would be if nothing moved. */
  public double peakLoadRatio() {
    return peakLoadRatio;
  }

  /** By node. */
  public Map<String, Share> shares() {
    Map<String, Share> shares = new TreeMap<>();
    List<Integer> dryRun = dryRun();
    for (Holder holder : holders) {
      Map<Integer, List<String>> own = new TreeMap<>();
      for (int shard : holder.shards) {
        own.put(shard, seats.get(shard).stream().map(each -> each.member.node()).toList());
      }
      Member member = holder.member;
      List<Integer> held = holder.partitions;
      shares.put(
          member.node(),
          new Share(
              held,
              own,
              member.speed(),
              member.cold() && member.reads() && held.isEmpty() ? dryRun : List.of(),
              held.stream()
                  .filter(p -> lastHolders[p] != null && lastHolders[p] != holder)
                  .toList(),
              member.partitions().stream()
                  .filter(p -> p < loads.length && lastHolders[p] == holder)
                  .filter(p -> Collections.binarySearch(held, p) < 0)
                  .toList()));
    }
    return shares;
  }
}
