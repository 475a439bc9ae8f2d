package dev.weir.lab.e2e;

import static org.assertj.core.api.Assertions.assertThat;

import dev.weir.cli.local.ChildProcess;
import dev.weir.cli.local.InstallDirectory;
import dev.weir.cli.watch.WindowSummary;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class MemoryIT {

  private static final int EVENTS = 200_000;

  @TempDir private Path folder;

  /** A control character takes one byte in a key and six in a result. */
  @Test
  void longNamesOfControlCharactersDoNotStopAJob() throws Exception {
    String job =
        Files.readString(InstallDirectory.path().resolve("examples/pacing-breakdown.yaml"))
            .replaceAll("(?m)^  pacing_by_\\w+:$", "$0\n    deadline: 30s");
    try (Site site = new Site(folder, "30s", job)) {
      site.createInput(4, "LogAppendTime");
      ChildProcess node = site.startNode();
      site.awaitWindows(windows -> !windows.isEmpty());
      String campaign = "\u0001".repeat(990);
      String event =
          "{\"campaign_id\":\"c\",\"region\":\"eu\",\"type\":\"click\",\"cost_micros\":1,"
              + ("\"publisher\":\"%s" + "\\u0001".repeat(250) + "\"}");
      var settings = Map.<String, Object>of("compression.type", "lz4", "batch.size", 512 << 10);
      try (var producer = Impressions.producer(settings)) {
        for (int n = 0; n < EVENTS; n++) {
          String key = n % 1000 + campaign + "|eu|click";
          var unused =
              producer.send(new ProducerRecord<>(site.input(), key, event.formatted(n / 1000)));
        }
      }

      List<WindowSummary> windows = site.awaitWindowsPast(System.currentTimeMillis());

      assertThat(node.isAlive()).as(node::output).isTrue();
      assertThat(windows.stream().filter(w -> w.query().equals("pacing")))
          .map(WindowSummary::events)
          .satisfies(all -> assertThat(all.stream().mapToLong(n -> n).sum()).isEqualTo(EVENTS));
    }
  }

  @Test
  void aNodeThatRunsOutOfMemorySaysSo() throws Exception {
    try (Site site = new Site(folder)) {
      site.createInput(1, "LogAppendTime");
      site.limitHeap("6m");
      ChildProcess node = site.startNode();

      assertThat(node.awaitExit(Site.PATIENCE)).isEqualTo(3);
      assertThat(node.output()).contains("out of memory", "WEIR_JAVA_OPTS=-Xmx");
    }
  }
}
