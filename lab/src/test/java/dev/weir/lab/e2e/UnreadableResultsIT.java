package dev.weir.lab.e2e;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.weir.cli.local.ChildProcess;
import dev.weir.cli.local.FreePorts;
import dev.weir.cli.local.InstallDirectory;
import java.io.IOException;
import java.net.ConnectException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.common.acl.AccessControlEntry;
import org.apache.kafka.common.acl.AclBinding;
import org.apache.kafka.common.acl.AclOperation;
import org.apache.kafka.common.acl.AclPermissionType;
import org.apache.kafka.common.resource.PatternType;
import org.apache.kafka.common.resource.ResourcePattern;
import org.apache.kafka.common.resource.ResourceType;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Nodes that have every right that they need, except to read the results topic. */
class UnreadableResultsIT {
  private static final String RESULTS = "weir.results";

  private static final AclBinding DENIAL =
      new AclBinding(
          new ResourcePattern(ResourceType.TOPIC, RESULTS, PatternType.LITERAL),
          new AccessControlEntry("User:weir", "*", AclOperation.READ, AclPermissionType.DENY));

  private static final String JOB =
      """
      topic: orders
      fields:
        shop: {type: text}
      queries:
        orders:
          sql: SELECT shop, COUNT(*) AS orders FROM orders GROUP BY TUMBLE(INTERVAL '5' SECOND), shop
      """;

  private final HttpClient http = HttpClient.newHttpClient();
  private final int mergerPort = FreePorts.free();
  private final int gatewayPort = FreePorts.free();

  @TempDir private Path folder;

  @Test
  void eachRoleSaysWhyItIsNotReadyAndAGatewayRecoversOnceItMayRead() throws Exception {
    try (Kafka3Broker broker = new Kafka3Broker(folder);
        Admin admin = broker.asAdministrator().admin()) {
      await()
          .atMost(Site.PATIENCE)
          .ignoreExceptions()
          .until(() -> admin.createAcls(List.of(DENIAL)).all().get() == null);
      admin.createAcls(StockKafka3IT.leastRights()).all().get();
      admin.createTopics(List.of(new NewTopic("orders", 1, (short) 1))).all().get();

      try (ChildProcess merger = node(broker, "reader,merger", mergerPort);
          ChildProcess gateway = node(broker, "gateway", gatewayPort)) {
        await()
            .atMost(Site.PATIENCE)
            .ignoreExceptionsInstanceOf(IOException.class)
            .until(() -> !merger.isAlive() || namesTheTopic(readiness(mergerPort)));
        assertThat(merger.output()).contains(RESULTS).containsIgnoringCase("not authori");

        awaitReadiness(gateway, UnreadableResultsIT::namesTheTopic);
        assertThat(gateway.output()).contains(RESULTS).containsIgnoringCase("not authori");

        admin.deleteAcls(List.of(DENIAL.toFilter())).all().get();
        awaitReadiness(gateway, reply -> reply.statusCode() == 200);
      }
    }
  }

  private static boolean namesTheTopic(HttpResponse<String> reply) {
    return reply.statusCode() == 503
        && reply.body().contains(RESULTS)
        && reply.body().contains("Not authori");
  }

  private void awaitReadiness(ChildProcess gateway, Predicate<HttpResponse<String>> isWanted) {
    await()
        .atMost(Site.PATIENCE)
        .ignoreException(ConnectException.class)
        .untilAsserted(
            () -> {
              HttpResponse<String> reply = readiness(gatewayPort);
              assertThat(reply).as(() -> reply.body() + gateway.output()).matches(isWanted);
            });
  }

  private HttpResponse<String> readiness(int port) throws IOException, InterruptedException {
    var request = HttpRequest.newBuilder(URI.create("http://127.0.0.1:" + port + "/readyz"));
    return http.send(request.build(), HttpResponse.BodyHandlers.ofString());
  }

  private ChildProcess node(Kafka3Broker broker, String roles, int port) throws IOException {
    Path own = Files.createDirectory(folder.resolve("node-" + port));
    Path config = Files.writeString(own.resolve("client"), Kafka3Broker.CLIENT_PROPERTIES);
    Path job = Files.writeString(own.resolve("job.yaml"), JOB);
    List<Object> words =
        Stream.of(
                List.<Object>of("run", "--job", job, "--roles", roles, "--data-dir", own),
                List.<Object>of("--bootstrap", broker.guardedBootstrap(), "--kafka-config", config),
                List.<Object>of("--http-port", port))
            .flatMap(List::stream)
            .toList();
    return ChildProcess.start(InstallDirectory.weir(words.toArray()), own.resolve("log"));
  }
}
