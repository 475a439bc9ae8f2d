package dev.weir.engine.merge;

import dev.weir.core.control.SamplePlan;
import dev.weir.core.slice.ShardGaps;
import dev.weir.engine.NodeContext;
import dev.weir.kafka.ProducerKind;
import dev.weir.kafka.TopicNames;
import dev.weir.kafka.produce.Producers;
import java.time.Duration;
import java.util.concurrent.Future;
import org.apache.kafka.clients.producer.Producer;

/**
 * Sends what a shard's leader tells other nodes: its plans, their summaries, and its gaps. Nothing
 * here waits for Kafka. For the replica's thread.
 */
final class ShardAnnouncer implements AutoCloseable {

  /** While nothing is published, a summary is repeated this often, for a node that missed it. */
  private static final long REPEAT_MS = 15_000;

  private final NodeContext context;
  private final int shard;
  private final PlanSender plans;
  private final PlanSender summaries;
  private final PlanSender gapReports;

  /** Plans are large, and nothing may wait behind them. Null until it has one. */
  private volatile Producer<byte[], byte[]> planProducer;

  private byte[] summary;
  private long summarizedMs;

  ShardAnnouncer(NodeContext context, int shard) {
    this.context = context;
    this.shard = shard;
    // A backlog's windows are published in quick succession, and only the last one's plan counts.
    plans = new PlanSender(this::sendPlan, context.compiled().job().windowLengthMs() / 2);
    summaries = new PlanSender(bytes -> send(TopicNames.RESCUE_PLANS, null, bytes), 0);
    gapReports =
        new PlanSender(bytes -> send(TopicNames.RESCUE_PROGRESS, TopicNames.gapsKey(), bytes), 0);
  }

  void announce(SamplePlan plan) {
    summary = plan.summary(shard).toBytes();
    summarize();
    if (planProducer == null) {
      planProducer = Producers.open(context.kafka(), ProducerKind.IN_ORDER);
    }
    plans.announce(plan.toBytes());
  }

  /** Call it often. */
  void keepKnown(boolean leads) {
    summary = leads ? summary : null;
    if (summary != null && Math.abs(context.clock().nowMs() - summarizedMs) >= REPEAT_MS) {
      summarize();
    }
  }

  private void summarize() {
    summarizedMs = context.clock().nowMs();
    summaries.announce(summary);
  }

  void report(ShardGaps gaps) {
    gapReports.announce(gaps.toBytes());
  }

  private Future<?> sendPlan(byte[] plan) {
    return planProducer.send(context.record(context.topics().plan(), shard, new byte[1], plan));
  }

  private Future<?> send(int partition, byte[] key, byte[] value) {
    return context
        .producer()
        .send(context.record(context.topics().rescue(), partition, key, value));
  }

  @Override
  public void close() {
    summaries.close();
    plans.close();
    gapReports.close();
    if (planProducer != null) {
      planProducer.close(Duration.ZERO);
    }
  }
}
