package dev.weir.lab.e2e;

import static dev.weir.lab.formats.LocalRegistry.framed;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.fasterxml.jackson.databind.JsonNode;
import dev.weir.cli.local.ChildProcess;
import dev.weir.cli.watch.RawResultRecord;
import dev.weir.cli.watch.WindowSummary;
import dev.weir.core.job.Decoder;
import dev.weir.kafka.JsonRecords;
import dev.weir.kafka.KafkaFutures;
import dev.weir.lab.formats.Events;
import dev.weir.lab.formats.LocalRegistry;
import dev.weir.query.JobFile;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.serialization.ByteArraySerializer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class SchemaRegistryIT {

  private static final String JOB =
      """
      topic: impressions
      format: avro
      registry: %s
      fields:
        price: {type: decimal, scale: 2, min: 0, max: 100}
        shop: {type: text, optional: true}
      queries:
        sales:
          deadline: 2s
          sql: SELECT shop, SUM(price) AS total FROM impressions GROUP BY TUMBLE(INTERVAL '10' SECOND), shop
      """;

  private static final String FIRST =
      """
      {"type":"record","name":"Order","fields":[{"name":"price","type":"int"}]}""";
  private static final String SECOND =
      """
      {"type":"record","name":"Order","fields":[
        {"name":"shop","type":"string"},{"name":"price","type":"double"}]}""";

  @TempDir private Path folder;

  @Test
  void aNewSchemaDuringAnOutageIsMissingInputUntilItIsRecountedAndStopsNoReader() throws Exception {
    try (LocalRegistry registry = new LocalRegistry();
        Site site = new Site(folder, "2s", JOB.formatted(registry.address()));
        var producer = new CheckedProducer<>(Map.of(), new ByteArraySerializer())) {
      registry.register(1, "AVRO", FIRST);
      registry.register(2, "AVRO", SECOND);
      site.createInput(2, "LogAppendTime");
      ChildProcess node = site.startNode();
      // A new node waits for its readers for ten seconds, however late that makes it.
      long fromMs = site.awaitWindows(windows -> windows.size() > 6).get(0).windowStart();
      send(site, producer, framed(1, Events.avro(FIRST, "{\"price\":2}")));
      site.awaitWindowsPast(System.currentTimeMillis());

      // One id reaches the registry late, and the other never does.
      send(site, producer, framed(3, Events.avro(SECOND, "{\"shop\":\"b\",\"price\":0.2}")));
      send(site, producer, framed(99, new byte[] {4}));
      byte[] tooLate = framed(98, Events.avro(SECOND, "{\"shop\":\"z\",\"price\":0.3}"));
      send(site, producer, tooLate);
      assertThat(any(site.awaitWindowsPast(System.currentTimeMillis()), "invalid_input")).isFalse();
      registry.register(3, "AVRO", SECOND);
      site.awaitWindowsPast(System.currentTimeMillis() + Decoder.SCHEMA_LAG_MS);
      send(site, producer, framed(99, new byte[] {4}));
      send(site, producer, tooLate);
      site.awaitWindows(windows -> any(windows, "invalid_input"));
      site.awaitWindowsPast(System.currentTimeMillis());

      registry.failWith(503);
      long outageMs = System.currentTimeMillis();
      send(site, producer, framed(2, Events.avro(SECOND, "{\"shop\":\"a\",\"price\":0.1}")));
      assertThat(site.awaitWindowsPast(System.currentTimeMillis() + Site.WINDOW_MS))
          .filteredOn(window -> window.windowEnd() > outageMs && window.events() > 0)
          .isNotEmpty()
          .allMatch(window -> window.reasons().contains("missing_input"));
      assertThat(node.output()).contains("left unread until the schema registry");

      long laterMs = System.currentTimeMillis();
      send(site, producer, framed(1, Events.avro(FIRST, "{\"price\":3}")));
      assertThat(site.awaitWindowsPast(System.currentTimeMillis()))
          .filteredOn(window -> window.windowEnd() > laterMs && window.events() > 0)
          .as("events with a known schema are still read")
          .isNotEmpty()
          .allMatch(
              window ->
                  Set.copyOf(window.reasons()).equals(Set.of("accuracy", "unconfirmed_schema")));

      registry.failWith(0);
      long healedMs = System.currentTimeMillis();
      site.awaitWindows(
          all -> all.stream().anyMatch(w -> w.windowStart() > healedMs && w.reasons().isEmpty()));
      assertThat(site.verify("--wait-for-recounts", 100)).containsPattern("Recounts: [1-9]");
      assertThat(site.run("recount", "--accept=invalid_input", "--from", fromMs, "--to", healedMs))
          .contains(",,500\n", ",\"a\",10\n", ",\"b\",20\n");

      // A recount took the first of its events for invalid, and a result the others.
      registry.register(98, "AVRO", SECOND);
      await()
          .atMost(Site.PATIENCE)
          .untilAsserted(() -> assertThat(totalOf(site, "z")).isEqualTo(60));

      node.stop(Duration.ofSeconds(30));
      registry.forget(1);
      site.run("replay", "--into", site.input() + "_again");
      assertThat(records(site, site.input() + "_again"))
          .isEqualTo(records(site, site.topics().results()));

      assertThat(site.run("recount", "--accept=invalid_input", "--from", fromMs, "--to", healedMs))
          .contains(",,500\n");
      assertThatNoBillIsGivenWithoutCopies(site, fromMs, outageMs);
    }
  }

  @Test
  void aComposedQuerysBillTellsJunkFromASchemaThatIsLost() throws Exception {
    String job = JOB.stripTrailing() + " HAVING SUM(price) > 0\n";
    try (LocalRegistry registry = new LocalRegistry();
        Site site = new Site(folder, "2s", job.formatted(registry.address()));
        var producer = new CheckedProducer<>(Map.of(), new ByteArraySerializer())) {
      registry.register(1, "AVRO", FIRST);
      site.createInput(2, "LogAppendTime");
      ChildProcess node = site.startNode();
      long fromMs = site.awaitWindows(windows -> windows.size() > 6).get(0).windowStart();
      send(site, producer, framed(1, Events.avro(FIRST, "{\"price\":2}")));
      site.awaitWindowsPast(System.currentTimeMillis());
      send(site, producer, framed(99, new byte[] {4}));
      long toMs = System.currentTimeMillis() + Site.WINDOW_MS;
      await()
          .atMost(Site.PATIENCE)
          .until(
              () ->
                  records(site, site.topics().recounts()).stream()
                      .anyMatch(record -> record.contains("invalid_input")));

      assertThat(site.run("recount", "--accept=invalid_input", "--from", fromMs, "--to", toMs))
          .contains("100 of the 200 events are invalid");

      registry.forget(1);
      node.stop(Duration.ofSeconds(30));
      assertThatNoBillIsGivenWithoutCopies(site, fromMs, toMs);
    }
  }

  @Test
  void aNewQuerysFirstRecountsWaitForALateSchemaAndReadALostOne() throws Exception {
    try (LocalRegistry registry = new LocalRegistry();
        Site site = new Site(folder, "2s", JOB.formatted(registry.address()));
        var producer = new CheckedProducer<>(Map.of(), new ByteArraySerializer())) {
      registry.register(1, "AVRO", FIRST);
      site.createInput(2, "LogAppendTime");
      // The new query's first windows must open after the job began.
      ChildProcess first = site.startNode("--start", System.currentTimeMillis() - 130_000);
      site.awaitWindows(windows -> !windows.isEmpty());
      send(site, producer, framed(1, Events.avro(FIRST, "{\"price\":1}")));
      site.awaitWindowsPast(System.currentTimeMillis() + Site.WINDOW_MS);
      first.stop(Duration.ofSeconds(30));
      registry.forget(1);
      site.startNode();
      site.awaitWindowsPast(System.currentTimeMillis());

      long sentMs = System.currentTimeMillis();
      send(site, producer, framed(3, Events.avro(FIRST, "{\"price\":9}")));
      String hop =
          "queries:\n  hop:\n    sql: SELECT SUM(price) AS total FROM %s GROUP BY HOP(INTERVAL '2' SECOND, INTERVAL '2' MINUTE)\n";
      String changed = site.jobText().replace("queries:\n", hop.formatted(site.input()));
      site.start("apply", "--job", site.write("changed.yaml", changed));
      long lastChanceMs = sentMs + Decoder.SCHEMA_LAG_MS - 8000;
      await()
          .atMost(Site.PATIENCE)
          .until(() -> !hopRecounts(site).isEmpty() || System.currentTimeMillis() > lastChanceMs);
      registry.register(3, "AVRO", FIRST);
      boolean cameInTime = System.currentTimeMillis() < sentMs + Decoder.SCHEMA_LAG_MS;

      assertThat(await().atMost(Site.PATIENCE).until(() -> hopRecounts(site), r -> !r.isEmpty()))
          .first()
          .asString()
          .containsPattern(cameInTime ? "\"low\":1000," : "\"low\":1000?,");
    }
  }

  /** A shop's total by each window's last recount or correction. */
  private static long totalOf(Site site, String shop) {
    Map<Long, Long> byWindow = new HashMap<>();
    Stream.of(site.topics().recounts(), site.topics().corrections())
        .flatMap(topic -> site.results(topic).stream())
        .flatMap(
            record -> JsonRecords.parse(record.text().getBytes(UTF_8), JsonNode.class).stream())
        .filter(row -> row.at("/group/shop").asText().equals(shop))
        .forEach(
            row ->
                byWindow.put(
                    row.get("window_start").asLong(), row.at("/measures/total/low").asLong()));
    return byWindow.values().stream().mapToLong(total -> total).sum();
  }

  /** The rows, oldest first. */
  private static List<String> hopRecounts(Site site) {
    return records(site, site.topics().recounts()).stream()
        .filter(record -> record.startsWith("{\"kind\":\"row\",\"query\":\"hop\""))
        .toList();
  }

  private static void assertThatNoBillIsGivenWithoutCopies(Site site, long fromMs, long toMs) {
    try (Admin admin = site.kafka().admin()) {
      KafkaFutures.await(admin.deleteTopics(List.of(site.topics().schemas())).all());
    }
    String namespace = JobFile.parse(site.jobText()).namespace();
    ChildProcess bill =
        site.start("recount", "--namespace", namespace, "--from", fromMs, "--to", toMs);
    assertThat(bill.awaitExit(Site.PATIENCE)).as(bill::output).isOne();
    assertThat(bill.output()).contains("the registry has no schema for");
  }

  private static void send(Site site, KafkaProducer<byte[], byte[]> producer, byte[] value) {
    for (int i = 0; i < 100; i++) {
      var unused = producer.send(new ProducerRecord<>(site.input(), i % 2, null, value));
    }
    producer.flush();
  }

  private static boolean any(List<WindowSummary> windows, String reason) {
    return windows.stream().anyMatch(window -> window.reasons().contains(reason));
  }

  private static List<String> records(Site site, String topic) {
    return site.results(topic).stream().map(RawResultRecord::text).sorted().toList();
  }
}
