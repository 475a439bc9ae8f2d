package dev.weir.gateway.store;

import static dev.weir.gateway.Log.WINDOW;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import dev.weir.gateway.Log;
import dev.weir.gateway.MemoryRollupLog;
import dev.weir.gateway.row.ResultsCursor;
import dev.weir.gateway.table.DiskCache;
import java.nio.file.Path;
import java.time.Duration;
import java.util.function.IntUnaryOperator;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A gateway's disk, when ids never come back. Long ids make a few rows stand for many. */
class ChurnTest {

  private static final long MIDNIGHT = Log.START - 8 * 3_600_000;
  private static final int QUARTER = 90;
  private static final int DAY = 96 * QUARTER;
  private static final String PADDING = "x".repeat(4000);

  /** The rollups of about 23 quarters. */
  private static final long DISK_BYTES = 8 << 20;

  private final Log log = new Log(1, MIDNIGHT);
  private final MemoryRollupLog rollups = new MemoryRollupLog();
  @TempDir Path folder;
  private DiskCache disk;
  private ResultStore store;
  private int windows;

  @BeforeEach
  void startGateway() {
    startGatewayWith(DISK_BYTES);
  }

  private void startGatewayWith(long diskBytes) {
    disk = new DiskCache(folder, diskBytes, 64 << 10);
    log.keepRowsIn(disk);
    store = rollups.attach(new ResultStore(Log.JOB, 1, MIDNIGHT, new StoreRoom(2 << 20, disk)));
    store.loaded(ResultsCursor.start(1), 0);
  }

  @Test
  void todayIsTotalledWhileItFitsTheDiskAndThenRefused() {
    for (int quarter = 1; quarter <= 48; quarter++) {
      publishQuarter(nth -> nth);
      mergeRuns();
      if (quarter <= 20) {
        assertThat(spend(0, windows)).isEqualTo(windows);
      }
    }

    await()
        .atMost(Duration.ofMinutes(1))
        .untilAsserted(
            () -> {
              System.gc();
              assertThat(disk.fileBytes()).isLessThan(DISK_BYTES * 5 / 4);
            });
    assertThatThrownBy(() -> spend(0, windows)).hasMessageContaining("raise --disk-mb");
    assertThat(spend(windows - 12 * QUARTER, windows)).isEqualTo(12 * QUARTER);
  }

  @Test
  @ExpectedToFail(
      value = "Known issue: DISK-2, a total whose rollups do not fit the disk is refused",
      withExceptions = AssertionError.class)
  void aRangeThatOutgrowsTheDiskIsTotalledInParts() {
    while (windows < 48 * QUARTER) {
      publishQuarter(nth -> nth);
    }

    assertThatCode(() -> spend(0, windows)).doesNotThrowAnyException();
  }

  @Test
  void aNewGatewayReadsNoMoreForARunThanItHasRoomFor() {
    while (windows < 48 * QUARTER) {
      publishQuarter(nth -> nth);
    }
    startGateway();
    publishQuarter(nth -> nth);

    mergeRuns();

    assertThat(rollups.bytesRead()).isBetween(1L, DISK_BYTES / 2);
  }

  @Test
  void aDayThatIsTooLargeToSaveIsNotReadWhole() {
    while (windows <= DAY) {
      publishQuarter(nth -> nth);
    }

    rollups.save(store);

    assertThat(rollups.bytesRead()).isBetween(1L, 2 * store.room().largestRollupBytes());
  }

  @Test
  void aDayWhoseIdsNeverComeBackOutlivesItsQuarters() {
    while (windows <= DAY) {
      publishQuarter(nth -> nth);
    }
    rollups.save(store);
    rollups.expire(SavedPart.Tier.QUARTERS);
    startGateway();

    assertThat(SimulatedGateway.bill(store, MIDNIGHT, MIDNIGHT + DAY * WINDOW)).isEqualTo(DAY);
  }

  @Test
  void aDayWhoseIdsComeBackIsTotalledAndSavedThoughItsQuartersOutgrowTheDisk() {
    while (windows <= DAY) {
      publishQuarter(nth -> nth % QUARTER);
      mergeRuns();
    }
    assertThat(spend(0, DAY)).isEqualTo(DAY);

    rollups.save(store);
    rollups.expire(SavedPart.Tier.QUARTERS);
    startGateway();

    assertThat(spend(0, DAY)).isEqualTo(DAY);
  }

  @Test
  @ExpectedToFail(
      value = "Known issue: DISK-1, a disk that holds only a few quarters is exceeded",
      withExceptions = AssertionError.class)
  void aDiskThatHoldsThreeQuartersIsNotExceeded() {
    startGatewayWith(1 << 20);
    for (int quarter = 0; quarter < 2; quarter++) {
      store.advanceTo(MIDNIGHT + (windows + QUARTER + 3) * WINDOW);
      publishQuarter(nth -> nth);
      mergeRuns();
    }

    assertThat(disk.fileBytes()).isLessThanOrEqualTo(1 << 20);
  }

  private void publishQuarter(IntUnaryOperator idOfWindow) {
    for (int left = QUARTER; left > 0; left--, windows++) {
      String id = idOfWindow.applyAsInt(windows) + PADDING;
      store.add(log.window(windows, 0).row(id, "east", 1).commit());
    }
    store.tidy();
    new RollupWriter(store, rollups).saveQuarters();
  }

  /** A call that finds nothing to do asks for today's run. */
  private void mergeRuns() {
    for (int idle = 0; idle < 2; ) {
      idle += store.totals().mergeNextRun() ? 0 : 1;
    }
  }

  private double spend(int from, int to) {
    return DurableRollupsTest.spend(store, from, to).estimate();
  }
}
