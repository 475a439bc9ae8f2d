package dev.weir.gateway.store;

/**
 * Where the records of one shard's result or recount of a window are, in that shard's partition.
 *
 * @param recount whether they are in the recounts topic, and not the results topic
 * @param firstOffset that of the first row
 * @param lastOffset that of the {@code window} record
 */
public record Location(boolean recount, int shard, long firstOffset, long lastOffset) {}
