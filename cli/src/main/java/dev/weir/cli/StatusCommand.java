package dev.weir.cli;

import dev.weir.cli.watch.ClusterStatus;
import dev.weir.engine.Charter;
import dev.weir.engine.kafka.Json;
import dev.weir.engine.kafka.KafkaSettings;
import dev.weir.query.JobFile;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
    name = "status",
    description = "Show a job's nodes and its latest window. Exits 1 if it needs attention.",
    sortOptions = false)
final class StatusCommand implements Callable<Integer> {

  @Mixin private KafkaOptions kafkaOptions;
  @Mixin private JobOptions jobOptions;

  @Option(names = "--json", description = "Print one JSON object.")
  private boolean json;

  @Override
  public Integer call() {
    KafkaSettings kafka = kafkaOptions.connect();
    Charter charter = jobOptions.charter(kafka);
    ClusterStatus status =
        ClusterStatus.read(
            kafka, JobFile.parse(charter.jobFile()), charter.shards(), System.currentTimeMillis());
    if (json) {
      System.out.writeBytes(Json.write(status));
      System.out.println();
    } else {
      status.lines().forEach(System.out::println);
    }
    return status.problems().isEmpty() ? 0 : 1;
  }
}
