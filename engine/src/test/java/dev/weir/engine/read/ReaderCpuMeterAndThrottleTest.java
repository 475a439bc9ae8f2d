package dev.weir.engine.read;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;

import dev.weir.core.read.Reader;
import dev.weir.engine.ReaderCpuBudget;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class ReaderCpuMeterAndThrottleTest {

  private static final long MS = 1_000_000;

  private static final class VirtualTime implements ReaderCpuMeterAndThrottle.ThreadTime {
    long cpuNs;
    long sleptNs;
    long longestSleepMs;
    int sleeps;

    @Override
    public long nowNs() {
      return cpuNs + sleptNs;
    }

    @Override
    public long cpuNs() {
      return cpuNs;
    }

    @Override
    public void sleep(long ms) {
      sleptNs += ms * MS;
      sleeps++;
      longestSleepMs = Math.max(longestSleepMs, ms);
    }
  }

  @ParameterizedTest
  @CsvSource({"20, 1.667", "0, 1"})
  void onlyWhatRecountsTookOfItsCoreIsLeftOutOfItsSpeed(long recountMs, double slowdown) {
    VirtualTime time = new VirtualTime();
    var cpu = new ReaderCpuBudget(Double.POSITIVE_INFINITY);
    var meter = new ReaderCpuMeterAndThrottle(cpu, time);

    for (int lap = 0; lap < 20; lap++) {
      time.cpuNs += 30 * MS;
      time.sleptNs += 20 * MS;
      cpu.spentInBackground(recountMs * MS, true);
      meter.lap(1);
    }

    assertThat(meter.slowdownByRecounts()).isCloseTo(slowdown, withinPercentage(1));
  }

  @ParameterizedTest
  @ValueSource(doubles = {0.05, 0.1, 0.5})
  void aBusyReaderKeepsToItsLimitInSleepsTooShortToPassForAPause(double cpus) {
    VirtualTime time = new VirtualTime();
    var throttle = new ReaderCpuMeterAndThrottle(new ReaderCpuBudget(cpus), time);

    while (time.nowNs() < 20_000 * MS) {
      time.cpuNs += MS / 2;
      throttle.throttle(1);
    }

    assertThat((double) time.cpuNs / (double) time.nowNs()).isCloseTo(cpus, withinPercentage(2));
    assertThat(time.longestSleepMs).isLessThanOrEqualTo(Reader.TICK_MS);
  }

  @ParameterizedTest
  @ValueSource(doubles = {0.05, 0.1, 0.5})
  void itSleepsTwiceInATickAndNotAfterEveryBatch(double cpus) {
    VirtualTime time = new VirtualTime();
    var throttle = new ReaderCpuMeterAndThrottle(new ReaderCpuBudget(cpus), time);

    while (time.nowNs() < 100 * Reader.TICK_MS * MS) {
      time.cpuNs += MS / 3;
      throttle.throttle(1);
    }

    assertThat(time.sleeps).isBetween(150, 200);
  }
}
