package dev.weir.core.failover;

import dev.weir.core.failover.Heartbeat.NodeClose;
import java.util.Optional;

/** How a node's closes compare with its partners'. All of the node's replicas share one. */
public interface NodeSlowness {

  /** One of the node's shards has committed the window that ended at a time. */
  void committed(long endMs, long nowMs);

  /** How the node closed the window that ended last. Empty until all of its shards have. */
  Optional<NodeClose> lastClose(long nowMs);

  /**
   * Whether to offer the partner a shard. It takes a yes to have been acted on, so each further
   * shard for that partner needs evidence of its own.
   */
  boolean shouldOffer(String partner, NodeClose theirs, long nowMs);

  /** A partner has taken over a shard that this node should lead, and had not offered. */
  void wasFenced(long nowMs);

  /** Whether the node has lately proved slow, and so should not claim its share of the lead. */
  boolean isResting(long nowMs);
}
