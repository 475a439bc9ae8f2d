package dev.weir.engine.recount;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class AddingTimeTest {

  private static final long MINUTE_MS = 60_000;

  private long nowMs;
  private long busyUntilMs;
  private final AddingTime time =
      new AddingTime(() -> nowMs, () -> nowMs < busyUntilMs ? 100 : 0, ms -> nowMs += ms);

  private void add(long millis) {
    nowMs += millis;
    time.awaitTurn();
  }

  @Test
  void anOrdinaryRecountIsNotHeldBack() {
    busyUntilMs = Long.MAX_VALUE;
    add(1000);

    assertThat(nowMs).isEqualTo(1000);
  }

  @Test
  void aFloodWaitsForSpareCpuAndLosesNoneOfItsTimeByThat() {
    busyUntilMs = 10 * MINUTE_MS;
    add(MINUTE_MS);
    assertThat(nowMs).isEqualTo(busyUntilMs);

    add(18 * MINUTE_MS);
    assertThat(time.isUp()).isFalse();
    add(MINUTE_MS);
    assertThat(time.isUp()).isTrue();
  }

  @Test
  void withNoSpareCpuAFloodIsStillAddedUpBeforeItsPartialsExpire() {
    busyUntilMs = Long.MAX_VALUE;
    while (!time.isUp()) {
      add(MINUTE_MS);
    }

    assertThat(nowMs).isEqualTo(45 * MINUTE_MS);
  }
}
