/** A Kafka cluster on this machine, and child processes that never outlive their parent. */
package dev.weir.cli.local;
