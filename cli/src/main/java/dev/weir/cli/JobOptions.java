package dev.weir.cli;

import dev.weir.core.job.SetupException;
import dev.weir.engine.Charter;
import dev.weir.engine.kafka.KafkaSettings;
import dev.weir.engine.kafka.Topics;
import picocli.CommandLine.Option;

/** Names a job that is running or has run. Its definition is read from Kafka. */
final class JobOptions {

  @Option(
      names = "--namespace",
      paramLabel = "NAME",
      description = "The namespace in the job's file. Default: ${DEFAULT-VALUE}.")
  private String namespace = "weir";

  Topics topics() {
    return new Topics(namespace);
  }

  Charter charter(KafkaSettings kafka) {
    return Charter.read(kafka, topics())
        .orElseThrow(
            () ->
                new SetupException(
                    "No job has run in the namespace '%s' at %s. Start one with 'weir run', or check --namespace."
                        .formatted(namespace, kafka.bootstrap())));
  }
}
