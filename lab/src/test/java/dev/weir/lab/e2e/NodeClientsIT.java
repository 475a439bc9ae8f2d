package dev.weir.lab.e2e;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.weir.cli.local.ChildProcess;
import dev.weir.cli.local.FreePorts;
import dev.weir.cli.local.LocalKafka;
import dev.weir.query.JobFile;
import java.io.IOException;
import java.net.ConnectException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import javax.security.auth.callback.Callback;
import javax.security.auth.login.AppConfigurationEntry;
import org.apache.kafka.common.security.auth.AuthenticateCallbackHandler;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class NodeClientsIT {
  /** Each shard has five: for its partials, ledger, heartbeats, plans and results. */
  private static final int MOST_CLIENTS = 17 + 4 * 5;

  @TempDir private Path folder;
  private final int port = FreePorts.free();

  @Test
  void aNodeWithAllRolesAndFourShardsKeepsFewKafkaClients() throws Exception {
    try (Site site = new Site(folder, "30s", JobFile.defaultText() + "\nshards: 4");
        var producer = Impressions.producer(Map.of())) {
      site.createInput(4, "LogAppendTime");
      ChildProcess node = site.startNodeOn(port, "--cpus", 1);
      awaitReadiness(reply -> reply.statusCode() == 200);
      site.awaitWindows(windows -> !windows.isEmpty());
      new Impressions(site.input()).send(producer, 1000, 4);
      site.awaitWindowsPast(
          System.currentTimeMillis() + 5 * Site.WINDOW_MS); // By then each part has connected.

      // A brief read may be under way at any one look.
      await()
          .atMost(Duration.ofSeconds(30))
          .untilAsserted(() -> assertThat(clientsOf(node)).isBetween(10, MOST_CLIENTS));
    }
  }

  /** Every kind of Kafka client has one of these. */
  private int clientsOf(ChildProcess node) throws IOException {
    String jcmd = Path.of(System.getProperty("java.home"), "bin", "jcmd").toString();
    String histogram =
        Site.succeed(
            ChildProcess.start(
                List.of(jcmd, Long.toString(node.pid()), "GC.class_histogram"),
                Files.createTempFile(folder, "histogram", ".txt")));
    Matcher line =
        Pattern.compile("(\\d+) +\\d+ +org.apache.kafka.clients.NetworkClient\\s")
            .matcher(histogram);
    return line.find() ? Integer.parseInt(line.group(1)) : 0;
  }

  @Test
  void aNodeThatCannotClaimItsShardIsNotReadyAndNamesTheSetting() throws Exception {
    try (LocalKafka kafka =
            LocalKafka.in(folder)
                .heap("512m")
                .set("transaction.state.log.replication.factor", 3)
                .start();
        Site site = new Site(folder, "30s", JobFile.defaultText(), kafka.settings())) {
      site.createInput(1, "LogAppendTime");
      site.startNodeOn(port, "--cpus", 1);
      awaitReadiness(
          reply ->
              reply.statusCode() == 503
                  && reply.body().contains("transaction.state.log.replication.factor=3"));
    }
  }

  @Test
  void aNodePublishesWithAHostedServicesClientFileAndAPlugInOfItsOwn() throws Exception {
    try (Site site = new Site(folder)) {
      site.createInput(1, "LogAppendTime");
      Path file =
          site.write(
              "client.properties",
              """
          request.timeout.ms=30000
          retry.backoff.ms=500
          session.timeout.ms=45000
          acks=1
          group.id=app
          client.id=app
          sasl.login.callback.handler.class=%s
          """
                      .formatted(PlugIn.class.getName())
                  + SharedKafka.clientProperties(SharedKafka.PASSWORD));
      site.connectWith("--bootstrap", SharedKafka.secureBootstrap(), "--kafka-config", file);
      site.useLauncher(); // This JVM has the plug-in.
      MistakesIT.assertExplained(site.start("doctor"), "sasl.login.callback.handler.class");

      site.addClasses(
          Path.of(PlugIn.class.getProtectionDomain().getCodeSource().getLocation().toURI()));
      ChildProcess node = site.startNode("--cpus", 1);
      site.awaitWindows(windows -> !windows.isEmpty());
      assertThat(node.output()).contains("request.timeout.ms=5000");
    }
  }

  /** Stands for a class in a jar for IAM or OAuth. */
  public static final class PlugIn implements AuthenticateCallbackHandler {
    @Override
    public void configure(
        Map<String, ?> settings, String mechanism, List<AppConfigurationEntry> logins) {}

    @Override
    public void handle(Callback[] callbacks) {}

    @Override
    public void close() {}
  }

  private void awaitReadiness(Predicate<HttpResponse<String>> expected) {
    var request =
        HttpRequest.newBuilder(URI.create("http://127.0.0.1:" + port + "/readyz")).build();
    HttpClient http = HttpClient.newHttpClient();
    await()
        .atMost(Site.PATIENCE)
        .ignoreException(ConnectException.class)
        .until(() -> http.send(request, HttpResponse.BodyHandlers.ofString()), expected);
  }
}
