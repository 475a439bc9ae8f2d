package dev.weir.engine.loss;

import static org.assertj.core.api.Assertions.assertThat;

import dev.weir.core.loss.InputDoubt;
import dev.weir.core.loss.InputGaps;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class ResultHoldTest {
  private static final Duration PATIENCE = Duration.ofSeconds(10);
  private static final InputDoubt DOUBT = new InputDoubt(1500, Long.MAX_VALUE);
  private static final InputGaps IN_DOUBT = new InputGaps(Set.of(), List.of(DOUBT));

  private long nowNs;
  private final ResultHold hold = new ResultHold(PATIENCE, () -> nowNs);

  @BeforeEach
  void replicasFallSilent() {
    hold.update(InputGaps.NONE, Optional.of(DOUBT));
  }

  @Test
  void silenceAloneNeitherHoldsNorFlags() {
    nowNs += PATIENCE.toNanos();

    assertThat(hold.admitsBound(0, 1000)).isTrue();
    assertThat(hold.gaps()).contains(InputGaps.NONE);
  }

  @Test
  void aWholeWindowWaitsForTheWatchAndStaysExactAfterAFreeze() {
    assertThat(hold.admitsBound(1000, 2000)).isFalse();
    assertThat(hold.gaps()).isEmpty();

    hold.update(InputGaps.NONE, Optional.empty());

    assertThat(hold.gaps()).contains(InputGaps.NONE);
    assertThat(hold.admitsBound(1000, 2000)).isTrue();
  }

  @Test
  void aDraftFromBeforeTheDoubtWasFoundIsMadeAgainAtOnce() {
    hold.update(IN_DOUBT, Optional.empty());

    assertThat(hold.admitsBound(1000, 2000)).isFalse();
    assertThat(hold.gaps()).contains(IN_DOUBT);
  }

  @Test
  void resultsAreFlaggedIfTheWatchNeverLooks() {
    for (int refusal = 0; refusal < 2; refusal++) {
      assertThat(hold.admitsBound(1000, 2000)).isFalse();
      hold.update(InputGaps.NONE, Optional.of(DOUBT));
      nowNs += PATIENCE.toNanos() / 2;
    }

    assertThat(hold.gaps()).contains(IN_DOUBT);
  }
}
