package dev.weir.lab.e2e;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.fasterxml.jackson.databind.JsonNode;
import dev.weir.cli.local.ChildProcess;
import dev.weir.cli.watch.RawResultRecord;
import dev.weir.cli.watch.WindowSummary;
import dev.weir.kafka.JsonRecords;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.TempDir;

class OrdinaryClientsIT {

  @TempDir private Path folder;

  @Test
  void windowsCloseWithAThirdOfThePartitionsIdleAndAfterInputStops() throws Exception {
    try (Site site = new Site(folder);
        var producer = Impressions.producer(Map.of())) {
      site.createInput(6, "LogAppendTime");
      site.startNode("--exact");
      int before = site.awaitWindows(windows -> !windows.isEmpty()).size();
      ChildProcess console =
          site.launch(
              "kafka-tool",
              "consumer.ConsoleConsumer",
              "--bootstrap-server=" + site.kafka().bootstrap(),
              "--topic=" + site.topics().results(),
              "--isolation-level=read_committed",
              "--from-beginning");

      Impressions sent = new Impressions(site.input());
      site.awaitWindows(
          windows -> {
            sent.send(producer, 400, 4);
            return windows.size() >= before + 3;
          });
      List<WindowSummary> windows = site.awaitWindowsPast(System.currentTimeMillis());

      assertThat(windows).allMatch(window -> window.reasons().isEmpty() && !window.late());
      assertThat(windows).extracting(WindowSummary::windowStart).doesNotHaveDuplicates();
      assertThat(windows.get(windows.size() - 1).events()).isZero();
      assertThat(windows.stream().mapToLong(WindowSummary::events).sum()).isEqualTo(sent.count());
      await()
          .atMost(Site.PATIENCE)
          .ignoreExceptions() // The last line may be half written.
          .until(() -> Impressions.total(parse(console.output()), "spend") == sent.spend());
      theTerminalCommandsShowTheSame(site, windows.size(), sent);
    }
  }

  @Test
  void everyCodecIsReadAndAbortedTransactionsCountForNothing() throws Exception {
    try (Site site = new Site(folder, "10s")) {
      site.createInput(2, "LogAppendTime");
      if (OS.LINUX.isCurrentOs()) {
        // Each codec is told to unpack itself where it cannot, as if every disk were full.
        site.useJavaOptions(
            "-DZstdTempFolder=%1$s -Dorg.xerial.snappy.tempdir=%1$s"
                .formatted(site.write("no-folder", "")));
      }
      site.startNode("--exact");
      site.awaitWindows(windows -> !windows.isEmpty());
      site.useJavaOptions("");

      Impressions counted = new Impressions(site.input());
      Impressions aborted = new Impressions(site.input());
      for (String codec : List.of("none", "gzip", "snappy", "lz4", "zstd")) {
        try (var plain = Impressions.producer(Map.of("compression.type", codec));
            var transactional =
                Impressions.producer(
                    Map.of("compression.type", codec, "transactional.id", codec))) {
          transactional.initTransactions();
          transactional.beginTransaction();
          aborted.send(transactional, 300, 2);
          counted.send(plain, 1000, 2);
          transactional.abortTransaction();
          transactional.beginTransaction();
          counted.send(transactional, 500, 2);
          transactional.commitTransaction();
        }
      }
      List<WindowSummary> windows = site.awaitWindowsPast(System.currentTimeMillis());

      List<RawResultRecord> results = site.results(site.topics().results());
      assertThat(Impressions.total(results, "impressions")).isEqualTo(counted.count());
      assertThat(Impressions.total(results, "spend")).isEqualTo(counted.spend());
      assertThat(windows).allMatch(window -> window.reasons().isEmpty());
      site.verify();
    }
  }

  private static void theTerminalCommandsShowTheSame(Site site, int windows, Impressions sent) {
    String tail = site.run("tail", "--from-start", "--rows", "--json", "--windows", windows);
    assertThat(Impressions.total(parse(tail), "spend")).isEqualTo(sent.spend());

    JsonNode status =
        JsonRecords.read(site.run("status", "--json").getBytes(UTF_8), JsonNode.class);
    assertThat(status.at("/nodes/0/partitions")).hasSize(6);

    assertThat(site.run("doctor")).contains("1 broker(s)").doesNotContain("TIME");
  }

  private static List<RawResultRecord> parse(String output) {
    return output
        .lines()
        .filter(line -> line.startsWith("{"))
        .map(line -> RawResultRecord.parse(line.getBytes(UTF_8), 0).orElseThrow())
        .toList();
  }
}
