package dev.weir.lab.e2e;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.weir.cli.local.FreePorts;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Two sources fall silent beside a live one. Brokers stamp one, and a wrong clock the other. */
class SilentSourceIT {
  private static final String JOB =
      """
      sources:
        us: {topic: impressions, fields: {c: {type: text}}}
        eu: {topic: %s, fields: {c: {type: text}}}
        asia: {topic: %s, fields: {c: {type: text}}}
      queries:
        near:
          deadline: 2s
          sql: SELECT COUNT(*) AS n FROM us GROUP BY TUMBLE(INTERVAL '1' SECOND)
        world:
          deadline: 2s
          sql: >
            SELECT COUNT(*) AS n
            FROM (SELECT c FROM us UNION ALL SELECT c FROM eu UNION ALL SELECT c FROM asia)
            GROUP BY TUMBLE(INTERVAL '1' SECOND)
      """;
  private static final String BOTH = "\"stale_sources\":[\"eu\",\"asia\"]";

  @TempDir private Path folder;
  private final HttpClient http = HttpClient.newHttpClient();
  private final String eu = "eu-" + UUID.randomUUID();
  private final String asia = "asia-" + UUID.randomUUID();

  @Test
  void theirTotalsAreStaleOnEveryGatewayUntilTheyComeBack() throws Exception {
    Set<String> live = ConcurrentHashMap.newKeySet();
    var sender = Executors.newSingleThreadScheduledExecutor();
    try (Site site = new Site(folder, "30s", JOB.formatted(eu, asia));
        Admin admin = site.kafka().admin();
        var producer = Impressions.producer(Map.of())) {
      site.createInput(1, "LogAppendTime");
      var stamped = Map.of("message.timestamp.type", "LogAppendTime");
      var topics =
          List.of(
              new NewTopic(eu, 2, (short) 1).configs(stamped), new NewTopic(asia, 2, (short) 1));
      admin.createTopics(topics).all().get();
      live.addAll(List.of(site.input(), eu, asia));
      var unused =
          sender.scheduleAtFixedRate(
              () -> {
                for (String topic : live) {
                  var unusedAck =
                      producer.send(new ProducerRecord<>(topic, 0, 1L, null, "{\"c\":\"a\"}"));
                }
              },
              0,
              50,
              TimeUnit.MILLISECONDS);
      int first = FreePorts.free();
      site.startNodeOn(first);
      awaitTotals(first, "world");
      site.awaitWindowsPast(System.currentTimeMillis() + 7000);
      assertThat(awaitTotals(first, "world")).contains("\"stale\":false");

      live.removeAll(List.of(eu, asia));
      await().atMost(Site.PATIENCE).until(() -> awaitTotals(first, "world").contains(BOTH));
      assertThat(awaitTotals(first, "near")).contains("\"stale\":false");
      int second = FreePorts.free();
      site.startNodeOn(second, "--roles", "gateway");
      assertThat(awaitTotals(second, "world")).contains("\"stale\":true", BOTH);
      assertThat(site.status().lines().toString())
          .contains(eu + ", the topic of source eu", asia + ", the topic of source asia");

      live.addAll(List.of(eu, asia));
      await()
          .atMost(Site.PATIENCE)
          .until(() -> awaitTotals(second, "world").contains("\"stale\":false"));
    } finally {
      sender.shutdownNow();
    }
  }

  @Test
  void soTheyAreWhileTheirRecordsAreAbortedOrHoldNoEvent() throws Exception {
    String job =
        JOB.formatted(eu, asia + ", each: item, max_items: 5")
            .replace("fields:", "max_silence: 3s, fields:");
    AtomicBoolean hasEvents = new AtomicBoolean(true);
    var sender = Executors.newSingleThreadScheduledExecutor();
    try (Site site = new Site(folder, "30s", job);
        Admin admin = site.kafka().admin();
        var plain = Impressions.producer(Map.of());
        var transactional = Impressions.producer(Map.of("transactional.id", eu))) {
      site.createInput(1, "LogAppendTime");
      var stamped = Map.of("message.timestamp.type", "LogAppendTime");
      admin
          .createTopics(
              List.of(
                  new NewTopic(eu, 2, (short) 1).configs(stamped),
                  new NewTopic(asia, 2, (short) 1)))
          .all()
          .get();
      transactional.initTransactions();
      String event = "{\"c\":\"a\"}";
      Runnable send =
          () -> {
            boolean isLive = hasEvents.get();
            var unusedAck = plain.send(new ProducerRecord<>(site.input(), event));
            unusedAck = plain.send(new ProducerRecord<>(asia, isLive ? "[" + event + "]" : "[]"));
            unusedAck = plain.send(new ProducerRecord<>(asia, null));
            transactional.beginTransaction();
            unusedAck = transactional.send(new ProducerRecord<>(eu, event));
            transactional.flush();
            if (isLive) {
              transactional.commitTransaction();
            } else {
              transactional.abortTransaction();
            }
          };
      var sending = sender.scheduleWithFixedDelay(send, 0, 100, TimeUnit.MILLISECONDS);
      int first = FreePorts.free();
      site.startNodeOn(first);
      await()
          .atMost(Site.PATIENCE)
          .until(() -> awaitTotals(first, "world").contains("\"stale\":false"));

      hasEvents.set(false);
      await().atMost(Site.PATIENCE).until(() -> awaitTotals(first, "world").contains(BOTH));
      // The command dates the last event only to its window, so it may say so a window later.
      await()
          .atMost(Site.PATIENCE)
          .untilAsserted(
              () ->
                  assertThat(site.status().lines().toString())
                      .contains(
                          eu + ", the topic of source eu", asia + ", the topic of source asia"));
      assertThat(sending.isDone()).as("the producers have failed").isFalse();

      hasEvents.set(true);
      await()
          .atMost(Site.PATIENCE)
          .until(() -> awaitTotals(first, "world").contains("\"stale\":false"));
    } finally {
      sender.shutdownNow();
    }
  }

  /** The events stop early in a window, so on all but a slow machine no cut dates the last. */
  @Test
  void aNewGatewayAndTheStatusKnowOfASilenceThatBeganInALongWindow() throws Exception {
    String job =
        """
        topic: impressions
        each: item
        max_items: 5
        max_silence: 8s
        fields: {c: {type: text}}
        queries:
          world:
            sql: SELECT COUNT(*) AS n FROM impressions GROUP BY TUMBLE(INTERVAL '40' SECOND)
        """;
    AtomicBoolean hasEvents = new AtomicBoolean(true);
    var sender = Executors.newSingleThreadScheduledExecutor();
    try (Site site = new Site(folder, "30s", job);
        var producer = Impressions.producer(Map.of())) {
      site.createInput(1, "CreateTime");
      Runnable send =
          () -> {
            String items = hasEvents.get() ? "[{\"c\":\"a\"}]" : "[]";
            var unusedAck = producer.send(new ProducerRecord<>(site.input(), items));
          };
      var unused = sender.scheduleWithFixedDelay(send, 0, 100, TimeUnit.MILLISECONDS);
      int first = FreePorts.free();
      site.startNodeOn(first);
      await().atMost(Site.PATIENCE).until(() -> !isSilent(first));
      hasEvents.set(false);
      await().atMost(Site.PATIENCE).until(() -> isSilent(first));

      await()
          .atMost(Site.PATIENCE)
          .until(() -> site.status().lines().toString().contains("nothing is being written"));
      int second = FreePorts.free();
      site.startNodeOn(second, "--roles", "gateway");
      assertThat(isSilent(second)).isTrue();

      hasEvents.set(true);
      await().atMost(Site.PATIENCE).until(() -> !isSilent(second));
    } finally {
      sender.shutdownNow();
    }
  }

  private boolean isSilent(int port) {
    return awaitTotals(port, "world").contains("\"stale_sources\":[\"");
  }

  /** The first that a gateway gives. */
  private String awaitTotals(int port, String query) {
    String url = "http://127.0.0.1:%d/api/queries/%s/totals?last=1h".formatted(port, query);
    var request = HttpRequest.newBuilder(URI.create(url)).build();
    return await()
        .atMost(Site.PATIENCE)
        .pollInterval(Duration.ofMillis(20))
        .ignoreExceptions()
        .until(
            () -> http.send(request, HttpResponse.BodyHandlers.ofString()),
            answer -> answer.statusCode() == 200)
        .body();
  }
}
