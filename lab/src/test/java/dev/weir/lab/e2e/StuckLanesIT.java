package dev.weir.lab.e2e;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;
import static org.awaitility.Awaitility.await;

import dev.weir.cli.local.ChildProcess;
import dev.weir.cli.local.FreePorts;
import dev.weir.core.job.Sources;
import dev.weir.core.merge.PartitionWindowOffsets;
import dev.weir.core.recount.CompletenessCheckedRead.Range;
import dev.weir.engine.InputSource;
import dev.weir.engine.InputSourceContext;
import dev.weir.engine.LogClock;
import dev.weir.engine.WorkerThread;
import dev.weir.engine.job.JobHistory;
import dev.weir.engine.read.InputSourceFactory;
import dev.weir.engine.read.SourcesInput;
import dev.weir.engine.scan.RangeScan;
import dev.weir.engine.scan.RangeScanner;
import dev.weir.engine.unique.Lane;
import dev.weir.engine.unique.UniqueDecision;
import dev.weir.kafka.TopicNames;
import dev.weir.kafka.follow.RecordSink;
import dev.weir.kafka.follow.TopicReader;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.errors.TimeoutException;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** What must not hold up the queries of low priority that read one input. */
class StuckLanesIT {
  /** With their notes, about twice as many as the node has room for. */
  private static final int ROWS = 25_000;

  private static final int LANES = 8;

  private static final String NOTES = ", notes: {type: text}";
  private static final String JOB =
      """
      topic: impressions
      fields: {campaign: {type: text}}
      tables:
        campaigns:
          topic: impressions_campaigns
          columns: {campaign: {type: text}, owner: {type: text}%s}
      queries:
        pacing:
          deadline: 2s
          sql: SELECT COUNT(*) AS n FROM impressions GROUP BY TUMBLE(INTERVAL '2' SECOND)
        report:
          priority: low
          sql: >
            SELECT owner, COUNT(notes) AS n FROM impressions AS e
            JOIN campaigns AS c ON e.campaign = c.campaign
            GROUP BY TUMBLE(INTERVAL '2' SECOND), owner
      """
          .formatted(NOTES);

  @TempDir private Path folder;

  /** To load the old table again and again could end so small a node. */
  @Test
  void aQueryGoesOnOnceItsTableHasFewerColumnsAndFitsAgain() throws Exception {
    try (Site site = new Site(folder, "4s", JOB);
        Admin admin = site.kafka().admin();
        var producer = Impressions.producer(Map.of())) {
      site.createInput(1, "LogAppendTime");
      String table = site.input() + "_campaigns";
      var settings = Map.of("cleanup.policy", "compact", "message.timestamp.type", "LogAppendTime");
      admin.createTopics(List.of(new NewTopic(table, 1, (short) 1).configs(settings))).all().get();
      site.limitHeap("256m");
      ChildProcess node = site.startNodeOn(FreePorts.free());
      site.awaitWindows(all -> all.stream().anyMatch(its -> its.query().equals("report")));
      for (int row = 0; row < ROWS; row++) {
        String value = "{\"owner\":\"o\",\"notes\":\"%d%s\"}".formatted(row, "n".repeat(4000));
        var unused = producer.send(new ProducerRecord<>(table, "c" + row, value));
      }
      await().atMost(Site.PATIENCE).until(() -> node.output().contains("has outgrown"));
      site.awaitWindowsPast(System.currentTimeMillis() + Site.WINDOW_MS);
      producer.send(new ProducerRecord<>(site.input(), "{\"campaign\":\"c1\"}")).get();

      String narrow = site.jobText().replace(NOTES, "").replace("COUNT(notes)", "COUNT(*)");
      Site.succeed(site.start("apply", "--force", "--job", site.write("narrow.yaml", narrow)));
      long changeMs = historyOf(site).latest().firstWindowMs();
      long laterMs = changeMs + 10 * Site.WINDOW_MS;

      assertThat(
              site.awaitWindows(
                  all ->
                      !node.isAlive() || all.stream().anyMatch(its -> its.windowStart() > laterMs)))
          .anyMatch(its -> its.query().equals("report") && its.windowStart() >= changeMs);
    }
  }

  @Test
  void aReadEndsWhenItsTopicIsDeleted() throws Exception {
    try (Site site = new Site(folder);
        Admin admin = site.kafka().admin()) {
      site.createInput(1, "LogAppendTime");
      ChildProcess node = site.startNodeOn(FreePorts.free());
      site.awaitWindows(all -> !all.isEmpty());
      node.kill();
      JobHistory history = historyOf(site);
      var version = history.latest();
      long fromMs = version.firstWindowMs();
      var hour =
          new Range(
              0, fromMs, fromMs + 3_600_000, Site.WINDOW_MS, any -> PartitionWindowOffsets.UNKNOWN);
      LogClock clock = InputSourceFactory.clock(site.kafka(), admin, history.job(version), false);
      var ticking = new WorkerThread("clock", clock, new CompletableFuture<>());
      clock.awaitTimeToWaitBy();
      var context = InputSourceContext.ofCommand(site.kafka(), admin, history, version, clock);
      try (InputSource source = SourcesInput.open(context, Sources.ALL);
          var scanner = new RangeScanner(source, history.job(version), 5000)) {
        scanner.begin(RangeScan.of(List.of(hour)), range -> (windowMs, batch) -> {});
        scanner.step();

        admin.deleteTopics(List.of(site.input())).all().get();
        Throwable thrown = catchThrowable(() -> finish(scanner));

        assertThat(thrown instanceof TimeoutException).as("%s", thrown).isFalse();
      } finally {
        ticking.abandon();
      }
    }
  }

  /** A commit's marker takes an offset, so decisions at adjacent ones were committed together. */
  @Test
  void manyLanesOfShortWindowsShareTransactionsAndMissNoWindow() throws Exception {
    String prefix = "lane" + System.nanoTime() + "-";
    var sources =
        new StringBuilder(
            "sources:\n  ads: {topic: impressions, fields: {t: {type: timestamp}}}\n");
    var queries =
        new StringBuilder(
            """
            queries:
              timed:
                sql: SELECT COUNT(*) AS n FROM ads GROUP BY TUMBLE(t, INTERVAL '1' SECOND)
            """);
    for (int i = 0; i < LANES; i++) {
      sources.append("  s%d: {topic: %s%d, fields: {g: {type: text}}}\n".formatted(i, prefix, i));
      queries.append(
          "  low%d: {priority: low, sql: \"SELECT COUNT(*) AS n FROM s%<d GROUP BY TUMBLE(INTERVAL '1' SECOND)\"}\n"
              .formatted(i));
    }
    try (Site site = new Site(folder, "2s", sources.append(queries).toString());
        Admin admin = site.kafka().admin();
        var reader = new TopicReader(site.kafka())) {
      site.createInput(1, "LogAppendTime");
      var stamped = Map.of("message.timestamp.type", "LogAppendTime");
      var topics =
          IntStream.range(0, LANES)
              .mapToObj(i -> new NewTopic(prefix + i, 1, (short) 1).configs(stamped));
      admin.createTopics(topics.toList()).all().get();
      site.startNode("--roles", "reader,merger");
      site.awaitWindows(
          all -> all.stream().filter(its -> its.query().startsWith("low")).count() >= 20L * LANES);

      NavigableMap<Long, UniqueDecision> byOffset = new TreeMap<>();
      reader.readAll(
          site.topics().decisions(),
          RecordSink.of(
                  its ->
                      byOffset.put(its.offset(), UniqueDecision.parse(its.value()).orElseThrow()))
              .unless(its -> !Arrays.equals(its.key(), TopicNames.uniqueKey())));
      assertThat(byOffset.keySet()).anyMatch(offset -> byOffset.containsKey(offset + 1));
      Map<Optional<Lane>, Long> endsMs = new HashMap<>();
      for (UniqueDecision next : byOffset.values()) {
        assertThat(next.windowMs()).isEqualTo(endsMs.getOrDefault(next.lane(), next.windowMs()));
        endsMs.put(next.lane(), next.endMs());
      }
    }
  }

  private static void finish(RangeScanner scanner) {
    while (!scanner.isDone()) {
      scanner.step();
    }
  }

  private static JobHistory historyOf(Site site) {
    return JobHistory.read(site.kafka(), site.topics()).orElseThrow();
  }
}
