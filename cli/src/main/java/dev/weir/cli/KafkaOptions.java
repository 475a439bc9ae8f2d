package dev.weir.cli;

import dev.weir.core.job.SetupException;
import dev.weir.engine.kafka.KafkaSettings;
import java.nio.file.Path;
import java.util.concurrent.ExecutionException;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.DescribeClusterOptions;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.errors.AuthenticationException;
import org.apache.kafka.common.errors.InterruptException;
import picocli.CommandLine.Option;

/** The options of every command that talks to Kafka. Use it as a picocli {@code @Mixin}. */
public final class KafkaOptions {

  private static final int REACH_TIMEOUT_MS = 10_000;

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
      admin.describeCluster(new DescribeClusterOptions().timeoutMs(REACH_TIMEOUT_MS)).nodes().get();
      return kafka;
    } catch (InterruptedException e) {
      throw new InterruptException(e);
    } catch (ExecutionException e) {
      if (e.getCause() instanceof AuthenticationException refusal) {
        throw new SetupException(
            "Cannot authenticate with Kafka at %s (%s). Check the TLS and SASL settings in --kafka-config."
                .formatted(bootstrap, refusal.getMessage()),
            e);
      }
      throw new SetupException(
          "Cannot reach Kafka at %s. Check --bootstrap, and pass --kafka-config if it needs TLS or SASL."
              .formatted(bootstrap),
          e);
    } catch (KafkaException e) {
      Throwable reason = e.getCause() == null ? e : e.getCause();
      throw new SetupException(
          "Cannot make a Kafka client for %s (%s). Check --bootstrap and --kafka-config."
              .formatted(bootstrap, reason.getMessage()),
          e);
    }
  }
}
