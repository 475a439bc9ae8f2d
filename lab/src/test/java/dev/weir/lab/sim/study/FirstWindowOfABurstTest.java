package dev.weir.lab.sim.study;

import static org.assertj.core.api.Assertions.assertThat;

import dev.weir.lab.sim.cluster.SimulatedCluster;
import dev.weir.lab.sim.cluster.SimulationConfig;
import dev.weir.lab.sim.model.PackedBatchGenerator.Tweak;
import dev.weir.lab.sim.model.SimulatedJobs;
import dev.weir.lab.sim.network.LinkSpec;
import dev.weir.lab.sim.study.ScaledDownCluster.Keys;
import java.util.Set;
import org.junit.jupiter.api.Test;

/** Readers are furthest behind at a burst's first close, and here a round trip takes 50 ms. */
class FirstWindowOfABurstTest {

  @Test
  void itsTailIsSampledInTimeAndNotLeftUnread() {
    for (long seed = 1; seed <= 4; seed++) {
      SimulationConfig config =
          new ScaledDownCluster(0.0125, Keys.SPREAD).blueprint(8, 0.3, Set.of(), Tweak.NONE, seed);
      LinkSpec near = config.hardware();
      var far = new LinkSpec(6, near.bytesPerSecond(), near.writeBytesPerSecond(), 12, 5000, 200);
      SimulatedCluster cluster = new SimulatedCluster(config.on(far));

      cluster.runUntil(2 * SimulatedJobs.WINDOW_MS + 2000);

      var first = cluster.witness().report(2).windows().get(1);
      assertThat(first.reasons()).as("seed %d", seed).doesNotContain("missing_input");
      assertThat(first.rowsByBasis()).containsKey("extrapolated");
    }
  }
}
