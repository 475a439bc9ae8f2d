package dev.weir.cli;

import dev.weir.engine.kafka.KafkaSettings;
import java.nio.file.Path;
import org.apache.kafka.clients.admin.Admin;
import picocli.CommandLine.Option;

/** The options of every command that talks to Kafka. Use it as a picocli {@code @Mixin}. */
public final class KafkaOptions {

  @Option(
      names = "--bootstrap",
      required = true,
      paramLabel = "HOST:PORT",
      description = "One or more Kafka brokers, separated by commas.")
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

  /** The settings, once a broker has answered to them. Otherwise says what to put right. */
  public KafkaSettings connect() {
    KafkaSettings kafka = settings();
    try (Admin admin = kafka.admin()) {
      kafka.reachBrokers(admin);
    }
    return kafka;
  }
}
