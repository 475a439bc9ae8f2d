package dev.weir.lab.e2e;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import dev.weir.cli.local.ChildProcess;
import dev.weir.cli.watch.RawResultRecord;
import dev.weir.engine.job.JobManifest;
import dev.weir.lab.faults.rig.Wait;
import dev.weir.query.JobFile;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.RecordsToDelete;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.TopicPartition;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Windows by arrival whose cuts were not the log's end at their boundaries. */
class UncertainCutsIT {
  private static final String EVENT =
      "{\"region\":\"eu\",\"cost_micros\":1,\"type\":\"impression\",\"campaign_id\":\"c\"}";

  @TempDir private Path folder;

  @Test
  void eventsBehindAnotherProducersTransactionAreNoExactZero() throws Exception {
    try (Site site = new Site(folder, "30s")) {
      long fromMs = start(site).firstMs;
      long heldMs = holdEventsBack(site);
      long toMs = nextBoundaryMs();
      site.awaitWindowsPast(toMs);

      assertHasRoomFor(100, site, heldMs - Site.WINDOW_MS);
      assertThat(refusal(site, fromMs, heldMs)).contains("--accept uncertain_cut");
      site.run("recount", "--from", fromMs, "--to", heldMs, "--accept", "uncertain_cut");
      var bill =
          site.start(
              "bill", "--namespace", site.topics().namespace(), "--from", fromMs, "--to", heldMs);
      assertThat(bill.awaitExit(Site.PATIENCE)).isOne();
      assertThat(bill.output()).contains("--accept uncertain_cut");
      assertThat(BillsIT.recountAndBill(site, "--from", fromMs, "--to", toMs))
          .contains("\"eu\",100,100,");
      site.verify();
    }
  }

  @Test
  void aBillOfFormat3IsRefusedAtAnUncertainCut() throws Exception {
    try (Site site = new Site(folder, "30s")) {
      long fromMs = missACutInFormat3(site);
      long toMs = fromMs + Site.WINDOW_MS;

      var bill =
          site.start(
              "bill", "--namespace", site.topics().namespace(), "--from", fromMs, "--to", toMs);
      assertThat(bill.awaitExit(Site.PATIENCE)).as(bill::output).isOne();
      assertThat(bill.output()).contains("--accept uncertain_cut");
    }
  }

  @Test
  void aResultOfFormat3IsFlaggedAtAnUncertainCut() throws Exception {
    try (Site site = new Site(folder, "30s")) {
      long stampedMs = missACutInFormat3(site);
      long arrivedMs = stampedMs + Site.WINDOW_MS;
      site.awaitWindowsPast(arrivedMs + Site.WINDOW_MS);

      assertHasRoomFor(100, site, arrivedMs);
      assertThat(recordsOf(site, stampedMs))
          .allSatisfy(record -> assertThat(record.reasons()).contains("uncertain_cut"))
          .filteredOn(RawResultRecord::isRow)
          .map(row -> row.json().at("/measures/impressions/low").asLong())
          .containsOnly(0L);
    }
  }

  /** Gives the start of a published window whose end is in doubt. */
  private long missACutInFormat3(Site site) throws Exception {
    try (var producer = Impressions.producer(Map.of());
        var writer = site.kafka().producer(Map.of())) {
      start(site).node.kill();
      JobManifest first = JobManifest.read(site.kafka(), site.topics()).orElseThrow();
      long fromMs = nextBoundaryMs() + Site.WINDOW_MS;
      JobManifest older = first.next(first.jobFile(), fromMs, 3, true);
      writer.send(older.toRecord(older.job())).get();
      long toMs = fromMs + Site.WINDOW_MS;
      Wait.untilTime(toMs + 1000);
      send(producer, site, 100, fromMs);
      site.startNode();
      site.awaitWindowsPast(toMs);
      return fromMs;
    }
  }

  @Test
  void norAreTheyInEventTime() throws Exception {
    String byRecordTime =
        JobFile.defaultText().replace("TUMBLE(", "TUMBLE(record_time, ") + "\nlateness: 2s\n";
    try (Site site = new Site(folder, "30s", byRecordTime)) {
      start(site);

      assertHasRoomFor(100, site, holdEventsBack(site) - Site.WINDOW_MS);
    }
  }

  @Test
  void oldStampsDuringAStopGiveNoExactZeroAndABillOverTheWholeStopIsExact() throws Exception {
    try (Site site = new Site(folder, "30s");
        var producer = Impressions.producer(Map.of())) {
      Started started = start(site);
      started.node.kill();
      long sentMs = nextBoundaryMs() + Site.WINDOW_MS;
      Wait.untilTime(sentMs);
      send(producer, site, 100, sentMs - 60_000);
      long afterMs = nextBoundaryMs();
      Wait.untilTime(afterMs + Site.WINDOW_MS);
      site.startNode();
      long toMs = awaitSoundBoundaryAfter(site, afterMs);

      assertHasRoomFor(100, site, sentMs);
      assertThat(refusal(site, sentMs, afterMs)).contains("--accept uncertain_cut");
      assertThat(site.run("recount", "--from", started.firstMs, "--to", toMs))
          .contains("\"eu\",100,100,");
      site.verify();
    }
  }

  @Test
  void oldStampsDoNotHideWhatWasDeletedDuringAStop() throws Exception {
    try (Site site = new Site(folder, "30s");
        var producer = Impressions.producer(Map.of());
        Admin admin = site.kafka().admin()) {
      start(site).node.kill();
      long stoppedMs = nextBoundaryMs();
      long lostMs = stoppedMs + 3 * Site.WINDOW_MS;
      Wait.untilTime(lostMs);
      send(producer, site, 100, lostMs);
      var input = new TopicPartition(site.input(), 0);
      admin.deleteRecords(Map.of(input, RecordsToDelete.beforeOffset(-1))).all().get();
      for (long stampMs = stoppedMs; stampMs < lostMs; stampMs += Site.WINDOW_MS) {
        send(producer, site, 10, stampMs);
      }
      Wait.untilTime(nextBoundaryMs() + Site.WINDOW_MS);
      site.startNode();
      site.awaitWindowsPast(lostMs);

      assertHasRoomFor(100, site, lostMs);
      refusal(site, lostMs, lostMs + Site.WINDOW_MS);
    }
  }

  @Test
  void neitherAJobsFirstStartNorAStopWithoutInputLeavesDoubt() throws Exception {
    try (Site site = new Site(folder, "30s");
        var producer = Impressions.producer(Map.of())) {
      site.createInput(1, "CreateTime");
      long firstMs = nextBoundaryMs() - 5 * Site.WINDOW_MS;
      send(producer, site, 10, firstMs);
      send(producer, site, 10, firstMs + Site.WINDOW_MS);
      ChildProcess node = site.startNode("--start", firstMs);
      site.awaitBacklogAndWindowsPast(System.currentTimeMillis());
      node.kill();
      long missedMs = nextBoundaryMs();
      Wait.untilTime(missedMs + Site.WINDOW_MS);
      site.startNode();

      assertThat(site.awaitWindowsPast(missedMs)).allMatch(window -> window.reasons().isEmpty());
      assertThat(site.run("recount", "--from", firstMs + Site.WINDOW_MS, "--to", missedMs))
          .contains("\"eu\",10,10,");
    }
  }

  @Test
  @ExpectedToFail(
      value = "Known issue: J-31, timestamps from before a job's first start are believed",
      withExceptions = AssertionError.class)
  void oldStampsBeforeAJobsFirstStartGiveNoExactZero() throws Exception {
    try (Site site = new Site(folder, "30s");
        var producer = Impressions.producer(Map.of())) {
      site.createInput(1, "CreateTime");
      long sentMs = nextBoundaryMs();
      Wait.untilTime(sentMs);
      send(producer, site, 100, sentMs - 60_000);
      Wait.untilTime(nextBoundaryMs() + Site.WINDOW_MS);
      site.startNode("--start", sentMs);
      site.awaitBacklogAndWindowsPast(sentMs);

      assertHasRoomFor(100, site, sentMs);
    }
  }

  /** A node on an empty input, and a boundary that it has cut. */
  private record Started(ChildProcess node, long firstMs) {}

  private static Started start(Site site) throws Exception {
    site.createInput(1, "CreateTime");
    ChildProcess node = site.startNode();
    return new Started(node, site.awaitWindows(windows -> !windows.isEmpty()).get(0).windowStart());
  }

  /** Writes 100 events behind an open transaction, and gives a boundary at which it held them. */
  private static long holdEventsBack(Site site) {
    try (var plain = Impressions.producer(Map.of());
        var transactional = Impressions.producer(Map.of("transactional.id", site.input()))) {
      transactional.initTransactions();
      transactional.beginTransaction();
      send(transactional, site, 1, System.currentTimeMillis());
      send(plain, site, 100, System.currentTimeMillis());
      long heldMs = nextBoundaryMs() + Site.WINDOW_MS;
      site.awaitWindowsPast(heldMs);
      transactional.abortTransaction();
      site.awaitWindowsPast(System.currentTimeMillis());
      return heldMs;
    }
  }

  private static long awaitSoundBoundaryAfter(Site site, long timeMs) {
    for (long atMs = timeMs; ; atMs += Site.WINDOW_MS) {
      site.awaitWindowsPast(atMs);
      if (recordsOf(site, atMs).stream().allMatch(record -> record.reasons().isEmpty())) {
        return atMs;
      }
      assertThat(atMs).isLessThan(timeMs + Site.PATIENCE.toMillis());
    }
  }

  private static void assertHasRoomFor(long events, Site site, long windowMs) {
    assertThat(recordsOf(site, windowMs))
        .isNotEmpty()
        .allSatisfy(
            record -> {
              JsonNode bounds = record.json().get(record.isRow() ? "measures" : "unlisted");
              assertThat(bounds.at("/impressions/high").asLong(Long.MAX_VALUE))
                  .isGreaterThanOrEqualTo(events);
              assertThat(record.reasons()).contains("uncertain_cut");
            });
  }

  private static List<RawResultRecord> recordsOf(Site site, long windowMs) {
    return site.results(site.topics().results()).stream()
        .filter(record -> record.json().get("window_start").asLong() == windowMs)
        .toList();
  }

  private static String refusal(Site site, long fromMs, long toMs) {
    String namespace = JobFile.parse(site.jobText()).namespace();
    var bill = site.start("recount", "--namespace", namespace, "--from", fromMs, "--to", toMs);
    assertThat(bill.awaitExit(Site.PATIENCE)).as(bill::output).isOne();
    return bill.output();
  }

  private static long nextBoundaryMs() {
    return (System.currentTimeMillis() / Site.WINDOW_MS + 1) * Site.WINDOW_MS;
  }

  private static void send(
      KafkaProducer<String, String> producer, Site site, int events, long stampMs) {
    for (int event = 0; event < events; event++) {
      var unused = producer.send(new ProducerRecord<>(site.input(), 0, stampMs, null, EVENT));
    }
    producer.flush();
  }
}
