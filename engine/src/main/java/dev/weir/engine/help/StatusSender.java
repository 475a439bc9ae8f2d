package dev.weir.engine.help;

import dev.weir.core.control.LatestSamplePlans;
import dev.weir.core.help.ReaderStatus;
import dev.weir.core.help.StatusTimer;
import dev.weir.core.job.HelpSchedule;
import dev.weir.engine.NodeContext;
import dev.weir.engine.WorkerThread;
import dev.weir.engine.read.ReaderThreads;
import dev.weir.kafka.TopicNames;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;

/** Sends a reader node's status. It has a thread of its own, so it never waits behind a scan. */
public final class StatusSender implements WorkerThread.Task {

  private final NodeContext context;
  private final String zone;
  private final ReaderThreads readerThreads;
  private final Supplier<LatestSamplePlans> plans;
  private final BooleanSupplier isAvailable;
  private final StatusTimer reporter;
  private Future<?> awaited = CompletableFuture.completedFuture(null);
  private int sentSince;

  public StatusSender(
      NodeContext context,
      String zone,
      ReaderThreads readerThreads,
      Supplier<LatestSamplePlans> plans,
      BooleanSupplier isAvailable) {
    this.isAvailable = isAvailable;
    this.context = context;
    this.zone = zone;
    this.readerThreads = readerThreads;
    this.plans = plans;
    reporter = new StatusTimer(new HelpSchedule(context.compiled().job()));
  }

  @Override
  public void step() {
    Thread thread = Thread.currentThread();
    readerThreads.onNews(() -> LockSupport.unpark(thread));
    long nowMs = context.clock().nowMs();
    long nextMs =
        reporter.nextMs(
            nowMs,
            plans.get().settledBeforeMs(),
            readerThreads.reportsEveryRound(),
            readerThreads.hasNews() && isAvailable.getAsBoolean());
    if (nowMs < nextMs) {
      WorkerThread.rest(nextMs - nowMs);
      return;
    }
    reporter.reported(nowMs);
    if (!isAvailable.getAsBoolean()) {
      return; // A report offers CPU for rescues, and a node that is warming up has none.
    }
    if (awaited.isDone()) {
      awaited = send();
      sentSince = 0;
    } else if (sentSince < StatusTimer.MOST_UNSAVED) {
      var unused = send();
      sentSince++;
    }
  }

  private Future<?> send() {
    ReaderStatus status = readerThreads.status().in(zone);
    reporter.sends(status);
    byte[] report = status.toBytes();
    return context
        .producer()
        .send(context.record(context.topics().rescue(), TopicNames.RESCUE_PROGRESS, null, report));
  }

  @Override
  public void finish() {}
}
