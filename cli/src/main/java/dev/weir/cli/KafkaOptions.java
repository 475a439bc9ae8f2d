package dev.weir.cli;

import dev.weir.core.job.SetupException;
import dev.weir.kafka.KafkaSettings;
import dev.weir.kafka.probe.ProvenAdmin;
import java.nio.file.Path;
import java.util.List;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.common.errors.TimeoutException;
import picocli.CommandLine.Option;

/** The options of every command that talks to Kafka. Use it as a picocli {@code @Mixin}. */
public final class KafkaOptions {

  @Option(
      names = "--bootstrap",
      required = true,
      paramLabel = "HOST:PORT",
      description = "One or more brokers of Kafka 3.9 or 4.x, separated by commas.")
  private String bootstrap;

  @Option(
      names = "--kafka-config",
      paramLabel = "FILE",
      description = "Kafka client properties, such as those for TLS and SASL.")
  private Path config;

  /** The settings as given, which may or may not work. */
  public KafkaSettings settings() {
    return KafkaSettings.load(bootstrap, config);
  }

  /** The same options, for another command. */
  public List<String> asArguments() {
    return config == null
        ? List.of("--bootstrap", bootstrap)
        : List.of("--bootstrap", bootstrap, "--kafka-config", config.toString());
  }

  /** The settings, once a broker has answered to them. Otherwise says what to put right. */
  public KafkaSettings connect() {
    KafkaSettings kafka = settings();
    try (Admin admin = ProvenAdmin.of(kafka)) {
      kafka.liveBrokers(admin);
    } catch (TimeoutException e) {
      throw new SetupException(e.getMessage(), e);
    }
    return kafka;
  }
}
