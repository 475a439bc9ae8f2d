package dev.weir.lab.sim.cluster;

import dev.weir.core.control.Controller;
import dev.weir.core.control.Decay;
import dev.weir.core.control.Ruling;
import dev.weir.core.control.Usage;
import dev.weir.core.sample.Budget;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;

/**
 * The design that lost to rescue (see journal/rescue.md). Every partition always has a second
 * reader, on another node, at a low keep probability. Its partials are held until just before the
 * cutoff, so that they are used only if the first reader's are incomplete.
 */
final class StandingReader {

  private static final double HALF_LIFE_MS = 1000;

  private final Cluster cluster;
  private final Node node;
  private final Lane lane;
  private double usedCores;

  StandingReader(Cluster cluster, Node node, SplittableRandom spanIds, double keep) {
    this.cluster = cluster;
    this.node = node;
    Ruling ruling = Ruling.of(new Budget(keep, 1), false);
    Controller fixed =
        new Controller() {
          @Override
          public void tick(Load load, Usage usage) {}

          @Override
          public Ruling ruling() {
            return ruling;
          }
        };
    lane = new Lane(cluster, node, spanIds, fixed, true);
  }

  /** Takes its part of the partitions that the group has given to others. */
  void reassign() {
    lane.take(
        IntStream.range(0, cluster.blueprint().partitions())
            .filter(this::backsUp)
            .boxed()
            .toList());
  }

  private boolean backsUp(int partition) {
    List<Node> others =
        cluster.nodes().stream()
            .filter(
                each ->
                    cluster
                        .group()
                        .shareOf(each)
                        .filter(share -> !share.partitions().contains(partition))
                        .isPresent())
            .toList();
    return !others.isEmpty() && others.get(partition % others.size()) == node;
  }

  void work(long nowMs) {
    long beforeNs = lane.cpuNs();
    lane.work(nowMs, node.cores());
    double cores = (lane.cpuNs() - beforeNs) / 1e6 / Cluster.STEP_MS;
    usedCores = Decay.toward(usedCores, cores, Cluster.STEP_MS, HALF_LIFE_MS);
  }

  void send(long nowMs) {
    lane.send(nowMs);
  }

  double usedCores() {
    return usedCores;
  }
}
