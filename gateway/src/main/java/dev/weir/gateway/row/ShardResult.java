package dev.weir.gateway.row;

import dev.weir.core.job.ResultSchedule;
import dev.weir.core.merge.Result.Basis;
import dev.weir.engine.result.ShardWindowRecord;
import java.util.Optional;

/**
 * One shard's committed result, or recount, for one query and window.
 *
 * @param committedMs the log's time for the commit marker of its transaction
 * @param jobVersion the version of the job under which it was published
 * @param lacksReceipt whether it was owed a receipt by its deadline and got none. Exactly those
 *     results are followed by a late mark.
 * @param widened beside an unsound cut, what was published about this window alone. The summary and
 *     the rows are then of the offsets between its cuts, which is what totals add up.
 */
public record ShardResult(
    ShardWindowRecord summary,
    ShardRows rows,
    ResultLocation location,
    long committedMs,
    int jobVersion,
    boolean lacksReceipt,
    Optional<Widened> widened) {

  /** A summary and rows whose bounds allow for the doubt about a window's cuts. */
  public record Widened(ShardWindowRecord summary, ShardRows rows) {}

  /** What to answer about its window alone. */
  public ShardResult asPublished() {
    return widened
        .map(
            wide ->
                new ShardResult(
                    wide.summary,
                    wide.rows,
                    location,
                    committedMs,
                    jobVersion,
                    lacksReceipt,
                    Optional.empty()))
        .orElse(this);
  }

  public ShardResult withoutReceipt() {
    return new ShardResult(summary, rows, location, committedMs, jobVersion, true, widened);
  }

  public String query() {
    return summary.query();
  }

  public int shard() {
    return summary.shard();
  }

  /** See {@link ResultLocation#positionMs}. */
  public long positionMs() {
    return location.positionMs();
  }

  /** Whether some of its events were never looked at. In event time only its rows may show that. */
  public boolean hasUnseen() {
    return summary.hasUnseen() || rows.anyExtrapolated();
  }

  public boolean isCorrection() {
    return location.topic() == ResultTopic.CORRECTIONS;
  }

  /** The offset of its {@code window} record. */
  public long offset() {
    return location.lastOffset();
  }

  /** A row's basis. For an old row that states none, it is inferred from the row and its window. */
  public Basis basis(int row) {
    Basis stated = rows.basis(row);
    if (stated != null) {
      return stated;
    }
    return summary.hasUnseen()
        ? Basis.EXTRAPOLATED
        : rows.isExact(row) ? Basis.EXACT : Basis.SAMPLED;
  }

  /**
   * Whether it was late. Older builds write no receipts, so the log's commit time is checked too.
   */
  public boolean late(ResultSchedule schedule) {
    return summary.late() || lacksReceipt || committedMs > schedule.dueMs(summary.endMs());
  }

  public long bytes() {
    return rows.bytes() + widened.map(wide -> wide.rows.bytes()).orElse(0L) + 1024;
  }
}
