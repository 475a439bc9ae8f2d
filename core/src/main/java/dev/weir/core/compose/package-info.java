/**
 * The second stage, which adds panes into the windows of {@linkplain
 * dev.weir.core.job.ComposedQuery composed queries}. {@link dev.weir.core.compose.Composer} is a
 * pure function of the panes, and {@link dev.weir.core.compose.ComposerReplica} publishes what it
 * gives exactly once.
 */
package dev.weir.core.compose;
