package dev.weir.gateway.store;

import static org.assertj.core.api.Assertions.assertThat;

import dev.weir.engine.HeapShare;
import dev.weir.gateway.table.DiskCache;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

class StoreRoomTest {
  private static final long HEAP_BYTES = 8L << 30;

  /** Each limit is kept by itself, so all of them can be reached at once. */
  @Test
  @ExpectedToFail(
      value = "Known issue: K-27, with no disk a gateway's limits add up to all of its heap",
      withExceptions = AssertionError.class)
  void withNoDiskItsLimitsLeaveATenthOfTheHeapForAllElse() {
    var room = new StoreRoom(HeapShare.GATEWAY_HISTORY.of(HEAP_BYTES), DiskCache.NONE);

    long mostBytes =
        room.dayBytes()
            + room.oldRowsBytes()
            + room.mergedRunsBytes()
            + room.oneTotalsRollupsBytes(room.mergedRunsBytes())
            + room.largestRebuiltBytes()
            + HeapShare.GATEWAY_TOTALS.of(HEAP_BYTES);

    assertThat(mostBytes).isLessThan(HEAP_BYTES / 10 * 9);
  }
}
