/**
 * The simulated network. Every machine has a {@link dev.weir.lab.sim.network.Link} with its own
 * speed, latency and pauses, and the connections that use a link share it fairly, as under TCP.
 */
package dev.weir.lab.sim.network;
