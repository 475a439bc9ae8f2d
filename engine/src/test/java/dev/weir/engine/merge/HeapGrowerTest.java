package dev.weir.engine.merge;

import static org.assertj.core.api.Assertions.assertThat;

import dev.weir.core.job.DeadlineSchedule;
import org.junit.jupiter.api.Test;

class HeapGrowerTest {
  private static final long MIB = 1 << 20;

  private long nowMs = 3000;
  private long strata = 400_000;
  private long mostBytes = 8192 * MIB;
  private long usedBytes = 256 * MIB;
  private long fillMs;
  private int settlings;
  private boolean isClosing;

  private final HeapGrower grower =
      new HeapGrower(
          new HeapGrower.Heap() {
            @Override
            public long mostBytes() {
              return mostBytes;
            }

            @Override
            public long usedBytes() {
              return usedBytes;
            }

            @Override
            public Object fill(int bytes) {
              nowMs += fillMs;
              usedBytes += bytes;
              return this;
            }

            @Override
            public void settle() {
              settlings++;
            }
          },
          new DeadlineSchedule(10_000, 2000),
          () -> nowMs,
          () -> strata,
          () -> isClosing);

  @Test
  void itGrowsTheHeapForManyStrataAndNotAgainForAFewMore() {
    long grown = grow();
    assertThat(grown).isBetween(1900L, 2000L);

    strata += strata / 10;
    assertThat(grow()).isEqualTo(grown);
  }

  @Test
  void itLetsTheCollectorSizeTheHeapAgainOnceAndLater() {
    grow();
    assertThat(settlings).isZero();

    nowMs += 20_000;
    grow();
    grow();
    assertThat(settlings).isOne();
  }

  @Test
  void itLeavesASmallJobsHeapAlone() {
    strata = 30_000;

    assertThat(grow()).isEqualTo(256);
  }

  @Test
  void itTakesAThirdOfTheLimitAtMost() {
    mostBytes = 1500 * MIB;

    assertThat(grow()).isBetween(500L, 502L);
  }

  @Test
  void itTouchesNothingNearAClose() {
    nowMs = 1000;
    assertThat(grow()).isEqualTo(256);

    nowMs = 3000;
    fillMs = 50;
    assertThat(grow()).isBetween(400L, 500L);
    assertThat(nowMs).isLessThan(8000);
  }

  @Test
  void norWhileACloseIsLate() {
    isClosing = true;
    assertThat(grow()).isEqualTo(256);

    isClosing = false;
    assertThat(grow()).isGreaterThan(1900);
  }

  private long grow() {
    grower.growIfDue();
    return usedBytes / MIB;
  }
}
