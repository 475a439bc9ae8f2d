package dev.weir.lab.e2e;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.weir.cli.local.ChildProcess;
import dev.weir.cli.watch.WindowSummary;
import dev.weir.engine.job.JobHistory;
import dev.weir.engine.job.JobManifest;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A late event comes once a part of the job has been retired. */
class LateEventsAfterChangesIT {
  private static final String JOB =
      """
      lateness: 2s
      earliness: 2s
      sources:
        sold:
          topic: impressions
          fields: {made: {type: timestamp}}
        other:
          topic: %s
          fields: {shop: {type: text}}
      queries:
        sales:
          deadline: 2s
          sql: SELECT COUNT(*) AS n FROM sold GROUP BY TUMBLE(made, INTERVAL '10' SECOND)
        visits:
          deadline: 2s
          sql: SELECT shop, COUNT(*) AS n FROM other GROUP BY TUMBLE(INTERVAL '10' SECOND), shop
      """;

  private final String other = "other" + System.nanoTime();
  private Site site;
  private ChildProcess node;
  private long windowMs;

  @BeforeEach
  void open(@TempDir Path folder) throws Exception {
    site = new Site(folder, "30s", JOB.formatted(other));
    site.createInput(1, "LogAppendTime");
    try (Admin admin = site.kafka().admin()) {
      var stamped = Map.of("message.timestamp.type", "LogAppendTime");
      admin.createTopics(List.of(new NewTopic(other, 1, (short) 1).configs(stamped))).all().get();
    }
    node = site.startNode("--roles", "reader,merger");
    windowMs =
        site
            .awaitWindows(all -> all.stream().anyMatch(LateEventsAfterChangesIT::isWholeSales))
            .stream()
            .filter(LateEventsAfterChangesIT::isWholeSales)
            .findFirst()
            .orElseThrow()
            .windowStart();
  }

  private static boolean isWholeSales(WindowSummary window) {
    return window.query().equals("sales") && window.reasons().isEmpty();
  }

  @AfterEach
  void close() {
    site.close();
  }

  @Test
  void aBillFindsItThoughAnotherSourceIsDeleted() throws Exception {
    node.stop(Site.PATIENCE);
    sendALateEvent();
    try (Admin admin = site.kafka().admin()) {
      admin.deleteTopics(List.of(other)).all().get();
      await().atMost(Site.PATIENCE).until(() -> !admin.listTopics().names().get().contains(other));
    }

    assertThat(bill()).contains("1 events are left out");
  }

  @Test
  void nodesCountItForAQueryThatWasRenamed() throws Exception {
    Path renamed = site.write("renamed.yaml", site.jobText().replace("sales:", "orders:"));
    Site.succeed(site.start("apply", "--job", renamed));
    await()
        .atMost(Site.PATIENCE)
        .until(
            () ->
                JobHistory.read(site.kafka(), site.topics()).orElseThrow().unfinished().size()
                    == 1);
    site.awaitWindowsPast(System.currentTimeMillis() + 2 * Site.WINDOW_MS);
    sendALateEvent();
    site.awaitWindowsPast(System.currentTimeMillis() + 2 * Site.WINDOW_MS);
    site.expire(site.input());

    assertThat(bill()).contains("--accept late_input");
  }

  @Test
  void aBillFindsItIfItIsWrittenAsALaterVersionExpects() throws Exception {
    String listed =
        site.jobText()
            .replace(
                "fields: {made: {type: timestamp}}",
                "each: sales[]\n    max_items: 9\n    fields: {made: {type: timestamp, path: 'sales[].made'}}");
    apply(listed);

    send("{\"sales\":[{\"made\":%d},{\"made\":%<d}]}".formatted(windowMs));

    assertThat(bill()).contains("There is no bill", "2 events are left out");
  }

  @Test
  void orIfOnlyALaterVersionAllowsItsValue() throws Exception {
    String priced =
        site.jobText()
            .replace("{made: {", "{price: {type: integer, min: 0, max: MOST}, made: {")
            .replace("COUNT(*) AS n FROM sold", "SUM(price) AS n FROM sold");
    String text = priced.replace("MOST", "10");
    Site.succeed(site.start("apply", "--force", "--job", site.write("priced.yaml", text)));
    awaitAWindowOfTheLatestVersion();
    apply(priced.replace("MOST", "100"));
    node.stop(Site.PATIENCE);

    send("{\"made\":%d,\"price\":50}".formatted(windowMs));
    send("{\"made\":%d,\"price\":50}".formatted(windowMs - Site.WINDOW_MS));
    send("{\"price\":50}");

    assertThat(bill()).contains("There is no bill", " 1 events are left out");
  }

  @Test
  void orIfItsTimeIsWhereALaterVersionLooksForIt() throws Exception {
    String moved = site.jobText().replace("{type: timestamp}", "{type: timestamp, path: sold}");
    Site.succeed(site.start("apply", "--force", "--job", site.write("moved.yaml", moved)));
    site.awaitWindowsPast(
        JobManifest.read(site.kafka(), site.topics()).orElseThrow().firstWindowMs());
    send("{\"sold\":%d}".formatted(windowMs));
    site.awaitWindowsPast(System.currentTimeMillis() + 2 * Site.WINDOW_MS);
    node.stop(Site.PATIENCE);

    send("{\"sold\":%d}".formatted(windowMs));

    assertThat(bill()).contains("There is no bill", " 2 events are left out");
  }

  @Test
  void orInARecordThatOnlyALaterLimitOnItemsAllows() throws Exception {
    sendALongLateRecordAfterRaisingTheLimit("sales:");

    assertThat(bill()).contains("There is no bill", "5 events are left out");
  }

  @Test
  void evenIfTheVersionWithThatLimitLacksTheQuery() throws Exception {
    sendALongLateRecordAfterRaisingTheLimit("orders:");

    assertThat(bill()).contains("There is no bill");
  }

  @Test
  void orIfSuchAVersionIsTheFirstToTakeSeveralLines() throws Exception {
    String made = "fields: {made: {type: timestamp}}";
    apply(
        site.jobText()
            .replace("sales:", "orders:")
            .replace(made, "each: line\n    max_items: 9\n    " + made));
    node.stop(Site.PATIENCE);

    send("{\"made\":%d}\n".formatted(windowMs).repeat(5));

    assertThat(bill()).contains("There is no bill");
  }

  private void sendALongLateRecordAfterRaisingTheLimit(String laterQuery) throws Exception {
    String made = "fields: {made: {type: timestamp}}";
    apply(site.jobText().replace(made, "each: line\n    max_items: 2\n    " + made));
    awaitAWindowOfTheLatestVersion();
    apply(
        site.jobText()
            .replace("sales:", laterQuery)
            .replace(made, "each: line\n    max_items: 9\n    " + made));
    node.stop(Site.PATIENCE);

    send("{\"made\":%d}\n".formatted(windowMs).repeat(5));
  }

  @Test
  void aBillIsRefusedIfALaterFormHasNoSuchQueryUntilThatIsAccepted() throws Exception {
    apply(
        site.jobText()
            .replace("sales:", "orders:")
            .replace(
                "fields: {made: {type: timestamp}}",
                "each: sales[]\n    max_items: 9\n    fields: {made: {type: timestamp, path: 'sales[].made'}}"));

    assertThat(bill()).contains("There is no bill", "in another form", "--late-input");
    site.run("accept", "--late-input");
    assertThat(bill()).doesNotContain("There is no bill");
  }

  private void awaitAWindowOfTheLatestVersion() {
    long firstMs = JobManifest.read(site.kafka(), site.topics()).orElseThrow().firstWindowMs();
    windowMs = (firstMs / Site.WINDOW_MS + 2) * Site.WINDOW_MS;
    site.awaitWindowsPast(windowMs + 2 * Site.WINDOW_MS);
  }

  private void apply(String text) throws Exception {
    Site.succeed(site.start("apply", "--job", site.write("changed.yaml", text)));
    site.awaitWindowsPast(
        JobManifest.read(site.kafka(), site.topics()).orElseThrow().firstWindowMs());
  }

  private void sendALateEvent() throws Exception {
    send("{\"made\":" + windowMs + "}");
  }

  private void send(String value) throws Exception {
    try (var producer = Impressions.producer(Map.of())) {
      producer.send(new ProducerRecord<>(site.input(), value)).get();
    }
  }

  private String bill() {
    ChildProcess bill =
        site.start(
            "bill",
            "--namespace",
            site.topics().namespace(),
            "--query",
            "sales",
            "--from",
            windowMs,
            "--to",
            windowMs + 1);
    bill.awaitExit(Site.PATIENCE);
    return bill.output();
  }
}
