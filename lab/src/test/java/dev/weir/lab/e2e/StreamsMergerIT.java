package dev.weir.lab.e2e;

import static org.assertj.core.api.Assertions.assertThat;

import dev.weir.cli.local.ChildProcess;
import dev.weir.cli.watch.WindowSummary;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class StreamsMergerIT {

  @TempDir private Path folder;

  @Test
  void anHeirRebuildsAKilledMergerAndEveryResultVerifies() throws Exception {
    try (Site site = new Site(folder)) {
      site.createInput(4, "LogAppendTime");
      site.startNode("--roles=reader");
      ChildProcess first = startMerger(site, "first");
      ChildProcess load =
          site.start(
              "generate",
              "--topic=" + site.input(),
              "--scenario=steady",
              "--rate=2000",
              "--duration=12",
              "--max-lag=60");
      site.awaitWindows(windows -> windows.stream().anyMatch(window -> window.events() > 0));

      first.kill();
      startMerger(site, "heir");
      Site.succeed(load);
      List<WindowSummary> windows = site.awaitWindowsPast(System.currentTimeMillis());

      assertThat(windows.stream().mapToLong(WindowSummary::events).sum()).isEqualTo(24_000);
      site.verify();
    }
  }

  private ChildProcess startMerger(Site site, String name) {
    return site.launch(
        "bench",
        "streams-merger",
        "--bootstrap=" + site.kafka().bootstrap(),
        "--job=" + folder.resolve("job.yaml"),
        "--data-dir=" + folder.resolve(name));
  }
}
