package dev.weir.core.read;

import static org.assertj.core.api.Assertions.assertThat;

import dev.weir.core.Toy;
import dev.weir.core.job.DeadlineSchedule;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A stall has made a reader seem able to read only half of what is left of its window. */
class FirstSkipTest {

  private static final double KEEP = 0.5;

  private final ThroughputEstimator throughput = new ThroughputEstimator();
  private final FirstSkipLimit firstSkip =
      new FirstSkipLimit(new DeadlineSchedule(Toy.COMPILED.job()), throughput);

  @Test
  void withFewGroupsItSkipsAtOnce() {
    throughput.countPartial(4_000_000, 40_000);

    assertThat(firstSkip.limitByLag(400, 8000)).isGreaterThan(KEEP);
  }

  @Test
  void withALongTailItSkipsOnlyOnceItsLagCannotBeMadeGood() {
    throughput.countPartial(4_000_000, 1_200_000);
    warmUp();

    assertThat(firstSkip.mayReadAll(KEEP, 400, 8000)).isTrue();
    assertThat(firstSkip.mayReadAll(KEEP, 2000, 8000)).isFalse();
    assertThat(firstSkip.mayReadAll(KEEP, 600, 1000)).isFalse();
  }

  @Test
  void itHopesForASpeedThatItHasLatelyHad() {
    throughput.countPartial(4_000_000, 1_200_000);
    warmUp();
    read(3000, 20_000);

    assertThat(firstSkip.mayReadAll(KEEP, 2000, 8000)).isTrue();
  }

  @Test
  void aLagOfHalfTheDeadlineIsNotWorthTheOnlySkipOfAClusterWithRoom() {
    warmUp();
    var schedule = new DeadlineSchedule(Toy.COMPILED.job());
    long startMs = Toy.window(0);
    long endMs = schedule.endMs(startMs);
    var cursor =
        new PartitionCursor(
            0, schedule.windowLengthMs(), new Checkpoint(startMs, 0, true, startMs));
    long lagMs = schedule.deadlineMs() / 2;
    for (long ms = 0; ms <= lagMs; ms += lagMs / 10) {
      cursor.growth.sawEnd(30 * ms, endMs - lagMs + ms);
    }
    List<PartitionCursor> all = List.of(cursor);

    assertThat(firstSkip.savesTime(cursor, all, endMs, true, false, endMs)).isTrue();
    assertThat(firstSkip.savesTime(cursor, all, endMs, true, true, endMs)).isFalse();
    // Mergers that do not wait would lack its input.
    assertThat(firstSkip.savesTime(cursor, all, endMs, false, true, endMs)).isTrue();
  }

  private void warmUp() {
    read(20_000, 50_000);
  }

  private void read(long forMs, int eventsInATick) {
    for (long ms = 0; ms < forMs; ms += Reader.TICK_MS) {
      throughput.count(eventsInATick, eventsInATick);
      throughput.tick((double) Reader.TICK_MS, 1);
    }
  }

  @Test
  void hopeOfMoreSpeedEndsAtTheCloseAndOnceTheTailIsSeenToBeShort() {
    assertThat(firstSkip.limitByHope(8000)).isLessThan(KEEP);
    assertThat(firstSkip.limitByHope(700)).isEqualTo(FirstSkipLimit.WORTH_SKIPPING);

    throughput.countPartial(40_000, 400);
    assertThat(firstSkip.limitByHope(8000)).isEqualTo(FirstSkipLimit.WORTH_SKIPPING);
  }
}
