package dev.weir.lab.e2e;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.fasterxml.jackson.databind.JsonNode;
import dev.weir.cli.local.ChildProcess;
import dev.weir.cli.local.FreePorts;
import dev.weir.kafka.JsonRecords;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Two jobs whose nodes name each other, judged by what the producers sent. */
class RegionsIT {

  private static final String JOB =
      """
      topic: impressions
      max_silence: off
      fields: {c: {type: text}, cost: {type: integer, min: 0, max: 1000}}
      queries:
        q:
          deadline: 2s
          sql: SELECT c, SUM(cost) AS spend FROM impressions GROUP BY TUMBLE(INTERVAL '2' SECOND), c
      """;

  @TempDir private Path folder;
  private final HttpClient http = HttpClient.newHttpClient();

  @Test
  void eitherGatewayGivesTheSumUntilTheOtherDies() throws Exception {
    try (Site us = new Site(Files.createDirectory(folder.resolve("us")), "30s", JOB);
        Site eu = new Site(Files.createDirectory(folder.resolve("eu")), "30s", JOB);
        var producer = us.kafka().patient().producer(Map.of())) {
      us.createInput(2, "LogAppendTime");
      eu.createInput(1, "LogAppendTime");
      int usPort = FreePorts.free();
      int euPort = FreePorts.free();
      us.startNodeOn(usPort, "--peer", "eu=http://127.0.0.1:" + euPort);
      ChildProcess euNode = eu.startNodeOn(euPort, "--peer", "us=http://127.0.0.1:" + usPort);
      List.of(us, eu).forEach(site -> site.awaitWindows(windows -> !windows.isEmpty()));
      Random random = new Random(81);
      Map<String, String> truth = new TreeMap<>();
      for (int campaign = 0; campaign < 30; campaign++) {
        long spend = 0;
        for (int left = 1 + random.nextInt(6); left > 0; left--) {
          int cost = random.nextInt(1000);
          spend += cost;
          byte[] json = "{\"c\":\"c%d\",\"cost\":%d}".formatted(campaign, cost).getBytes(UTF_8);
          producer.send(new ProducerRecord<>((random.nextBoolean() ? us : eu).input(), json)).get();
        }
        truth.put("c" + campaign, spend + " " + spend);
      }

      for (int port : List.of(usPort, euPort)) {
        await()
            .atMost(Site.PATIENCE)
            .untilAsserted(() -> assertThat(bounds(sum(port))).isEqualTo(truth));
      }
      euNode.kill();
      JsonNode lacking =
          await().atMost(Site.PATIENCE).until(() -> sum(usPort), it -> it.has("rows"));
      assertThat(lacking.get("stale").asBoolean()).isTrue();
      assertThat(bounds(lacking).values()).isNotEmpty().allMatch(text -> text.endsWith(" null"));
    }
  }

  private JsonNode sum(int port) throws Exception {
    URI url =
        URI.create("http://127.0.0.1:" + port + "/api/queries/q/totals?by=c&last=1h&regions=all");
    var body =
        http.send(HttpRequest.newBuilder(url).build(), HttpResponse.BodyHandlers.ofByteArray());
    return JsonRecords.read(body.body(), JsonNode.class);
  }

  private static Map<String, String> bounds(JsonNode answer) {
    Map<String, String> bounds = new TreeMap<>();
    for (JsonNode row : answer.path("rows")) {
      JsonNode spend = row.at("/measures/spend");
      bounds.put(row.at("/group/c").asText(), spend.get("low") + " " + spend.get("high"));
    }
    return bounds;
  }
}
