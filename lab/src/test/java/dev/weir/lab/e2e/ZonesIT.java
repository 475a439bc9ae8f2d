package dev.weir.lab.e2e;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.weir.cli.local.ChildProcess;
import dev.weir.cli.local.FreePorts;
import dev.weir.cli.local.LocalKafka;
import dev.weir.query.JobFile;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse.BodyHandlers;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.NewPartitionReassignment;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.common.TopicPartition;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Two zones, each with a broker and a reader. */
class ZonesIT {

  @TempDir private Path folder;

  @Test
  void readersFollowTheLeadersInTheirZonesAndCountWhatCrossesOnceOneIsGone() throws Exception {
    try (LocalKafka kafka =
            LocalKafka.in(folder)
                .brokers(2)
                .heap("400m")
                .configure((broker, settings) -> settings.put("broker.rack", "zone" + broker.id()))
                .start();
        Admin admin = kafka.settings().admin();
        Site site = new Site(folder, "2s", JobFile.defaultText(), kafka.settings())) {
      var homes = Map.of(0, List.of(0), 1, List.of(1), 2, List.of(1), 3, List.of(0));
      admin.createTopics(List.of(new NewTopic(site.input(), homes))).all().get();
      int port = FreePorts.free();
      Path settings = site.write("client.properties", "client.rack=zone1");
      ChildProcess first = site.startNodeOn(port, "--roles=reader", "--zone=zone0");
      ChildProcess second = site.startNode("--roles=reader", "--kafka-config", settings);
      awaitReading(first, "[0, 3]");
      awaitReading(second, "[1, 2]");

      var swap =
          Map.of(
              new TopicPartition(site.input(), 0),
                  Optional.of(new NewPartitionReassignment(List.of(1))),
              new TopicPartition(site.input(), 1),
                  Optional.of(new NewPartitionReassignment(List.of(0))));
      admin.alterPartitionReassignments(swap).all().get();
      awaitReading(first, "[1, 3]");
      awaitReading(second, "[0, 2]");

      second.close();
      awaitReading(first, "[0, 1, 2, 3]");
      site.start("generate", "--topic", site.input(), "--scenario=steady", "--rate=2000");
      for (String zone : List.of("same", "other")) {
        await().atMost(Site.PATIENCE).until(() -> bytes(port, "input", zone) > 0);
        assertThat(bytes(port, "input", zone)).isLessThan(bytes(port, "received", zone));
        assertThat(bytes(port, "sent", zone)).isPositive();
      }
    }
  }

  @Test
  void statusNamesAZoneThatHasNoBroker() throws Exception {
    try (Site site = new Site(folder)) {
      site.createInput(1, "LogAppendTime");
      site.startNode("--zone=misspelt");

      await()
          .atMost(Site.PATIENCE)
          .ignoreExceptions()
          .untilAsserted(
              () ->
                  assertThat(String.join("\n", site.status().lines()))
                      .contains("No broker is in zone misspelt"));
    }
  }

  private static void awaitReading(ChildProcess node, String partitions) {
    await()
        .atMost(Site.PATIENCE)
        .untilAsserted(
            () ->
                assertThat(
                        node.output().lines().filter(line -> line.contains("Reading partitions")))
                    .last()
                    .asString()
                    .contains("Reading partitions " + partitions));
  }

  private static double bytes(int port, String kind, String zone)
      throws IOException, InterruptedException {
    var request = HttpRequest.newBuilder(URI.create("http://127.0.0.1:" + port + "/metrics"));
    String name = "weir_%s_bytes_total{broker_zone=\"%s\"} ".formatted(kind, zone);
    return HttpClient.newHttpClient()
        .send(request.build(), BodyHandlers.ofString())
        .body()
        .lines()
        .filter(line -> line.startsWith(name))
        .mapToDouble(line -> Double.parseDouble(line.substring(name.length())))
        .sum();
  }
}
