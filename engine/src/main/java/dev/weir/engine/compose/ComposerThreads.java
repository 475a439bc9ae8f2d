package dev.weir.engine.compose;

import dev.weir.core.job.Job;
import dev.weir.engine.JobHistory;
import dev.weir.engine.NodeContext;
import dev.weir.engine.WorkerThread;
import java.util.List;
import java.util.function.BooleanSupplier;

/**
 * A node's two composers, which serve every version of the job. They run beside the mergers of
 * shard 0 and lead where its publisher is, so they need no placement or heartbeats of their own and
 * fail over as quickly. Recounts have no deadline, and so their composer has no standby.
 */
public final class ComposerThreads implements AutoCloseable {

  private final NodeContext context;
  private final BooleanSupplier mergesShardZero;
  private final BooleanSupplier publishesShardZero;

  // Null until they are needed.
  private WorkerThread ofResults;
  private WorkerThread ofRecounts;

  public ComposerThreads(
      NodeContext context, BooleanSupplier mergesShardZero, BooleanSupplier publishesShardZero) {
    this.context = context;
    this.mergesShardZero = mergesShardZero;
    this.publishesShardZero = publishesShardZero;
  }

  /** Starts each of them once some version of the job has work for it. */
  public synchronized void startAsNeeded(JobHistory history) {
    List<Job> composing =
        history.versions().stream().map(history::job).filter(Job::composes).toList();
    if (ofResults == null && !composing.isEmpty()) {
      ofResults =
          context.start(
              "composer", new ComposerTask(context, false, mergesShardZero, publishesShardZero));
    }
    if (ofRecounts == null
        && composing.stream().anyMatch(job -> job.recounts() != Job.Recounts.OFF)) {
      ofRecounts =
          context.start(
              "recount-composer",
              new ComposerTask(context, true, publishesShardZero, publishesShardZero));
    }
  }

  @Override
  public synchronized void close() {
    if (ofRecounts != null) {
      ofRecounts.abandon();
    }
    if (ofResults != null) {
      ofResults.close();
    }
  }
}
