/**
 * Opens Weir's producers, and sends whole record batches, which Kafka's public producer cannot do.
 * Results and the load generators use those to spend less CPU on each record.
 */
package dev.weir.kafka.produce;
