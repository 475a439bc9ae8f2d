/**
 * Finishing a window for a reader that has died or frozen just before its end. Nodes report their
 * {@link dev.weir.core.rescue.ReadProgress}, and the {@link dev.weir.core.rescue.RescuePlanner}
 * gives a silent node's partitions to the others.
 */
package dev.weir.core.rescue;
