package dev.weir.lab.e2e;

import static org.assertj.core.api.Assertions.assertThat;

import dev.weir.cli.local.ChildProcess;
import dev.weir.cli.watch.WindowSummary;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class HandoverIT {

  @TempDir private Path folder;

  @Test
  void aNodeThatIsToldToStopHandsOverWithoutLosingOrRepeatingAnEvent() throws Exception {
    try (Site site = new Site(folder);
        var producer = Impressions.producer(Map.of())) {
      site.createInput(4, "LogAppendTime");
      Impressions sent = new Impressions(site.input());
      // Being alone at first, this node is the publisher as well as a reader.
      ChildProcess leaving = site.startNode("--exact");
      site.awaitWindows(windows -> !windows.isEmpty());
      site.startNode("--exact");
      site.awaitWindows(
          windows -> {
            sent.send(producer, 200, 4);
            return site.status().nodes().stream().filter(n -> !n.partitions().isEmpty()).count()
                == 2;
          });

      leaving.signal("TERM");
      site.awaitWindows(
          windows -> {
            sent.send(producer, 200, 4);
            return !leaving.isAlive();
          });
      sent.send(producer, 200, 4);
      List<WindowSummary> windows = site.awaitWindowsPast(System.currentTimeMillis());

      assertThat(leaving.output()).doesNotContain("ERROR", "\tat ");
      assertThat(windows).extracting(WindowSummary::windowStart).doesNotHaveDuplicates();
      assertThat(windows).allMatch(window -> window.reasons().isEmpty() && !window.late());
      assertThat(Impressions.total(site.results(site.topics().results()), "spend"))
          .isEqualTo(sent.spend());
    }
  }
}
