package dev.weir.engine.merge;

import static org.assertj.core.api.Assertions.assertThat;

import dev.weir.core.job.DeadlineSchedule;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Windows last 10 s, and results are due 2 s after each. */
class QuietCollectorTest implements QuietCollector.Heap {

  private final List<Long> collectedMs = new ArrayList<>();
  private long nowMs = 10_000;
  private long usedMb;
  private long liveMb;
  private long neededMb = 300;
  private long pauseMs = 100;
  private final QuietCollector collector =
      new QuietCollector(this, new DeadlineSchedule(10_000, 2000), () -> nowMs);

  @Test
  void muchGarbageIsCollectedJustAfterADeadline() {
    runUntil(50_000, 400);

    assertThat(collectedMs).containsExactly(12_000L, 22_000L, 32_000L, 42_000L);
  }

  @Test
  void aSmallJobIsLeftAlone() {
    runUntil(100_000, 20);

    assertThat(collectedMs).isEmpty();
  }

  @Test
  void aLargeHeapThatTookLongIsCollectedOnlyAtFourTimesWhatIsLive() {
    neededMb = 3000;
    pauseMs = 2000;
    runUntil(100_000, 4000);

    assertThat(collectedMs).containsExactly(12_000L, 42_000L, 72_000L);
  }

  @Test
  void oneSlowCollectionIsForgottenAfterAFastOne() {
    pauseMs = 2000;
    runUntil(20_000, 400);
    pauseMs = 100;
    runUntil(70_000, 400);

    assertThat(collectedMs).containsExactly(12_000L, 42_000L, 52_000L, 62_000L);
  }

  private void runUntil(long endMs, long promotedMbAtEachClose) {
    for (; nowMs < endMs; nowMs += 100) {
      usedMb += nowMs % 10_000 == 0 ? promotedMbAtEachClose : 0;
      collector.collectIfDue();
    }
  }

  @Override
  public long usedBytes() {
    return usedMb << 20;
  }

  @Override
  public long liveBytes() {
    return liveMb << 20;
  }

  @Override
  public void collect() {
    collectedMs.add(nowMs);
    nowMs += pauseMs;
    usedMb = liveMb = neededMb;
  }
}
