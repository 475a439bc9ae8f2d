/**
 * Reading topics from given offsets: a range once, or each record as it comes.
 *
 * <p>Records come from Kafka's consumer, through {@link dev.weir.kafka.follow.TopicReader} alone.
 * What that consumer hides comes in whole batches, through {@link
 * dev.weir.kafka.follow.BatchReader} alone. Every read that blocks is ended by {@link
 * dev.weir.kafka.follow.Patience}. The other classes say only what to read, and on which thread.
 */
package dev.weir.kafka.follow;
