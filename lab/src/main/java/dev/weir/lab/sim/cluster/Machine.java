package dev.weir.lab.sim.cluster;

/** What a node is started with. A fraction of a core goes with a load that is scaled down. */
public record Machine(double cores, boolean reads, boolean merges) {}
