/**
 * Mergers on Kafka: consuming partials, and publishing each result in a transaction. {@link
 * dev.weir.engine.merge.ResultJson} defines the records of the results topic.
 */
package dev.weir.engine.merge;
