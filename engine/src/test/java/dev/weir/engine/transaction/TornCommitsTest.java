package dev.weir.engine.transaction;

import static org.assertj.core.api.Assertions.assertThat;

import org.apache.kafka.common.errors.InvalidProducerEpochException;
import org.junit.jupiter.api.Test;

class TornCommitsTest {

  private int fences;

  private void refuseFirst(int times) {
    if (++fences <= times) {
      throw new InvalidProducerEpochException("An old epoch.");
    }
  }

  @Test
  void aRivalThatCompletesTheCommitIsNotFencedInReturn() {
    TornCommits.takeTurns(() -> refuseFirst(10), () -> false);

    assertThat(fences).isOne();
  }

  @Test
  void withNoRivalItFencesUntilItIsPastTheForgottenEpochs() {
    TornCommits.takeTurns(() -> refuseFirst(10), () -> true);

    assertThat(fences).isEqualTo(11);
  }
}
