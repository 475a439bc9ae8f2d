package dev.weir.engine.rescue;

import dev.weir.core.control.Plans;
import dev.weir.core.job.RescueSchedule;
import dev.weir.core.rescue.ProgressReporter;
import dev.weir.engine.Context;
import dev.weir.engine.Worker;
import dev.weir.engine.kafka.Topics;
import dev.weir.engine.read.Lanes;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import org.apache.kafka.clients.producer.ProducerRecord;

/** Sends a reader node's progress. It has a thread of its own, so it never waits behind a scan. */
public final class ProgressSender implements Worker.Task {

  private static final int MOST_UNACKNOWLEDGED = 10;

  private final Context context;
  private final Lanes lanes;
  private final Supplier<Plans> plans;
  private final BooleanSupplier isAvailable;
  private final ProgressReporter reporter;
  private Future<?> awaited = CompletableFuture.completedFuture(null);
  private int sentSince;

  public ProgressSender(
      Context context, Lanes lanes, Supplier<Plans> plans, BooleanSupplier isAvailable) {
    this.isAvailable = isAvailable;
    this.context = context;
    this.lanes = lanes;
    this.plans = plans;
    reporter = new ProgressReporter(new RescueSchedule(context.layout().job()));
  }

  @Override
  public void step() {
    long nowMs = context.clock().nowMs();
    long nextMs = reporter.nextMs(nowMs, plans.get().settledBeforeMs());
    if (nowMs < nextMs) {
      Worker.rest(nextMs - nowMs);
      return;
    }
    reporter.reported(nowMs);
    if (!isAvailable.getAsBoolean()) {
      return; // A report offers CPU for rescues, and a node that is warming up has none.
    }
    if (awaited.isDone()) {
      awaited = send();
      sentSince = 0;
    } else if (sentSince
        < MOST_UNACKNOWLEDGED) { // A slow acknowledgement must not look like death.
      var unused = send();
      sentSince++;
    }
  }

  private Future<?> send() {
    byte[] report = lanes.progress().toBytes();
    return context
        .producer()
        .send(
            new ProducerRecord<>(context.topics().rescue(), Topics.RESCUE_PROGRESS, null, report));
  }

  @Override
  public void finish() {}
}
