package dev.weir.lab.faults;

import static dev.weir.lab.faults.WatchedJob.PATIENCE;
import static dev.weir.lab.faults.WatchedJob.WINDOW_MS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import dev.weir.kafka.log.TopicLeaders;
import dev.weir.kafka.probe.TopicLeadersProbe;
import dev.weir.lab.faults.rig.SkewableHostClock;
import java.nio.file.Path;
import java.util.OptionalLong;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** One of three brokers has a clock that is behind by several windows. */
class SlowClockIT {
  private static final int SLOW_BROKER = 1;
  private static final long BEHIND_MS = 8000;

  @Test
  void windowsAreRecountedAndTheBrokerIsNamed(@TempDir Path folder) throws Exception {
    assumeTrue(SkewableHostClock.isPossible(), "libfaketime is not installed");
    try (var job = new WatchedJob(folder, 3, true)) {
      job.cluster.brokers().get(SLOW_BROKER).clock().shift(-BEHIND_MS / 1e3);
      job.startNode();
      // A node's first windows are late, and so may have had time to close.
      job.awaitResult(WatchedJob.windowOf(System.currentTimeMillis()));
      long windowMs =
          await()
              .atMost(PATIENCE)
              .pollInSameThread()
              .until(() -> nextWindowIfHeldOpen(job), OptionalLong::isPresent)
              .orElseThrow();
      assertThat(job.awaitResult(windowMs).path("reasons").toString()).contains("missing_input");

      await().atMost(PATIENCE).until(() -> job.send() > 0 && job.isRecounted(windowMs));
      long quietMs = WatchedJob.windowOf(System.currentTimeMillis()) + WINDOW_MS;

      assertThat(job.awaitRecount(windowMs).path("reasons")).isEmpty();
      assertThat(job.awaitTrouble("The clock of Kafka broker").subject()).isEqualTo("broker 1");
      assertThat(job.awaitRecount(quietMs).path("reasons")).isEmpty();
    }
  }

  /**
   * The next window, if the slow broker was still taking events for it when its result came. On a
   * host that stalls, the broker may lose its partitions, or the result be later than its clock.
   */
  private static OptionalLong nextWindowIfHeldOpen(WatchedJob job) {
    TopicLeaders before = TopicLeadersProbe.await(job.cluster.kafka(), WatchedJob.INPUT);
    long windowMs = WatchedJob.windowOf(System.currentTimeMillis()) + WINDOW_MS;
    job.awaitResult(windowMs);
    boolean wasOpen = System.currentTimeMillis() < windowMs + WINDOW_MS + BEHIND_MS;
    TopicLeaders after = TopicLeadersProbe.await(job.cluster.kafka(), WatchedJob.INPUT);
    boolean hasLed =
        before.led().stream()
            .filter(partition -> before.leaderOf(partition).orElseThrow().id() == SLOW_BROKER)
            .anyMatch(partition -> before.epochOf(partition) == after.epochOf(partition));
    return wasOpen && hasLed ? OptionalLong.of(windowMs) : OptionalLong.empty();
  }
}
