package dev.weir.engine.merge;

import dev.weir.core.failover.Heartbeat.NodeClose;
import dev.weir.core.failover.NodeSlowness;
import java.util.Optional;

/** Lets the threads of all of a node's shards share one detector. */
final class SynchronizedSlowness implements NodeSlowness {

  private final NodeSlowness detector;

  SynchronizedSlowness(NodeSlowness detector) {
    this.detector = detector;
  }

  @Override
  public synchronized void committed(long endMs, long nowMs) {
    detector.committed(endMs, nowMs);
  }

  @Override
  public synchronized Optional<NodeClose> lastClose(long nowMs) {
    return detector.lastClose(nowMs);
  }

  @Override
  public synchronized boolean shouldOffer(String partner, NodeClose theirs, long nowMs) {
    return detector.shouldOffer(partner, theirs, nowMs);
  }

  @Override
  public synchronized void wasFenced(long nowMs) {
    detector.wasFenced(nowMs);
  }

  @Override
  public synchronized boolean isResting(long nowMs) {
    return detector.isResting(nowMs);
  }
}
