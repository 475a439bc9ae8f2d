package dev.weir.engine.node;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;

class RollbackVoteTest {

  private final RollbackVote vote = new RollbackVote();

  @Test
  void theLastNodeToBeRestartedWithTheOldFileGoesBack() {
    assertThat(vote.isWon(1, List.of(1, 1))).isTrue();
  }

  @Test
  void aStaleFileDoesNotWinWhileTheOtherNodeIsAway() {
    assertThat(vote.isWon(1, List.of(1, 0))).isFalse();
    assertThat(vote.isWon(1, List.of(1))).isFalse();
  }
}
