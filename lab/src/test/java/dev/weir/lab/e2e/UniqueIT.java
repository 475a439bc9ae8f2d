package dev.weir.lab.e2e;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import dev.weir.cli.local.ChildProcess;
import dev.weir.cli.local.FreePorts;
import dev.weir.cli.watch.RawResultRecord;
import dev.weir.engine.job.JobHistory;
import dev.weir.lab.e2e.Beacons.Beacon;
import java.net.URI;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.UUID;
import java.util.stream.LongStream;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/**
 * Queries of low priority, and those that drop copies, against a truth that is worked out from
 * acknowledgements.
 */
class UniqueIT {
  private static final long WITHIN_MS = 3000;

  /** No event comes within this time of another. */
  private static final long NO_COPIES = -1;

  private static final String OVERDUE = "Queries of low priority are overdue";

  private static final String FIELDS =
      """
      topic: impressions
      shards: 2
      tolerance: 5%
      fields:
        event_id: {type: text}
        campaign_id: {type: text}
        cost_micros: {type: integer, min: 0, max: 10000}
      queries:
      """;
  private static final String SQL =
      """
          deadline: 2s
          sql: >
            SELECT campaign_id, SUM(cost_micros) AS spend, MAX(cost_micros) AS dearest
            FROM impressions GROUP BY TUMBLE(INTERVAL '2' SECOND), campaign_id
      """;
  private static final String PACING = "  pacing:\n" + SQL;
  private static final String BILLING =
      "  billing:\n    unique: {field: event_id, within: 3s}\n" + SQL;

  @TempDir private Path folder;

  @Test
  void oneJobPacesOnEveryEventAndBillsEachOnceThroughTheDeathOfItsNode() throws Exception {
    try (Site site = new Site(folder, "30s", FIELDS + BILLING + PACING);
        Beacons beacons = new Beacons(site.input(), 3)) {
      site.createInput(3, "LogAppendTime");
      sendFor(beacons, 2 * Site.WINDOW_MS); // Their copies come into the job's first window.
      ChildProcess first = site.startNode("--roles=reader,merger");
      sendUntilBilled(site, beacons, System.currentTimeMillis() + 2 * Site.WINDOW_MS);
      first.kill();
      int port = FreePorts.free();
      site.startNodeOn(port);
      sendUntilBilled(site, beacons, System.currentTimeMillis() + Site.WINDOW_MS);
      long fromMs = history(site).first().firstWindowMs();
      long toMs = awaitBilledPast(site, System.currentTimeMillis());

      List<Beacon> firsts = beacons.firsts(WITHIN_MS);
      assertThat(firsts.size())
          .as("some are copies, and some come too late to be")
          .isLessThan(beacons.all().size())
          .isGreaterThan(beacons.firsts(Long.MAX_VALUE).size());
      assertWindowsAreTrue(site, beacons, WITHIN_MS, fromMs, toMs);
      Map<String, Long> billed = Beacons.spend(Beacons.between(firsts, fromMs, toMs));
      Map<String, Long> paced = Beacons.spend(Beacons.between(beacons.all(), fromMs, toMs));
      for (String command : List.of("bill", "recount")) {
        assertThat(bill(site, command, "billing", fromMs, toMs)).isEqualTo(billed);
        assertThat(bill(site, command, "pacing", fromMs, toMs)).isEqualTo(paced);
      }
      await()
          .atMost(Site.PATIENCE)
          .ignoreExceptions()
          .untilAsserted(() -> assertThat(exactTotals(port, fromMs, toMs)).isEqualTo(billed));
      assertReplayed(site, toMs);
      site.verify("--to", toMs);
    }
  }

  @Test
  void aJobOfNothingElseRunsOnADefaultTopicAndKeepsItsIdsAcrossAChange() throws Exception {
    try (Site site = new Site(folder, "30s", FIELDS + BILLING.replace("3s", "10m"));
        Beacons beacons = new Beacons(site.input(), 3)) {
      site.createInput(3, "CreateTime");
      site.startNode("--roles=reader,merger");
      awaitBilledPast(site, 0);
      sendUntilBilled(site, beacons, System.currentTimeMillis());
      String pacing = PACING.replace("impressions", site.input());
      String wider = site.jobText().replace("queries:\n", "queries:\n" + pacing);
      Site.succeed(site.start("apply", "--job", site.write("wider.yaml", wider)));
      sendUntilBilled(site, beacons, history(site).latest().firstWindowMs());
      long fromMs = history(site).first().firstWindowMs();
      long toMs = awaitBilledPast(site, System.currentTimeMillis() + Site.WINDOW_MS);

      // Cuts decide which copy is first, but not how many there are.
      assertThat(windows(site).stream().mapToLong(it -> it.path("events_duplicate").asLong()).sum())
          .isEqualTo(beacons.all().size() - beacons.firsts(Long.MAX_VALUE).size());
      assertThat(bill(site, "bill", "billing", fromMs, toMs))
          .isEqualTo(bill(site, "recount", "billing", fromMs, toMs))
          .hasSize(5);
      assertReplayed(site, toMs);
      site.verify("--to", toMs);
    }
  }

  @Test
  void aPairThatNoNodeSawComeIsInDoubtInEveryAnswerThatSpansTheOutage() throws Exception {
    try (Site site = new Site(folder, "30s", FIELDS + BILLING + PACING)) {
      int port = FreePorts.free();
      long toMs = sendInAnOutage(site, port, "e", "e");
      long fromMs = history(site).first().firstWindowMs();

      assertThat(windows(site).stream().mapToLong(it -> it.path("copies_in_doubt").asLong()).sum())
          .isOne();
      JsonNode total = awaitTotal(port, fromMs, toMs);
      assertThat(total.at("/measures/spend/low").asLong()).isLessThanOrEqualTo(100);
      assertThat(total.at("/measures/spend/high").asLong()).isEqualTo(200 + 10_000);
      assertThat(total.path("reasons").toString()).contains("uncertain_cut");
      for (String command : List.of("bill", "recount")) {
        ChildProcess refused =
            site.start(
                command,
                "--namespace",
                site.topics().namespace(),
                "--query",
                "billing",
                "--from",
                fromMs,
                "--to",
                toMs);
        assertThat(refused.awaitExit(Site.PATIENCE)).isOne();
        assertThat(refused.output()).contains("1 events may be wrongly counted or wrongly dropped");
      }
      assertThat(bill(site, "bill", "pacing", fromMs, toMs)).isEqualTo(Map.of("c", 200L));
      assertReplayed(site, toMs);
      site.verify("--to", toMs);
    }
  }

  @Test
  void anOutageThatCannotHavePartedACopyFromItsOriginalLeavesTheBillExact() throws Exception {
    try (Site site = new Site(folder, "30s", FIELDS + BILLING.replace("3s", "10m") + PACING)) {
      int port = FreePorts.free();
      long toMs = sendInAnOutage(site, port, "e", "e", "f");
      long fromMs = history(site).first().firstWindowMs();

      assertThat(windows(site)).anyMatch(window -> window.has("as_cut"));
      awaitTotal(port, fromMs, toMs);
      assertThat(exactTotals(port, fromMs, toMs)).isEqualTo(Map.of("c", 200L));
      for (String command : List.of("bill", "recount")) {
        assertThat(bill(site, command, "billing", fromMs, toMs)).isEqualTo(Map.of("c", 200L));
      }
    }
  }

  /** The first has a stamp that is an hour old. Gives a sound boundary after the outage. */
  private static long sendInAnOutage(Site site, int port, String... ids) throws Exception {
    site.createInput(1, "CreateTime");
    ChildProcess first = site.startNode("--roles=reader,merger");
    awaitBilledPast(site, 0);
    first.kill();
    long sentMs = System.currentTimeMillis() + WITHIN_MS + 3 * Site.WINDOW_MS;
    await().atMost(Site.PATIENCE).until(() -> System.currentTimeMillis() > sentMs);
    try (var producer = Impressions.producer(Map.of())) {
      long stampMs = sentMs - 3_600_000;
      for (String id : ids) {
        String event =
            "{\"event_id\":\"%s\",\"campaign_id\":\"c\",\"cost_micros\":100}".formatted(id);
        producer.send(new ProducerRecord<>(site.input(), 0, stampMs, null, event)).get();
        stampMs = sentMs;
      }
    }
    site.startNodeOn(port);
    site.awaitWindowsPast(System.currentTimeMillis());
    return awaitBilledPast(site, System.currentTimeMillis());
  }

  /** The one campaign's, once the gateway has every window. */
  private static JsonNode awaitTotal(int port, long fromMs, long toMs) {
    return await()
        .atMost(Site.PATIENCE)
        .ignoreExceptions()
        .until(
            () -> totals(port, fromMs, toMs),
            all ->
                all.at("/rows/0/measures/spend/high").isNumber() && all.path("to").asLong() == toMs)
        .at("/rows/0");
  }

  @Test
  void windowsWhoseEarlierIdsAreGoneSaySoAndLaterOnesAreExact() throws Exception {
    long withinMs = 10_000;
    try (Site site = new Site(folder, "30s", FIELDS + BILLING.replace("3s", "10s") + PACING);
        Beacons beacons = new Beacons(site.input(), 2)) {
      site.createInput(2, "LogAppendTime");
      ChildProcess first = site.startNode("--roles=reader,merger");
      sendUntilBilled(site, beacons, System.currentTimeMillis());
      first.kill();
      site.expire(site.input());
      beacons.send(100); // The windows after these are whole.
      long goneMs = System.currentTimeMillis();
      long afterMs = (goneMs / Site.WINDOW_MS + 1) * Site.WINDOW_MS;
      long wholeMs = afterMs + withinMs;
      sendFor(beacons, wholeMs + Site.WINDOW_MS - goneMs);
      site.startNode("--roles=reader,merger");
      long toMs = awaitBilledPast(site, System.currentTimeMillis());

      assertThat(records(site, afterMs, afterMs + Site.WINDOW_MS))
          .anyMatch(RawResultRecord::isRow)
          .allMatch(record -> record.reasons().contains("missing_input"))
          .filteredOn(RawResultRecord::isRow)
          .allMatch(row -> row.json().at("/measures/spend/high").isNull());
      MistakesIT.assertExplained(
          site.start(
              "recount", "--namespace", site.topics().namespace(), "--from", afterMs, "--to", toMs),
          "copies");
      assertWindowsAreTrue(site, beacons, withinMs, wholeMs, toMs);
      assertThat(bill(site, "recount", "billing", wholeMs, toMs))
          .isEqualTo(Beacons.spend(Beacons.between(beacons.firsts(withinMs), wholeMs, toMs)));
    }
  }

  @Test
  void queriesOfLowPriorityCountEveryEventThroughADeathAndAChangeOfPriority() throws Exception {
    String low = "    priority: low\n";
    String byEvent = "  by_event:\n" + low + SQL.replace("campaign_id", "event_id");
    String job = FIELDS + byEvent + "  billing:\n" + low + SQL + PACING;
    try (Site site = new Site(folder, "30s", job);
        Beacons beacons = new Beacons(site.input(), 3)) {
      site.createInput(3, "LogAppendTime");
      ChildProcess first = site.startNode("--roles=reader,merger");
      sendUntilBilled(site, beacons, System.currentTimeMillis());
      first.kill();
      int port = FreePorts.free();
      site.startNodeOn(port);
      sendUntilBilled(site, beacons, System.currentTimeMillis());
      String raised = site.jobText().replace("billing:\n" + low, "billing:\n");
      Site.succeed(site.start("apply", "--job", site.write("raised.yaml", raised)));
      long changeMs = history(site).latest().firstWindowMs();
      sendUntilBilled(site, beacons, changeMs);
      long fromMs = history(site).first().firstWindowMs();
      long toMs = changeMs + Site.WINDOW_MS;

      Map<String, Long> all = Beacons.spend(Beacons.between(beacons.all(), fromMs, toMs));
      await()
          .atMost(Site.PATIENCE)
          .ignoreExceptions()
          .untilAsserted(() -> assertThat(exactTotals(port, fromMs, toMs)).isEqualTo(all));
      assertWindowsAreTrue(site, beacons, NO_COPIES, fromMs, changeMs);
      assertThat(bill(site, "bill", "billing", fromMs, toMs)).isEqualTo(all);
      assertReplayed(site, changeMs);
      site.verify("--to", changeMs);
    }
  }

  @Test
  void statusNamesAQueryOfLowPriorityThatHasStoppedWhileOthersGoOn() throws Exception {
    Map<String, Object> transactional =
        Map.of("transactional.id", "held-" + UUID.randomUUID(), "transaction.timeout.ms", 600_000);
    try (Site site = new Site(folder, "30s", FIELDS + BILLING + PACING.replace("2s", "20s"));
        var producer = Impressions.producer(transactional)) {
      site.createInput(1, "LogAppendTime");
      site.startNode("--roles=reader,merger");
      awaitBilledPast(site, 0);
      producer.initTransactions();
      producer.beginTransaction();
      producer.send(new ProducerRecord<>(site.input(), "{}")).get();

      await()
          .atMost(Site.PATIENCE)
          .pollInterval(Duration.ofSeconds(2))
          .untilAsserted(
              () ->
                  assertThat(site.status().troubles())
                      .filteredOn(trouble -> trouble.headline().equals(OVERDUE))
                      .anyMatch(trouble -> trouble.detail().contains("of billing")));
      producer.abortTransaction();
      await()
          .atMost(Site.PATIENCE)
          .pollInterval(Duration.ofSeconds(2))
          .until(() -> !site.status().problems().contains(OVERDUE));
    }
  }

  private static void assertWindowsAreTrue(
      Site site, Beacons beacons, long withinMs, long fromMs, long toMs) {
    List<Beacon> firsts = beacons.firsts(withinMs);
    List<RawResultRecord> all = records(site, fromMs, toMs);
    for (long ms = fromMs; ms < toMs; ms += Site.WINDOW_MS) {
      long startMs = ms;
      List<Beacon> counted = Beacons.between(firsts, ms, ms + Site.WINDOW_MS);
      int events = Beacons.between(beacons.all(), ms, ms + Site.WINDOW_MS).size();
      Map<String, Long> spend = new TreeMap<>();
      var own = all.stream().filter(record -> record.windowStart() == startMs).toList();
      own.stream().filter(RawResultRecord::isRow).forEach(row -> putExact(row.json(), spend));
      assertThat(spend).as("the window at %d", ms).isEqualTo(Beacons.spend(counted));
      assertThat(own)
          .filteredOn(record -> !record.isRow())
          .singleElement()
          .extracting(
              window -> window.json().path("events").asInt(),
              window -> window.json().path("events_duplicate").asInt(),
              window -> window.json().path("tombstones").asInt())
          .containsExactly(events, events - counted.size(), 0);
    }
  }

  private static void putExact(JsonNode row, Map<String, Long> spend) {
    JsonNode bound = row.at("/measures/spend");
    assertThat(bound.path("high")).isEqualTo(bound.path("low"));
    assertThat(spend.put(row.at("/group/campaign_id").asText(), bound.path("low").asLong()))
        .isNull();
  }

  private static void assertReplayed(Site site, long toMs) {
    String again = site.input() + "_again";
    site.run("replay", "--into", again, "--to", toMs);
    assertThat(texts(site, again, toMs)).isEqualTo(texts(site, site.topics().results(), toMs));
  }

  private static List<String> texts(Site site, String topic, long toMs) {
    return site.results(topic).stream()
        .filter(record -> record.windowStart() < toMs)
        .map(RawResultRecord::text)
        .sorted()
        .toList();
  }

  private static Map<String, Long> exactTotals(int port, long fromMs, long toMs) throws Exception {
    Map<String, Long> spend = new TreeMap<>();
    totals(port, fromMs, toMs).path("rows").forEach(row -> putExact(row, spend));
    return spend;
  }

  private static JsonNode totals(int port, long fromMs, long toMs) throws Exception {
    var address =
        URI.create(
            "http://127.0.0.1:%d/api/queries/billing/totals?by=campaign_id&from=%d&to=%d"
                .formatted(port, fromMs, toMs));
    try (var in = address.toURL().openStream()) {
      return new ObjectMapper().readTree(in);
    }
  }

  private static Map<String, Long> bill(
      Site site, String command, String query, long fromMs, long toMs) {
    Map<String, Long> spend = new TreeMap<>();
    BillsIT.rowsOf(site.run(command, "--query", query, "--from", fromMs, "--to", toMs))
        .map(line -> line.replace("\"", "").split(",", -1))
        .forEach(cells -> spend.put(cells[2], Long.parseLong(cells[3])));
    return spend;
  }

  private static void sendFor(Beacons beacons, long ms) {
    long untilMs = System.currentTimeMillis() + ms;
    await()
        .atMost(Site.PATIENCE)
        .pollInSameThread()
        .pollInterval(Duration.ofMillis(50))
        .until(
            () -> {
              beacons.send(20);
              return System.currentTimeMillis() > untilMs;
            });
  }

  private static void sendUntilBilled(Site site, Beacons beacons, long timeMs) {
    await()
        .atMost(Site.PATIENCE)
        .pollInSameThread()
        .pollInterval(Duration.ofMillis(1))
        .ignoreExceptions()
        .until(
            () -> {
              sendFor(beacons, 1000);
              return billedToMs(site) > timeMs + Site.WINDOW_MS;
            });
  }

  /** Gives the end of a window after a time, before which every query has all its results. */
  private static long awaitBilledPast(Site site, long timeMs) {
    site.awaitWindows(any -> billedToMs(site) > timeMs + Site.WINDOW_MS);
    return billedToMs(site);
  }

  private static long billedToMs(Site site) {
    return LongStream.concat(
            LongStream.of(0),
            windows(site).stream().mapToLong(it -> it.path("window_end").asLong()))
        .max()
        .orElseThrow();
  }

  private static List<JsonNode> windows(Site site) {
    return records(site, 0, Long.MAX_VALUE).stream()
        .filter(record -> !record.isRow())
        .map(RawResultRecord::json)
        .toList();
  }

  private static List<RawResultRecord> records(Site site, long fromMs, long toMs) {
    return site.results(site.topics().results()).stream()
        .filter(record -> record.query().equals("billing"))
        .filter(record -> fromMs <= record.windowStart() && record.windowStart() < toMs)
        .toList();
  }

  private static JobHistory history(Site site) {
    return JobHistory.read(site.kafka(), site.topics()).orElseThrow();
  }
}
