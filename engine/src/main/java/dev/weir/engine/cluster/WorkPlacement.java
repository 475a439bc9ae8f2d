package dev.weir.engine.cluster;

import dev.weir.core.failover.EvenLeaders;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.function.IntPredicate;
import java.util.function.Predicate;
import java.util.function.ToDoubleFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * Who reads which partitions and who merges which shards. Whatever can stay where it is, stays.
 *
 * <p>Partitions are balanced by events for each CPU at its measured speed, not by number. Hashed
 * keys make a few of them hot, and one overloaded reader costs every group its accuracy. For the
 * same reason a new node is given nothing until it is warm, unless nobody else is.
 *
 * <p>Partitions are first split between zones ({@link ZoneSplit}), then balanced within each, and
 * then swapped so that each reader has few brokers ({@link BrokerGathering}). A shard's two
 * replicas are in different zones, if mergers are. Two mergers share few shards, so that one's
 * death is borne by several.
 */
public final class WorkPlacement {

  static final int REPLICAS_PER_SHARD = 2;

  /** A zone keeps its own partitions while they need no more than this share of its CPU. */
  private static final double AFFORDABLE_USE = 0.75;

  /**
   * A node as it describes itself on joining.
   *
   * @param speed as it was last told; see {@link NodeSpeedEstimator}
   * @param cold whether its code is still being compiled; an older version never says so
   * @param generation when it was given what it holds; the later of two claims is the true one
   * @param zone empty if it names none
   * @param cpusNeeded for what it holds; 0 from an older version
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
      List<Integer> shards,
      String zone,
      double cpusNeeded) {

    /** The generation of one that has only just joined. */
    public static final int NEVER_ASSIGNED = -1;

    /** An older version sends no speed or zone. */
    public Member {
      speed = speed > 0 ? speed : 1;
      zone = zone == null ? "" : zone;
    }

    boolean isColdNewcomer() {
      return cold && partitions.isEmpty() && (reads || shards.isEmpty());
    }

    double capacity() {
      return cpus * speed;
    }

    Member at(double newSpeed, double needed) {
      return new Member(
          node, cpus, newSpeed, reads, merges, cold, generation, partitions, shards, zone, needed);
    }

    Member holding(Share share) {
      List<Integer> replicaHolders = List.copyOf(share.seats().keySet());
      return new Member(
          node,
          cpus,
          share.speed(),
          reads,
          merges,
          cold,
          0,
          share.partitions(),
          replicaHolders,
          zone,
          cpusNeeded);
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
   * @param leads the shards that it should lead
   * @param waits whether it has nothing only because {@linkplain NodeGathering more are joining}
   */
  public record Share(
      List<Integer> partitions,
      Map<Integer, List<String>> seats,
      double speed,
      List<Integer> dryRun,
      List<Integer> awaited,
      List<Integer> given,
      List<Integer> leads,
      boolean waits) {

    public static final Share NOTHING =
        new Share(List.of(), Map.of(), 1, List.of(), List.of(), List.of(), List.of(), false);

    public static final Share WAITING =
        new Share(List.of(), Map.of(), 1, List.of(), List.of(), List.of(), List.of(), true);

    /** An older version sends none of the last five. */
    public Share {
      dryRun = dryRun == null ? List.of() : dryRun;
      awaited = awaited == null ? List.of() : awaited;
      given = given == null ? List.of() : given;
      leads = leads == null ? List.of() : leads;
    }

    /**
     * Whether its node reads nothing because it is starved. It must then offer no help, for which
     * an idle node would be the first choice.
     */
    boolean setsAside() {
      return partitions.isEmpty() && NodeSpeedEstimator.isStarved(speed);
    }
  }

  private static final class Holder {
    final Member member;
    final List<Integer> shards = new ArrayList<>();
    final List<Integer> partitions = new ArrayList<>();
    double utilization;
    double heldLoad;

    Holder(Member member) {
      this.member = member;
    }

    boolean sharesZoneWith(Holder other) {
      return !member.zone().isEmpty() && member.zone().equals(other.member.zone());
    }

    long shardsSharedWith(List<Holder> others) {
      return others.stream().flatMap(each -> each.shards.stream()).filter(shards::contains).count();
    }

    /** How busy a node is, for placing merger replicas. Nodes without partitions get them first. */
    double replicaPlacementCost() {
      return shards.size() + (partitions.isEmpty() ? 0 : 0.75);
    }
  }

  private final double[] loads;
  private final List<Integer> busiestFirst;
  private final List<Holder> holders;
  private final List<List<Holder>> seats = new ArrayList<>();
  private final LeaderZones leaders;
  private double peakLoadRatio = 1;
  private double crossingSaved;
  private boolean relievesAZone;

  /** By partition: the member that has been reading it. */
  private final Holder[] lastHolders;

  /**
   * Computes the placement.
   *
   * @param events a recent window's events by partition; may be short or empty
   */
  public WorkPlacement(
      List<Member> members, int partitions, int shards, long[] events, LeaderZones leaders) {
    this.leaders = leaders;
    double floor = 1 + 0.02 * Arrays.stream(events).average().orElse(0);
    loads =
        IntStream.range(0, partitions)
            .mapToDouble(p -> floor + (p < events.length ? (double) events[p] : 0))
            .toArray();
    busiestFirst =
        IntStream.range(0, partitions)
            .boxed()
            .sorted(Comparator.comparingDouble(p -> -loads[p]))
            .toList();
    holders =
        members.stream()
            .sorted(
                Comparator.comparingInt(Member::generation).reversed().thenComparing(Member::node))
            .map(Holder::new)
            .toList();
    lastHolders = new Holder[partitions];
    List<Holder> readers = fitFor(Member::reads, 1);
    if (!readers.isEmpty()) {
      placePartitions(readers);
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

  /**
   * The partitions on which a cold node warms up: about a fair share, including the busiest, and in
   * its own zone if any are.
   */
  private List<Integer> dryRun(String zone) {
    long nodes = Math.max(1, holders.stream().filter(each -> each.member.reads()).count());
    List<Integer> near = busiestFirst.stream().filter(p -> !leaders.isFar(p, zone)).toList();
    List<Integer> byLoad = near.isEmpty() ? busiestFirst : near;
    long every = Math.max(1, nodes * byLoad.size() / Math.max(1, loads.length));
    return IntStream.range(0, byLoad.size())
        .filter(i -> i % every == 0)
        .mapToObj(byLoad::get)
        .toList();
  }

  private void placePartitions(List<Holder> readers) {
    for (Holder reader : readers) {
      for (int partition : reader.member.partitions()) {
        if (partition < loads.length && lastHolders[partition] == null) {
          lastHolders[partition] = reader;
          reader.heldLoad += loads[partition];
        }
      }
    }
    // Readers in zones that lead nothing, or that name none, are all alike.
    Set<String> leading = new HashSet<>(leaders.byPartition());
    Function<Holder, String> zoneOf =
        reader -> leading.contains(reader.member.zone()) ? reader.member.zone() : "";
    Map<String, List<Holder>> byZone =
        new TreeMap<>(readers.stream().collect(Collectors.groupingBy(zoneOf)));
    List<String> zones = List.copyOf(byZone.keySet());
    int[] homes = new int[loads.length];
    int[] held = new int[loads.length];
    for (int p = 0; p < loads.length; p++) {
      homes[p] = leaders.of(p).isEmpty() ? ZoneSplit.NONE : zones.indexOf(leaders.of(p));
      held[p] =
          lastHolders[p] == null ? ZoneSplit.NONE : zones.indexOf(zoneOf.apply(lastHolders[p]));
    }
    double[] capacities = byZone.values().stream().mapToDouble(WorkPlacement::capacityOf).toArray();
    var split = new ZoneSplit(loads, homes, held, capacities, affordableLoad(readers));
    relievesAZone = split.relievesAZone();
    double total = Arrays.stream(loads).sum();
    for (int p = 0; p < loads.length; p++) {
      if (homes[p] != ZoneSplit.NONE) {
        crossingSaved +=
            ((split.zoneOf(p) == homes[p] ? 1 : 0) - (held[p] == homes[p] ? 1 : 0))
                * loads[p]
                / total;
      }
    }
    for (int zone = 0; zone < zones.size(); zone++) {
      int number = zone;
      balance(byZone.get(zones.get(zone)), p -> split.zoneOf(p) == number);
    }
    double peakBefore = peakOf(readers, reader -> reader.heldLoad / reader.member.capacity());
    peakLoadRatio =
        peakBefore == 0 ? 1 : peakOf(readers, reader -> reader.utilization) / peakBefore;
  }

  /**
   * What a unit of capacity can read, going by what readers need for the partitions that they hold.
   * While some name no zone, as in an upgrade, the others take only their share.
   */
  private static double affordableLoad(List<Holder> readers) {
    if (readers.stream().anyMatch(reader -> reader.member.zone().isEmpty())) {
      return 0;
    }
    double load = 0;
    double needed = 0;
    for (Holder reader : readers) {
      if (reader.heldLoad > 0) {
        load += reader.heldLoad;
        needed += reader.member.cpusNeeded() * reader.member.speed();
      }
    }
    return needed > 0 ? AFFORDABLE_USE * load / needed : Double.POSITIVE_INFINITY;
  }

  private static double capacityOf(List<Holder> readers) {
    return readers.stream().mapToDouble(reader -> reader.member.capacity()).sum();
  }

  private static double peakOf(List<Holder> readers, ToDoubleFunction<Holder> figure) {
    return readers.stream().mapToDouble(figure).max().orElseThrow();
  }

  /** Shares one zone's partitions among its readers. */
  private void balance(List<Holder> readers, IntPredicate isTheirs) {
    double[] capacities = readers.stream().mapToDouble(each -> each.member.capacity()).toArray();
    PartitionBalancer balancer = new PartitionBalancer(loads, capacities);
    int[] keptBy = new int[loads.length];
    Arrays.fill(keptBy, BrokerGathering.NONE);
    for (int reader = 0; reader < readers.size(); reader++) {
      for (int p : readers.get(reader).member.partitions()) {
        if (p < loads.length && lastHolders[p] == readers.get(reader) && isTheirs.test(p)) {
          keptBy[p] = reader;
          balancer.give(p, reader);
        }
      }
    }
    busiestFirst.stream()
        .filter(p -> keptBy[p] == BrokerGathering.NONE && isTheirs.test(p))
        .forEachOrdered(balancer::giveToFreest);
    balancer.balance();
    int[] readerOf = balancer.readerOfEach();
    int[] brokers = IntStream.range(0, loads.length).map(leaders::brokerOf).toArray();
    boolean isGrowing =
        readers.stream().anyMatch(reader -> reader.heldLoad == 0)
            && Arrays.stream(lastHolders).allMatch(Objects::nonNull);
    new BrokerGathering(loads, capacities, brokers, readerOf, keptBy).gather(isGrowing);
    for (int p = 0; p < loads.length; p++) {
      if (readerOf[p] != BrokerGathering.NONE) {
        readers.get(readerOf[p]).partitions.add(p);
      }
    }
    for (int reader = 0; reader < readers.size(); reader++) {
      readers.get(reader).utilization = balancer.utilizationOf(reader);
    }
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
    // Only one of a shard's replicas moves at a time, so that the other is always ready to publish.
    List<Integer> movable = new ArrayList<>();
    for (int shard = 0; shard < shards; shard++) {
      List<Holder> replicaHolders = seats.get(shard);
      if (replicaHolders.size() == REPLICAS_PER_SHARD && mergers.size() > REPLICAS_PER_SHARD) {
        movable.add(shard);
      }
      while (replicaHolders.size() < Math.min(REPLICAS_PER_SHARD, mergers.size())) {
        seat(shard, leastCrowded(mergers, replicaHolders, replicaHolders));
      }
    }
    // Moves that pair a node with a new partner come first.
    for (int mostShared : List.of(0, 1, shards)) {
      for (Integer shard : List.copyOf(movable)) {
        if (movesAReplica(shard, mergers, mostShared)) {
          movable.remove(shard);
        }
      }
    }
  }

  /**
   * Moves one of a shard's replicas, if that parts their zones or relieves a crowded node.
   *
   * @param mostShared how many shards the new pair of nodes may have in common already
   */
  private boolean movesAReplica(int shard, List<Holder> mergers, int mostShared) {
    List<Holder> replicaHolders = seats.get(shard);
    Holder busiest =
        Collections.max(replicaHolders, Comparator.comparingDouble(Holder::replicaPlacementCost));
    Holder staying = replicaHolders.get(1 - replicaHolders.indexOf(busiest));
    Holder freest = leastCrowded(mergers, replicaHolders, List.of(staying));
    boolean isBetter =
        busiest.sharesZoneWith(staying) == freest.sharesZoneWith(staying)
            ? busiest.replicaPlacementCost() - freest.replicaPlacementCost() > 1.5
            : busiest.sharesZoneWith(staying);
    if (!isBetter || freest.shardsSharedWith(List.of(staying)) > mostShared) {
      return false;
    }
    replicaHolders.remove(busiest);
    busiest.shards.remove(Integer.valueOf(shard));
    seat(shard, freest);
    return true;
  }

  private static Holder leastCrowded(
      List<Holder> mergers, List<Holder> except, List<Holder> apartFrom) {
    return mergers.stream()
        .filter(merger -> !except.contains(merger))
        .min(
            Comparator.comparing((Holder m) -> apartFrom.stream().anyMatch(m::sharesZoneWith))
                .thenComparingDouble(Holder::replicaPlacementCost)
                .thenComparingLong(m -> m.shardsSharedWith(apartFrom))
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

  /** The share of all load that would no longer be read from another zone. */
  double crossingSaved() {
    return crossingSaved;
  }

  /** Whether partitions would leave a zone that cannot keep up. */
  boolean relievesAZone() {
    return relievesAZone;
  }

  /** The senior claims a vacant shard. If both replicas are new, it is the one that should lead. */
  private List<String> bySeniority(int shard, String leader) {
    List<Member> members = seats.get(shard).stream().map(holder -> holder.member).toList();
    boolean areNew = members.stream().noneMatch(member -> member.shards().contains(shard));
    return members.stream()
        .map(Member::node)
        .sorted(Comparator.comparing(node -> areNew && !node.equals(leader)))
        .toList();
  }

  /** By node. */
  public Map<String, Share> shares() {
    List<List<String>> replicas =
        seats.stream().map(its -> its.stream().map(each -> each.member.node()).toList()).toList();
    List<String> leading = EvenLeaders.among(replicas);
    Map<String, Share> shares = new TreeMap<>();
    Map<String, List<Integer>> dryRuns = new TreeMap<>();
    for (Holder holder : holders) {
      Map<Integer, List<String>> own = new TreeMap<>();
      for (int shard : holder.shards) {
        own.put(shard, bySeniority(shard, leading.get(shard)));
      }
      Member member = holder.member;
      List<Integer> held = List.copyOf(holder.partitions);
      shares.put(
          member.node(),
          new Share(
              held,
              own,
              member.speed(),
              member.cold() && member.reads() && held.isEmpty()
                  ? dryRuns.computeIfAbsent(member.zone(), this::dryRun)
                  : List.of(),
              held.stream()
                  .filter(p -> lastHolders[p] != null && lastHolders[p] != holder)
                  .toList(),
              member.partitions().stream()
                  .filter(p -> p < loads.length && lastHolders[p] == holder)
                  .filter(p -> Collections.binarySearch(held, p) < 0)
                  .toList(),
              own.keySet().stream().filter(n -> leading.get(n).equals(member.node())).toList(),
              false));
    }
    return shares;
  }
}
