package dev.weir.lab.sim.cluster;

import dev.weir.core.control.LatestSamplePlans;
import dev.weir.core.control.SamplePlan;
import dev.weir.engine.cluster.WorkPlacement;
import dev.weir.lab.sim.network.Link;
import java.util.Collection;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.TreeMap;

/** One process, from its start to its death, and what can go wrong with it. */
final class SimulatedNode {

  /** Moments too brief for a fault to hit by chance. */
  enum Moment {
    ASSIGNED,
    WRITING,
    COMMITTED,
    COMPOSER_WRITING,
    COMPOSER_COMMITTED
  }

  private final SimulatedCluster cluster;
  private final String name;
  private final SimulatedNodeSpec machine;
  private final long startedMs;
  private final Link link;
  private final SimulatedNodeProducer producer = new SimulatedNodeProducer(this);
  private final SimulatedNodeProducer controlProducer = new SimulatedNodeProducer(this);
  private final SimulatedWindowOffsetLookups edgeLookups;
  private final SimulatedReaderThread readerThread;
  private final PartitionHandover membership;
  private final SimulatedHelper helper;
  private final Map<Integer, SimulatedMergerReplica> replicas = new TreeMap<>();
  private final Map<Moment, Runnable> traps = new EnumMap<>(Moment.class);
  private final SamplePlan[] planOfShard;
  private LatestSamplePlans plans;
  private int generation;
  private boolean isAvailable;

  /** Null unless it merges shard 0 of a job with composed windows. */
  private SimulatedComposer composer;

  long pausedUntilMs;
  long cutOffUntilMs;

  /** Until then what it sends arrives, but no answer comes back. */
  long deafUntilMs;

  /** Until then its requests for input get no answer, though all its other requests do. */
  long inputSilentUntilMs;

  /** What each of its connections to the first broker carries, as when a socket buffer is small. */
  double slowConnectionBytesPerMs = Double.POSITIVE_INFINITY;

  /** What a fault adds to each round trip. Under TCP, loss is more delay. */
  long delayMs;

  /** The share of its CPU that a neighbour leaves it. */
  double cpuShare = 1;

  /** Whether it tells the group that its code is not compiled yet. It makes no dry run. */
  boolean isCold;

  SimulatedNode(
      SimulatedCluster cluster,
      String name,
      SimulatedNodeSpec machine,
      Link link,
      SplittableRandom random) {
    this.cluster = cluster;
    this.name = name;
    this.machine = machine;
    this.link = link;
    startedMs = cluster.nowMs();
    planOfShard = new SamplePlan[cluster.blueprint().shards()];
    plans = new LatestSamplePlans(cluster.compiled(), planOfShard.length);
    readerThread = new SimulatedReaderThread(cluster, this, random);
    membership = new PartitionHandover(cluster, this);
    helper = new SimulatedHelper(cluster, this);
    edgeLookups = new SimulatedWindowOffsetLookups(cluster, this);
  }

  /** The part of a step that is safe to run beside other nodes. */
  void work(long nowMs) {
    if (nowMs < pausedUntilMs) {
      return;
    }
    if (hears() && generation < cluster.group().generation()) {
      cluster.group().shareOf(this).ifPresent(this::take);
    }
    membership.work(nowMs);
    replicas.values().forEach(replica -> replica.work(nowMs));
    if (!replicas.containsKey(0)) {
      composer = null;
    } else if (cluster.compiled().job().composes()) {
      composer = composer == null ? new SimulatedComposer(cluster, this) : composer;
      composer.work(replicas.get(0).replica());
    }
    edgeLookups.work(nowMs);
    if (machine.reads()) {
      boolean merging = replicas.values().stream().anyMatch(replica -> replica.isBusy(nowMs));
      readerThread.work(nowMs, merging ? cores() / 2 : cores());
    }
  }

  /** The part of a step that others can see. */
  void send(long nowMs) {
    if (nowMs < pausedUntilMs || nowMs < cutOffUntilMs) {
      return;
    }
    if (hears() && cluster.coordinator().isUp(nowMs)) {
      cluster.group().heartbeat(this);
      if (isCurrent()) {
        membership.commit();
      }
    }
    producer.deliver(nowMs);
    controlProducer.deliver(nowMs);
    readerThread.send(nowMs);
    helper.step(nowMs, replicas.keySet());
    replicas.values().forEach(replica -> replica.send(nowMs));
    if (composer != null) {
      composer.send(nowMs);
    }
  }

  private void take(WorkPlacement.Share share) {
    generation = cluster.group().generation();
    isAvailable |= !share.waits();
    membership.given(share, generation, cluster.nowMs());
    replicas.keySet().retainAll(share.seats().keySet());
    share
        .seats()
        .forEach(
            (shard, nodes) ->
                replicas
                    .computeIfAbsent(
                        shard, s -> new SimulatedMergerReplica(cluster, this, s, nodes))
                    .replica()
                    .replicasAre(nodes));
    reached(Moment.ASSIGNED);
  }

  WorkPlacement.Member asMember() {
    return new WorkPlacement.Member(
        name,
        machine.cores(),
        1,
        machine.reads(),
        machine.merges(),
        isCold,
        generation == 0 ? WorkPlacement.Member.NEVER_ASSIGNED : generation,
        membership.partitions(),
        List.copyOf(replicas.keySet()),
        "",
        0);
  }

  /** The latest plans that have reached it. */
  LatestSamplePlans plans() {
    for (int shard = 0; shard < planOfShard.length && hears(); shard++) {
      SamplePlan latest = cluster.shard(shard).planAt(cluster.nowMs()).orElse(null);
      if (latest != null && !latest.equals(planOfShard[shard])) {
        planOfShard[shard] = latest;
        plans = plans.with(shard, latest);
      }
    }
    return plans;
  }

  void trap(Moment moment, Runnable fault) {
    traps.put(moment, fault);
  }

  void clearTraps() {
    traps.clear();
  }

  void reached(Moment moment) {
    Runnable fault = traps.remove(moment);
    if (fault != null) {
      fault.run();
    }
  }

  /** Whether it offers its CPU for rescues. */
  boolean isAvailable() {
    return isAvailable || !isCold;
  }

  boolean hears() {
    return cluster.nowMs() >= Math.max(cutOffUntilMs, deafUntilMs);
  }

  /** Whether it has the group's latest assignment. If not, the group refuses its checkpoints. */
  boolean isCurrent() {
    return generation == cluster.group().generation();
  }

  double cores() {
    return machine.cores() * cpuShare;
  }

  /** A replica is one thread, and shares the CPU with the others and with the reader thread. */
  double coresForAReplica() {
    int threads = replicas.size() + (readerThread.reader().partitions().isEmpty() ? 0 : 1);
    return Math.min(1, cores() / threads);
  }

  long delayMs() {
    return delayMs;
  }

  Link link() {
    return link;
  }

  SimulatedNodeProducer producer() {
    return producer;
  }

  /** For heartbeats and reports, which must not wait behind partials. */
  SimulatedNodeProducer controlProducer() {
    return controlProducer;
  }

  SimulatedWindowOffsetLookups edgeLookups() {
    return edgeLookups;
  }

  SimulatedHelper helper() {
    return helper;
  }

  PartitionHandover membership() {
    return membership;
  }

  long startedMs() {
    return startedMs;
  }

  String name() {
    return name;
  }

  SimulatedNodeSpec machine() {
    return machine;
  }

  SimulatedReaderThread readerThread() {
    return readerThread;
  }

  Collection<SimulatedMergerReplica> replicas() {
    return replicas.values();
  }
}
