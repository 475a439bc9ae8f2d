package dev.weir.gateway.row;

/**
 * Where the records of one shard's result or recount of a window are, in that shard's partition.
 *
 * @param positionMs the window's end less its query's slide. That is its start unless windows
 *     overlap, and it tells apart cumulative windows, which share a start. The store files windows
 *     by it, and other rows at the same offsets cannot pass for these.
 * @param firstOffset that of the first row
 * @param lastOffset that of the {@code window} record
 */
public record ResultLocation(
    ResultTopic topic, int shard, long positionMs, long firstOffset, long lastOffset) {

  /** Whether they are of a recount, be it the window's first or a correction. */
  public boolean recount() {
    return topic != ResultTopic.RESULTS;
  }
}
