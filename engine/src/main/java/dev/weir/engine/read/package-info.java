/**
 * Readers on Kafka: one {@link dev.weir.engine.read.ReaderThread} for each core, with its input and
 * its outbox.
 */
package dev.weir.engine.read;
