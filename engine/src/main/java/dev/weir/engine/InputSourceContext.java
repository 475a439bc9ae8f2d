package dev.weir.engine;

import dev.weir.core.job.Job;
import dev.weir.kafka.InputPartitions;
import dev.weir.kafka.KafkaSettings;
import java.util.concurrent.CompletableFuture;

/**
 * What it takes to open an {@link InputSource}.
 *
 * @param node a name for the process, which its cuts carry
 * @param bytesForCuts the heap for the latest cuts, and for older ones that are read again
 * @param failure is completed, exceptionally, if cutting cannot go on
 */
public record InputSourceContext(
    KafkaSettings kafka,
    JobHistoryFollower history,
    LogClock clock,
    InputSettingsWatcher settings,
    String node,
    long bytesForCuts,
    CompletableFuture<Void> failure) {

  /** The job's first version, which fixed how its input is divided into windows. */
  public JobManifest first() {
    return history.get().first();
  }

  /** Its latest version, which has the same input and namespace as every other. */
  public Job job() {
    return history.get().job(history.get().latest());
  }

  public InputPartitions partitions() {
    return history.get().latest().partitions(job());
  }
}
