package dev.weir.query.table;

import dev.weir.core.job.Job;
import dev.weir.core.job.Sources;
import dev.weir.core.sample.DecodeGate;
import dev.weir.core.scan.EventBatch;
import dev.weir.query.table.RowsOfPanes.Readiness;
import java.util.List;
import java.util.stream.IntStream;

/**
 * Holds a reader at the start of a pane until the rows of its source's tables are at hand, and lets
 * it leave unread a pane whose rows are gone. One thread owns an instance.
 */
public final class TableReadyGate implements DecodeGate {

  private final List<List<FollowedTable>> tablesBySource;
  private final DecodeGate other;

  /** By source, the latest pane that was ready, which is nearly always the one asked about. */
  private final long[] readyMs;

  public TableReadyGate(Job job, DecodeGate other) {
    tablesBySource =
        IntStream.range(0, job.sources().count())
            .mapToObj(source -> FollowedTable.neededBy(job, source))
            .toList();
    readyMs = tablesBySource.stream().mapToLong(any -> Long.MIN_VALUE).toArray();
    this.other = other;
  }

  @Override
  public boolean passes(int source, EventBatch batch, long windowMs) {
    return readiness(source, windowMs) == Readiness.READY && other.passes(source, batch, windowMs);
  }

  @Override
  public boolean holds(int source, long windowMs) {
    return readiness(source, windowMs) == Readiness.AWAITED;
  }

  private Readiness readiness(int source, long paneMs) {
    if (source != Sources.NONE && paneMs != readyMs[source]) {
      for (FollowedTable table : tablesBySource.get(source)) {
        Readiness found = RowsOfPanes.finderOf(table).readiness(table, paneMs);
        if (found != Readiness.READY) {
          return found;
        }
      }
      readyMs[source] = paneMs;
    }
    return Readiness.READY;
  }
}
