package dev.weir.lab.e2e;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.weir.core.loss.InputDoubt;
import dev.weir.engine.loss.InputInspection;
import dev.weir.kafka.KafkaFutures;
import dev.weir.kafka.KafkaSettings;
import dev.weir.query.JobFile;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.acl.AccessControlEntry;
import org.apache.kafka.common.acl.AclBinding;
import org.apache.kafka.common.acl.AclOperation;
import org.apache.kafka.common.acl.AclPermissionType;
import org.apache.kafka.common.resource.PatternType;
import org.apache.kafka.common.resource.ResourcePattern;
import org.apache.kafka.common.resource.ResourceType;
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
      assertThat(doubtsAt(lostMs, site, withNoRightOnTheCluster(broker))).isEmpty();
      broker.crash();
      try (FileChannel file = FileChannel.open(segment, StandardOpenOption.WRITE)) {
        file.truncate(keptBytes);
      }
      broker.start();
      send(site);
      send(site);

      assertThat(doubtsAt(lostMs, site, site.kafka())).isNotEmpty();
      assertThat(doubtsAt(lostMs, site, withNoRightOnTheCluster(broker))).isNotEmpty();
    }
  }

  private static List<InputDoubt> doubtsAt(long timeMs, Site site, KafkaSettings kafka) {
    var job = JobFile.parse(site.jobText());
    try (var admin = kafka.admin();
        var input =
            new InputInspection(kafka, admin, job, System::currentTimeMillis, Site.PATIENCE)) {
      return input.gaps(timeMs, timeMs + 1).doubts();
    }
  }

  private static KafkaSettings withNoRightOnTheCluster(Kafka3Broker broker) throws Exception {
    var topics = new ResourcePattern(ResourceType.TOPIC, "*", PatternType.LITERAL);
    var read = new AccessControlEntry("User:weir", "*", AclOperation.READ, AclPermissionType.ALLOW);
    var user =
        new KafkaSettings(
            broker.guardedBootstrap(),
            Kafka3Broker.CLIENT_PROPERTIES
                .lines()
                .map(line -> line.split("=", 2))
                .collect(Collectors.toMap(pair -> pair[0], pair -> pair[1])));
    try (var admin = broker.asAdministrator().admin();
        var limited = user.admin()) {
      admin.createAcls(List.of(new AclBinding(topics, read))).all().get();
      await().atMost(Site.PATIENCE).until(() -> !limited.listTopics().names().get().isEmpty());
    }
    return user;
  }

  private static long send(Site site) {
    try (var producer = site.kafka().producer(Map.of("enable.idempotence", false))) {
      return KafkaFutures.await(producer.send(new ProducerRecord<>(site.input(), new byte[1])))
          .timestamp();
    }
  }
}
