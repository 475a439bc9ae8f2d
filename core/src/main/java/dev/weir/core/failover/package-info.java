/** Which of a shard's two merger replicas publishes, and how the other takes over. */
package dev.weir.core.failover;
