package dev.weir.engine.failover;

import static org.assertj.core.api.Assertions.assertThat;

import org.apache.kafka.common.errors.TimeoutException;
import org.junit.jupiter.api.Test;

class WritePatienceTest {

  private long nowMs;
  private final WritePatience patience = new WritePatience(() -> nowMs);

  /** Says whether a write that needs some time was done within its producer's timeout. */
  private boolean write(long needsMs) {
    long timeoutMs = 10_000L * patience.factor();
    try {
      return patience.timing(
          () -> {
            nowMs += Math.min(needsMs, timeoutMs);
            if (needsMs > timeoutMs) {
              throw new TimeoutException();
            }
            return true;
          });
    } catch (TimeoutException e) {
      return false;
    }
  }

  @Test
  void aSlowWriteIsGivenLongerUntilItSucceedsAndAQuickOneEndsThat() {
    assertThat(new boolean[] {write(30_000), write(30_000), write(30_000), write(30_000)})
        .containsExactly(false, false, true, true);

    write(100);

    assertThat(patience.factor()).isOne();
  }
}
