package dev.weir.lab.e2e;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.fasterxml.jackson.databind.JsonNode;
import dev.weir.cli.local.ChildProcess;
import dev.weir.cli.local.FreePorts;
import dev.weir.cli.local.InstallDirectory;
import dev.weir.cli.local.LocalKafka;
import dev.weir.kafka.JsonRecords;
import dev.weir.kafka.KafkaFutures;
import java.io.IOException;
import java.io.InputStream;
import java.net.URI;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.NewTopic;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** What the gateway, {@code status} and {@code doctor} say as real brokers die. */
class DeadBrokersIT {

  @TempDir private Path folder;
  private final int port = FreePorts.free();
  private int commands;

  @Test
  void theyNameTheBrokersAndBlameNeitherNodesNorReplication() throws IOException {
    try (LocalKafka kafka = LocalKafka.in(folder).brokers(3).heap("400m").start();
        ChildProcess node =
            weir(kafka, "run", "--data-dir", folder + "/node", "--http-port", "" + port)) {
      try (Admin admin = kafka.settings().admin()) {
        var input = new NewTopic("impressions", 3, (short) 3);
        input.configs(Map.of("message.timestamp.type", "LogAppendTime"));
        KafkaFutures.await(admin.createTopics(List.of(input)).all());
      }
      awaitHeadline("No input");
      await().atMost(Site.PATIENCE).untilAsserted(this::assertThatACloseIsTimedByBroker);

      kafka.broker(1).kill();
      await()
          .atMost(Site.PATIENCE)
          .until(() -> troubles().at("/0/headline").asText().equals("Kafka broker 1 is down"));
      assertThat(output(weir(kafka, "doctor")))
          .contains("OUTAGE", "Kafka broker 1 is down")
          .doesNotContain("FATAL", "replication.factor");

      kafka.broker(2).kill();
      awaitHeadline("Kafka brokers 1 and 2 are down, and writes are failing");
      ChildProcess status = weir(kafka, "status");
      assertThat(status.awaitExit(Site.PATIENCE)).isEqualTo(1);
      assertThat(status.output()).contains("Kafka brokers 1 and 2 are down");
      assertThat(troubles().findValuesAsText("cause")).doesNotContain("node", "no_input");
      assertThat(node.isAlive()).isTrue();
    }
  }

  private void awaitHeadline(String words) {
    await()
        .atMost(Site.PATIENCE)
        .ignoreExceptions()
        .untilAsserted(() -> assertThat(troubles().at("/0/headline").asText()).contains(words));
  }

  private void assertThatACloseIsTimedByBroker() throws IOException {
    JsonNode report = cluster().at("/close/reports/0");
    JsonNode commit = report.at("/commits/0");
    assertThat(report.path("reads").findValuesAsText("broker")).containsExactly("0", "1", "2");
    assertThat(report.path("reads").findValues("done_ms"))
        .allMatch(ms -> ms.isNumber() && ms.asLong() <= report.path("saved_ms").asLong());
    assertThat(Stream.of("write_ms", "commit_ms", "done_ms").map(at -> commit.path(at).asLong()))
        .isSorted()
        .allMatch(ms -> ms > 0);
  }

  private JsonNode troubles() throws IOException {
    return cluster().get("troubles");
  }

  private JsonNode cluster() throws IOException {
    try (InputStream in =
        URI.create("http://127.0.0.1:" + port + "/api/cluster").toURL().openStream()) {
      return JsonRecords.read(in.readAllBytes(), JsonNode.class);
    }
  }

  private ChildProcess weir(LocalKafka kafka, String... arguments) {
    List<String> command =
        new ArrayList<>(List.of(InstallDirectory.path().resolve("weir").toString()));
    command.addAll(List.of(arguments));
    command.addAll(List.of("--bootstrap", kafka.bootstrap()));
    return ChildProcess.start(command, folder.resolve("command-" + commands++));
  }

  private static String output(ChildProcess command) {
    command.awaitExit(Site.PATIENCE);
    return command.output();
  }
}
