package dev.weir.lab.e2e;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.weir.cli.local.ChildProcess;
import dev.weir.cli.watch.WindowSummary;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class FirstWindowIT {

  @TempDir private Path folder;

  @Test
  void aNewJobMissesNoEventAndOwesNothingForTheTimeBeforeItsInputExisted() throws Exception {
    try (Site site = new Site(folder);
        var producer = Impressions.producer(Map.of())) {
      ChildProcess node = site.startNode();
      await().atMost(Site.PATIENCE).until(() -> node.output().contains("Waiting for the input"));
      long waitingMs = System.currentTimeMillis();
      await()
          .atMost(Site.PATIENCE)
          .until(() -> System.currentTimeMillis() > waitingMs + Site.WINDOW_MS);

      node.signal("STOP"); // So that the first events are in the log before the job begins.
      site.createInput(2, "LogAppendTime");
      Impressions sent = new Impressions(site.input());
      sent.send(producer, 200, 2);
      long sentMs = System.currentTimeMillis();
      await()
          .atMost(Site.PATIENCE)
          .until(() -> System.currentTimeMillis() > sentMs + Site.WINDOW_MS);
      node.signal("CONT");
      List<WindowSummary> windows = site.awaitBacklogAndWindowsPast(sentMs);

      assertThat(windows).allMatch(window -> window.windowStart() > waitingMs);
      assertThat(Impressions.total(site.results(site.topics().results()), "spend"))
          .isEqualTo(sent.spend());
    }
  }

  @Test
  void fromTheEarliestEventAJobOwesTheWindowsThatWereStillOpenWhenItCame() throws Exception {
    String job =
        """
        topic: impressions
        lateness: 10s
        earliness: 1s
        fields: {sold: {type: timestamp}}
        queries:
          timed:
            deadline: 2s
            sql: SELECT COUNT(*) AS sales FROM impressions GROUP BY TUMBLE(sold, INTERVAL '1' SECOND)
        """;
    try (Site site = new Site(folder, "2s", job);
        var producer = Impressions.producer(Map.of())) {
      site.createInput(1, "LogAppendTime");
      producer.partitionsFor(site.input());
      long soldMs = System.currentTimeMillis() - 4000;
      producer.send(new ProducerRecord<>(site.input(), "{\"sold\":" + soldMs + "}")).get();

      site.startNode("--start", "earliest");
      site.awaitWindowsPast(soldMs);

      assertThat(Impressions.total(site.results(site.topics().results()), "sales")).isEqualTo(1);
    }
  }

  @Test
  void fromTheEarliestEventNoneIsLostInTheLeadInOfAnotherQuery() throws Exception {
    String job =
        """
        topic: impressions
        fields: {price: {type: integer}}
        queries:
          plain:
            sql: SELECT COUNT(*) AS sales FROM impressions GROUP BY TUMBLE(INTERVAL '2' SECOND)
          sliding:
            sql: SELECT COUNT(*) AS recent FROM impressions GROUP BY HOP(INTERVAL '2' SECOND, INTERVAL '8' SECOND)
        """;
    try (Site site =
            new Site(folder, "30s", job.replace("    sql:", "    deadline: 30s\n    sql:"));
        Admin admin = site.kafka().admin();
        var producer = Impressions.producer(Map.of())) {
      var forEver = Map.of("message.timestamp.type", "CreateTime", "retention.ms", "-1");
      admin
          .createTopics(List.of(new NewTopic(site.input(), 1, (short) 1).configs(forEver)))
          .all()
          .get();
      long oldMs = System.currentTimeMillis() - Duration.ofDays(40).toMillis();
      for (int i = 0; i < 10; i++) {
        long stampMs = i < 2 ? oldMs : System.currentTimeMillis();
        producer.send(new ProducerRecord<>(site.input(), 0, stampMs, null, "{\"price\":1}")).get();
      }

      site.startNode("--exact", "--roles", "reader,merger", "--start", "earliest");
      site.awaitWindows(
          windows -> windows.stream().filter(its -> its.query().equals("plain")).count() > 1);
      // After a slow start, the oldest window comes last.
      site.awaitWindows(
          windows ->
              windows.stream()
                      .filter(its -> its.query().equals("plain"))
                      .mapToLong(its -> its.events())
                      .sum()
                  >= 10);

      assertThat(Impressions.total(site.results(site.topics().results()), "sales")).isEqualTo(10);
    }
  }

  @Test
  void aHistoryThatIsTooOldToBelieveIsRefusedAndNotPutInOneWindow() throws Exception {
    try (Site site = new Site(folder);
        Admin admin = site.kafka().admin();
        var producer = Impressions.producer(Map.of())) {
      var forEver = Map.of("message.timestamp.type", "CreateTime", "retention.ms", "-1");
      admin
          .createTopics(List.of(new NewTopic(site.input(), 2, (short) 1).configs(forEver)))
          .all()
          .get();
      long nowMs = System.currentTimeMillis();
      long oldMs = nowMs - Duration.ofDays(40).toMillis();
      producer.send(new ProducerRecord<>(site.input(), 0, nowMs, null, "{}")).get();
      producer.send(new ProducerRecord<>(site.input(), 1, oldMs, null, "{}")).get();

      MistakesIT.assertExplained(
          site.startNode("--start", "earliest"), "stamped " + Instant.ofEpochMilli(oldMs));
    }
  }
}
