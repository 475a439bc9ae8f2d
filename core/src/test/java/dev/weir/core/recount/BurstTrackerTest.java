package dev.weir.core.recount;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class BurstTrackerTest {

  private final BurstTracker burst = new BurstTracker();

  @Test
  void aNodeThatAlwaysSamplesKeepsALittleCpuForOpenWindows() {
    shed(0, 100_000);
    assertThat(burst.reservedShare(true, 100_000)).isZero();

    shed(100_000, 200_000);
    assertThat(burst.reservedShare(true, 200_000)).isPositive();
    assertThat(burst.reservedShare(false, 200_000)).isZero();
  }

  @Test
  void aNodeThatAlwaysSamplesRecountsSampledWindowsInTheEnd() {
    shed(0, 86_400_000);

    assertThat(burst.reservedShare(false, 86_400_000)).isPositive();
  }

  @Test
  void aBurstOfAMinuteIsWaitedOutEvenForAVeryThinWindow() {
    shed(0, 70_000);
    assertThat(burst.isLongerThanUsual(70_000)).isFalse();

    shed(70_000, 80_000);
    assertThat(burst.isLongerThanUsual(80_000)).isTrue();
  }

  @Test
  void aCalmMomentBeginsTheWaitAgain() {
    shed(0, 170_000);
    burst.observe(false, 174_000);
    shed(175_000, 200_000);

    assertThat(burst.reservedShare(true, 200_000)).isZero();
  }

  @Test
  void readersAreToldWhichWindowsAreOpenOrThin() {
    var requests =
        List.of(
            new RecountRequest(1, 20, Map.of(), RecountUrgency.OPEN),
            new RecountRequest(4, 40, Map.of(), RecountUrgency.VERY_THIN),
            new RecountRequest(3, 30, Map.of(), RecountUrgency.THIN),
            new RecountRequest(2, 10, Map.of()));

    assertThat(RecountRequest.parse(RecountRequest.toBytes(requests))).contains(requests);
  }

  private void shed(long fromMs, long toMs) {
    for (long nowMs = fromMs; nowMs <= toMs; nowMs += 2500) {
      burst.observe(true, nowMs);
    }
  }
}
