package dev.weir.lab.e2e;

import static dev.weir.lab.e2e.GatewayIT.awaitAnswer;
import static dev.weir.lab.e2e.GatewayIT.transactional;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.weir.cli.local.ChildProcess;
import dev.weir.cli.local.FreePorts;
import dev.weir.cli.local.LocalKafka;
import dev.weir.cli.watch.RawResultRecord;
import dev.weir.cli.watch.WindowSummary;
import dev.weir.gateway.Gateway;
import dev.weir.kafka.KafkaSettings;
import dev.weir.kafka.RecordKind;
import dev.weir.kafka.TopicNames;
import dev.weir.kafka.batch.TopicCodecs;
import dev.weir.lab.faults.rig.Wait;
import dev.weir.query.JobFile;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.ListTransactionsOptions;
import org.apache.kafka.clients.admin.TransactionState;
import org.apache.kafka.clients.producer.Producer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.TopicPartition;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class LateMarkIT {

  private static final long DEADLINE_MS = 5000;

  private final KafkaSettings kafka = SharedKafka.get().settings();

  @TempDir private Path folder;

  /** The composer writes to the first shard's partition, in transactions of its own. */
  @Test
  void aResultThatAnotherTransactionHeldBackPastItsDeadlineIsFollowedByALateMark()
      throws Exception {
    try (Site site =
            new Site(
                folder, DEADLINE_MS + "ms", JobFile.defaultText() + "\nresults_codec: gzip\n");
        var composer = Impressions.producer(Map.of("transactional.id", site.input()))) {
      site.createInput(1, "LogAppendTime");
      site.startNode();
      site.awaitWindows(windows -> windows.size() > 2);
      String results = site.topics().results();

      composer.initTransactions();
      composer.beginTransaction();
      composer.send(new ProducerRecord<>(results, 0, null, "{}")).get();
      Wait.millis(DEADLINE_MS + 3 * Site.WINDOW_MS);
      composer.abortTransaction();
      await().atMost(Site.PATIENCE).until(() -> !marks(site).isEmpty());
      List<WindowSummary> windows = site.awaitWindowsPast(System.currentTimeMillis());

      assertThat(marks(site)).doesNotHaveDuplicates();
      assertThat(TopicCodecs.of(kafka, results)).isSubsetOf("gzip", "none");
      assertThat(site.run("tail", "--from-start", "--windows", windows.size()))
          .contains("LATE: shard 0 could not be read by its deadline");
      site.verify();
    }
  }

  @Test
  void aSuccessorMarksTheResultOfAPublisherThatDiedBeforeItWasReadable() throws Exception {
    try (Site site = new Site(folder, DEADLINE_MS + "ms");
        var other = transactional(kafka, site.input())) {
      site.createInput(1, "LogAppendTime");
      ChildProcess publisher = site.startNode();
      site.awaitWindows(windows -> !windows.isEmpty());
      long blockedFrom = block(other, site);

      // The record of another window shows that the one before it was committed.
      List<RawResultRecord> hidden = new ArrayList<>();
      awaitWritten(
          site,
          blockedFrom,
          value -> {
            RawResultRecord.parse(value, 0).ifPresent(hidden::add);
            int last = hidden.size() - 1;
            return last > 0
                && !hidden.get(last - 1).isLate()
                && hidden.get(last).windowStart() != hidden.get(last - 1).windowStart();
          });
      publisher.kill();
      Wait.millis(DEADLINE_MS);
      other.abortTransaction();
      site.startNode();

      long windowMs = hidden.get(hidden.size() - 2).windowStart();
      await().atMost(Site.PATIENCE).until(() -> marks(site).contains(windowMs));
      assertThat(marks(site)).doesNotHaveDuplicates();
    }
  }

  @Test
  void aMergerWritesTheReceiptOfAWriterThatDiedJustAfterItsCommit() throws Exception {
    try (Site site = new Site(folder);
        var writer = transactional(kafka, site.input())) {
      site.createInput(1, "LogAppendTime");
      // Its first window is far off, so the node has no results of its own to write receipts for.
      site.startNode("--start", Instant.now().plusSeconds(3600));
      awaitResultsTopic(site);
      long offset = publish(writer, site.topics(), 0, Site.PATIENCE.toMillis());

      awaitWritten(site, offset, RecordKind.RECEIPT::isOf);
    }
  }

  /** Every attempt at the mark is written, and its commit never reaches the broker. */
  @Test
  void aNodeThatStopsWhileItWritesAMarkLeavesNoTransactionOpen() throws Exception {
    int port = FreePorts.free();
    try (DelayingRelay relay = new DelayingRelay(port, 0);
        LocalKafka own = SlowConnectionsIT.withListenerAt(folder, port, relay.port()).start();
        Site site = new Site(folder, "30s", JobFile.defaultText(), own.settings());
        Admin admin = own.settings().admin();
        var writer = transactional(own.settings(), site.input())) {
      relay.stallAfter("\"kind\":\"late\"");
      site.createInput(1, "LogAppendTime");
      site.connectWith("--bootstrap", "127.0.0.1:" + relay.port());
      ChildProcess node = site.startNode("--start", Instant.now().plusSeconds(3600));
      awaitResultsTopic(site);
      long offset = publish(writer, site.topics(), 0, -DEADLINE_MS);
      awaitWritten(site, offset, RecordKind.LATE::isOf);

      node.stop(Site.PATIENCE);

      var open = new ListTransactionsOptions().filterStates(List.of(TransactionState.ONGOING));
      assertThat(admin.listTransactions(open).all().get())
          .as(node::output)
          .noneMatch(each -> each.transactionalId().contains(".late."));
    }
  }

  @Test
  void inAJobWithAComposerAResultThatItWouldHoldBackSaysItselfThatItIsLate() throws Exception {
    String job =
        JobFile.defaultText()
            .replace(
                "queries:\n",
                """
                queries:
                  busy:
                    sql: SELECT region, COUNT(*) AS n FROM impressions GROUP BY TUMBLE(INTERVAL '1' HOUR), region HAVING COUNT(*) > 0
                """);
    try (Site site = new Site(folder, "2500ms", job);
        var composer = transactional(kafka, site.input())) {
      site.createInput(1, "LogAppendTime");
      site.startNode();
      site.awaitWindows(windows -> windows.stream().anyMatch(window -> !window.late()));
      long blockedFrom = block(composer, site);

      awaitWritten(
          site,
          blockedFrom,
          value -> RawResultRecord.parse(value, 0).filter(RawResultRecord::isLate).isPresent());
    }
  }

  /** Each marker is stamped in time, as when followers stall just after it is appended. */
  @Test
  void gatewaysAgreeThatAResultIsOnTimeOnlyIfItsReceiptIs() throws Exception {
    TopicNames topics = new TopicNames("receipts");
    SavedSumsIT.createTopics(kafka, topics);
    // The deadline of the job itself, by which a marker's stamp is judged, is an hour away.
    long startMs = System.currentTimeMillis() / 10_000 * 10_000 + 3_600_000;
    try (var writer = transactional(kafka, "receipts");
        Gateway gateway = follow(topics)) {
      long offset = publish(writer, topics, startMs, Site.PATIENCE.toMillis());
      writeReceipt(writer, topics, offset);
      offset = publish(writer, topics, startMs + 10_000, 500);
      Wait.millis(600);
      writeReceipt(writer, topics, offset);
      publish(writer, topics, startMs + 20_000, 500); // And then every merger dies.

      assertThat(lateness(gateway, startMs)).containsExactly(false, true, true);
    }
    try (Gateway next = follow(topics)) {
      assertThat(lateness(next, startMs)).containsExactly(false, true, true);
    }
  }

  private Gateway follow(TopicNames topics) {
    return GatewayIT.follow(kafka, GatewayIT.jobIn(topics.namespace()), 0, 1);
  }

  private static List<Boolean> lateness(Gateway gateway, long fromMs) {
    String question = "history?from=%d&to=%d".formatted(fromMs, fromMs + 30_000);
    return awaitAnswer(gateway.port(), question, answer -> answer.path("windows").size() == 3)
        .get("windows")
        .valueStream()
        .map(window -> window.get("late").asBoolean())
        .toList();
  }

  private static long publish(
      Producer<byte[], byte[]> writer, TopicNames topics, long startMs, long dueInMs)
      throws Exception {
    writer.beginTransaction();
    writer.send(record(topics, GatewayIT.row(3))).get();
    var window = record(topics, GatewayIT.window(startMs, 0));
    long dueMs = System.currentTimeMillis() + dueInMs;
    long offset = writer.send(RecordKind.WINDOW.mark(window, dueMs)).get().offset();
    writer.commitTransaction();
    return offset;
  }

  private static void writeReceipt(Producer<byte[], byte[]> writer, TopicNames topics, long offset)
      throws Exception {
    writer.beginTransaction();
    writer
        .send(RecordKind.RECEIPT.mark(record(topics, "{\"kind\":\"receipt\"}"), offset + 1))
        .get();
    writer.abortTransaction();
  }

  private static ProducerRecord<byte[], byte[]> record(TopicNames topics, String json) {
    return new ProducerRecord<>(topics.results(), 0, null, json.getBytes(UTF_8));
  }

  /** Leaves a transaction open in the results, and gives its offset. */
  private static long block(Producer<byte[], byte[]> producer, Site site) throws Exception {
    producer.beginTransaction();
    return producer.send(record(site.topics(), "{}")).get().offset();
  }

  private static void awaitResultsTopic(Site site) {
    try (Admin admin = site.kafka().admin()) {
      await()
          .atMost(Site.PATIENCE)
          .until(() -> admin.listTopics().names().get().contains(site.topics().results()));
    }
  }

  /** Waits for a record from an offset on, committed or not, that passes a test. */
  private static void awaitWritten(Site site, long offset, Predicate<byte[]> wanted) {
    var partition = new TopicPartition(site.topics().results(), 0);
    try (var consumer = site.kafka().consumer(Map.of("isolation.level", "read_uncommitted"))) {
      consumer.assign(List.of(partition));
      consumer.seek(partition, offset);
      await()
          .atMost(Site.PATIENCE)
          .pollInSameThread()
          .until(
              () ->
                  consumer.poll(Duration.ofMillis(100)).records(partition).stream()
                      .anyMatch(record -> wanted.test(record.value())));
    }
  }

  private static List<Long> marks(Site site) {
    return site.resultsAndMarks(site.topics().results()).stream()
        .filter(RawResultRecord::isLateMark)
        .map(RawResultRecord::windowStart)
        .toList();
  }
}
