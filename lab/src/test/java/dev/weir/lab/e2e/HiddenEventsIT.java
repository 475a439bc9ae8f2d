package dev.weir.lab.e2e;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.weir.cli.local.ChildProcess;
import dev.weir.cli.local.LocalKafka;
import dev.weir.kafka.follow.RecordSink;
import dev.weir.kafka.follow.TopicReader;
import dev.weir.query.JobFile;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.AlterConfigOp;
import org.apache.kafka.clients.admin.ConfigEntry;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.Producer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.config.ConfigResource;
import org.apache.kafka.common.serialization.StringSerializer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** No command is exact over events that an open transaction hides, or that compaction took. */
class HiddenEventsIT {
  private static final String EVENT =
      "{\"type\":\"impression\",\"campaign_id\":\"c\",\"region\":\"eu\",\"cost_micros\":1}";

  @TempDir private Path folder;

  private static ChildProcess count(Site site, long fromMs, long toMs, Object... more) {
    List<Object> options = new ArrayList<>(List.of("--from", fromMs, "--to", toMs));
    Collections.addAll(options, "--job", site.write("asked.yaml", site.jobText()));
    Collections.addAll(options, more);
    options.add("SELECT COUNT(*) FROM " + site.input());
    return site.start("query", options.toArray());
  }

  /** Gives its stamp. */
  private static long send(Site site, Producer<String, String> producer, String key)
      throws Exception {
    return producer.send(new ProducerRecord<>(site.input(), key, EVENT)).get().timestamp();
  }

  @Test
  void aQueryWaitsForAnOpenTransactionAndIsRefusedIfItsTimeEndsFirst() throws Exception {
    try (Site site = new Site(folder);
        var producer = Impressions.producer(Map.of());
        var other =
            Impressions.producer(
                Map.of("transactional.id", site.input(), "transaction.timeout.ms", 600_000))) {
      site.createInput(1, "CreateTime");
      other.initTransactions();
      long fromMs = send(site, producer, null);
      other.beginTransaction();
      send(site, other, null);
      long toMs = send(site, producer, null) + 1;

      ChildProcess patient = count(site, fromMs, toMs);
      MistakesIT.assertExplained(count(site, fromMs, toMs, "--within", "1s"), "open transaction");
      await().atMost(Site.PATIENCE).until(() -> patient.output().contains("Waiting"));
      other.abortTransaction();

      assertThat(Site.succeed(patient)).contains("Z,2,2,2");
    }
  }

  @Test
  void aQueryWaitsForTheChangesOfATableThatAnOpenTransactionHides() throws Exception {
    try (Site site = new Site(folder);
        Admin admin = site.kafka().admin();
        var producer = Impressions.producer(Map.of());
        var other =
            Impressions.producer(
                Map.of("transactional.id", site.input(), "transaction.timeout.ms", 600_000))) {
      site.createInput(1, "LogAppendTime");
      String rows = site.input() + "_rows";
      admin.createTopics(List.of(new NewTopic(rows, 1, (short) 1))).all().get();
      producer.send(new ProducerRecord<>(rows, "c", "{\"price\":1}")).get();
      long firstMs = send(site, producer, null);
      other.initTransactions();
      other.beginTransaction();
      other.send(new ProducerRecord<>(rows, 0, firstMs + 1, "d", "{\"price\":5}")).get();
      producer.send(new ProducerRecord<>(rows, 0, firstMs + 1, "c", "{\"price\":7}")).get();
      long lastMs = await().until(() -> send(site, producer, null), ms -> ms > firstMs + 1);

      ChildProcess patient = price(site, rows, lastMs, "--trust-table-timestamps");
      MistakesIT.assertExplained(
          price(site, rows, lastMs, "--within", "1s", "--present-rows"), "changes of table prices");
      assertThat(Site.succeed(price(site, rows, firstMs, "--trust-table-timestamps")))
          .contains("Z,1,1,1");
      await().atMost(Site.PATIENCE).until(() -> patient.output().contains("Waiting"));
      other.abortTransaction();

      assertThat(Site.succeed(patient)).contains("Z,7,7,7");
      MistakesIT.assertExplained(price(site, rows, lastMs), "--trust-table-timestamps");
    }
  }

  /** Asks for the price that the events of one millisecond join. */
  private static ChildProcess price(Site site, String rows, long atMs, Object... more) {
    String job =
        """
        topic: %s
        fields: {campaign_id: {type: text}}
        tables: {prices: {topic: %s, columns: {id: {type: text}, price: {type: integer}}}}
        """
            .formatted(site.input(), rows);
    List<Object> options = new ArrayList<>(List.of("--from", atMs, "--to", atMs + 1));
    Collections.addAll(options, "--job", site.write(atMs + "-" + more.length + ".yaml", job));
    Collections.addAll(options, more);
    options.add("SELECT MAX(price) FROM " + site.input() + " JOIN prices ON campaign_id = id");
    return site.start("query", options.toArray());
  }

  @ParameterizedTest
  @ValueSource(strings = {"LogAppendTime", "CreateTime"})
  void aQueryIsRefusedIfCompactionTookTheStartOfItsRange(String stamps) throws Exception {
    try (LocalKafka kafka = eagerCleaner();
        Site site = new Site(folder, "30s", JobFile.defaultText(), kafka.settings());
        var producer = producerOf(site)) {
      site.createInput(1, stamps);
      long fromMs = send(site, producer, "twice");
      long toMs = send(site, producer, "twice") + 1;
      compact(site, producer, 0, EVENT);

      MistakesIT.assertExplained(count(site, fromMs, toMs), "Compaction may have removed");
      assertThat(Site.succeed(count(site, fromMs, toMs, "--retained-only"))).contains("Z,1,1,1");
      configure(site, Map.of("cleanup.policy", "delete"));
      MistakesIT.assertExplained(count(site, fromMs, toMs), "Compaction may have removed");
    }
  }

  @Test
  void aQueryIsRefusedIfAnEarlierCompactionTookAnEventAheadOfAnOlderOne() throws Exception {
    assertRefusedWithAGapAmid(1);
  }

  @Test
  void evenIfItLayFarFromTheRangeAndFromTheLogsStart() throws Exception {
    assertRefusedWithAGapAmid(100_001);
  }

  @Test
  void anExactAnswerNeedsTimeForThatSearch() throws Exception {
    try (Site site = new Site(folder);
        var producer = Impressions.producer(Map.of())) {
      site.createInput(1, "CreateTime");
      sendOlder(site, producer, 450_000);
      long atMs = send(site, producer, null);

      assertThat(Site.succeed(count(site, atMs, atMs + 1))).contains("Z,1,1,1");
      MistakesIT.assertExplained(
          count(site, atMs, atMs + 1, "--within", "1ms"), "Allow more with --within");
      assertThat(Site.succeed(count(site, atMs, atMs + 1, "--within", "1ms", "--retained-only")))
          .contains("Z,1,1,1");
    }
  }

  private static void sendOlder(Site site, Producer<String, String> producer, int count) {
    long stampMs = System.currentTimeMillis() - 600_000;
    for (int i = 0; i < count; i++) {
      var unused =
          producer.send(
              new ProducerRecord<>(site.input(), 0, stampMs, "" + UUID.randomUUID(), EVENT));
    }
    producer.flush(); // A batch that has lost a record counts as a gap throughout.
  }

  private void assertRefusedWithAGapAmid(int olderOnEachSide) throws Exception {
    try (LocalKafka kafka = eagerCleaner();
        Site site = new Site(folder, "30s", JobFile.defaultText(), kafka.settings());
        var producer = producerOf(site)) {
      site.createInput(1, "CreateTime");
      sendOlder(site, producer, olderOnEachSide);
      long fromMs = send(site, producer, "twice");
      sendOlder(site, producer, olderOnEachSide);
      long toMs = send(site, producer, "twice") + 1;
      compact(site, producer, olderOnEachSide, EVENT);
      configure(site, Map.of("cleanup.policy", "delete"));

      MistakesIT.assertExplained(count(site, fromMs, toMs), "Compaction may have removed");
    }
  }

  @Test
  void aRecountIsRefusedIfCompactionMayHaveTakenItsLateEvents() throws Exception {
    String job =
        """
        topic: impressions
        lateness: 1s
        earliness: 1s
        fields: {t: {type: timestamp}}
        queries:
          q: {sql: "SELECT COUNT(*) FROM impressions GROUP BY TUMBLE(t, INTERVAL '10' SECOND)"}
        """;
    try (LocalKafka kafka = eagerCleaner();
        Site site = new Site(folder, "30s", job, kafka.settings());
        var producer = producerOf(site)) {
      site.createInput(1, "LogAppendTime");
      ChildProcess node = site.startNode("--roles", "reader,merger");
      long fromMs = site.awaitWindows(windows -> windows.size() > 1).get(1).windowStart();
      node.kill();
      String later = "{\"t\":%d}".formatted(fromMs + Site.WINDOW_MS);
      producer.send(new ProducerRecord<>(site.input(), "once", later)).get();
      producer.send(new ProducerRecord<>(site.input(), "twice", "{\"t\":" + fromMs + "}")).get();
      producer.send(new ProducerRecord<>(site.input(), "twice", later)).get();
      compact(site, producer, 1, later);
      configure(site, Map.of("cleanup.policy", "delete"));

      MistakesIT.assertExplained(
          site.start(
              "recount",
              "--namespace",
              site.topics().namespace(),
              "--from",
              fromMs,
              "--to",
              fromMs + Site.WINDOW_MS),
          "compacted away",
          "--accept late_input");
    }
  }

  private LocalKafka eagerCleaner() {
    return LocalKafka.in(folder.resolve("kafka"))
        .heap("256m")
        .set("log.cleaner.backoff.ms", 100)
        .start();
  }

  private static Producer<String, String> producerOf(Site site) {
    return new KafkaProducer<>(
        site.kafka().with(Map.of()), new StringSerializer(), new StringSerializer());
  }

  /** Sends more events, so that segments roll, until the record at an offset is gone. */
  private static void compact(
      Site site, Producer<String, String> producer, long offset, String event) throws Exception {
    configure(
        site,
        Map.of("cleanup.policy", "compact", "segment.ms", "100", "min.cleanable.dirty.ratio", "0"));
    var partition = new TopicPartition(site.input(), 0);
    try (var reader = new TopicReader(site.kafka())) {
      await()
          .atMost(Site.PATIENCE)
          .pollInterval(Duration.ofMillis(200))
          .until(
              () -> {
                producer
                    .send(new ProducerRecord<>(site.input(), "" + System.nanoTime(), event))
                    .get();
                List<Long> kept = new ArrayList<>();
                reader.readRange(
                    partition, offset, offset + 2, RecordSink.of(it -> kept.add(it.offset())));
                return !kept.contains(offset);
              });
    }
  }

  private static void configure(Site site, Map<String, String> settings) throws Exception {
    List<AlterConfigOp> changes = new ArrayList<>();
    settings.forEach(
        (name, value) ->
            changes.add(new AlterConfigOp(new ConfigEntry(name, value), AlterConfigOp.OpType.SET)));
    try (Admin admin = site.kafka().admin()) {
      var topic = new ConfigResource(ConfigResource.Type.TOPIC, site.input());
      admin.incrementalAlterConfigs(Map.of(topic, changes)).all().get();
    }
  }
}
