package dev.weir.gateway.store;

/**
 * One shard's committed result for one query and window.
 *
 * @param offset that of its {@code window} record, in the shard's partition
 * @param committedMs the log's time for the commit marker of its transaction
 */
public record Result(Summary summary, Rows rows, long offset, long committedMs) {

  public int shard() {
    return summary.shard();
  }

  public long startMs() {
    return summary.startMs();
  }

  /** The merger knows only when it asked to commit; the log knows when the commit took place. */
  boolean late(long deadlineMs) {
    return summary.late() || committedMs > summary.endMs() + deadlineMs;
  }

  long bytes() {
    return rows.bytes() + 1024;
  }
}
