package dev.weir.lab.sim.cluster;

import dev.weir.core.control.SamplePlan;
import dev.weir.core.read.Checkpoint;
import dev.weir.engine.cluster.LeaderZones;
import dev.weir.engine.cluster.NodeGathering;
import dev.weir.engine.cluster.WorkPlacement;
import dev.weir.lab.sim.model.SimulatedJobs;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/** The consumer group: sessions, rebalances by the real {@link WorkPlacement}, and checkpoints. */
final class SimulatedConsumerGroup {

  /**
   * A checkpoint in the group.
   *
   * @param lastIn the generation in which its writer let go of the partition, or 0 if it has not
   */
  record Commit(Checkpoint checkpoint, int lastIn) {}

  private static final long SESSION_MS = 1500;

  /** A heartbeat to learn of it, then a join and a sync. */
  private static final long REBALANCE_MS = 300;

  private static final double RELIEF_WORTH_A_REBALANCE = 0.9;
  private static final long CALM = Long.MAX_VALUE;

  private final SimulatedCluster cluster;
  private final NodeGathering gathering;
  private final Map<SimulatedNode, Long> heardMs = new LinkedHashMap<>();
  private final Map<Integer, List<Commit>> checkpoints = new HashMap<>();
  private Map<String, WorkPlacement.Share> shares = Map.of();
  private int generation;
  private long unsettledMs = CALM;
  private boolean evenedOut;

  SimulatedConsumerGroup(SimulatedCluster cluster) {
    this.cluster = cluster;
    gathering = new NodeGathering(cluster.blueprint().shards());
  }

  void heartbeat(SimulatedNode node) {
    if (heardMs.put(node, cluster.nowMs()) == null) {
      unsettle();
    }
  }

  void leave(SimulatedNode node) {
    heardMs.remove(node);
    unsettle();
  }

  void step() {
    long nowMs = cluster.nowMs();
    if (!cluster.coordinator().isUp(nowMs)) {
      heardMs.replaceAll((node, ms) -> Math.max(ms, nowMs - SESSION_MS / 2));
      return;
    }
    if (heardMs.values().removeIf(ms -> nowMs - ms > SESSION_MS) || gathering.isOver(nowMs)) {
      unsettle();
    }
    if (!evenedOut && partitionEvents().length > 0) {
      evenedOut = true;
      if (placement(members()).peakLoadRatio() < RELIEF_WORTH_A_REBALANCE) {
        unsettle();
      }
    }
    // A rebalance waits for every member, so one that is frozen holds it up for a whole session.
    if (nowMs - REBALANCE_MS >= unsettledMs
        && heardMs.values().stream().allMatch(ms -> ms == nowMs)) {
      shares = gathering.shares(members(), nowMs, working -> placement(working).shares());
      generation++;
      unsettledMs = CALM;
      cluster.mark(ExercisedEdgeCase.REBALANCE);
    }
  }

  private void unsettle() {
    unsettledMs = Math.min(unsettledMs, cluster.nowMs());
  }

  private List<WorkPlacement.Member> members() {
    return heardMs.keySet().stream().map(SimulatedNode::asMember).toList();
  }

  private WorkPlacement placement(List<WorkPlacement.Member> members) {
    return new WorkPlacement(
        members,
        cluster.blueprint().partitions(),
        cluster.blueprint().shards(),
        partitionEvents(),
        LeaderZones.UNKNOWN);
  }

  private long[] partitionEvents() {
    return cluster
        .shard(0)
        .planAt(cluster.nowMs())
        .map(SamplePlan::partitionEvents)
        .orElse(new long[0]);
  }

  boolean has(String node) {
    return shares.containsKey(node);
  }

  int generation() {
    return generation;
  }

  Optional<WorkPlacement.Share> shareOf(SimulatedNode node) {
    return Optional.ofNullable(shares.get(node.name()));
  }

  void commit(int partition, Commit commit) {
    checkpoints.computeIfAbsent(partition, p -> new ArrayList<>()).add(commit);
  }

  Commit committed(int partition) {
    List<Commit> all = checkpoints.getOrDefault(partition, List.of());
    return all.isEmpty()
        ? new Commit(Checkpoint.startOf(SimulatedJobs.START_MS), 0)
        : all.get(all.size() - 1);
  }

  /** Loses each partition's latest checkpoints. */
  void rollBack(int count) {
    checkpoints
        .values()
        .forEach(all -> all.subList(Math.max(0, all.size() - count), all.size()).clear());
  }
}
