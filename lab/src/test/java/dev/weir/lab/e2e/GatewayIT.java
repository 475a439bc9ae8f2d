package dev.weir.lab.e2e;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.fasterxml.jackson.databind.JsonNode;
import dev.weir.cli.local.ChildProcess;
import dev.weir.cli.local.LocalKafka;
import dev.weir.cli.watch.WindowSummary;
import dev.weir.core.job.Job;
import dev.weir.engine.job.JobHistory;
import dev.weir.engine.job.JobHistoryFollower;
import dev.weir.engine.job.JobManifest;
import dev.weir.gateway.Gateway;
import dev.weir.kafka.JsonRecords;
import dev.weir.kafka.KafkaSettings;
import dev.weir.kafka.TopicNames;
import dev.weir.lab.subscribers.SyntheticResults;
import dev.weir.query.JobFile;
import io.micrometer.prometheusmetrics.PrometheusConfig;
import io.micrometer.prometheusmetrics.PrometheusMeterRegistry;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.producer.Producer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.TopicPartition;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The gateway against a real broker. Its own module tests what it does with results. */
class GatewayIT {

  private static final HttpClient HTTP = HttpClient.newHttpClient();
  private static final long WINDOW_MS = 10_000;

  @TempDir private Path folder;

  @Test
  void servesOnlyWhatWasCommittedAndJudgesLatenessByTheCommitMarker() throws Exception {
    KafkaSettings kafka = SharedKafka.get().settings();
    Job job = createJob(kafka, "markers", "LogAppendTime");
    try (var results = new SyntheticResults(kafka, "markers.results", 1, 2)) {
      long abortedMs = job.windowOf(System.currentTimeMillis()) - 6 * WINDOW_MS;
      results.write(abortedMs);
      results.abort();
      long startMs = job.windowOf(System.currentTimeMillis() + 1000 - job.deadlineMs());
      results.write(startMs);
      long deadlineMs = startMs + WINDOW_MS + job.deadlineMs();
      await().atMost(Site.PATIENCE).until(() -> System.currentTimeMillis() > deadlineMs);
      results.commit();

      try (Gateway gateway = follow(kafka, job, 0)) {
        JsonNode late = awaitAnswer(gateway.port(), "latest", answer -> answer.has("rows"));
        assertThat(late.get("late").asBoolean()).isTrue();
        assertThat(late.get("committed_at").asLong()).isGreaterThan(deadlineMs);
        assertThat(ask(gateway.port(), "history?from=" + abortedMs).get("windows")).hasSize(1);

        results.write(startMs + 7_200_000);
        results.abort();
        results.write(startMs + 3_600_000);
        results.commit();
        JsonNode onTime =
            awaitAnswer(gateway.port(), "latest", answer -> !answer.path("late").asBoolean(true));
        assertThat(onTime.get("window_start").asLong()).isEqualTo(startMs + 3_600_000);
      }
    }
  }

  @Test
  void aNewGatewayRebuildsThePastEvenWhereItsStepsCutResultsInTwo() throws Exception {
    KafkaSettings kafka = SharedKafka.get().settings();
    Job job = createJob(kafka, "past", "CreateTime");
    long firstMs = job.windowOf(System.currentTimeMillis()) - 500 * WINDOW_MS;
    try (var producer = transactional(kafka, "past")) {
      producer.beginTransaction();
      for (int nth = 0; nth < 500; nth++) {
        long startMs = firstMs + nth * WINDOW_MS;
        // Steps are whole minutes back from the last record, so each begins at a window record.
        long timeMs = startMs + WINDOW_MS;
        for (String json : List.of(row(3), "not JSON", window(startMs, 0))) {
          var unused =
              producer.send(
                  new ProducerRecord<>("past.results", 0, timeMs++, null, json.getBytes(UTF_8)));
        }
      }
      producer.commitTransaction();
    }

    try (Gateway gateway = follow(kafka, job, firstMs)) {
      JsonNode totals = awaitAnswer(gateway.port(), "totals?last=2h", answer -> answer.has("rows"));

      assertThat(totals.get("missing_windows").asInt()).isZero();
      assertThat(totals.at("/rows/0/measures/spend/high").asLong()).isEqualTo(1500);
    }
  }

  @Test
  void carriesOnPastJunkOnItsTopicsAndSoDoesTheNextGateway() throws Exception {
    KafkaSettings kafka = SharedKafka.get().settings();
    Job job = createJob(kafka, "junk", "LogAppendTime");
    try (var plain = kafka.producer(Map.of("request.timeout.ms", 30_000));
        var merger = transactional(kafka, "junk");
        Gateway running = follow(kafka, job, 0)) {
      send(plain, "junk.status", "{}", "null", "[", "");
      merger.beginTransaction();
      send(merger, "junk.results", row(1), window(0, 7), row(3), window(0, 0));
      merger.commitTransaction();

      assertThat(awaitLatestSpend(running)).isEqualTo(3);
      try (Gateway restarted = follow(kafka, job, 0)) {
        assertThat(awaitLatestSpend(restarted)).isEqualTo(3);
      }
    }
  }

  @Test
  void servesNothingThatWasWrittenOutsideTheMergersTransaction() throws Exception {
    KafkaSettings kafka = SharedKafka.get().settings();
    Job job = createJob(kafka, "forged", "LogAppendTime");
    try (var plain = kafka.producer(Map.of("request.timeout.ms", 30_000));
        var stranger = transactional(kafka, "stranger");
        var merger = transactional(kafka, "forged");
        Gateway gateway = follow(kafka, job, 0)) {
      send(plain, "forged.results", row(999), window(0, 0));
      merger.beginTransaction();
      send(merger, "forged.results", row(3));
      send(plain, "forged.results", row(998));
      stranger.beginTransaction();
      send(stranger, "forged.results", row(997));
      stranger.commitTransaction();
      send(merger, "forged.results", window(0, 0));
      merger.commitTransaction();

      assertThat(awaitLatestSpend(gateway)).isEqualTo(3);
    }
  }

  @Test
  void startsAfreshWhenItsResultsTopicIsDeletedAndMadeAgain() throws Exception {
    KafkaSettings kafka = SharedKafka.get().settings();
    Job job = createJob(kafka, "again", "LogAppendTime");
    try (Gateway gateway = follow(kafka, job, 0);
        Admin admin = kafka.admin()) {
      try (var merger = transactional(kafka, "again")) {
        merger.beginTransaction();
        send(merger, "again.results", row(3), window(0, 0));
        merger.commitTransaction();
      }
      assertThat(awaitLatestSpend(gateway)).isEqualTo(3);
      String oldId;
      try (var lines = subscribe(gateway, "").body()) {
        oldId =
            lines.filter(line -> line.startsWith("id: ")).findFirst().orElseThrow().substring(4);
      }

      admin.deleteTopics(List.of("again.results")).all().get();
      var anew = List.of(new NewTopic("again.results", 1, (short) 1));
      await()
          .atMost(Site.PATIENCE)
          .ignoreExceptions()
          .untilAsserted(() -> admin.createTopics(anew).all().get());
      try (var merger = transactional(kafka, "again")) {
        merger.beginTransaction();
        send(merger, "again.results", row(4), window(WINDOW_MS, 0));
        merger.commitTransaction();
      }

      awaitAnswer(gateway.port(), "latest", all -> all.path("window_start").asLong() == WINDOW_MS);
      var resumed = subscribe(gateway, oldId);
      resumed.body().close();
      assertThat(resumed.statusCode()).as("since its offsets are of the old topic").isEqualTo(410);
    }
  }

  @Test
  void saysThatItIsBehindWhileItsBrokerIsFrozen() throws Exception {
    try (LocalKafka own = LocalKafka.in(folder).heap("256m").start();
        Gateway gateway =
            follow(own.settings(), createJob(own.settings(), "frozen", "LogAppendTime"), 0)) {
      awaitAnswer(gateway.port(), "latest", hasError("no_results_yet"));

      own.brokers().get(0).process().signal("STOP");
      awaitAnswer(gateway.port(), "latest", hasError("catching_up"));
      own.brokers().get(0).process().signal("CONT");

      awaitAnswer(gateway.port(), "latest", hasError("no_results_yet"));
    }
  }

  @Test
  void saysThatItIsBehindWhileNoOtherReplicaVouchesForTheLeader() throws Exception {
    try (LocalKafka own = LocalKafka.in(folder).brokers(2).heap("256m").start()) {
      List<Integer> ids = own.brokers().stream().map(broker -> broker.id()).toList();
      try (Admin admin = own.settings().admin()) {
        var topics =
            Stream.of("alone.results", "alone.status")
                .map(name -> new NewTopic(name, Map.of(0, ids)));
        admin.createTopics(topics.toList()).all().get();
      }
      try (Gateway gateway = follow(own.settings(), jobIn("alone"), 0)) {
        awaitAnswer(gateway.port(), "latest", hasError("no_results_yet"));
        awaitTwoInSync(own.settings(), "alone.results");

        // The leader goes on answering, as one does that is cut off and has been replaced.
        own.broker(ids.get(1)).process().signal("STOP");
        awaitAnswer(gateway.port(), "latest", hasError("catching_up"));
        own.broker(ids.get(1)).process().signal("CONT");

        awaitAnswer(gateway.port(), "latest", hasError("no_results_yet"));
      }
    }
  }

  /** On a busy machine a follower can fall out for a while, and its silence then means nothing. */
  private static void awaitTwoInSync(KafkaSettings kafka, String topic) {
    try (Admin admin = kafka.admin()) {
      await()
          .atMost(Site.PATIENCE)
          .until(
              () -> admin.describeTopics(List.of(topic)).allTopicNames().get().get(topic),
              described -> described.partitions().get(0).isr().size() == 2);
    }
  }

  /** It runs alone: on crowded cores, a twentieth of one reads nothing, and no bound is tried. */
  @Test
  @Tag("real-deadline")
  void twoGatewaysAgreeOnTotalsThatHoldTheTruthOfAnOverloadedLog() throws Exception {
    try (Site site = new Site(folder, "2s")) {
      site.createInput(4, "LogAppendTime");
      ChildProcess starved = site.startNode("--cpus", 0.05, "--roles", "reader,merger");
      site.awaitWindows(windows -> !windows.isEmpty());
      Site.succeed(
          site.start(
              "generate",
              "--topic=" + site.input(),
              "--scenario=steady,heavy-tail",
              "--campaigns=10",
              "--rate=100000",
              "--duration=8",
              "--max-lag=60"));
      List<WindowSummary> windows = site.awaitWindowsPast(System.currentTimeMillis());
      assertThat(windows).anyMatch(window -> window.eventsDecoded() < window.events() / 2);
      JobManifest manifest = JobManifest.read(site.kafka(), site.topics()).orElseThrow();
      Job job = JobFile.parse(manifest.jobFile());
      long endMs = windows.stream().mapToLong(WindowSummary::windowStart).max().orElseThrow();
      String question = "totals?by=campaign_id&from=0&to=" + endMs;

      try (Gateway one = follow(site.kafka(), job, manifest);
          Gateway other = follow(site.kafka(), job, manifest)) {
        List<JsonNode> answers =
            await()
                .atMost(Site.PATIENCE)
                .until(
                    () -> List.of(ask(one.port(), question), ask(other.port(), question)),
                    both ->
                        both.stream().allMatch(answer -> answer.has("rows"))
                            && recountsIn(both.get(0)) == recountsIn(both.get(1)));
        JsonNode totals = answers.get(0);
        assertThat(answers.get(1)).isEqualTo(totals);
        Map<String, Long> truth = spendByCampaign(site);
        // A twentieth of a core may read nothing by the deadline. The total must then say so.
        assertThat(totals.findValuesAsText("campaign_id"))
            .containsExactlyInAnyOrderElementsOf(campaignsWithRowsBefore(site, endMs));
        assertThat(totals.get("rows"))
            .as("%s over %s", totals, windows)
            .allSatisfy(row -> assertCovers(row, truth.get(row.at("/group/campaign_id").asText())));
        for (var campaign : truth.entrySet()) {
          String alone = "totals?campaign_id=%s&from=0&to=%d".formatted(campaign.getKey(), endMs);
          assertCovers(ask(one.port(), alone).get("rows").get(0), campaign.getValue());
        }

        starved.kill();
        site.startNode("--roles", "reader,merger");
        for (Gateway gateway : List.of(one, other)) {
          awaitAnswer(gateway.port(), question, answer -> exactSpends(answer).equals(truth));
        }
      }
    }
  }

  private static int recountsIn(JsonNode totals) {
    return totals.required("recounted_windows").asInt();
  }

  private static void assertCovers(JsonNode row, long truth) {
    JsonNode spend = row.at("/measures/spend");
    assertThat((double) truth)
        .isBetween(spend.get("low").asDouble(), spend.get("high").asDouble(1e300));
  }

  private static Set<String> campaignsWithRowsBefore(Site site, long endMs) {
    return site.results(site.topics().results()).stream()
        .filter(row -> row.isRow() && row.windowEnd() <= endMs)
        .map(row -> row.json().at("/group/campaign_id").asText())
        .collect(Collectors.toSet());
  }

  private static Map<String, Long> exactSpends(JsonNode totals) {
    Map<String, Long> exact = new HashMap<>();
    for (JsonNode row : totals.path("rows")) {
      JsonNode spend = row.at("/measures/spend");
      if (spend.get("low").equals(spend.get("high"))) {
        exact.put(row.at("/group/campaign_id").asText(), spend.get("low").asLong());
      }
    }
    return exact;
  }

  @Test
  void subscribersMissAndRepeatNothingWhenTheirGatewayIsKilledWhileSending() {
    try (Site site = new Site(folder)) {
      String report =
          Site.succeed(
              site.launch(
                  "bench",
                  "subscribers",
                  "--subscribers=300",
                  "--campaigns=100",
                  "--warm-up=0",
                  "--windows=4",
                  "--every-ms=500",
                  "--dir=" + folder.resolve("bench")));

      assertThat(report).contains("gateway killed", "1200 delivered", "0 missed, 0 repeated");
    }
  }

  private static Map<String, Long> spendByCampaign(Site site) {
    Map<String, Long> spend = new HashMap<>();
    try (var consumer = site.kafka().consumer(Map.of("max.poll.records", 10_000))) {
      var partitions =
          IntStream.range(0, 4).mapToObj(p -> new TopicPartition(site.input(), p)).toList();
      consumer.assign(partitions);
      Map<TopicPartition, Long> ends = consumer.endOffsets(partitions);
      while (partitions.stream().anyMatch(p -> consumer.position(p) < ends.get(p))) {
        for (var record : consumer.poll(Duration.ofMillis(200))) {
          JsonNode event = JsonRecords.read(record.value(), JsonNode.class);
          spend.merge(
              event.get("campaign_id").asText(), event.get("cost_micros").asLong(), Long::sum);
        }
      }
    }
    return spend;
  }

  static String row(long spend) {
    return """
        {"kind":"row","query":"pacing","group":{"campaign_id":"c1","region":"eu"},
         "measures":{"spend":{"estimate":%d,"low":%<d,"high":%<d}}}"""
        .formatted(spend);
  }

  static String window(long startMs, int shard) {
    return """
        {"kind":"window","query":"pacing","window_start":%d,"window_end":%d,"shard":%d,"rows":1,
         "unlisted":{"spend":{"high":0}},"reasons":[]}"""
        .formatted(startMs, startMs + WINDOW_MS, shard);
  }

  /** Each record gets a batch of its own. */
  static Producer<byte[], byte[]> transactional(KafkaSettings kafka, String id) {
    var producer =
        kafka.producer(
            Map.of("transactional.id", id, "batch.size", 0, "request.timeout.ms", 30_000));
    producer.initTransactions();
    return producer;
  }

  private static void send(Producer<byte[], byte[]> producer, String topic, String... values)
      throws Exception {
    for (String value : values) {
      producer.send(new ProducerRecord<>(topic, 0, null, value.getBytes(UTF_8))).get();
    }
  }

  private static long awaitLatestSpend(Gateway gateway) {
    JsonNode latest = awaitAnswer(gateway.port(), "latest", answer -> answer.has("rows"));
    return latest.at("/rows/0/measures/spend/high").asLong();
  }

  private static Job createJob(KafkaSettings kafka, String namespace, String timestampType)
      throws Exception {
    TopicNames topics = new TopicNames(namespace);
    try (Admin admin = kafka.admin()) {
      NewTopic results = new NewTopic(topics.results(), 1, (short) 1);
      results.configs(Map.of("message.timestamp.type", timestampType));
      admin.createTopics(List.of(results, new NewTopic(topics.status(), 1, (short) 1))).all().get();
    }
    return jobIn(namespace);
  }

  static Job jobIn(String namespace) {
    return JobFile.parse(JobFile.defaultText() + "\nnamespace: " + namespace + "\n");
  }

  private static Gateway follow(KafkaSettings kafka, Job job, long firstWindowMs) {
    return follow(kafka, job, firstWindowMs, 1);
  }

  static Gateway follow(KafkaSettings kafka, Job job, long firstWindowMs, int shards) {
    return follow(kafka, job, new JobManifest("", firstWindowMs, 0, shards, null));
  }

  private static Gateway follow(KafkaSettings kafka, Job job, JobManifest manifest) {
    var meters = new PrometheusMeterRegistry(PrometheusConfig.DEFAULT);
    Gateway gateway = Gateway.start(Gateway.Options.local(0), meters);
    gateway.serve(
        kafka,
        new JobHistoryFollower(
            kafka, new TopicNames(job.namespace()), JobHistory.of(manifest, job)),
        System::currentTimeMillis,
        false);
    return gateway;
  }

  private static Predicate<JsonNode> hasError(String code) {
    return answer -> answer.path("error").asText().equals(code);
  }

  static JsonNode awaitAnswer(int port, String question, Predicate<JsonNode> expected) {
    return await().atMost(Site.PATIENCE).until(() -> ask(port, question), expected);
  }

  static HttpResponse<Stream<String>> subscribe(Gateway gateway, String lastId) throws Exception {
    URI uri = URI.create(gateway.url() + "/api/queries/pacing/stream");
    var request = HttpRequest.newBuilder(uri).header("Last-Event-ID", lastId).build();
    return HTTP.send(request, HttpResponse.BodyHandlers.ofLines());
  }

  static JsonNode ask(int port, String question) throws Exception {
    return get(port, "/api/queries/pacing/" + question);
  }

  static JsonNode get(int port, String path) throws Exception {
    URI uri = URI.create("http://127.0.0.1:" + port + path);
    var request = HttpRequest.newBuilder(uri).build();
    return JsonRecords.read(
        HTTP.send(request, HttpResponse.BodyHandlers.ofByteArray()).body(), JsonNode.class);
  }
}
