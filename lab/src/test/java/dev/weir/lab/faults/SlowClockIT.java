package dev.weir.lab.faults;

import static dev.weir.lab.faults.WatchedJob.PATIENCE;
import static dev.weir.lab.faults.WatchedJob.WINDOW_MS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import dev.weir.lab.faults.rig.SkewableHostClock;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** One of three brokers has a clock that is behind by several windows. */
class SlowClockIT {

  @Test
  void windowsAreRecountedAndTheBrokerIsNamed(@TempDir Path folder) throws Exception {
    assumeTrue(SkewableHostClock.isPossible(), "libfaketime is not installed");
    try (var job = new WatchedJob(folder, 3, true)) {
      job.cluster.brokers().get(1).clock().shift(-8);
      job.startNode();
      // A node's first windows are late, and so may have had time to close.
      job.awaitResult(WatchedJob.windowOf(System.currentTimeMillis()));
      long windowMs = WatchedJob.windowOf(System.currentTimeMillis()) + WINDOW_MS;
      assertThat(job.awaitResult(windowMs).path("reasons").toString()).contains("missing_input");

      await().atMost(PATIENCE).until(() -> job.send() > 0 && job.isRecounted(windowMs));
      long quietMs = WatchedJob.windowOf(System.currentTimeMillis()) + WINDOW_MS;

      assertThat(job.awaitRecount(windowMs).path("reasons")).isEmpty();
      assertThat(job.awaitTrouble("The clock of Kafka broker").subject()).isEqualTo("broker 1");
      assertThat(job.awaitRecount(quietMs).path("reasons")).isEmpty();
    }
  }
}
