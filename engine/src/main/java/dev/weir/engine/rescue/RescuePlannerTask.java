package dev.weir.engine.rescue;

import dev.weir.core.control.LatestSamplePlans;
import dev.weir.core.job.RescueSchedule;
import dev.weir.core.rescue.ReadProgress;
import dev.weir.core.rescue.RescuePlan;
import dev.weir.core.rescue.RescuePlanner;
import dev.weir.engine.NodeContext;
import dev.weir.engine.WorkerThread;
import dev.weir.engine.merge.MergerReplicas;
import dev.weir.engine.merge.PartitionCountWatcher;
import dev.weir.kafka.TopicNames;
import dev.weir.kafka.follow.FollowFrom;
import dev.weir.kafka.follow.Inbox;
import dev.weir.kafka.follow.TopicFollower;
import java.util.function.Supplier;
import org.apache.kafka.common.TopicPartition;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Runs a {@link RescuePlanner} on Kafka, in the two nodes that merge shard 0. If both die, no
 * rescue could make the window whole and on time anyway.
 */
public final class RescuePlannerTask implements WorkerThread.Task {

  private static final Logger LOG = LoggerFactory.getLogger(RescuePlannerTask.class);

  private static final long IDLE_MS = 1000;

  /** A plan that is older than this was made from reports that it is only catching up on. */
  private static final long STALE_MS = 1300;

  private final NodeContext context;
  private final MergerReplicas replicas;
  private final Supplier<LatestSamplePlans> plans;
  private final RescueSchedule times;
  private final PartitionCountWatcher partitionCount;
  private Inbox reports;
  private RescuePlanner planner;

  public RescuePlannerTask(
      NodeContext context, MergerReplicas replicas, Supplier<LatestSamplePlans> plans) {
    this.context = context;
    this.replicas = replicas;
    this.plans = plans;
    times = new RescueSchedule(context.compiled().job());
    partitionCount = new PartitionCountWatcher(context);
  }

  @Override
  public void step() {
    if (!replicas.shards().contains(0)) {
      finish();
      WorkerThread.rest(IDLE_MS);
      return;
    }
    if (planner == null) {
      connect();
    }
    watch();
  }

  /** Starts a window back, to learn the last checkpoints of a node that has just died. */
  private void connect() {
    var partition = new TopicPartition(context.topics().rescue(), TopicNames.RESCUE_PROGRESS);
    long sinceMs = context.clock().nowMs() - times.schedule().windowLengthMs();
    reports =
        new Inbox(context.kafka(), TopicFollower.Lane.RESCUE, partition, FollowFrom.time(sinceMs));
    planner = new RescuePlanner(times);
  }

  @SuppressWarnings("FutureReturnValueIgnored") // The other planner sends the same.
  private void watch() {
    var taken = reports.take(IDLE_MS);
    long nowMs = context.clock().nowMs();
    long owedFromMs = Math.max(context.manifest().firstWindowMs(), plans.get().settledBeforeMs());
    planner.settledBefore(owedFromMs);
    if (nowMs >= times.schedule().endMs(Math.max(times.window(nowMs), owedFromMs))) {
      var unused = partitionCount.isCurrent(nowMs);
    }
    RescuePlan latest = null;
    for (var record : taken) {
      if (context.isForeign(record)) {
        continue;
      }
      planner.inputHas(partitionCount.partitions());
      latest =
          ReadProgress.parse(record.value())
              .flatMap(progress -> planner.hear(progress, record.timestamp()))
              .orElse(latest);
    }
    if (latest != null && latest.madeMs() >= nowMs - STALE_MS) {
      LOG.debug("{}", latest);
      String topic = context.topics().rescue();
      context
          .producer()
          .send(context.record(topic, TopicNames.RESCUE_PLANS, null, latest.toBytes()));
    }
  }

  @Override
  public void finish() {
    if (reports != null) {
      reports.close();
      reports = null;
      planner = null;
    }
  }
}
