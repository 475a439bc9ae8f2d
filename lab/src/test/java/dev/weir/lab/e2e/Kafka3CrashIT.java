package dev.weir.lab.e2e;

import static org.assertj.core.api.Assertions.assertThat;

import dev.weir.engine.loss.InputInspection;
import dev.weir.kafka.KafkaFutures;
import dev.weir.query.JobFile;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.Map;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** One process of Kafka 3.9 comes back from a crash in the leader epochs that it had. */
class Kafka3CrashIT {

  @Test
  void aTailThatNoNodeSawIsInDoubtThoughNewEventsHaveReplacedIt(@TempDir Path folder)
      throws Exception {
    try (Kafka3Broker broker = new Kafka3Broker(folder);
        Site site = new Site(folder, "30s", JobFile.defaultText(), broker.asAdministrator())) {
      site.createInput(1, "CreateTime");
      var node = site.startNode("--roles", "reader,merger");
      site.awaitWindowsPast(send(site));
      node.kill();
      Path segment = folder.resolve("data/%s-0/%020d.log".formatted(site.input(), 0));
      long keptBytes = Files.size(segment);
      long lostMs = send(site);
      broker.crash();
      try (FileChannel file = FileChannel.open(segment, StandardOpenOption.WRITE)) {
        file.truncate(keptBytes);
      }
      broker.start();
      send(site);
      send(site);

      var job = JobFile.parse(site.jobText());
      try (var admin = site.kafka().admin();
          var input =
              new InputInspection(
                  site.kafka(), admin, job, System::currentTimeMillis, Site.PATIENCE)) {
        assertThat(input.gaps(lostMs, lostMs + 1).doubts()).isNotEmpty();
      }
    }
  }

  private static long send(Site site) {
    try (var producer = site.kafka().producer(Map.of("enable.idempotence", false))) {
      return KafkaFutures.await(producer.send(new ProducerRecord<>(site.input(), new byte[1])))
          .timestamp();
    }
  }
}
