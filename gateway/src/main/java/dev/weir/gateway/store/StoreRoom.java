package dev.weir.gateway.store;

import dev.weir.gateway.table.DiskCache;

/**
 * Divides a gateway's room. Its tables are on the disk or, with none that works, in the heap.
 *
 * @param heapBytes for what is known of each window, and for any tables that are not on the disk
 */
public record StoreRoom(long heapBytes, DiskCache disk) {

  private static final long LEAST_ROLLUP_BYTES = 8 << 20;

  /** A disk with no more room than the heap is left alone, since the tables would outgrow it. */
  public static StoreRoom inLargerOf(long heapBytes, DiskCache disk) {
    return new StoreRoom(heapBytes, disk.roomBytes() / 2 > heapBytes ? disk : DiskCache.NONE);
  }

  /** For recent results and the day's sums. The other uses are shares of this, besides. */
  public long dayBytes() {
    return Math.max(heapBytes, disk.roomBytes() / 2);
  }

  /** For recounts, and results that were read again. */
  long oldRowsBytes() {
    return dayBytes() / 4;
  }

  long oldRollupsBytes() {
    return dayBytes() / 4;
  }

  long mergedRunsBytes() {
    return dayBytes() / 8;
  }

  /** The newest run may exceed that share, but stops growing once it is larger than this. */
  long fullRunBytes() {
    return dayBytes() / 2;
  }

  /** What one total may read back of old rollups, less what runs have taken beyond their share. */
  long oneTotalsRollupsBytes(long runsBytes) {
    return dayBytes() - Math.max(0, Math.min(runsBytes, fullRunBytes()) - mergedRunsBytes());
  }

  /** A shard's larger sums are not merged with each window, but once, after their quarter. */
  long largestRollupBytes() {
    return Math.max(LEAST_ROLLUP_BYTES, heapBytes / 2);
  }

  /** The limit for those. */
  long largestRebuiltBytes() {
    return Math.max(LEAST_ROLLUP_BYTES, dayBytes() / 2);
  }

  /** A larger rollup, which a gateway with more room saved, is as good as gone for this one. */
  public long largestReadBytes() {
    return Math.max(dayBytes(), Runtime.getRuntime().maxMemory() / 4);
  }
}
