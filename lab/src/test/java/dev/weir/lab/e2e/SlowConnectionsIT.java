package dev.weir.lab.e2e;

import static org.assertj.core.api.Assertions.assertThat;

import dev.weir.cli.local.FreePorts;
import dev.weir.cli.local.LocalKafka;
import dev.weir.query.JobFile;
import java.nio.file.Path;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A node on a listener that is slow to give it connections. */
class SlowConnectionsIT {
  @TempDir private Path folder;
  private final int port = FreePorts.free();

  @Test
  void aNodePublishesAlthoughEachConnectionTakesLongerThanARequestMay() throws Exception {
    try (DelayingRelay relay = new DelayingRelay(port, 0)) {
      relay.slowSetup(2000);
      assertPublishes(withListenerAt(folder, port, relay.port()), relay.port());
    }
  }

  @Test
  void aNodePublishesAlthoughItsBrokerAcceptsThreeConnectionsASecond() throws Exception {
    assertPublishes(
        withListenerAt(folder, port, port)
            .set("listener.name.slow.max.connection.creation.rate", 3),
        port);
  }

  static LocalKafka.Builder withListenerAt(Path folder, int port, int advertisedPort) {
    return LocalKafka.in(folder)
        .heap("512m")
        .configure(
            (address, settings) -> {
              settings.merge("listeners", ",SLOW://127.0.0.1:" + port, String::concat);
              settings.merge(
                  "advertised.listeners", ",SLOW://127.0.0.1:" + advertisedPort, String::concat);
              settings.put(
                  "listener.security.protocol.map",
                  "CONTROLLER:PLAINTEXT,PLAINTEXT:PLAINTEXT,SLOW:PLAINTEXT");
            });
  }

  private void assertPublishes(LocalKafka.Builder cluster, int nodesPort) throws Exception {
    try (LocalKafka kafka = cluster.start();
        Site site = new Site(folder, "30s", JobFile.defaultText(), kafka.settings());
        var producer = Impressions.producer(Map.of("bootstrap.servers", kafka.bootstrap()))) {
      site.createInput(2, "LogAppendTime");
      site.connectWith("--bootstrap", "127.0.0.1:" + nodesPort);
      site.startNode("--cpus", 1, "--exact");
      site.awaitWindows(windows -> !windows.isEmpty());

      Impressions sent = new Impressions(site.input());
      sent.send(producer, 1000, 2);
      site.awaitWindowsPast(System.currentTimeMillis());
      assertThat(Impressions.total(site.results(site.topics().results()), "spend"))
          .isEqualTo(sent.spend());
    }
  }
}
