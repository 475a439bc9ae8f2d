package dev.weir.lab.sim.cluster;

import dev.weir.core.job.DeadlineSchedule;
import dev.weir.core.read.Checkpoint;
import dev.weir.engine.cluster.WorkPlacement;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;

/**
 * Takes and hands over a node's partitions by the engine's rules. A new owner waits a little for
 * the old one to commit a checkpoint that is marked as its last.
 */
final class PartitionHandover {

  private record Awaited(int generation, long untilMs) {}

  private static final long HANDOVER_PATIENCE_MS = 2000;

  private final SimulatedCluster cluster;
  private final SimulatedNode node;
  private final DeadlineSchedule schedule;
  private final Set<Integer> toHandOver = new HashSet<>();
  private final Map<Integer, Awaited> awaited = new HashMap<>();
  private final Map<Integer, SimulatedConsumerGroup.Commit> uncommitted = new TreeMap<>();
  private List<Integer> partitions = List.of();
  private boolean applied = true;
  private int generation;
  private long releaseAtMs;

  PartitionHandover(SimulatedCluster cluster, SimulatedNode node) {
    this.cluster = cluster;
    this.node = node;
    schedule = new DeadlineSchedule(cluster.blueprint().job());
  }

  /** Those of its latest assignment, whether or not it reads them yet. */
  List<Integer> partitions() {
    return partitions;
  }

  void given(WorkPlacement.Share share, int newGeneration, long nowMs) {
    generation = newGeneration;
    partitions = share.partitions();
    applied = false;
    releaseAtMs = schedule.handoverMs(nowMs);
    Set<Integer> stale = new HashSet<>(share.awaited());
    stale.removeAll(toHandOver);
    toHandOver.addAll(share.given());
    partitions.forEach(toHandOver::remove);
    share
        .awaited()
        .forEach(p -> awaited.put(p, new Awaited(generation, releaseAtMs + HANDOVER_PATIENCE_MS)));
    awaited.keySet().retainAll(partitions);
    reading().stream()
        .filter(p -> !partitions.contains(p) && !toHandOver.contains(p))
        .forEach(stale::add);
    stale.retainAll(reading());
    node.readerThread().release(stale, next -> {});
    uncommitted.keySet().removeAll(stale);
  }

  private List<Integer> reading() {
    return node.readerThread().partitions();
  }

  /** Writes to nothing that is shared. */
  void work(long nowMs) {
    if (nowMs >= releaseAtMs && !toHandOver.isEmpty()) {
      node.readerThread().release(Set.copyOf(toHandOver), this::handedOver);
      toHandOver.clear();
    }
    if (!applied && node.hears()) {
      applied = true;
      List<Integer> had = reading();
      partitions.stream().filter(p -> !had.contains(p)).forEach(p -> takeIfFree(p, nowMs));
    }
  }

  private void takeIfFree(int partition, long nowMs) {
    SimulatedConsumerGroup.Commit saved = cluster.group().committed(partition);
    Awaited handover = awaited.get(partition);
    boolean waits =
        handover != null && saved.lastIn() < handover.generation() && nowMs < handover.untilMs();
    if (waits) {
      applied = false;
    } else {
      awaited.remove(partition);
      Checkpoint start =
          cluster.blueprint().isExact()
              ? saved.checkpoint()
              : node.helper().held().takeOver(partition, saved.checkpoint(), nowMs);
      node.readerThread().assign(partition, start);
      reached(partition, start);
    }
  }

  private void handedOver(Map<Integer, Checkpoint> next) {
    next.forEach(
        (partition, at) -> {
          if (!reading().contains(partition)) {
            uncommitted.put(partition, new SimulatedConsumerGroup.Commit(at, generation));
          }
        });
  }

  void reached(int partition, Checkpoint checkpoint) {
    uncommitted.put(partition, new SimulatedConsumerGroup.Commit(checkpoint, 0));
  }

  /** Call only while the group would accept a commit from this node. */
  void commit() {
    uncommitted.forEach(cluster::commit);
    uncommitted.clear();
  }
}
