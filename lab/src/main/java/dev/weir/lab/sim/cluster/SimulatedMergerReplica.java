package dev.weir.lab.sim.cluster;

import dev.weir.core.failover.MergerReplica;
import dev.weir.core.failover.ReplicaState;
import dev.weir.core.merge.MergeDecision;
import dev.weir.core.merge.Merger;
import dev.weir.core.merge.Result;
import dev.weir.lab.sim.model.SimulatedJobs;
import java.util.List;

/** Runs the engine's own {@link MergerReplica} on a simulated log. It decides nothing itself. */
final class SimulatedMergerReplica implements MergerReplica.Observer {

  static final long MOST_BYTES = 256L << 20;

  private final SimulatedCluster cluster;
  private final SimulatedShardLog log;
  private final MergerReplica replica;
  private long nextHeartbeatMs;

  SimulatedMergerReplica(
      SimulatedCluster cluster, SimulatedNode node, int shard, List<String> replicas) {
    this.cluster = cluster;
    log = new SimulatedShardLog(cluster, node, shard);
    var setup =
        new MergerReplica.Setup(
            node.name(),
            cluster.compiled(),
            new Merger.Settings(
                shard, cluster.blueprint().isExact(), node.machine().room(), MOST_BYTES),
            SimulatedJobs.START_MS,
            node.startedMs(),
            cluster.blueprint().seed() * 31 + node.name().hashCode());
    replica = new MergerReplica(setup, replicas, log, this);
  }

  MergerReplica replica() {
    return replica;
  }

  boolean isBusy(long nowMs) {
    return log.isBusy(nowMs);
  }

  /** Writes to nothing that is shared: a request waits in the log's client until it is sent. */
  void work(long nowMs) {
    try {
      if (!isBusy(nowMs)) {
        replica.step();
      }
    } catch (SimulatedShardLog.RequestFailed e) {
      replica.failed();
    }
  }

  void send(long nowMs) {
    if (nowMs >= nextHeartbeatMs) {
      nextHeartbeatMs = nowMs + replica.untilHeartbeatMs(nowMs);
      log.send(replica.heartbeat(nowMs));
    }
    log.sendRequest(nowMs);
  }

  @Override
  public void changed(ReplicaState from, ReplicaState to) {
    if (to == ReplicaState.ABORTING && replica.isMarkingLate()) {
      cluster.mark(ExercisedEdgeCase.ABORTED_TO_MARK_LATE);
    }
  }

  // The witness hears of a result from the log, since a replica may never learn of its commit.
  @Override
  public void published(Result result, MergeDecision decision) {}

  @Override
  public void corruptPartial(long offset) {}
}
