/**
 * Unpacks Kafka's record batches, and walks their records without making an object for each. {@link
 * dev.weir.kafka.batch.FetchedBatch} is the entry.
 */
package dev.weir.kafka.batch;
