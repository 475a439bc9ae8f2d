package dev.weir.engine.compose;

import dev.weir.core.job.Job;
import dev.weir.core.job.SetupException;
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

  /**
   * Starts each of them once some version of the job has work for it.
   *
   * @throws SetupException if they could outgrow the heap
   */
  public synchronized void startAsNeeded(JobHistory history) {
    List<Job> composing =
        history.versions().stream().map(history::job).filter(Job::composes).toList();
    if (composing.isEmpty()) {
      return;
    }
    boolean recounts = composing.stream().anyMatch(job -> job.recounts() != Job.Recounts.OFF);
    requireHeapFor(recounts ? 2 : 1);
    if (ofResults == null) {
      ofResults =
          context.start(
              "composer", new ComposerTask(context, false, mergesShardZero, publishesShardZero));
    }
    if (ofRecounts == null && recounts) {
      ofRecounts =
          context.start(
              "recount-composer",
              new ComposerTask(context, true, publishesShardZero, publishesShardZero));
    }
  }

  /**
   * Refuses a heap that is too small. Keeping fewer groups is not an option, since every node and
   * every replay must keep the same ones. A fifth of the heap is left for the rest of the node.
   */
  private static void requireHeapFor(int composers) {
    long neededBytes = composers * ComposerTask.PEAK_BYTES * 5 / 4;
    long heapBytes = Runtime.getRuntime().maxMemory();
    if (heapBytes < neededBytes) {
      throw new SetupException(
          ("A merger of a job with composed windows needs a heap of at least %d MiB, and this node"
                  + " has %d MiB. Give it a larger one, such as WEIR_JAVA_OPTS=-Xmx1g.")
              .formatted(neededBytes >> 20, heapBytes >> 20));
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
