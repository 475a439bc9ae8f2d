/**
 * A cluster on a virtual clock. Readers, controllers, mergers, planners and placement are the real
 * ones. Kafka, the network, the CPU and the engine's threads are modelled, and everything follows
 * from one seed.
 */
package dev.weir.lab.sim.cluster;
