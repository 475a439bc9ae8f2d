package dev.weir.lab.sim.cluster;

import dev.weir.lab.sim.cluster.SimulatedNode.Moment;
import dev.weir.lab.sim.network.Link;
import java.util.List;
import java.util.Locale;
import java.util.SplittableRandom;

/** What can be done to a cluster. Each fault heals by itself. */
public enum SimulatedFault {
  KILL(30_000),
  PAUSE(30_000),
  PAUSE_WHILE_PUBLISHING(5_000),
  PAUSE_ONCE_ASSIGNED(15_000),
  CUT_OFF(30_000),
  CUT_OFF_ONE_WAY(10_000),
  CUT_OFF_ONE_WAY_WHILE_PUBLISHING(5_000),
  DELAY_AND_LOSS(20_000),
  CPU_STOLEN(20_000),
  /** A node's disk holds nothing, so the disk that can come back old is the coordinator's. */
  OLD_CHECKPOINTS(5_000),
  NO_CHECKPOINTS(5_000),
  /** Killed, frozen or out of disk, until another takes its place. It may be the coordinator. */
  BROKER_DOWN(6_000),
  /** Cut off from the other brokers and replaced, while it goes on answering clients. */
  LEADER_DEPOSED(20_000),
  REPLICATION_STALLED(4_000),
  BROKER_CLOCK_OFF(20_000),
  BATCH_TWICE(1_000),
  PARTIAL_TWICE(1_000),
  PARTIAL_CORRUPT(1_000),
  RETENTION(1_000),
  ROLLING_RESTART(10_000),
  SCALE_OUT_AND_IN(30_000),
  ALL_DOWN(150_000),
  /** A node's link carries only a part of a reader's input. */
  SLOW_LINK(20_000),
  /** A broker can serve only half of what is written to it. */
  SLOW_BROKER(60_000);

  private static final long SHORTEST_MS = 500;

  /** A trap is sprung within a window, or not at all. */
  private static final long TRAP_MS = 11_000;

  /** A longer pause takes the standby too, so that the publisher wakes late and not yet fenced. */
  private static final long FREEZES_ALL_MS = 2_000;

  private final long longestMs;

  SimulatedFault(long longestMs) {
    this.longestMs = longestMs;
  }

  /** Strikes now, and says how long it may be until the fault has healed. */
  public long strike(SimulatedCluster cluster, SplittableRandom random) {
    double spread = this == ALL_DOWN ? Math.sqrt(random.nextDouble()) : random.nextDouble();
    long forMs = (long) (SHORTEST_MS * Math.pow((double) longestMs / SHORTEST_MS, spread));
    return strike(cluster, random, forMs);
  }

  /** The same, for a given time. */
  public long strike(SimulatedCluster cluster, SplittableRandom random, long forMs) {
    return strike(cluster, List.copyOf(cluster.nodes()), random, forMs);
  }

  /** The same, but it spares nodes that only merge. */
  public long strikeReader(SimulatedCluster cluster, SplittableRandom random, long forMs) {
    var readers = cluster.nodes().stream().filter(node -> node.machine().reads()).toList();
    return strike(cluster, readers, random, forMs);
  }

  private long strike(
      SimulatedCluster cluster, List<SimulatedNode> nodes, SplittableRandom random, long forMs) {
    if (nodes.isEmpty()) {
      return 0;
    }
    SimulatedNode node = nodes.get(random.nextInt(nodes.size()));
    SimulatedBroker broker = cluster.broker(random.nextInt(Integer.MAX_VALUE));
    long untilMs = cluster.nowMs() + forMs;
    switch (this) {
      case KILL -> restart(cluster, node, forMs);
      case PAUSE -> node.pausedUntilMs = untilMs;
      case CUT_OFF -> node.cutOffUntilMs = untilMs;
      case CUT_OFF_ONE_WAY -> node.deafUntilMs = untilMs;
      case PAUSE_WHILE_PUBLISHING, CUT_OFF_ONE_WAY_WHILE_PUBLISHING ->
          trapPublisher(cluster, forMs);
      case PAUSE_ONCE_ASSIGNED -> {
        SimulatedNode joiner = visit(cluster, node.machine(), forMs + TRAP_MS);
        joiner.trap(Moment.ASSIGNED, () -> joiner.pausedUntilMs = cluster.nowMs() + forMs);
      }
      case DELAY_AND_LOSS -> {
        node.delayMs = random.nextLong(20, 300);
        cluster.after(forMs, () -> node.delayMs = 0);
      }
      case CPU_STOLEN -> {
        node.cpuShare = random.nextDouble(0.1, 0.6);
        cluster.after(forMs, () -> node.cpuShare = 1);
      }
      case OLD_CHECKPOINTS, NO_CHECKPOINTS -> {
        cluster
            .group()
            .rollBack(this == OLD_CHECKPOINTS ? random.nextInt(1, 8) : Integer.MAX_VALUE);
        restart(cluster, node, forMs);
      }
      case BROKER_DOWN -> broker.downUntilMs = untilMs;
      case LEADER_DEPOSED -> broker.deposedUntilMs = untilMs;
      case REPLICATION_STALLED -> broker.stalledUntilMs = untilMs;
      case BROKER_CLOCK_OFF -> {
        broker.skewMs = random.nextLong(-3000, 3000);
        cluster.after(forMs, () -> broker.skewMs = 0);
      }
      case BATCH_TWICE -> cluster.batchesToRepeat += 20;
      case PARTIAL_TWICE -> cluster.partialsToRepeat += 10;
      case PARTIAL_CORRUPT -> cluster.partialsToCorrupt++;
      case RETENTION ->
          cluster.partition(random.nextInt(cluster.blueprint().partitions())).expireAll();
      case ROLLING_RESTART -> rollingRestart(cluster, nodes, forMs / nodes.size());
      case SCALE_OUT_AND_IN -> visit(cluster, node.machine(), forMs);
      case SLOW_LINK -> {
        long readers = Math.max(1, nodes.stream().filter(each -> each.machine().reads()).count());
        double share = random.nextDouble(0.1, 0.8) / (double) readers;
        slow(cluster, node.link(), share, forMs);
      }
      case SLOW_BROKER -> slow(cluster, broker.link(), cluster.inputShareOf(broker) / 2, forMs);
      case ALL_DOWN -> nodes.forEach(each -> restart(cluster, each, forMs));
    }
    return forMs + TRAP_MS;
  }

  private void trapPublisher(SimulatedCluster cluster, long forMs) {
    // A merger always publishes first, so a job with a composer has its traps set for that.
    boolean composes = cluster.compiled().job().composes();
    Moment writing = composes ? Moment.COMPOSER_WRITING : Moment.WRITING;
    Moment committed = composes ? Moment.COMPOSER_COMMITTED : Moment.COMMITTED;
    for (SimulatedNode node : cluster.nodes()) {
      node.trap(
          this == PAUSE_WHILE_PUBLISHING ? writing : committed,
          () -> {
            cluster.nodes().forEach(SimulatedNode::clearTraps);
            if (this == PAUSE_WHILE_PUBLISHING) {
              List<SimulatedNode> frozen = forMs > FREEZES_ALL_MS ? cluster.nodes() : List.of(node);
              frozen.forEach(each -> each.pausedUntilMs = cluster.nowMs() + forMs);
            } else {
              node.deafUntilMs = cluster.nowMs() + forMs;
            }
          });
    }
    cluster.after(TRAP_MS, () -> cluster.nodes().forEach(SimulatedNode::clearTraps));
  }

  /** Caps a link at a share of the whole input. A broker that leads no input is left alone. */
  private static void slow(SimulatedCluster cluster, Link link, double share, long forMs) {
    if (share > 0) {
      link.limit(share * cluster.inputBytesPerSecond());
      cluster.after(forMs, () -> link.limit(Double.POSITIVE_INFINITY));
    }
  }

  private static void restart(SimulatedCluster cluster, SimulatedNode node, long afterMs) {
    if (cluster.kill(node)) {
      cluster.after(afterMs, () -> cluster.start(node.machine()));
    }
  }

  private static void rollingRestart(
      SimulatedCluster cluster, List<SimulatedNode> nodes, long eachMs) {
    for (int i = 0; i < nodes.size(); i++) {
      SimulatedNode node = nodes.get(i);
      cluster.after(
          i * eachMs,
          () -> {
            restart(cluster, node, eachMs / 2);
            cluster.group().leave(node);
          });
    }
  }

  /** Adds a node for a while. */
  private static SimulatedNode visit(
      SimulatedCluster cluster, SimulatedNodeSpec machine, long forMs) {
    SimulatedNode visitor = cluster.start(machine);
    cluster.after(
        forMs,
        () -> {
          cluster.kill(visitor);
          cluster.group().leave(visitor);
        });
    return visitor;
  }

  @Override
  public String toString() {
    return name().toLowerCase(Locale.ROOT).replace('_', '-');
  }
}
