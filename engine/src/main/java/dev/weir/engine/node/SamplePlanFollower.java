package dev.weir.engine.node;

import dev.weir.core.control.LatestSamplePlans;
import dev.weir.core.control.PlanDemand;
import dev.weir.core.control.PlanSummary;
import dev.weir.core.control.SamplePlan;
import dev.weir.engine.NodeContext;
import dev.weir.engine.WorkerThread;
import dev.weir.kafka.TopicNames;
import dev.weir.kafka.follow.FollowFrom;
import dev.weir.kafka.follow.TopicFollower;
import java.util.List;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.apache.kafka.common.TopicPartition;

/**
 * Keeps each shard's latest {@link PlanSummary} at hand, and its whole plan as far as the node has
 * a {@link PlanDemand}. Nothing ever waits for it. For any thread.
 */
final class SamplePlanFollower implements Supplier<LatestSamplePlans>, AutoCloseable {
  private static final long LOOK_EVERY_MS = 200;

  private final class Shard {
    final int number;
    final PlanDemand demand;

    /** Null while its plans are not wanted. */
    TopicFollower.Following following;

    /** Whether that has brought any, so that the next may not be the partition's last. */
    boolean hasBrought;

    /** Null until one has come apart from a plan. */
    PlanSummary summary;

    Shard(int number) {
      this.number = number;
      demand =
          new PlanDemand(
              windowLengthMs,
              context.manifest().shards(),
              ThreadLocalRandom.current().nextDouble());
    }

    void follow(boolean isWanted) {
      if (isWanted && following == null) {
        hasBrought = false;
        following =
            context.follow(
                TopicFollower.Lane.CONTROL,
                new TopicPartition(context.topics().plan(), number),
                FollowFrom.LAST_RECORD,
                record -> hear(this, record.value()));
      } else if (!isWanted && following != null) {
        following.close();
        following = null;
      }
    }
  }

  private final NodeContext context;
  private final long windowLengthMs;
  private final List<Shard> shards;
  private final TopicFollower.Following summaries;
  private volatile LatestSamplePlans plans;
  private boolean isClosed;

  SamplePlanFollower(NodeContext context) {
    this.context = context;
    windowLengthMs = context.compiled().job().windowLengthMs();
    plans = new LatestSamplePlans(context.compiled(), context.manifest().shards());
    shards = IntStream.range(0, context.manifest().shards()).mapToObj(Shard::new).toList();
    summaries =
        context.follow(
            TopicFollower.Lane.RESCUE,
            new TopicPartition(context.topics().rescue(), TopicNames.RESCUE_PLANS),
            FollowFrom.END,
            record -> PlanSummary.parse(record.value()).ifPresent(this::hear));
    followAsWanted(PlanDemand.Sampling.IN_A_BURST);
  }

  /** What keeps it fetching the plans that the node wants, and no others. */
  WorkerThread.Task demandBy(Supplier<PlanDemand.Sampling> node) {
    return new WorkerThread.Task() {
      @Override
      public void step() {
        followAsWanted(node.get());
        WorkerThread.rest(LOOK_EVERY_MS);
      }

      @Override
      public void finish() {}
    };
  }

  /** Until a summary has come, the plans stand in, since one may have been sent just before. */
  private synchronized void followAsWanted(PlanDemand.Sampling sampling) {
    for (Shard shard : shards) {
      boolean isWanted = shard.demand.isWanted(sampling, context.clock().nowMs());
      shard.follow(!isClosed && (isWanted || shard.summary == null));
    }
  }

  private synchronized void hear(PlanSummary summary) {
    if (summary.shard() < shards.size()) {
      shards.get(summary.shard()).summary = summary;
      plans = plans.with(summary);
    }
  }

  private void hear(Shard shard, byte[] record) {
    SamplePlan.parse(record).ifPresent(plan -> hear(shard, plan, record.length));
  }

  private synchronized void hear(Shard shard, SamplePlan plan, int bytes) {
    LatestSamplePlans withPlan = plans.with(shard.number, plan);
    long ageMs =
        shard.summary == null ? -1 : shard.summary.settledBeforeMs() - plan.settledBeforeMs();
    plans = ageMs < 0 ? withPlan : withPlan.with(shard.summary);
    shard.demand.fetched(bytes, context.clock().nowMs());
    if (shard.hasBrought && ageMs > windowLengthMs) {
      shard.follow(false); // It is behind, and begins again at the last.
    }
    shard.hasBrought = true;
  }

  @Override
  public LatestSamplePlans get() {
    return plans;
  }

  @Override
  public synchronized void close() {
    isClosed = true;
    summaries.close();
    shards.forEach(shard -> shard.follow(false));
  }
}
