package dev.weir.lab.e2e;

import static org.assertj.core.api.Assertions.assertThat;

import dev.weir.cli.local.ChildProcess;
import dev.weir.cli.local.LocalKafka;
import dev.weir.cli.watch.RawResultRecord;
import dev.weir.cli.watch.WindowSummary;
import dev.weir.core.merge.MergeDecision;
import dev.weir.core.merge.PartitionWindowOffsets;
import dev.weir.core.merge.PastStratumRates;
import dev.weir.core.merge.PriorWindowEvidence;
import dev.weir.kafka.KafkaFutures;
import dev.weir.kafka.TopicNames;
import dev.weir.lab.faults.rig.Wait;
import dev.weir.query.JobFile;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.NewPartitions;
import org.apache.kafka.clients.admin.RecordsToDelete;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.TopicPartition;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Jobs on a topic whose records keep their producers' timestamps. */
class WindowsByArrivalIT {
  private static final String EVENT =
      "{\"region\":\"eu\",\"cost_micros\":1,\"type\":\"impression\",\"campaign_id\":\"c\"}";
  private static final String HOPPING =
      """
        recent:
          deadline: 30s
          sql: >
            SELECT COUNT(*) AS n FROM impressions
            GROUP BY HOP(INTERVAL '2' SECOND, INTERVAL '20' SECOND)
      """;
  private static final long WILD_MS = Duration.ofMinutes(50).toMillis();

  @TempDir private Path folder;

  @Test
  void everyCommittedEventIsInOneWindowThroughAnOutageAndANewPartition() throws Exception {
    try (Site site = new Site(folder, "10s");
        Admin admin = site.kafka().admin();
        var plain = Impressions.producer(Map.of("compression.type", "lz4"));
        var transactional = Impressions.producer(Map.of("transactional.id", site.input()))) {
      site.createInput(2, "CreateTime");
      transactional.initTransactions();
      ChildProcess node = site.startNode("--exact");
      site.awaitWindows(windows -> !windows.isEmpty());
      Impressions counted = new Impressions(site.input());

      // Windows close while a transaction is open, and what lies behind it arrives when it ends.
      transactional.beginTransaction();
      new Impressions(site.input()).send(transactional, 100, 1);
      counted.send(plain, 1000, 2);
      List<WindowSummary> during = site.awaitWindowsPast(System.currentTimeMillis());
      assertThat(during.stream().mapToLong(WindowSummary::events).sum()).isEqualTo(500);
      transactional.abortTransaction();
      transactional.beginTransaction();
      counted.send(transactional, 500, 2);
      transactional.commitTransaction();

      node.kill();
      long missedMs = JobFile.parse(site.jobText()).windowOf(System.currentTimeMillis());
      missedMs += Site.WINDOW_MS;
      admin.createPartitions(Map.of(site.input(), NewPartitions.increaseTo(3))).all().get();
      while (System.currentTimeMillis() < missedMs + Site.WINDOW_MS) {
        counted.send(plain, 30, 3);
      }
      site.startNode("--exact");
      List<WindowSummary> windows = site.awaitWindowsPast(System.currentTimeMillis());

      List<RawResultRecord> results = site.results(site.topics().results());
      assertThat(Impressions.total(results, "spend")).isEqualTo(counted.spend());
      assertThat(results)
          .extracting(
              record -> record.json().has("as_cut") ? record.json().get("as_cut") : record.json())
          .allMatch(asCut -> asCut.get("reasons").isEmpty());
      assertThat(windows.stream().filter(WindowSummary::cutByTimestamps))
          .extracting(WindowSummary::windowStart)
          .contains(missedMs - Site.WINDOW_MS, missedMs);
      site.verify();
    }
  }

  @Test
  void oldDataIsCutByItsTimestampsAndWildOnesMoveNoCut() throws Exception {
    try (Site site = new Site(folder, "60s");
        var producer = Impressions.producer(Map.of())) {
      site.createInput(1, "CreateTime");
      long nowMs = System.currentTimeMillis();
      long firstMs = JobFile.parse(site.jobText()).windowOf(nowMs - 20_000);
      send(producer, site, 1);
      for (int event = 1; event < 500; event++) {
        send(producer, site, event == 50 ? nowMs + WILD_MS : firstMs + event * 20L);
      }
      producer.flush();

      site.startNode("--exact", "--start", "earliest");
      // After a slow start, the oldest window comes last.
      site.awaitWindows(all -> all.stream().anyMatch(window -> window.windowStart() <= firstMs));
      List<WindowSummary> windows = site.awaitWindowsPast(nowMs);

      assertThat(windows.stream().filter(window -> window.events() > 0))
          .hasSize(5)
          .allMatch(window -> window.events() == 100 && window.cutByTimestamps())
          .allMatch(window -> window.windowStart() < firstMs + 5 * Site.WINDOW_MS);
    }
  }

  /**
   * In so small a heap, a bill keeps about 200 cuts for each of 300 partitions, and reads 550 at a
   * time.
   */
  @Test
  void windowsWhoseCutsAreForgottenAreBilled() throws Exception {
    int windows = 600;
    try (Site site = new Site(folder, "60s");
        var producer = Impressions.producer(Map.of())) {
      site.createInput(300, "CreateTime");
      long toMs = JobFile.parse(site.jobText()).windowOf(System.currentTimeMillis());
      long fromMs = toMs - windows * Site.WINDOW_MS;
      for (long atMs = fromMs; atMs < toMs; atMs += Site.WINDOW_MS) {
        send(producer, site, atMs);
      }
      producer.flush();
      ChildProcess node = site.startNode("--start", fromMs);
      site.awaitWindows(published -> !published.isEmpty());
      node.kill();

      site.limitHeap("64m");
      String bill = site.run("recount", "--from", fromMs, "--to", toMs);

      assertThat(bill).contains("\"c\",\"eu\",%d,%d,".formatted(windows, windows));
    }
  }

  /** The decisions stand for results that used partials whose checkpoints were not committed. */
  @Test
  void aMissedBoundaryIsNotCutBeforeOffsetsThatAResultHasUsed() throws Exception {
    try (Site site = new Site(folder, "2s");
        var producer = Impressions.producer(Map.of());
        Admin admin = site.kafka().admin()) {
      site.createInput(1, "CreateTime");
      var node = site.startNode("--exact");
      List<WindowSummary> before = site.awaitWindowsPast(System.currentTimeMillis());
      node.kill();
      long killedMs = System.currentTimeMillis();
      for (int event = 0; event < 10; event++) {
        send(producer, site, killedMs + WILD_MS);
      }
      producer.flush();
      var input = admin.describeTopics(List.of(site.input())).allTopicNames().get();
      long lastMs = before.get(before.size() - 1).windowStart();
      for (long ms = lastMs + Site.WINDOW_MS; ms <= killedMs; ms += Site.WINDOW_MS) {
        decide(site, ms, input.get(site.input()).topicId().toString(), 10);
      }
      Wait.untilTime(killedMs + 3 * Site.WINDOW_MS);
      long restartedMs = System.currentTimeMillis();
      site.startNode("--exact");

      assertThat(site.awaitWindowsPast(restartedMs))
          .filteredOn(window -> window.events() == 10)
          .singleElement()
          .matches(window -> window.windowStart() <= killedMs);
    }
  }

  /** A composer that dies in a transaction hides the mergers' later decisions until it is ended. */
  @Test
  void aDecisionBehindAnOpenTransactionStillHoldsItsWindowsCut() throws Exception {
    try (Site site = new Site(folder, "2s");
        var producer = Impressions.producer(Map.of());
        var composer = site.kafka().producer(Map.of("transactional.id", site.input()));
        Admin admin = site.kafka().admin()) {
      site.createInput(1, "CreateTime");
      var node = site.startNode("--exact");
      long fromMs = System.currentTimeMillis();
      site.awaitWindowsPast(fromMs);
      node.kill();
      long killedMs = System.currentTimeMillis();
      for (int event = 0; event < 10; event++) {
        send(producer, site, killedMs + WILD_MS);
      }
      producer.flush();
      composer.initTransactions();
      composer.beginTransaction();
      KafkaFutures.await(
          composer.send(new ProducerRecord<>(site.topics().decisions(), 0, null, new byte[0])));
      var input = admin.describeTopics(List.of(site.input())).allTopicNames().get();
      long firstMs = JobFile.parse(site.jobText()).windowOf(fromMs);
      for (long ms = firstMs; ms <= killedMs; ms += Site.WINDOW_MS) {
        decide(site, ms, input.get(site.input()).topicId().toString(), 10);
      }
      Wait.untilTime(killedMs + 3 * Site.WINDOW_MS);
      long restartedMs = System.currentTimeMillis();
      site.startNode("--exact");

      assertThat(site.awaitWindowsPast(restartedMs))
          .filteredOn(window -> window.events() == 10)
          .singleElement()
          .matches(window -> window.windowStart() <= killedMs);
    }
  }

  /** The cutter passes over a decision without the input's id, as if it had come just too late. */
  @Test
  void aResultThatRacedWithItsCutCostsNoBill() throws Exception {
    try (Site site = new Site(folder, "2s");
        var producer = Impressions.producer(Map.of())) {
      site.createInput(1, "CreateTime");
      var node = site.startNode();
      // The kill may come before a later boundary is cut, and a bill could not begin at that one.
      long fromMs = site.awaitWindows(all -> !all.isEmpty()).get(0).windowStart();
      site.awaitWindowsPast(System.currentTimeMillis());
      node.kill();
      long racedMs = JobFile.parse(site.jobText()).windowOf(System.currentTimeMillis());
      for (int event = 0; event < 10; event++) {
        send(producer, site, racedMs + WILD_MS);
      }
      producer.flush();
      decide(site, racedMs, "", 10);
      Wait.untilTime(racedMs + 2 * Site.WINDOW_MS);
      site.startNode();
      List<WindowSummary> windows =
          site.awaitWindows(all -> all.stream().anyMatch(window -> window.events() == 10));
      long toMs = windows.stream().mapToLong(WindowSummary::windowStart).max().orElseThrow();

      assertThat(site.run("recount", "--from", fromMs, "--to", toMs + Site.WINDOW_MS))
          .contains("\"c\",\"eu\",10,10,");
      long endMs = toMs + Site.WINDOW_MS;
      assertThat(site.run("recount", "--from", racedMs, "--to", endMs, "--accept", "uncertain_cut"))
          .contains("\"c\",\"eu\",10,10,");
    }
  }

  /** The events' timestamps would put them all in a later window than the one that counted them. */
  @Test
  void aBillIsTheSameAfterTheCutsAreLostWhileNoNodeRuns() throws Exception {
    try (Site site = new Site(folder, "2s");
        var producer = Impressions.producer(Map.of());
        Admin admin = site.kafka().admin()) {
      site.createInput(1, "CreateTime");
      var node = site.startNode();
      long fromMs = site.awaitWindowsPast(System.currentTimeMillis()).get(0).windowStart();
      for (int event = 0; event < 10; event++) {
        send(producer, site, fromMs + WILD_MS);
      }
      producer.flush();
      List<WindowSummary> windows =
          site.awaitWindows(all -> all.stream().mapToLong(WindowSummary::events).sum() == 10);
      long toMs = windows.stream().mapToLong(WindowSummary::windowStart).max().orElseThrow();
      site.awaitWindowsPast(toMs + 2 * Site.WINDOW_MS);
      node.kill();
      var cuts = new TopicPartition(site.topics().cuts(), 0);
      admin.deleteRecords(Map.of(cuts, RecordsToDelete.beforeOffset(-1))).all().get();

      assertThat(site.run("recount", "--from", fromMs, "--to", toMs + Site.WINDOW_MS))
          .contains("\"c\",\"eu\",10,10,");
    }
  }

  @ParameterizedTest
  @ValueSource(longs = {0, 3_600_000, 1000})
  void inputThatIsDeletedWhileNoNodeRunsIsNotBilledAsNothing(long ageOfWhatIsLeftMs)
      throws Exception {
    try (Site site = new Site(folder, "2s");
        var producer = Impressions.producer(Map.of());
        Admin admin = site.kafka().admin()) {
      site.createInput(1, "CreateTime");
      var node = site.startNode();
      site.awaitWindows(published -> !published.isEmpty());
      node.kill();
      long lostMs = JobFile.parse(site.jobText()).windowOf(System.currentTimeMillis());
      lostMs += Site.WINDOW_MS;
      if (ageOfWhatIsLeftMs == 1000) { // Its stamp is then inside the stop.
        lostMs += Site.WINDOW_MS;
        send(producer, site, System.currentTimeMillis());
      }
      Wait.untilTime(lostMs);
      send(producer, site, lostMs);
      producer.flush();
      var input = new TopicPartition(site.input(), 0);
      admin.deleteRecords(Map.of(input, RecordsToDelete.beforeOffset(-1))).all().get();
      if (ageOfWhatIsLeftMs > 0) {
        send(producer, site, lostMs - ageOfWhatIsLeftMs);
        producer.flush();
      }
      Wait.untilTime(lostMs + 2 * Site.WINDOW_MS);

      String namespace = JobFile.parse(site.jobText()).namespace();
      long toMs = lostMs + Site.WINDOW_MS;
      var bill = site.start("recount", "--namespace", namespace, "--from", lostMs, "--to", toMs);

      assertThat(bill.awaitExit(Site.PATIENCE)).as(bill::output).isOne();
      assertThat(bill.output()).contains("retention has deleted");
    }
  }

  @Test
  void aFewOldEventsCostANewJobWithALeadInNothing() throws Exception {
    try (Site site = new Site(folder, "30s", JobFile.defaultText() + HOPPING);
        var producer = Impressions.producer(Map.of());
        Admin admin = site.kafka().admin()) {
      site.createInput(1, "CreateTime");
      for (int i = 0; i < 5; i++) {
        send(producer, site, System.currentTimeMillis() - WILD_MS);
      }
      producer.flush();
      var input = new TopicPartition(site.input(), 0);
      admin.deleteRecords(Map.of(input, RecordsToDelete.beforeOffset(2))).all().get();

      site.startNode();

      assertThat(site.awaitWindowsPast(System.currentTimeMillis()))
          .noneMatch(window -> window.reasons().contains("missing_input"));
    }
  }

  @Test
  void oneLateEventHidesNoLossInANewJobsLeadIn() throws Exception {
    try (Site site = new Site(folder, "30s", JobFile.defaultText() + HOPPING);
        var producer = Impressions.producer(Map.of());
        Admin admin = site.kafka().admin()) {
      site.createInput(1, "CreateTime");
      send(producer, site, System.currentTimeMillis());
      producer.flush();
      var input = new TopicPartition(site.input(), 0);
      admin.deleteRecords(Map.of(input, RecordsToDelete.beforeOffset(-1))).all().get();
      long lostMs = System.currentTimeMillis();
      send(producer, site, lostMs - 14_000);
      for (int i = 0; i < 10; i++) {
        send(producer, site, lostMs);
      }
      producer.flush();

      site.startNode();

      long afterLateMs = lostMs - 12_000;
      Predicate<WindowSummary> later =
          window -> window.query().equals("recent") && window.windowStart() > afterLateMs;
      assertThat(site.awaitWindows(windows -> windows.stream().anyMatch(later)))
          .filteredOn(later.and(window -> window.windowStart() < lostMs - Site.WINDOW_MS))
          .allMatch(window -> window.reasons().contains("missing_input"));
    }
  }

  private static void decide(Site site, long windowMs, String inputId, long reached) {
    var used =
        new MergeDecision.Used(0, false, new PartitionWindowOffsets(0, reached, false), false);
    var decision =
        new MergeDecision(
            windowMs,
            0,
            MergeDecision.METHOD,
            inputId,
            List.of(used),
            List.of(),
            1,
            new PriorWindowEvidence(0, List.of(), List.of()),
            PastStratumRates.NONE,
            List.of());
    try (var producer = site.kafka().producer(Map.of("max.in.flight.requests.per.connection", 1))) {
      KafkaFutures.await(
          producer.send(
              new ProducerRecord<>(
                  site.topics().decisions(), 0, TopicNames.resultKey(), decision.toBytes())));
    }
  }

  @Test
  void eventTimeFollowsTheProducersTimestampsAndCountsTheLateAndTheWild() throws Exception {
    String byRecordTime =
        JobFile.defaultText().replace("TUMBLE(", "TUMBLE(record_time, ") + "\nlateness: 10s\n";
    try (Site site = new Site(folder, "60s", byRecordTime);
        var producer = Impressions.producer(Map.of())) {
      site.createInput(1, "CreateTime");
      long firstMs = JobFile.parse(site.jobText()).windowOf(System.currentTimeMillis() - 40_000);
      for (int event = 0; event < 400; event++) {
        send(producer, site, firstMs + event * 10L);
        if (event == 300) {
          send(producer, site, firstMs + 5); // Out of order, and in time.
          send(producer, site, firstMs - 60_000);
          send(producer, site, firstMs + WILD_MS);
        }
      }
      producer.flush();

      site.startNode("--exact", "--start", "earliest");
      site.awaitWindowsPast(firstMs + 20_000);

      List<RawResultRecord> results = site.results(site.topics().results());
      assertThat(results.stream().filter(RawResultRecord::isRow))
          .extracting(row -> row.json().at("/measures/impressions/high").asLong())
          .containsExactly(201L, 200L);
      assertThat(total(results, "events_late")).isOne();
      assertThat(total(results, "events_wild")).isOne();
    }
  }

  /** A client that remembers the old topic's leader epochs takes the new partition for stale. */
  @Test
  void aPartitionThatIsAddedToARecreatedTopicIsRead() throws Exception {
    try (LocalKafka kafka = LocalKafka.in(folder.resolve("kafka")).heap("256m").start();
        Site site = new Site(folder, "10s", JobFile.defaultText(), kafka.settings());
        Admin admin = site.kafka().admin()) {
      site.createInput(2, "CreateTime");
      kafka.broker(0).kill(); // Its partitions come back in a later leader epoch.
      kafka.broker(0).start();
      kafka.awaitReady();
      site.startNode("--roles", "reader,merger");
      awaitWholeWindow(site, 2);

      admin.deleteTopics(List.of(site.input())).all().get();
      site.createInput(1, "CreateTime");
      awaitWholeWindow(site, 1);
      admin.createPartitions(Map.of(site.input(), NewPartitions.increaseTo(2))).all().get();

      awaitWholeWindow(site, 2);
    }
  }

  /** Writes to these partitions until a window from now on has events and misses none. */
  private static void awaitWholeWindow(Site site, int partitions) {
    Map<String, Object> settings =
        Map.of("bootstrap.servers", site.kafka().bootstrap(), "metadata.max.age.ms", 200);
    try (var producer = Impressions.producer(settings)) {
      Impressions impressions = new Impressions(site.input());
      impressions.send(producer, partitions, partitions);
      long sinceMs = System.currentTimeMillis();
      site.awaitWindows(
          windows -> {
            impressions.send(producer, partitions, partitions);
            return windows.stream()
                .filter(window -> window.windowStart() > sinceMs && window.events() > 0)
                .anyMatch(window -> !window.reasons().contains("missing_input"));
          });
    }
  }

  private static long total(List<RawResultRecord> results, String count) {
    return results.stream().mapToLong(record -> record.json().path(count).asLong()).sum();
  }

  private static void send(KafkaProducer<String, String> producer, Site site, long stampMs) {
    var unused = producer.send(new ProducerRecord<>(site.input(), 0, stampMs, null, EVENT));
  }
}
