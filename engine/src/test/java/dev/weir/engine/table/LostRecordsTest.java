package dev.weir.engine.table;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;

class LostRecordsTest {

  private static final long NO_DOUBT = Long.MAX_VALUE;
  private static final byte[] ONE = {1};
  private static final byte[] OTHER = {2};

  private final LostRecords lost = new LostRecords(List.of(0L, 0L));

  @Test
  void aKeyIsUnknownFromTheFirstGapSinceItsOwnLastRecord() {
    lost.addGap(0, 10);
    assertThat(lost.addRecord(0, ONE, 20)).isEqualTo(10);
    assertThat(lost.addRecord(0, ONE, 30)).isEqualTo(NO_DOUBT);

    lost.addGap(0, 30);
    assertThat(lost.addRecord(0, ONE, 40)).isEqualTo(30);
    assertThat(lost.addRecord(0, OTHER, 50)).isEqualTo(10);
    assertThat(List.of(lost.firstMs(), lost.lastMs())).containsExactly(10L, 40L);
  }

  @Test
  void aGapSaysNothingOfAnotherPartitionAndIsNotEndedByIt() {
    lost.addGap(0, 10);

    assertThat(lost.addRecord(1, ONE, 20)).isEqualTo(NO_DOUBT);
    assertThat(lost.lastMs()).isEqualTo(Long.MAX_VALUE);
  }

  @Test
  void aClockThatRanAheadDoesNotShortenTheDoubt() {
    lost.addGap(0, 3_600_000);

    assertThat(lost.addRecord(0, ONE, 20)).isZero();
  }
}
