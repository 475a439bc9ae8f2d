package dev.weir.gateway.log;

import dev.weir.core.job.Budget;
import dev.weir.engine.InputFindings.UnjudgedBudget;
import dev.weir.engine.job.JobHistory;
import dev.weir.gateway.budget.AlertOutbox;
import dev.weir.gateway.budget.BudgetView;
import dev.weir.gateway.budget.BudgetWatch;
import dev.weir.gateway.budget.Budgets;
import dev.weir.gateway.row.UnanswerableException;
import dev.weir.gateway.store.ResultStore;
import dev.weir.kafka.KafkaSettings;
import dev.weir.kafka.RepeatedFailure;
import dev.weir.kafka.TopicNames;
import dev.weir.kafka.follow.BatchFollower;
import java.util.List;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.function.LongSupplier;
import java.util.function.Supplier;

/**
 * Runs a job's budgets on Kafka: it follows their tables, and has their alerts judged and written.
 */
public final class BudgetKeeper implements AutoCloseable {

  private static final long LOOK_EVERY_MS = 250;
  private static final long FORGET_EVERY_MS = 3_600_000;

  private final ResultStore store;
  private final Budgets budgets;
  private final BudgetWatch watch;
  private final BooleanSupplier current;
  private final LongSupplier clock;
  private final AlertOutbox outbox = new AlertOutbox();
  private final Semaphore news = new Semaphore(0);
  private final RetryingThread judging =
      new RetryingThread("weir-budgets", RetryingThread.undying(this::judge));
  private final RetryingThread writing;

  // Owned by the thread that judges.
  private boolean isWriting;
  private long forgetsAtMs = Long.MIN_VALUE;

  /**
   * Starts nothing yet.
   *
   * @param current whether the store has lately been seen to hold the end of the log
   * @param onChange is called when a table has changed
   */
  public BudgetKeeper(
      KafkaSettings kafka,
      ResultStore store,
      Supplier<JobHistory> job,
      BooleanSupplier current,
      LongSupplier clock,
      Runnable onChange) {
    this.store = store;
    this.current = current;
    this.clock = clock;
    budgets =
        new Budgets(
            store,
            (topic, empty) -> new BudgetTableFollower(kafka, topic, empty, job, clock, onChange));
    watch = new BudgetWatch(budgets, outbox::offer);
    var topics = new TopicNames(store.job().namespace());
    var failures = RepeatedFailure.tolerated("Alerts cannot be written to " + topics.alerts());
    var writer = new AlertWriter(kafka, topics, job.get().first().id(), outbox, failures);
    writing = new RetryingThread("weir-alerts", failures, RetryingThread.undying(writer));
  }

  public Budgets budgets() {
    return budgets;
  }

  public void start() {
    judging.start();
  }

  /** Says that there is a new window or row. */
  public void wake() {
    news.release();
  }

  /** How many alerts this gateway has found that nobody has written yet. */
  public int alertsWaiting() {
    return outbox.size();
  }

  public List<UnjudgedBudget> unjudged() {
    return watch.findings();
  }

  private void judge() throws InterruptedException {
    while (true) {
      news.drainPermits();
      List<Budget> all = budgets.all();
      boolean hasMore =
          current.getAsBoolean() && watch.step(clock.getAsLong(), BatchFollower.nowMs());
      // A gateway that is still finding its feet would only delay the alerts of one that is not.
      if (!isWriting && watch.canAlert()) {
        isWriting = true;
        writing.start();
      }
      if (isWriting && BatchFollower.nowMs() >= forgetsAtMs) {
        forgetsAtMs = BatchFollower.nowMs() + FORGET_EVERY_MS;
        all.stream()
            .mapToLong(this::latestEndMs)
            .min()
            .ifPresent(toMs -> outbox.forgetBefore(toMs - store.horizonMs()));
      }
      var unused = news.tryAcquire(hasMore ? 0 : LOOK_EVERY_MS, TimeUnit.MILLISECONDS);
    }
  }

  private long latestEndMs(Budget budget) {
    try {
      return budgets.view(budget.name()).map(BudgetView::toMs).orElse(0L);
    } catch (UnanswerableException notYet) {
      return 0;
    }
  }

  @Override
  public void close() {
    judging.close();
    writing.close();
    budgets.close();
  }
}
