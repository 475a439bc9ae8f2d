package dev.weir.cli.export;

import dev.weir.core.job.Job;
import dev.weir.core.job.ResultSchedule;
import dev.weir.core.job.SetupException;
import dev.weir.engine.HeapShare;
import dev.weir.engine.WorkerThread;
import dev.weir.engine.job.JobHistory;
import dev.weir.engine.job.JobHistoryFollower;
import dev.weir.gateway.log.StoreRebuildSupervisor;
import dev.weir.gateway.step.StepSweeper;
import dev.weir.gateway.store.ResultStore;
import dev.weir.gateway.store.StoreRoom;
import dev.weir.gateway.table.DiskCache;
import dev.weir.gateway.totals.TotalsRules;
import dev.weir.kafka.KafkaSettings;
import dev.weir.kafka.follow.BatchFollower;
import java.nio.file.Path;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Exports a query's totals by step. It follows the job's results as a gateway does, but saves and
 * deletes nothing of the job's.
 */
public final class StepExporter implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(StepExporter.class);
  private static final long SWEEPS_APART_MS = 500;
  private static final long JOB_READS_APART_MS = 30_000;

  private final JobHistoryFollower history;
  private final StepTopic.Target target;
  private final ResultStore store;
  private final StoreRebuildSupervisor follower;

  /** Begins to read the job's totals. */
  public StepExporter(KafkaSettings kafka, JobHistoryFollower history, StepTopic.Target target) {
    this.history = history;
    this.target = target;
    long heapBytes = HeapShare.GATEWAY_HISTORY.of(Runtime.getRuntime().maxMemory());
    DiskCache disk = DiskCache.in(Path.of(System.getProperty("java.io.tmpdir")));
    store = ResultStore.of(history.get(), StoreRoom.inLargerOf(heapBytes, disk));
    follower = StoreRebuildSupervisor.readOnly(kafka, store, history);
    follower.start();
  }

  /** Refuses a query that has no totals, or whose windows do not fit the step. */
  public static void requireFit(Job job, String query, ExportStep step) {
    var rules = new TotalsRules(job, job.query(query));
    long windowMs = ResultSchedule.of(job, job.query(query)).slideMs();
    if (rules.names().isEmpty()) {
      throw new SetupException(
          "Query %s has no totals for --step. %s".formatted(query, rules.whyNone()));
    } else if (step.ms() % windowMs != 0) {
      throw new SetupException(
          "--step %s is not a whole number of the windows of %s, which last %s."
              .formatted(step, query, new ExportStep(windowMs)));
    }
  }

  /** Keeps a topic up to date until something fails, or the job asks for another codec. */
  public void run(StepTopic topic) {
    topic.takeOver();
    var sweeper = new StepSweeper(store, target.query(), target.stepMs(), topic);
    LOG.info("Exporting to {}", target.topic());
    long beganMs = BatchFollower.nowMs();
    for (long readsJobAtMs = beganMs + JOB_READS_APART_MS; topic.codec().equals(codec()); ) {
      long nowMs = BatchFollower.nowMs();
      boolean isCurrent = store.ready() && follower.current();
      if (nowMs >= readsJobAtMs) {
        readsJobAtMs = nowMs + JOB_READS_APART_MS;
        history.refresh();
        if (!isCurrent) {
          LOG.warn("The export is waiting until it has read all the job's results");
        }
      }
      if (!(isCurrent && sweeper.sweep(nowMs - beganMs))) {
        WorkerThread.rest(SWEEPS_APART_MS);
      }
    }
  }

  /** The codec that the job now asks for. */
  public String codec() {
    JobHistory known = history.get();
    return known.outline(known.latest()).output().stockCodec();
  }

  @Override
  public void close() {
    follower.close();
  }
}
