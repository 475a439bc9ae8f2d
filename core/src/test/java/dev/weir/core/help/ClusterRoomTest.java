package dev.weir.core.help;

import static org.assertj.core.api.Assertions.assertThat;

import dev.weir.core.Toy;
import dev.weir.core.job.HelpSchedule;
import dev.weir.core.read.ReaderLoad;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/** Every reader is half busy. */
class ClusterRoomTest {
  private static final long NOW_MS = 1_800_000_001_000L;

  @Test
  void aFewOfFortyThatLagForInputMayStillLend() {
    assertThat(hasRoom(40, 3)).isTrue();
  }

  @Test
  void aWholeZoneThatLagsShowsASlowBroker() {
    assertThat(hasRoom(40, 13)).isFalse();
  }

  @Test
  void soDoTwoOfSix() {
    assertThat(hasRoom(6, 1)).isTrue();
    assertThat(hasRoom(6, 2)).isFalse();
  }

  @Test
  void aSkipIsPassedOnOnlyIfNobodyHasRoomToReadItAgain() {
    assertThat(skippedWindowMs(1000)).isZero();
    assertThat(skippedWindowMs(2500)).isEqualTo(NOW_MS - 1000);
  }

  private static long skippedWindowMs(double arrivingPerMs) {
    var room = new ClusterRoom(new HelpSchedule(Toy.COMPILED.job()));
    room.judge(
        LongStream.of(0, NOW_MS - 1000, NOW_MS - 11_000)
            .mapToObj(windowMs -> new ReaderLoad(1, 2000, arrivingPerMs, 0, 0, windowMs))
            .toList(),
        false,
        NOW_MS);
    return room.skippedWindowMs();
  }

  private static boolean hasRoom(int readers, int starved) {
    return new ClusterRoom(new HelpSchedule(Toy.COMPILED.job()))
        .judge(
            IntStream.range(0, readers)
                .mapToObj(reader -> new ReaderLoad(1, 2000, 1000, 0, reader < starved ? 1 : 0))
                .toList(),
            false,
            NOW_MS);
  }
}
