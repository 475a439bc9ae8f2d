package dev.weir.gateway.store;

import dev.weir.gateway.row.ResultLocation;
import dev.weir.gateway.row.ShardResult;
import dev.weir.gateway.row.UnanswerableException;
import dev.weir.gateway.totals.TotalsRules;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/**
 * Adds up one shard's quarter of an hour again from its rows in Kafka, after a gateway had no room
 * for its sums. It holds only a few windows at a time.
 */
final class RebuiltSums {
  private final StoreRoom room;
  private final Set<ResultLocation> awaited = new HashSet<>();
  private ShardQuarterHourSums sums;
  private long unmergedBytes;

  private RebuiltSums(ShardQuarterHourSums sumless, StoreRoom room) {
    this.room = room;
    sums = sumless.emptied();
    sumless.entries().forEach(entry -> awaited.add(entry.best()));
  }

  /** Throws {@link UnanswerableException} if some rows are gone, or the sums are too large. */
  static ShardQuarterHourSums of(ShardQuarterHourSums sumless, ResultStore store) {
    RebuiltSums rebuilt = new RebuiltSums(sumless, store.room());
    store.oldRows().read(List.copyOf(rebuilt.awaited), rebuilt::add);
    if (!rebuilt.awaited.isEmpty()) {
      throw new UnanswerableException(
          UnanswerableException.Why.FORGOTTEN, "Kafka no longer has some of its rows.");
    }
    return rebuilt.sums;
  }

  private void add(ShardResult rows) {
    if (!TotalsRules.key(rows.query(), rows.jobVersion()).equals(sums.key().query())
        || !awaited.remove(rows.location())) {
      return;
    }
    sums = sums.plusRows(rows);
    unmergedBytes += rows.bytes();
    if (awaited.isEmpty()
        || unmergedBytes > room.oldRowsBytes()
        || sums.unmergedTerms() > ResultStore.MOST_UNMERGED_TERMS) {
      sums = sums.merged(room, room.largestRebuiltBytes());
      unmergedBytes = 0;
    }
    if (!sums.hasSums()) {
      throw new UnanswerableException(
          UnanswerableException.Why.TOO_LARGE,
          "It has more groups than this gateway can save. Raise --disk-mb on one gateway.");
    }
  }
}
