package dev.weir.query.table;

import dev.weir.core.sample.DecodeGate;
import dev.weir.core.sample.EventBatch;
import dev.weir.query.table.RowsOfPanes.Readiness;
import java.util.List;

/**
 * Holds a reader at the start of a pane until the rows of its tables are at hand, and lets it leave
 * unread a pane whose rows are gone. One thread owns an instance.
 */
public final class TableReadyGate implements DecodeGate {

  private final List<FollowedTable> tables;
  private final DecodeGate other;

  /** The latest pane that was ready, which is nearly always the one asked about. */
  private long readyMs = Long.MIN_VALUE;

  public TableReadyGate(List<FollowedTable> tables, DecodeGate other) {
    this.tables = tables;
    this.other = other;
  }

  @Override
  public boolean passes(int source, EventBatch batch, long windowMs) {
    return readiness(windowMs) == Readiness.READY && other.passes(source, batch, windowMs);
  }

  @Override
  public boolean holds(long windowMs) {
    return readiness(windowMs) == Readiness.AWAITED;
  }

  private Readiness readiness(long paneMs) {
    if (paneMs != readyMs) {
      for (FollowedTable table : tables) {
        Readiness found = RowsOfPanes.finderOf(table).readiness(table, paneMs);
        if (found != Readiness.READY) {
          return found;
        }
      }
      readyMs = paneMs;
    }
    return Readiness.READY;
  }
}
