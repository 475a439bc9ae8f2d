package dev.weir.engine.merge;

import dev.weir.core.job.DeadlineSchedule;
import dev.weir.core.job.ShardAdvice;
import dev.weir.core.merge.MergerDrill;
import dev.weir.core.sample.MadeUpPartials;
import dev.weir.engine.NodeContext;
import dev.weir.engine.WorkerThread;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Runs a {@link MergerDrill} between closes, on a node that has the cores to itself. */
final class MergerWarmUp implements WorkerThread.Task {

  private static final Logger LOG = LoggerFactory.getLogger(MergerWarmUp.class);

  private static final long REST_MS = 100;
  private static final long LONGEST_STEP_MS = 500;
  private static final long REST_WHEN_OVER_MS = 60_000;

  private final NodeContext context;
  private final DeadlineSchedule schedule;
  private final Runnable whenWarm;

  /** Null once it is over, since it holds a whole window. */
  private MergerDrill drill;

  MergerWarmUp(NodeContext context, Runnable whenWarm) {
    this.context = context;
    this.whenWarm = whenWarm;
    schedule = new DeadlineSchedule(context.compiled().job());
    drill =
        new MergerDrill(
            context.compiled(), context.manifest().shards(), context.manifest().firstWindowMs());
  }

  static boolean pays(NodeContext context) {
    return ShardAdvice.showsLargeJob(context.manifest().shards())
        && MadeUpPartials.suit(context.compiled());
  }

  @Override
  public void step() {
    long nowMs = context.clock().nowMs();
    long sinceCloseMs = nowMs - schedule.windowOf(nowMs);
    long quietMs = Math.min(schedule.deadlineMs(), schedule.windowLengthMs() / 4);
    if (drill == null) {
      WorkerThread.rest(REST_WHEN_OVER_MS);
    } else if (sinceCloseMs < quietMs
        || schedule.windowLengthMs() - sinceCloseMs < Math.min(quietMs, LONGEST_STEP_MS)) {
      WorkerThread.rest(REST_MS);
    } else if (!closesAnother()) {
      drill = null;
      whenWarm.run();
    }
  }

  private boolean closesAnother() {
    try {
      drill.closeNext(
          (result, decision) ->
              ResultParts.rehearse(
                  context.compiled().job(), context.manifest(), result, decision.late()));
      return !drill.isOver();
    } catch (RuntimeException unsuited) { // Made-up names may fail a job's own expressions.
      LOG.info("This merger could not warm up, so its first close may be slow", unsuited);
      return false;
    }
  }

  @Override
  public boolean holdsUpOthers() {
    return false;
  }

  @Override
  public void finish() {}
}
