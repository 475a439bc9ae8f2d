package dev.weir.lab.e2e;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.fasterxml.jackson.databind.JsonNode;
import dev.weir.cli.local.ChildProcess;
import dev.weir.cli.local.FreePorts;
import dev.weir.kafka.JsonRecords;
import dev.weir.kafka.batch.TopicCodecs;
import dev.weir.kafka.follow.RecordSink;
import dev.weir.kafka.follow.TopicReader;
import dev.weir.lab.formats.LocalRegistry;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.producer.Producer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** What budgets need of Kafka: their table's topic, and the fencing of alerts' writers. */
class BudgetsIT {

  private static final String JOB =
      """
      topic: impressions
      max_silence: off
      fields: {c: {type: text}, cost: {type: integer, min: 0, max: 1000}}
      queries:
        q:
          deadline: 2s
          sql: SELECT c, SUM(cost) AS spend FROM impressions GROUP BY TUMBLE(INTERVAL '1' SECOND), c
      tables:
        limits: {topic: %s, columns: {c: {type: text}, most: {type: integer}, starts: {type: timestamp, optional: true}}}
      """;
  private static final String BUDGET =
      "budgets: {all: {query: q, measure: spend, table: limits, by: c, limit: most, since: starts, notify_at: [100%]}}";

  @TempDir private Path folder;
  private final HttpClient http = HttpClient.newHttpClient();
  private final String limits = "limits-" + UUID.randomUUID();

  @Test
  void eachAlertIsWrittenOnceThoughItsWriterFreezesAndDies() throws Exception {
    try (Site site = new Site(folder, "10s", JOB.formatted(limits));
        Admin admin = site.kafka().admin();
        var producer = site.kafka().patient().producer(Map.of())) {
      site.createInput(1, "LogAppendTime");
      var table = new NewTopic(limits, 2, (short) 1).configs(Map.of("cleanup.policy", "compact"));
      admin.createTopics(List.of(table)).all().get();
      send(producer, limits, "a", "{\"most\":100}");
      send(producer, limits, "b", "{\"most\":900}");
      int first = FreePorts.free();
      int second = FreePorts.free();
      site.startNodeOn(first);
      ChildProcess writer = site.startNodeOn(second, "--roles", "gateway");
      site.awaitWindows(windows -> !windows.isEmpty());
      send(producer, site.input(), null, "{\"c\":\"a\",\"cost\":150}");
      send(producer, site.input(), null, "{\"c\":\"b\",\"cost\":500}");

      site.run("apply", "--job", site.write("budgets.yaml", site.jobText() + BUDGET));
      awaitAlerts(site, "a 100");
      awaitRows(second, "\"left\":-50", "\"left\":400");

      writer.signal("STOP");
      send(producer, limits, "b", "{\"most\":400}");
      awaitAlerts(site, "a 100", "b 400");
      writer.signal("CONT");
      awaitRows(second, "\"left\":-100");
      writer.kill();
      writer = site.startNodeOn(second, "--roles", "gateway");
      send(producer, limits, "a", null);
      send(producer, limits, "b", "{\"most\":300}");
      assertThat(awaitRows(second, "\"left\":-200", "\"groups\":1")).doesNotContain("\"a\"");
      awaitAlerts(site, "a 100", "b 400", "b 300");

      writer.kill();
      send(producer, limits, "b", "{\"most\":200}");
      awaitAlerts(site, "a 100", "b 400", "b 300", "b 200");
      assertThat(TopicCodecs.of(site.kafka(), site.topics().alerts())).containsOnly("none");
    }
  }

  @Test
  void aCutThatAnotherProducersOpenTransactionHidesMakesTheTableStale() throws Exception {
    var settings =
        Map.<String, Object>of("transactional.id", limits, "transaction.timeout.ms", 600_000);
    try (Site site = new Site(folder, "10s", JOB.formatted(limits) + BUDGET);
        Admin admin = site.kafka().admin();
        var producer = site.kafka().patient().producer(Map.of());
        var hung = site.kafka().patient().producer(settings)) {
      site.createInput(1, "LogAppendTime");
      var table = new NewTopic(limits, 1, (short) 1).configs(Map.of("cleanup.policy", "compact"));
      admin.createTopics(List.of(table)).all().get();
      send(producer, limits, "a", "{\"most\":100}");
      int port = FreePorts.free();
      ChildProcess node = site.startNodeOn(port);
      hung.initTransactions();
      hung.beginTransaction();
      send(hung, limits, "b", "{\"most\":900}");
      awaitRows(port, "\"limit\":100", "\"safe\":true");

      send(producer, limits, "a", "{\"most\":7}");
      awaitRows(port, "\"limit\":100", "stale_table");

      node.kill();
      site.startNodeOn(port);
      assertThat(awaitRows(port, "\"limit\":100")).contains("stale_table");
      await()
          .atMost(Site.PATIENCE)
          .untilAsserted(
              () ->
                  assertThat(get(port, "/metrics"))
                      .contains("weir_gateway_budgets_unjudged 1", "subject=\"budget all\""));

      hung.abortTransaction();
      awaitRows(port, "\"limit\":7", "\"safe\":true");
    }
  }

  @Test
  void aGatewayKeepsTheSchemaOfItsTableAndReadsNoRowByAReusedId() throws Exception {
    try (LocalRegistry registry = new LocalRegistry();
        Site site = new Site(folder, "10s", jobWithTableOf(registry));
        Admin admin = site.kafka().admin();
        var producer = site.kafka().patient().producer(Map.of())) {
      site.createInput(1, "LogAppendTime");
      var table = new NewTopic(limits, 1, (short) 1).configs(Map.of("cleanup.policy", "compact"));
      admin.createTopics(List.of(table)).all().get();
      registry.register(1, "AVRO", schemaOf("most", "other"));
      sendAvroRow(producer, 50, 60);
      int port = FreePorts.free();
      site.startNode("--roles", "reader,merger");
      ChildProcess gateway = site.startNodeOn(port, "--roles", "gateway");
      awaitRows(port, "\"limit\":50", "\"safe\":true");
      await().atMost(Site.PATIENCE).until(() -> hasSavedSchema(site));

      registry.forget(1);
      gateway.kill();
      site.startNodeOn(port, "--roles", "gateway");
      sendAvroRow(producer, 40, 60);
      awaitRows(port, "\"limit\":40");

      registry.register(1, "AVRO", schemaOf("other", "most"));
      sendAvroRow(producer, 60, 5);
      awaitRows(port, "bad_row", "\"safe\":false");
    }
  }

  private String jobWithTableOf(LocalRegistry registry) {
    return JOB.formatted("%s, format: avro, registry: '%s'".formatted(limits, registry.address()))
        + BUDGET;
  }

  private static String schemaOf(String first, String second) {
    return "{'type':'record','name':'L','fields':[{'name':'%s','type':'int'},{'name':'%s','type':'int'}]}"
        .formatted(first, second)
        .replace('\'', '"');
  }

  private void sendAvroRow(Producer<byte[], byte[]> producer, int first, int second)
      throws Exception {
    byte[] row = LocalRegistry.framed(1, new byte[] {(byte) (2 * first), (byte) (2 * second)});
    producer.send(new ProducerRecord<>(limits, "a".getBytes(UTF_8), row)).get();
  }

  private static boolean hasSavedSchema(Site site) {
    List<byte[]> saved = new ArrayList<>();
    try (TopicReader reader = new TopicReader(site.kafka())) {
      reader.readAll(site.topics().schemas(), RecordSink.of(record -> saved.add(record.value())));
    }
    return !saved.isEmpty();
  }

  private static void send(
      Producer<byte[], byte[]> producer, String topic, String key, String value) throws Exception {
    byte[] keyBytes = key == null ? null : key.getBytes(UTF_8);
    producer
        .send(new ProducerRecord<>(topic, keyBytes, value == null ? null : value.getBytes(UTF_8)))
        .get();
  }

  /** A window that a slow machine could not read in time may add some that say maybe. */
  private static void awaitAlerts(Site site, String... expected) {
    await()
        .atMost(Site.PATIENCE)
        .untilAsserted(
            () -> {
              List<JsonNode> alerts = new ArrayList<>();
              try (TopicReader reader = new TopicReader(site.kafka())) {
                reader.readAll(
                    site.topics().alerts(),
                    RecordSink.of(
                        record -> alerts.add(JsonRecords.read(record.value(), JsonNode.class))));
              }
              assertThat(alerts)
                  .filteredOn(alert -> alert.get("certainty").asText().equals("surely"))
                  .map(alert -> alert.at("/group/c").asText() + " " + alert.get("limit"))
                  .containsExactly(expected);
            });
  }

  private String awaitRows(int port, String... parts) {
    return await()
        .atMost(Site.PATIENCE)
        .ignoreExceptions()
        .until(
            () -> get(port, "/api/budgets/all"),
            text -> List.of(parts).stream().allMatch(text::contains));
  }

  private String get(int port, String path) throws Exception {
    var request = HttpRequest.newBuilder(URI.create("http://127.0.0.1:" + port + path)).build();
    return http.send(request, HttpResponse.BodyHandlers.ofString()).body();
  }
}
