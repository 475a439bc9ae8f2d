package dev.weir.lab.e2e;

import static org.awaitility.Awaitility.await;

import dev.weir.cli.local.ChildProcess;
import dev.weir.cli.local.FreePorts;
import dev.weir.cli.local.InstallDirectory;
import dev.weir.kafka.KafkaSettings;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.apache.kafka.clients.admin.Admin;

/**
 * One broker of Kafka 3 with its default settings, from the module lab/kafka3. Anybody may do
 * anything on one listener. On the other, the user {@code weir} may do only what ACLs allow.
 */
final class Kafka3Broker implements AutoCloseable {
  private static final String LOGIN = "org.apache.kafka.common.security.plain.PlainLoginModule";

  /** What that user puts in {@code --kafka-config}. */
  static final String CLIENT_PROPERTIES =
      """
      security.protocol=SASL_PLAINTEXT
      sasl.mechanism=PLAIN
      sasl.jaas.config=%s required username="weir" password="secret";
      """
          .formatted(LOGIN);

  private final String open = "127.0.0.1:" + FreePorts.free();
  private final String guarded = "127.0.0.1:" + FreePorts.free();
  private final String file;
  private final Path log;
  private ChildProcess process;

  Kafka3Broker(Path folder) throws IOException {
    this(folder, FreePorts.free(), FreePorts.free());
  }

  /** Anybody may also do anything on a third listener, whose clients are sent to a relay's port. */
  Kafka3Broker(Path folder, int farPort, int relayPort) throws IOException {
    String settings =
        """
        process.roles=broker,controller
        node.id=1
        listeners=PLAINTEXT://%1$s,SASL_PLAINTEXT://%2$s,CONTROLLER://%3$s,FAR://127.0.0.1:%6$d
        advertised.listeners=PLAINTEXT://%1$s,SASL_PLAINTEXT://%2$s,FAR://127.0.0.1:%7$d
        controller.listener.names=CONTROLLER
        listener.security.protocol.map=CONTROLLER:PLAINTEXT,PLAINTEXT:PLAINTEXT,SASL_PLAINTEXT:SASL_PLAINTEXT,FAR:PLAINTEXT
        controller.quorum.voters=1@%3$s
        log.dirs=%4$s
        offsets.topic.replication.factor=1
        transaction.state.log.replication.factor=1
        transaction.state.log.min.isr=1
        authorizer.class.name=org.apache.kafka.metadata.authorizer.StandardAuthorizer
        super.users=User:ANONYMOUS
        sasl.enabled.mechanisms=PLAIN
        listener.name.sasl_plaintext.plain.sasl.jaas.config=%5$s required user_weir="secret";
        """
            .formatted(
                open,
                guarded,
                "127.0.0.1:" + FreePorts.free(),
                folder.resolve("data"),
                LOGIN,
                farPort,
                relayPort);
    file = Files.writeString(folder.resolve("server.properties"), settings).toString();
    log = folder.resolve("kafka.log");
    String clusterId = "d2Vpci1sb2NhbC1rYWZrYQ";
    Site.succeed(java(log, "kafka.tools.StorageTool", "format", "-t", clusterId, "-c", file));
    start();
    try (Admin admin = asAdministrator().admin()) {
      await()
          .atMost(Site.PATIENCE)
          .ignoreExceptions()
          .until(() -> !admin.describeCluster().nodes().get().isEmpty());
    }
  }

  void start() {
    process = java(log, "kafka.Kafka", file);
  }

  void crash() {
    process.kill();
  }

  private static ChildProcess java(Path log, String... arguments) {
    List<String> command = new ArrayList<>();
    command.add(Path.of(System.getProperty("java.home"), "bin", "java").toString());
    command.addAll(List.of("-Xmx512m", "-Dorg.slf4j.simpleLogger.defaultLogLevel=warn", "-cp"));
    command.add(InstallDirectory.path().resolve("lab/kafka3/target/lib") + "/*");
    command.addAll(List.of(arguments));
    return ChildProcess.start(command, log);
  }

  KafkaSettings asAdministrator() {
    return new KafkaSettings(open, Map.of());
  }

  String guardedBootstrap() {
    return guarded;
  }

  @Override
  public void close() {
    process.kill();
  }
}
