package dev.weir.lab.e2e;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.weir.cli.local.ChildProcess;
import dev.weir.engine.job.JobHistory;
import dev.weir.kafka.follow.RecordSink;
import dev.weir.kafka.follow.TopicReader;
import dev.weir.lab.formats.LocalRegistry;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.serialization.ByteArraySerializer;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/**
 * Windows that were read without the registry's schema are read again once that proves to matter.
 */
class SchemaMissesIT {

  private static final String JOB =
      """
      topic: impressions
      format: avro
      registry: %s
      fields:
        price: {type: integer, min: 0, max: 100}
      queries:
        sales:
          sql: SELECT SUM(price) AS total FROM impressions GROUP BY TUMBLE(INTERVAL '10' SECOND)
      """;
  private static final String SCHEMA =
      """
      {"type":"record","name":"Order","fields":[{"name":"%s","type":"int"},{"name":"%s","type":"int"}]}""";

  private LocalRegistry registry;
  private Site site;
  private ChildProcess node;

  @BeforeEach
  void open(@TempDir Path folder) throws Exception {
    registry = new LocalRegistry();
    site = new Site(folder, "2s", JOB.formatted(registry.address()));
    site.createInput(1, "LogAppendTime");
    node = site.startNode("--roles", "reader,merger");
    site.awaitWindows(windows -> !windows.isEmpty());
  }

  @AfterEach
  void close() {
    site.close();
    registry.close();
  }

  @Test
  void aWindowIsCorrectedIfItsIdWasReusedWhileTheRegistryWasSilentAndHasNoBillTillThen() {
    registry.register(1, "AVRO", SCHEMA.formatted("price", "items"));
    send(IntStream.of(1));
    awaitKey(site.topics().schemas(), "1@.*");
    long fromMs = System.currentTimeMillis() - Site.WINDOW_MS;

    registry.failWith(503);
    registry.register(1, "AVRO", SCHEMA.formatted("items", "price"));
    send(IntStream.of(1));
    long toMs = System.currentTimeMillis() + Site.WINDOW_MS;
    awaitKey(site.topics().recountLedger(), "unconfirmed schema .* 1");
    site.awaitWindowsPast(toMs);
    MistakesIT.assertExplained(
        site.start(
            "recount", "--namespace", site.topics().namespace(), "--from", fromMs, "--to", toMs),
        "has not confirmed");
    Path asked = site.write("asked.yaml", site.jobText());
    String sql = "SELECT SUM(price) FROM " + site.input();
    MistakesIT.assertExplained(
        site.start("query", "--job", asked, "--from", fromMs, "--to", toMs, sql),
        "has not confirmed");

    registry.failWith(0);

    awaitCorrectionWith("invalid_input");
  }

  @Test
  void afterAMoveSuchAWindowCannotBeCorrectedAndIsNotBilled(@TempDir Path copy) {
    registry.register(1, "AVRO", SCHEMA.formatted("price", "items"));
    send(IntStream.of(1));
    awaitKey(site.topics().schemas(), "1@.*");
    registry.failWith(503);
    registry.register(1, "AVRO", SCHEMA.formatted("items", "price"));
    send(IntStream.of(1));
    awaitKey(site.topics().schemas(), "unconfirmed schema .* 1");
    site.awaitWindowsPast(System.currentTimeMillis());
    assertThat(site.run("totals save", "--to", copy)).contains("the registry has not confirmed");
    node.stop(Site.PATIENCE);
    await().atMost(Site.PATIENCE).untilAsserted(() -> site.run("remove", "--yes"));
    Site.succeed(site.start("totals load", "--from", copy));
    JobHistory moved = JobHistory.read(site.kafka(), site.topics()).orElseThrow();
    site.startNode("--roles", "reader,merger");

    registry.failWith(0);

    awaitKey(site.topics().inputEnds(), "stragglers .*");
    long firstMs = moved.versions().get(0).firstWindowMs();
    ChildProcess bill =
        site.start(
            "bill",
            "--namespace",
            site.topics().namespace(),
            "--from",
            firstMs,
            "--to",
            moved.movedMs());
    assertThat(bill.awaitExit(Site.PATIENCE)).as(bill::output).isOne();
    assertThat(bill.output()).contains("another cluster");
  }

  /** A transaction that is open at its close leaves a window that needs a recount. */
  @Test
  void aRecountWaitsForASilentRegistryThroughTheLossOfItsLedgerUntilThatIsAccepted()
      throws Exception {
    registry.register(1, "AVRO", SCHEMA.formatted("price", "items"));
    send(IntStream.of(1));
    awaitKey(site.topics().schemas(), "1@.*");
    site.awaitWindowsPast(System.currentTimeMillis());
    registry.failWith(503);
    long fromMs = System.currentTimeMillis() - Site.WINDOW_MS;
    try (var producer =
        new CheckedProducer<>(
            Map.of("transactional.id", site.input()), new ByteArraySerializer())) {
      producer.initTransactions();
      producer.beginTransaction();
      producer.send(new ProducerRecord<>(site.input(), eventOf(1))).get();
      site.awaitWindowsPast(System.currentTimeMillis());
      producer.commitTransaction();
    }
    awaitKey(site.topics().schemas(), "unconfirmed schema .* 1");
    node.kill();
    try (Admin admin = site.kafka().admin()) {
      admin.deleteTopics(List.of(site.topics().recountLedger())).all().get();
    }
    site.startNode("--roles", "reader,merger");
    awaitKey(site.topics().recountLedger(), "unconfirmed schema .* 1");
    site.awaitWindowsPast(System.currentTimeMillis() + 3 * Site.WINDOW_MS);

    assertThat(site.results(site.topics().recounts()))
        .noneMatch(record -> record.isRow() && record.windowStart() >= fromMs);
    await()
        .atMost(Site.PATIENCE)
        .until(
            () -> {
              site.run("accept");
              return site.results(site.topics().recounts()).stream()
                  .anyMatch(record -> record.isRow() && record.windowStart() >= fromMs);
            });
  }

  @Test
  void aLateSchemaIsAwaitedBehindManyJunkIdsAndThroughTheLossOfTheLedger() throws Exception {
    send(IntStream.rangeClosed(1, 100));
    awaitKey(site.topics().recountLedger(), "no schema .* 100");
    await().atMost(Site.PATIENCE).until(() -> has(site.topics().recounts(), "invalid_input"));
    try (Admin admin = site.kafka().admin()) {
      admin.deleteTopics(List.of(site.topics().recountLedger())).all().get();
    }
    site.awaitWindowsPast(System.currentTimeMillis());
    awaitKey(site.topics().recountLedger(), "no schema .* 100");

    registry.register(100, "AVRO", SCHEMA.formatted("items", "price"));

    awaitCorrectionWith("\"low\":7,");
  }

  @Test
  void aLateSchemaIsAwaitedThoughTheLedgerIsLostWithItsCoordinator() throws Exception {
    send(IntStream.of(1));
    await().atMost(Site.PATIENCE).until(() -> has(site.topics().recounts(), "invalid_input"));
    node.kill();
    try (Admin admin = site.kafka().admin()) {
      admin.deleteTopics(List.of(site.topics().recountLedger())).all().get();
    }
    site.startNode("--roles", "reader,merger");
    site.awaitWindowsPast(System.currentTimeMillis());
    long laterMs = System.currentTimeMillis() - Site.WINDOW_MS;
    send(IntStream.of(1, 1));
    await()
        .atMost(Site.PATIENCE)
        .until(
            () ->
                site.results(site.topics().recounts()).stream()
                    .anyMatch(
                        record ->
                            record.json().get("window_start").asLong() >= laterMs
                                && record.reasons().contains("invalid_input")));

    registry.register(1, "AVRO", SCHEMA.formatted("items", "price"));
    awaitCorrectionWith("\"low\":14,");
    site.awaitWindowsPast(System.currentTimeMillis());

    assertThat(has(site.topics().corrections(), "\"low\":7,")).isTrue();
  }

  @Test
  void orThoughTheSchemasTopicIsLostToo() throws Exception {
    send(IntStream.of(1));
    await().atMost(Site.PATIENCE).until(() -> has(site.topics().recounts(), "invalid_input"));
    node.kill();
    try (Admin admin = site.kafka().admin()) {
      admin
          .deleteTopics(List.of(site.topics().recountLedger(), site.topics().schemas()))
          .all()
          .get();
    }
    registry.register(1, "AVRO", SCHEMA.formatted("items", "price"));

    site.startNode("--roles", "reader,merger");

    awaitCorrectionWith("\"low\":7,");
  }

  @Test
  void aResultIsFlaggedWhileTheRegistryIsSilentAndIsRecountedOnceItAnswers() {
    registry.register(1, "AVRO", SCHEMA.formatted("price", "items"));
    send(IntStream.of(1));
    awaitKey(site.topics().schemas(), "1@.*");
    registry.failWith(503);
    await().atMost(Site.PATIENCE).until(() -> registry.refusals() > 1);
    send(IntStream.of(1, 1, 1));
    await().atMost(Site.PATIENCE).until(() -> has(site.topics().results(), "unconfirmed_schema"));
    var flagged =
        site.results(site.topics().results()).stream()
            .filter(record -> record.reasons().contains("unconfirmed_schema"))
            .findFirst()
            .orElseThrow();
    assertThat(flagged.text()).contains("\"degraded\":true");

    registry.failWith(0);

    await()
        .atMost(Site.PATIENCE)
        .until(
            () ->
                site.results(site.topics().recounts()).stream()
                    .anyMatch(
                        record ->
                            record.windowStart() == flagged.windowStart()
                                && record.isRow()
                                && record.reasons().isEmpty()));
  }

  @Test
  void suchAResultHasNoBoundsUntilThenEvenIfItIsComposed() throws Exception {
    registry.register(1, "AVRO", SCHEMA.formatted("price", "items"));
    String sliding =
        "SELECT SUM(price) AS total FROM %s GROUP BY HOP(INTERVAL '2' SECOND, INTERVAL '4' SECOND)"
            .formatted(site.input());
    String more =
        site.jobText().replace("queries:", "queries:\n  sliding: {sql: \"%s\"}".formatted(sliding));
    Site.succeed(site.start("apply", "--job", site.write("more.yaml", more)));
    long firstMs =
        JobHistory.read(site.kafka(), site.topics()).orElseThrow().latest().firstWindowMs();
    site.awaitWindowsPast(firstMs + 2 * Site.WINDOW_MS);
    send(IntStream.of(1));
    awaitKey(site.topics().schemas(), "1@.*");
    registry.failWith(503);

    var flagged =
        await()
            .atMost(Site.PATIENCE)
            .until(
                () -> {
                  send(IntStream.of(1));
                  return site.results(site.topics().results()).stream()
                      .filter(its -> its.isRow() && its.reasons().contains("unconfirmed_schema"))
                      .toList();
                },
                rows -> rows.stream().map(its -> its.json().get("query")).distinct().count() == 2);
    assertThat(flagged).allMatch(row -> row.text().contains("\"low\":0,\"high\":null"));

    registry.failWith(0);

    for (var row : flagged) {
      await()
          .atMost(Site.PATIENCE)
          .until(
              () ->
                  site.results(site.topics().recounts()).stream()
                      .filter(its -> its.json().path("query").equals(row.json().get("query")))
                      .filter(its -> its.windowStart() == row.windowStart())
                      .anyMatch(its -> its.reasons().isEmpty()));
    }
  }

  /** An event of each id, whose numbers are 1 and 7. */
  private void send(IntStream ids) {
    try (var producer = new CheckedProducer<>(Map.of(), new ByteArraySerializer())) {
      for (int id : ids.toArray()) {
        var unused = producer.send(new ProducerRecord<>(site.input(), eventOf(id)));
      }
    }
  }

  private static byte[] eventOf(int id) {
    return ByteBuffer.allocate(7).put((byte) 0).putInt(id).put(new byte[] {2, 14}).array();
  }

  private void awaitKey(String topic, String pattern) {
    List<String> keys = new ArrayList<>();
    RecordSink sink = RecordSink.of(record -> keys.add(new String(record.key(), UTF_8)));
    await()
        .atMost(Site.PATIENCE)
        .ignoreExceptions()
        .until(
            () -> {
              try (TopicReader reader = new TopicReader(site.kafka())) {
                reader.readAll(topic, sink);
              }
              return keys.stream().anyMatch(key -> key.matches(pattern));
            });
  }

  private void awaitCorrectionWith(String text) {
    await()
        .atMost(Site.PATIENCE)
        .until(() -> has(site.topics().corrections(), text) || has(site.topics().recounts(), text));
  }

  private boolean has(String topic, String text) {
    return site.results(topic).stream().anyMatch(record -> record.text().contains(text));
  }
}
