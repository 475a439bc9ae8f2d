/**
 * A Kafka client that fetches whole record batches without making an object for each record. It is
 * built on Kafka's network client, and is the only package of the product that may use Kafka's
 * non-public classes. Check it first when upgrading Kafka.
 */
package dev.weir.kafka.log;
