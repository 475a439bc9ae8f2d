package dev.weir.lab.e2e;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.fasterxml.jackson.databind.JsonNode;
import dev.weir.cli.local.ChildProcess;
import dev.weir.cli.watch.RawResultRecord;
import dev.weir.kafka.KafkaFutures;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.function.BooleanSupplier;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Percentiles and distinct counts on real Kafka, against what was sent. */
class SketchesIT {

  private static final String JOB =
      """
      topic: impressions
      shards: 2
      fields:
        host: {type: text}
        visitor: {type: text}
        ms: {type: integer, min: 0, max: 100000}
      queries:
        plain:
          deadline: 2s
          sql: >
            SELECT host, PERCENTILE(ms, 0.5) AS median, APPROX_COUNT_DISTINCT(visitor) AS visitors
            FROM impressions GROUP BY TUMBLE(INTERVAL '2' SECOND), host
        hopping:
          deadline: 2s
          sql: >
            SELECT host, PERCENTILE(ms, 0.5) AS median, APPROX_COUNT_DISTINCT(visitor) AS visitors
            FROM impressions GROUP BY HOP(log_time, INTERVAL '2' SECOND, INTERVAL '4' SECOND), host
      """;

  private record Request(long arrivedMs, String host, int visitor, int ms) {}

  @TempDir private Path folder;

  private final Random random = new Random(1);
  private final List<Request> requests = new ArrayList<>();

  @Test
  void onlyWindowsThatMissedInputAreRecountedAndAllHoldAndReplay() throws Exception {
    try (Site site = new Site(folder, "2s", JOB);
        var producer =
            Impressions.producer(Map.of("transactional.id", site.input(), "linger.ms", 0))) {
      String results = site.topics().results();
      String recounts = site.topics().recounts();
      site.createInput(2, "LogAppendTime");
      ChildProcess node = site.startNode();
      site.awaitWindows(windows -> !windows.isEmpty());
      producer.initTransactions();
      await()
          .atMost(Site.PATIENCE)
          .pollInSameThread()
          .until(
              () -> {
                producer.beginTransaction();
                sendUntil(site, producer, () -> true);
                producer.commitTransaction();
                return rows(site, results).anyMatch(row -> is(row, "plain", "sketched"));
              });
      long openedMs = System.currentTimeMillis();
      producer.beginTransaction(); // It is open at a close, so that window misses input.
      Predicate<RawResultRecord> isLater = row -> row.windowStart() > openedMs;
      sendUntil(site, producer, () -> site.results(results).stream().anyMatch(isLater));
      producer.commitTransaction();
      for (String query : List.of("plain", "hopping")) {
        await()
            .atMost(Site.PATIENCE)
            .until(
                () ->
                    rows(site, recounts)
                        .filter(isLater)
                        .anyMatch(row -> is(row, query, "sketched")));
      }
      node.stop(Duration.ofSeconds(30));

      Stream.concat(rows(site, results), rows(site, recounts))
          .filter(row -> is(row, row.query(), "sketched"))
          .forEach(this::assertHolds);
      // One shard may miss input while the other has it all. The whole window is then recounted.
      assertThat(sketchedPlainWindows(site, recounts)).isSubsetOf(estimatedPlainWindows(site));
      site.run("replay", "--into", site.input() + "_again");
      assertThat(texts(site, site.input() + "_again")).containsAll(texts(site, results));
    }
  }

  private void sendUntil(Site site, KafkaProducer<String, String> producer, BooleanSupplier done) {
    await()
        .atMost(Site.PATIENCE)
        .pollInSameThread()
        .until(
            () -> {
              IntStream.range(0, 20).forEach(n -> send(site, producer, n % 2));
              return done.getAsBoolean();
            });
  }

  private void send(Site site, KafkaProducer<String, String> producer, int partition) {
    String host = "h" + random.nextInt(4);
    int visitor = random.nextInt(100);
    int ms = random.nextInt(100_000);
    String json = "{\"host\":\"%s\",\"visitor\":\"v%d\",\"ms\":%d}".formatted(host, visitor, ms);
    var saved =
        KafkaFutures.await(
            producer.send(new ProducerRecord<>(site.input(), partition, null, json)));
    requests.add(new Request(saved.timestamp(), host, visitor, ms));
  }

  private void assertHolds(RawResultRecord row) {
    JsonNode json = row.json();
    List<Request> own =
        requests.stream()
            .filter(each -> each.host.equals(json.at("/group/host").asText()))
            .filter(each -> row.windowStart() <= each.arrivedMs && each.arrivedMs < row.windowEnd())
            .toList();
    int[] sorted = own.stream().mapToInt(Request::ms).sorted().toArray();
    assertThat((sorted[sorted.length / 2] + sorted[(sorted.length - 1) / 2]) / 2.0)
        .as(row.text())
        .isBetween(
            json.at("/measures/median/low").asDouble(),
            json.at("/measures/median/high").asDouble());
    assertThat(json.at("/measures/visitors/estimate").asLong())
        .as(row.text())
        .isEqualTo(own.stream().map(Request::visitor).distinct().count());
    assertThat(row.reasons()).as(row.text()).isEmpty();
  }

  private static boolean is(RawResultRecord row, String query, String basis) {
    return row.query().equals(query) && row.json().path("basis").asText().equals(basis);
  }

  private static List<Long> sketchedPlainWindows(Site site, String topic) {
    return rows(site, topic)
        .filter(row -> is(row, "plain", "sketched"))
        .map(RawResultRecord::windowStart)
        .toList();
  }

  private static List<Long> estimatedPlainWindows(Site site) {
    return site.results(site.topics().results()).stream()
        .filter(each -> each.query().equals("plain"))
        .filter(
            each ->
                each.isRow()
                    ? !is(each, "plain", "sketched")
                    : each.reasons().contains("missing_input"))
        .map(RawResultRecord::windowStart)
        .toList();
  }

  private static Stream<RawResultRecord> rows(Site site, String topic) {
    return site.results(topic).stream().filter(RawResultRecord::isRow);
  }

  private static List<String> texts(Site site, String topic) {
    return site.results(topic).stream().map(RawResultRecord::text).toList();
  }
}
