package dev.weir.lab.sim.cluster;

import dev.weir.core.fetch.EdgeFinder;
import dev.weir.core.merge.Edges;
import java.util.Map;

/** Runs the engine's own {@link EdgeFinder} for a node's mergers, on connections of its own. */
final class EdgeLookups {

  private final LaneClock clock = new LaneClock(() -> 0);
  private final SimulatedInputLog log;
  private final EdgeFinder finder;

  EdgeLookups(Cluster cluster, Node node) {
    log = new SimulatedInputLog(cluster, node, clock, Integer.MAX_VALUE, ns -> {});
    finder = new EdgeFinder(log, cluster.blueprint().job().windowMs(), () -> {});
  }

  Map<Integer, Edges> find(Edges.Request request) {
    return finder.find(request);
  }

  /** Makes one exchange in a step. It writes to nothing that is shared. */
  void work(long nowMs) {
    clock.waitUntil((double) nowMs);
    log.serve();
    log.exchange();
    finder.step();
  }
}
