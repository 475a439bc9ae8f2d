package dev.weir.lab.e2e;

import static org.assertj.core.api.Assertions.assertThat;

import dev.weir.engine.clock.BrokerClock;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import org.apache.kafka.clients.admin.Admin;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The test turns the clock's loop itself, with windows so long that it reads only every 20 s. */
class SuspendedMachineIT {
  private static final long ROUND_MS = 20_000;
  private static final long WINDOW_MS = 3_600_000;

  @TempDir private Path folder;

  @Test
  void theBrokersAreReadAgainAsSoonAsTheWallClockHasJumped() throws Exception {
    try (Site site = new Site(folder);
        Admin admin = site.kafka().admin()) {
      site.createInput(1, "LogAppendTime");
      site.startNode();
      site.awaitWindows(windows -> !windows.isEmpty());
      int broker = admin.describeCluster().nodes().get().iterator().next().id();
      AtomicLong suspendedMs = new AtomicLong();
      var clock =
          new BrokerClock(
              site.kafka(),
              admin,
              site.topics(),
              List.of(site.input()),
              WINDOW_MS,
              () -> System.currentTimeMillis() + suspendedMs.get());
      try {
        long[] roundsMs = new long[4];
        for (int i = 0; i < roundsMs.length; i++) {
          suspendedMs.addAndGet(40_000);
          long beforeMs = clock.passedMs(broker);
          while (clock.passedMs(broker) == beforeMs) {
            clock.step();
          }
          roundsMs[i] = clock.passedMs(broker) / ROUND_MS;
        }
        assertThat(roundsMs[3] - roundsMs[0]).as("rounds that it waited for").isLessThan(3);
      } finally {
        clock.finish();
      }
    }
  }
}
