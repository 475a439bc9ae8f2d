package dev.weir.lab.e2e;

import static org.assertj.core.api.Assertions.assertThat;

import dev.weir.cli.local.ChildProcess;
import dev.weir.cli.watch.RawResultRecord;
import dev.weir.cli.watch.WindowSummary;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.apache.kafka.clients.admin.Admin;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ReplayIT {

  @TempDir private Path folder;

  @Test
  void windowsThatWereShedComeOutTheSameWithResultsAndPartialsDeleted() throws Exception {
    try (Site site = new Site(folder, "2s")) {
      site.createInput(4, "LogAppendTime");
      // A twentieth of a core cannot decode this load on any machine.
      ChildProcess node = site.startNode("--cpus", 0.05);
      site.awaitWindows(windows -> !windows.isEmpty());
      // A cold node may open no block at all, so the load goes on until one has been sampled.
      List<WindowSummary> windows = List.of();
      for (int round = 0; round < 6 && windows.stream().noneMatch(ReplayIT::wasSampled); round++) {
        Site.succeed(
            site.start(
                "generate",
                "--topic=" + site.input(),
                "--scenario=steady,mixed-keys",
                "--rate=100000",
                "--duration=8",
                "--max-lag=60"));
        windows = site.awaitWindowsPast(System.currentTimeMillis());
      }
      node.stop(Duration.ofSeconds(30));
      List<String> original = records(site, site.topics().results());
      try (Admin admin = site.kafka().admin()) {
        admin.deleteTopics(List.of(site.topics().results(), site.topics().partials())).all().get();
      }

      site.run("replay", "--into", site.input() + "_again");

      assertThat(windows).anyMatch(ReplayIT::wasSampled);
      assertThat(records(site, site.input() + "_again")).isEqualTo(original);
    }
  }

  private static boolean wasSampled(WindowSummary window) {
    return 0 < window.eventsDecoded() && window.eventsDecoded() < window.events() / 2;
  }

  private static List<String> records(Site site, String topic) {
    return site.results(topic).stream().map(RawResultRecord::text).sorted().toList();
  }
}
