/**
 * Starting and stopping a {@link dev.weir.engine.node.Node}: creating the job's topics, agreeing on
 * its manifest, starting each role's threads, and reporting {@link
 * dev.weir.engine.node.MetricsAndStatusReporter}.
 */
package dev.weir.engine.node;
