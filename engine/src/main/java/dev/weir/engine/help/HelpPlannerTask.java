package dev.weir.engine.help;

import dev.weir.core.control.LatestSamplePlans;
import dev.weir.core.help.HelpOrders;
import dev.weir.core.help.HelpPlanner;
import dev.weir.core.help.OrderChanges;
import dev.weir.core.help.OrderSender;
import dev.weir.core.help.ReaderStatus;
import dev.weir.core.job.HelpSchedule;
import dev.weir.core.slice.ShardGaps;
import dev.weir.engine.NodeContext;
import dev.weir.engine.WorkerThread;
import dev.weir.engine.merge.MergerReplicas;
import dev.weir.engine.merge.PartitionCountWatcher;
import dev.weir.kafka.TopicNames;
import dev.weir.kafka.follow.FollowFrom;
import dev.weir.kafka.follow.Inbox;
import dev.weir.kafka.follow.TopicFollower;
import java.util.Arrays;
import java.util.Optional;
import java.util.function.Supplier;
import org.apache.kafka.common.TopicPartition;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Runs a {@link HelpPlanner} on Kafka, in the few nodes that {@linkplain OrderSender plan}. */
public final class HelpPlannerTask implements WorkerThread.Task {

  private static final Logger LOG = LoggerFactory.getLogger(HelpPlannerTask.class);

  private static final long IDLE_MS = 1000;

  private final NodeContext context;
  private final MergerReplicas replicas;
  private final Supplier<LatestSamplePlans> plans;
  private final Supplier<HelpOrders> followed;
  private final HelpSchedule times;
  private final OrderSender sender;
  private final PartitionCountWatcher partitionCount;
  private final OrderChanges.Writer changes = new OrderChanges.Writer();
  private Inbox reports;
  private HelpPlanner planner;

  public HelpPlannerTask(
      NodeContext context,
      MergerReplicas replicas,
      Supplier<LatestSamplePlans> plans,
      Supplier<HelpOrders> followed) {
    this.context = context;
    this.replicas = replicas;
    this.plans = plans;
    this.followed = followed;
    times = new HelpSchedule(context.compiled().job());
    sender = new OrderSender(times);
    partitionCount = new PartitionCountWatcher(context);
  }

  @Override
  public void step() {
    if (!OrderSender.plans(replicas.shards())) {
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
    planner = new HelpPlanner(times, context.exact());
  }

  private void watch() {
    var taken = reports.take(IDLE_MS);
    long nowMs = context.clock().nowMs();
    long owedFromMs = Math.max(context.manifest().firstWindowMs(), plans.get().settledBeforeMs());
    planner.settledBefore(owedFromMs);
    if (nowMs >= times.schedule().endMs(Math.max(times.window(nowMs), owedFromMs))) {
      var unused = partitionCount.isCurrent(nowMs);
    }
    for (var record : taken) {
      if (context.isForeign(record)) {
        continue;
      }
      planner.inputHas(partitionCount.partitions());
      if (Arrays.equals(record.key(), TopicNames.gapsKey())) {
        ShardGaps.parse(record.value()).ifPresent(gaps -> planner.hear(gaps, record.timestamp()));
        continue;
      }
      ReaderStatus.parse(record.value())
          .flatMap(status -> planner.hear(status, record.timestamp()))
          .ifPresent(sender::made);
    }
    Optional<HelpOrders> due = sender.due(replicas.shards(), followed.get(), nowMs);
    due.ifPresent(orders -> LOG.debug("{}", orders));
    due.map(orders -> changes.write(orders, nowMs))
        .or(() -> changes.repeat(followed.get(), nowMs))
        .ifPresent(this::send);
  }

  @SuppressWarnings("FutureReturnValueIgnored") // Another planner sends the same.
  private void send(byte[] orders) {
    String topic = context.topics().rescue();
    context.producer().send(context.record(topic, TopicNames.RESCUE_PLANS, null, orders));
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
