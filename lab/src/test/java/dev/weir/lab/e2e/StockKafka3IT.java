package dev.weir.lab.e2e;

import static org.apache.kafka.common.acl.AclOperation.CREATE;
import static org.apache.kafka.common.acl.AclOperation.DESCRIBE_CONFIGS;
import static org.apache.kafka.common.acl.AclOperation.READ;
import static org.apache.kafka.common.acl.AclOperation.WRITE;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import dev.weir.cli.local.ChildProcess;
import dev.weir.cli.local.InstallDirectory;
import dev.weir.cli.watch.CommittedRecordReader;
import dev.weir.cli.watch.RawResultRecord;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.common.acl.AccessControlEntry;
import org.apache.kafka.common.acl.AclBinding;
import org.apache.kafka.common.acl.AclOperation;
import org.apache.kafka.common.acl.AclPermissionType;
import org.apache.kafka.common.resource.PatternType;
import org.apache.kafka.common.resource.ResourcePattern;
import org.apache.kafka.common.resource.ResourceType;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A newcomer's first job, where nothing has been arranged for Weir. */
class StockKafka3IT {
  private static final int ORDERS = 300;

  @TempDir private Path folder;
  private Kafka3Broker broker;

  @Test
  void aTopicThatKcatWroteIsAnsweredWithNoRightOnTheCluster() throws Exception {
    assumeTrue(shell("command -v kcat").awaitExit(Site.PATIENCE) == 0, "kcat is not installed");
    try (Kafka3Broker started = new Kafka3Broker(folder);
        Admin admin = started.asAdministrator().admin()) {
      broker = started;
      await()
          .atMost(Site.PATIENCE)
          .ignoreExceptions()
          .until(() -> admin.createAcls(leastRights()).all().get() == null);
      writeOrders();

      String draft = Site.succeed(weir("init", "--topic", "orders"));
      Path job = Files.writeString(folder.resolve("job.yaml"), draft);
      try (ChildProcess node =
          weir(
              "run", "--job", job, "--start", "earliest", "--data-dir", folder, "--http-port", 0)) {
        awaitOrders(node, ORDERS);
        writeOrders();
        awaitOrders(node, 2 * ORDERS);
        assertThat(node.output()).doesNotContain("ERROR");
      }
      Site.succeed(weir("verify", "--job", job));
      Site.succeed(weir("replay", "--into", "weir.again"));
      try (ChildProcess doctor = weir("doctor")) {
        doctor.awaitExit(Site.PATIENCE);
        assertThat(doctor.output()).contains("DescribeConfigs").doesNotContain("ERROR");
      }

      assertThat(records("weir.again").stream().map(RawResultRecord::text))
          .containsExactlyInAnyOrderElementsOf(
              records("weir.results").stream().map(RawResultRecord::text).toList());
      assertThat(admin.listTopics().names().get()).doesNotContain("weir.clock");
    }
  }

  /** Those that docs/how-to/secure.md lists, less those that it calls optional. */
  static List<AclBinding> leastRights() {
    return Stream.of(
            allow(ResourceType.TOPIC, "orders", READ),
            allow(ResourceType.TOPIC, "weir.", CREATE, READ, WRITE, DESCRIBE_CONFIGS),
            allow(ResourceType.GROUP, "weir.", READ),
            allow(ResourceType.TRANSACTIONAL_ID, "weir.", WRITE))
        .flatMap(rights -> rights)
        .toList();
  }

  private static Stream<AclBinding> allow(ResourceType type, String prefix, AclOperation... all) {
    ResourcePattern names = new ResourcePattern(type, prefix, PatternType.PREFIXED);
    return Stream.of(all)
        .map(what -> new AccessControlEntry("User:weir", "*", what, AclPermissionType.ALLOW))
        .map(entry -> new AclBinding(names, entry));
  }

  /** The broker creates the topic for it, with every default. */
  private void writeOrders() throws IOException {
    List<String> orders =
        IntStream.range(0, ORDERS)
            .mapToObj(i -> "{\"shop\":\"s%d\",\"price\":%d.50}".formatted(i % 3, i))
            .toList();
    Path file = Files.write(folder.resolve("orders.jsonl"), orders);
    Site.succeed(
        shell("kcat -P -t orders -b " + broker.asAdministrator().bootstrap() + " <" + file));
  }

  private void awaitOrders(ChildProcess node, long orders) {
    await()
        .atMost(Site.PATIENCE)
        .ignoreExceptions()
        .untilAsserted(
            () ->
                assertThat(Impressions.total(records("weir.results"), "events"))
                    .as(node::output)
                    .isEqualTo(orders));
  }

  private List<RawResultRecord> records(String topic) {
    List<RawResultRecord> records = new ArrayList<>();
    try (var reader =
        new CommittedRecordReader<>(broker.asAdministrator(), topic, 0, RawResultRecord::parse)) {
      while (!reader.isCaughtUp()) {
        records.addAll(reader.poll());
      }
    }
    return records;
  }

  private ChildProcess weir(String command, Object... options) throws IOException {
    Path config = Files.writeString(folder.resolve("client"), Kafka3Broker.CLIENT_PROPERTIES);
    List<Object> words = new ArrayList<>(List.of(command, "--kafka-config", config));
    words.addAll(List.of("--bootstrap", broker.guardedBootstrap()));
    words.addAll(List.of(options));
    return ChildProcess.start(InstallDirectory.weir(words.toArray()), folder.resolve(command));
  }

  private ChildProcess shell(String line) {
    return ChildProcess.start(List.of("sh", "-c", line), folder.resolve("shell.log"));
  }
}
