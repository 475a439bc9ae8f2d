package dev.weir.lab.e2e;

import static org.assertj.core.api.Assertions.assertThat;

import dev.weir.cli.local.ChildProcess;
import dev.weir.cli.watch.RawResultRecord;
import dev.weir.cli.watch.WindowSummary;
import dev.weir.core.job.CompiledJob;
import dev.weir.core.job.Job;
import dev.weir.core.merge.MergeDecision;
import dev.weir.core.merge.MergeDecision.Used;
import dev.weir.core.merge.PartitionWindowOffsets;
import dev.weir.core.merge.PastStratumRates;
import dev.weir.core.merge.PriorWindowEvidence;
import dev.weir.engine.job.JobHistory;
import dev.weir.engine.job.JobManifest;
import dev.weir.engine.replay.Replay;
import dev.weir.kafka.TopicNames;
import dev.weir.query.JobFile;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ReplayIT {

  private static final String HOPPING =
      """
      topic: impressions
      shards: 1
      fields:
        shop: {type: text}
        price: {type: integer, min: 0, max: 1000}
      queries:
        plain:
          deadline: 2s
          sql: >
            SELECT shop, COUNT(*) AS n FROM impressions
            GROUP BY TUMBLE(log_time, INTERVAL '2' SECOND), shop
        hopping:
          deadline: 2s
          sql: >
            SELECT shop, SUM(price) AS revenue FROM impressions
            GROUP BY HOP(log_time, INTERVAL '2' SECOND, INTERVAL '4' SECOND), shop
      """;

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

  /** The history is from before the change, as that of a command which was already running is. */
  @Test
  void aReplayEndsWhereTheJobWasChangedMeanwhile() throws Exception {
    try (Site site = new Site(folder, "30s", HOPPING)) {
      site.createInput(1, "LogAppendTime");
      ChildProcess node = site.startNode("--exact");
      site.awaitWindows(windows -> !windows.isEmpty());
      JobHistory stale = JobHistory.read(site.kafka(), site.topics()).orElseThrow();
      String changed = site.jobText().replace("COUNT(*)", "SUM(price)");
      Site.succeed(site.start("apply", "--force", "--job", site.write("changed.yaml", changed)));
      long changeMs = JobManifest.read(site.kafka(), site.topics()).orElseThrow().firstWindowMs();
      site.awaitWindows(
          all ->
              all.stream()
                  .anyMatch(
                      each -> each.query().equals("hopping") && each.windowStart() >= changeMs));
      node.stop(Duration.ofSeconds(30));

      List<String> untilTheChange = replay(site, stale, changeMs + 3_600_000);

      assertThat(untilTheChange).isNotEmpty().allMatch(line -> line.startsWith("{"));
      assertThat(untilTheChange).last().asString().contains("\"window_end\":" + changeMs);
      assertThat(replay(site, stale, Long.MAX_VALUE)).isEqualTo(untilTheChange);
    }
  }

  /** The records, and the reasons for declining any window. */
  private static List<String> replay(Site site, JobHistory history, long toMs) {
    List<String> heard = new ArrayList<>();
    Replay.Listener listener =
        new Replay.Listener() {
          @Override
          public void replayed(long windowMs, int shard, List<byte[]> records) {
            records.forEach(record -> heard.add(new String(record, StandardCharsets.UTF_8)));
          }

          @Override
          public void impossible(long windowMs, String why) {
            heard.add(why);
          }
        };
    Replay.run(site.kafka(), history, 0, toMs, listener);
    return heard;
  }

  /** The decisions are of another method, so that no input is needed. */
  @Test
  void aRangeWhoseDecisionsOutgrowTheHeapIsWorkedThrough() throws Exception {
    int windows = 1500;
    try (Site site = new Site(folder);
        Admin admin = site.kafka().admin();
        var producer = site.kafka().producer(Map.of("compression.type", "lz4"))) {
      TopicNames topics = site.topics();
      List<String> names = List.of(topics.job(), topics.decisions(), topics.ledger());
      admin
          .createTopics(names.stream().map(n -> new NewTopic(n, 1, (short) 1)).toList())
          .all()
          .get();
      Job job = JobFile.parse(site.jobText());
      producer.send(new JobManifest(site.jobText(), 0, 1, 1, "id").toRecord(job)).get();
      var extent = new PartitionWindowOffsets(0, 0, true);
      List<Used> used =
          IntStream.range(0, 1500).mapToObj(p -> new Used(p, false, extent, false)).toList();
      var none = PriorWindowEvidence.none(new CompiledJob(job));
      long firstMs = job.windowOf(System.currentTimeMillis()) - windows * Site.WINDOW_MS;
      for (int n = 0; n < windows; n++) {
        long windowMs = firstMs + n * Site.WINDOW_MS;
        byte[] decision =
            new MergeDecision(
                    windowMs,
                    0,
                    MergeDecision.METHOD + 1,
                    "id",
                    used,
                    List.of(),
                    1,
                    none,
                    PastStratumRates.NONE,
                    List.of(false))
                .toBytes();
        long endMs = windowMs + Site.WINDOW_MS;
        var unused =
            producer.send(
                new ProducerRecord<>(
                    topics.decisions(), 0, endMs, TopicNames.resultKey(), decision));
      }
      producer.flush();
      site.limitHeap("96m");

      ChildProcess replay =
          site.start(
              "replay", "--namespace", topics.namespace(), "--into", site.input() + "_again");

      assertThat(replay.awaitExit(Site.PATIENCE)).isEqualTo(1);
      assertThat(replay.output().lines().filter(line -> line.contains("another version")))
          .hasSize(windows);
    }
  }

  private static boolean wasSampled(WindowSummary window) {
    return 0 < window.eventsDecoded() && window.eventsDecoded() < window.events() / 2;
  }

  private static List<String> records(Site site, String topic) {
    return site.results(topic).stream().map(RawResultRecord::text).sorted().toList();
  }
}
