/**
 * Producers that send whole record batches, which Kafka's public producer cannot do. The load
 * generators use them to spend less CPU on each event. No node does.
 */
package dev.weir.kafka.produce;
