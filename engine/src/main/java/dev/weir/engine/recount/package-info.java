/**
 * Recounts on Kafka. The node that publishes shard 0 runs the {@link
 * dev.weir.engine.recount.RecountCoordinator}, and every reader runs {@link
 * dev.weir.engine.recount.RecountScanWorker}s in its spare CPU. See docs/concepts/recounts.md.
 */
package dev.weir.engine.recount;
