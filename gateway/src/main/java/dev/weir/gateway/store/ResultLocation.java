package dev.weir.gateway.store;

/**
 * Where the records of one shard's result or recount of a window are, in that shard's partition.
 *
 * @param recount whether they are in the recounts topic, and not the results topic
 * @param startMs that of the window, so that other rows at the same offsets cannot pass for these
 * @param firstOffset that of the first row
 * @param lastOffset that of the {@code window} record
 */
public record ResultLocation(
    boolean recount, int shard, long startMs, long firstOffset, long lastOffset) {}
