package dev.weir.kafka.follow;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class PartitionEndTest {

  private static final int DEPOSED = 3;
  private static final int SUCCESSOR = 4;

  private final PartitionEnd end = new PartitionEnd();

  @Test
  void anEndIsTrueOnlyAsOfWhenItsLeaderWasVouchedForOrGrewPastIt() {
    end.reached(DEPOSED, 500);
    assertThat(end.trueAsOfMs(DEPOSED, 100)).isEqualTo(100);

    end.grew(DEPOSED);
    assertThat(end.trueAsOfMs(DEPOSED, 100)).isEqualTo(500);
  }

  @Test
  void aDeposedLeadersEndIsNotMadeTrueByItsSuccessor() {
    end.reached(DEPOSED, 500);
    assertThat(end.trueAsOfMs(SUCCESSOR, 600)).isZero();

    end.grew(SUCCESSOR);
    assertThat(end.trueAsOfMs(SUCCESSOR, 600)).isZero();

    end.reached(SUCCESSOR, 700);
    assertThat(end.trueAsOfMs(SUCCESSOR, 600)).isEqualTo(600);
  }
}
