package dev.weir.lab.e2e;

import static org.assertj.core.api.Assertions.assertThat;

import dev.weir.cli.local.ChildProcess;
import dev.weir.cli.watch.WindowSummary;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class SecureKafkaIT {

  @TempDir private Path folder;

  @Test
  void aNodeWorksOverTlsAndSaslAndKeepsThePasswordOutOfItsLog() throws Exception {
    try (Site site = new Site(folder);
        var producer = Impressions.producer(Map.of())) {
      site.createInput(2, "LogAppendTime");
      connectSecurely(site, SharedKafka.clientProperties(SharedKafka.PASSWORD));
      ChildProcess node = site.startNode("--exact");
      site.awaitWindows(windows -> !windows.isEmpty());

      Impressions sent = new Impressions(site.input());
      sent.send(producer, 20_000, 1);
      List<WindowSummary> windows = site.awaitWindowsPast(System.currentTimeMillis());

      assertThat(windows).allMatch(window -> window.reasons().isEmpty());
      assertThat(Impressions.total(site.results(site.topics().results()), "spend"))
          .isEqualTo(sent.spend());
      assertThat(node.output() + site.run("status")).doesNotContain(SharedKafka.PASSWORD);
    }
  }

  @Test
  void aWrongPasswordIsNamedAsTheProblemAndNotShown() {
    try (Site site = new Site(folder)) {
      connectSecurely(site, SharedKafka.clientProperties("wrong-horse"));
      ChildProcess node = site.startNode();

      MistakesIT.assertExplained(node, "Invalid username or password", "--kafka-config");
      assertThat(node.output()).doesNotContain("wrong-horse");
    }
  }

  @Test
  void aBrokerWhoseCertificateIsNotTrustedIsRefused() {
    try (Site site = new Site(folder)) {
      String properties = SharedKafka.clientProperties(SharedKafka.PASSWORD);
      connectSecurely(site, properties.replaceAll("ssl.truststore.*\n", ""));

      MistakesIT.assertExplained(site.startNode(), "SSL handshake", "--kafka-config");
    }
  }

  private static void connectSecurely(Site site, String properties) {
    Path file = site.write("kafka.properties", properties);
    site.connectWith("--bootstrap", SharedKafka.secureBootstrap(), "--kafka-config", file);
  }
}
