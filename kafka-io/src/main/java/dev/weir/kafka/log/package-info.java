/**
 * A Kafka client that fetches whole record batches without making an object for each record. It is
 * built on Kafka's network client, which is not public. Check it first when upgrading Kafka.
 */
package dev.weir.kafka.log;
