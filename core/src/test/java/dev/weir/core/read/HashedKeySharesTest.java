package dev.weir.core.read;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import java.util.Arrays;
import org.junit.jupiter.api.Test;

class HashedKeySharesTest {

  /** Six ordinary partitions that need 60 in all, and four heavy ones that need 240. */
  private static final double[] NEEDS = {10, 10, 10, 10, 10, 10, 30, 50, 70, 90};

  private static final int FIRST_HEAVY = 6;

  private final boolean[] isSkipping = new boolean[NEEDS.length];

  @Test
  void allOfTheSpeedIsGivenOutAndNoPartitionGetsUnderASixthOfTheMeanKeep() {
    for (double speed = 5; speed < 300; speed += 5) {
      double[] speeds = HashedKeyShares.of(NEEDS, isSkipping, speed);

      assertThat(Arrays.stream(speeds).sum()).isCloseTo(speed, within(1e-6));
      for (int i = 0; i < NEEDS.length; i++) {
        assertThat(speeds[i] / NEEDS[i]).isBetween(speed / 300 / 6, 1.0);
      }
    }
  }

  @Test
  void aChangeOfSpeedIsSpreadOverAllThatSkip() {
    Arrays.fill(isSkipping, FIRST_HEAVY, NEEDS.length, true);
    double[] slower = HashedKeyShares.of(NEEDS, isSkipping, 95);
    double[] faster = HashedKeyShares.of(NEEDS, isSkipping, 105);

    for (int i = FIRST_HEAVY; i < NEEDS.length; i++) {
      assertThat(faster[i] / slower[i]).isBetween(1.1, 1.5);
    }
  }

  @Test
  void theFloorGivesWayWhereThatKeepsTheOrdinaryPartitionsWhole() {
    // The usual floor would leave them only 57.
    double[] speeds = HashedKeyShares.of(NEEDS, isSkipping, 78);

    assertThat(Arrays.copyOf(speeds, FIRST_HEAVY)).containsOnly(10);
  }

  @Test
  void theFloorHoldsWhereTheyMustSkipAnyway() {
    double[] speeds = HashedKeyShares.of(NEEDS, isSkipping, 45);

    assertThat(speeds[9] / NEEDS[9]).isCloseTo(45.0 / 300 / 3, within(1e-9));
  }

  @Test
  void aHeavyPartitionThatFitsWellIsReadInFullUnlessItHasSkipped() {
    assertThat(HashedKeyShares.of(NEEDS, isSkipping, 170)[FIRST_HEAVY]).isEqualTo(30);

    isSkipping[FIRST_HEAVY] = true;

    assertThat(HashedKeyShares.of(NEEDS, isSkipping, 170)[FIRST_HEAVY]).isLessThan(30);
  }
}
