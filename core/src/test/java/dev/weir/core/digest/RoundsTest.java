package dev.weir.core.digest;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class RoundsTest {

  @Test
  void aWindowsEndEndsARoundEvenIfRoundsDoNotDivideIt() {
    Rounds rounds = new Rounds(500, 200);

    assertThat(LongStream.iterate(1000, rounds::nextPublishMs).skip(1).limit(5))
        .containsExactly(1020L, 1220L, 1420L, 1520L, 1720L);
  }

  @Test
  void aTapLooksForPlansInEveryRoundWhileOneIsExpectedAndSeldomAfterwards() {
    Rounds rounds = new Rounds(5000, 200);

    assertThat(LongStream.range(25, 50).filter(round -> rounds.isPlanDue(round * 200 + 20)))
        .containsExactly(25L, 26L, 27L, 28L, 29L, 30L, 31L, 32L, 33L, 41L, 49L);
  }

  @Test
  void aReaderFetchesOnceARoundAndAfterTapsHavePublished() {
    Rounds rounds = new Rounds(10_000, 200);

    assertThat(LongStream.range(0, 400).filter(nowMs -> rounds.isFetchDue(nowMs - 1, nowMs)))
        .containsExactly(60L, 260L);
    assertThat(rounds.nextPublishMs(0)).isLessThan(60);
  }
}
