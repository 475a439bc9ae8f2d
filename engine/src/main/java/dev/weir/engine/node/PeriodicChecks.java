package dev.weir.engine.node;

import dev.weir.kafka.DaemonThreads;
import dev.weir.kafka.RepeatedFailure;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import org.apache.kafka.common.KafkaException;

/**
 * Runs a node's occasional checks. A check has a thread only while it runs, so one that waits for a
 * frozen broker delays no other. If Kafka keeps failing it, that is logged. If it never returns,
 * the node is not ready. Any other exception fails the node.
 */
final class PeriodicChecks implements AutoCloseable {
  private static final Duration LONGEST_RUN = Duration.ofMinutes(3);

  private final ScheduledExecutorService timer =
      Executors.newSingleThreadScheduledExecutor(new DaemonThreads("weir-checks"));
  private final ExecutorService runners =
      Executors.newCachedThreadPool(new DaemonThreads("weir-checks"));
  private final CompletableFuture<Void> failure;

  PeriodicChecks(CompletableFuture<Void> failure) {
    this.failure = failure;
  }

  /**
   * Runs it after each period, unless it is still running. {@code what} is such as "Checking the
   * input".
   */
  @SuppressWarnings("FutureReturnValueIgnored") // Closing cancels it.
  void every(long periodMs, String what, Runnable work) {
    timer.scheduleWithFixedDelay(
        new Check(what, work)::tick, periodMs, periodMs, TimeUnit.MILLISECONDS);
  }

  private final class Check {
    private final Runnable work;
    private final RepeatedFailure failures;
    private final RepeatedFailure overruns;
    private Future<?> run = CompletableFuture.completedFuture(null);
    private long beganNs;

    Check(String what, Runnable work) {
      this.work = work;
      failures = RepeatedFailure.tolerated(what + " keeps failing");
      overruns = new RepeatedFailure(what + " is stuck");
    }

    void tick() {
      if (run.isDone()) {
        overruns.succeeded();
        beganNs = System.nanoTime();
        run = runners.submit(this::attempt);
      } else if (System.nanoTime() - beganNs > LONGEST_RUN.toNanos()) {
        overruns.failed(
            new KafkaException("it has taken over " + LONGEST_RUN.toMinutes() + " minutes"));
      }
    }

    private void attempt() {
      try {
        work.run();
        failures.succeeded();
      } catch (KafkaException e) {
        failures.failed(e);
      } catch (RuntimeException | Error fatal) {
        if (!timer.isShutdown()) {
          failure.completeExceptionally(fatal);
        }
      }
    }
  }

  /** It waits for none, so that a slow broker cannot delay a handover. */
  @Override
  public void close() {
    timer.shutdownNow();
    runners.shutdownNow();
  }
}
