package dev.weir.lab.e2e;

import static org.assertj.core.api.Assertions.assertThat;

import dev.weir.cli.local.FreePorts;
import dev.weir.core.loss.InputGaps;
import dev.weir.engine.loss.InputInspection;
import dev.weir.kafka.KafkaSettings;
import dev.weir.query.JobFile;
import java.nio.file.Path;
import java.util.Map;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A search for one missed boundary takes a round trip for each partition: longer than a window. */
class FarBrokerIT {
  private static final int PARTITIONS = 60;
  private static final long DELAY_MS = 40;

  @TempDir private Path folder;

  @Test
  void cutsCatchUpThoughSearchesAreSlowerThanTheClock() throws Exception {
    int farPort = FreePorts.free();
    ScheduledExecutorService load = Executors.newSingleThreadScheduledExecutor();
    try (DelayingRelay relay = new DelayingRelay(farPort, DELAY_MS);
        Kafka3Broker broker = new Kafka3Broker(folder, farPort, relay.port());
        Site site = new Site(folder, "30s", JobFile.defaultText(), broker.asAdministrator());
        var producer =
            Impressions.producer(Map.of("bootstrap.servers", site.kafka().bootstrap()))) {
      site.createInput(PARTITIONS, "CreateTime");
      Impressions events = new Impressions(site.input());
      var unused =
          load.scheduleAtFixedRate(
              () -> events.send(producer, 5 * PARTITIONS, PARTITIONS), 0, 1, TimeUnit.SECONDS);
      site.connectWith("--bootstrap", "127.0.0.1:" + relay.port());
      site.startNode("--roles", "reader,merger", "--cpus", 1);

      site.awaitWindows(
          windows -> windows.stream().anyMatch(w -> w.events() > 0 && w.reasons().isEmpty()));
    } finally {
      load.shutdownNow();
    }
  }

  @Test
  void aBillWaitsForALargeLastBatchOnASlowLink() throws Exception {
    int farPort = FreePorts.free();
    try (DelayingRelay relay = new DelayingRelay(farPort, 0);
        Kafka3Broker broker = new Kafka3Broker(folder, farPort, relay.port());
        Site site = new Site(folder, "30s", JobFile.defaultText(), broker.asAdministrator());
        var producer = site.kafka().producer(Map.of("compression.type", "none"))) {
      site.createInput(1, "LogAppendTime");
      producer.send(new ProducerRecord<>(site.input(), new byte[950_000])).get();
      site.startNode("--roles", "reader,merger", "--cpus", 1);
      site.awaitWindows(windows -> windows.size() > 1); // By then it has noted the batch.
      relay.slowAnswers(50);

      var far = new KafkaSettings("127.0.0.1:" + relay.port(), Map.of());
      try (var admin = far.admin();
          var input =
              new InputInspection(
                  far,
                  admin,
                  JobFile.parse(site.jobText()),
                  System::currentTimeMillis,
                  Site.PATIENCE)) {
        assertThat(input.gaps(0, Long.MAX_VALUE)).isEqualTo(InputGaps.NONE);
      }
    }
  }
}
