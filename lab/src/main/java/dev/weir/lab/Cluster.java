package dev.weir.lab;

import dev.weir.engine.kafka.KafkaSettings;
import java.nio.file.Path;
import picocli.CommandLine.Option;

/** The options that say how to reach Kafka. */
public final class Cluster {

  @Option(
      names = "--bootstrap",
      required = true,
      paramLabel = "HOST:PORT",
      description = "Kafka's bootstrap servers.")
  private String bootstrap;

  @Option(
      names = "--kafka-config",
      paramLabel = "FILE",
      description = "Kafka client properties, such as those for TLS and SASL.")
  private Path config;

  public KafkaSettings settings() {
    return KafkaSettings.load(bootstrap, config);
  }
}
