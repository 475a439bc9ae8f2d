package dev.weir.gateway.log;

import dev.weir.engine.job.JobHistory;
import dev.weir.engine.table.HistoryFollower;
import dev.weir.gateway.budget.BudgetTable;
import dev.weir.gateway.budget.Budgets;
import dev.weir.gateway.budget.TableFeed;
import dev.weir.kafka.KafkaFutures;
import dev.weir.kafka.KafkaSettings;
import dev.weir.kafka.RepeatedFailure;
import dev.weir.kafka.follow.BatchFollower;
import dev.weir.kafka.probe.TopicEnds;
import dev.weir.kafka.probe.TopicEndsProbe;
import dev.weir.query.table.FollowedTable;
import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import org.apache.kafka.common.KafkaException;

/** Runs a {@link TableFeed} on Kafka: it keeps the table's history, and looks at its topic. */
final class BudgetTableFollower implements Budgets.Feed {

  private static final long LOOK_EVERY_MS = 500;
  private static final Duration PATIENCE = Duration.ofSeconds(6);

  private final KafkaSettings kafka;
  private final FollowedTable followed;
  private final Supplier<JobHistory> job;
  private final LongSupplier clock;
  private final Runnable onChange;
  private final TableFeed feed;
  private final RepeatedFailure failures;
  private final RetryingThread thread;

  /** It begins at once. */
  BudgetTableFollower(
      KafkaSettings kafka,
      FollowedTable followed,
      Supplier<BudgetTable> empty,
      Supplier<JobHistory> job,
      LongSupplier clock,
      Runnable onChange) {
    this.kafka = kafka;
    this.followed = followed;
    this.job = job;
    this.clock = clock;
    this.onChange = onChange;
    feed = new TableFeed(followed, empty);
    failures =
        RepeatedFailure.tolerated(
            "Budgets cannot read topic %s of table %s"
                .formatted(followed.topic(), followed.name()));
    thread =
        new RetryingThread("weir-budget-table", failures, RetryingThread.undying(this::follow));
    thread.start();
  }

  @Override
  public Optional<BudgetTable> table() {
    return feed.table();
  }

  private void follow() throws InterruptedException {
    try (var history = new HistoryFollower(kafka, followed, job.get(), clock, feed::follow);
        var probe = new TopicEndsProbe(kafka, followed.topic());
        var hidden = new HiddenChanges(kafka, followed.topic())) {
      while (true) {
        long askedMs = clock.getAsLong();
        long nextLookMs = BatchFollower.nowMs() + LOOK_EVERY_MS;
        CompletableFuture<TopicEnds> answer = probe.ask(PATIENCE);
        while (!answer.isDone()) {
          step(history);
        }
        try {
          TopicEnds ends = KafkaFutures.await(answer);
          feed.look(askedMs, ends.topicId(), hidden.committedEnds(ends));
          failures.succeeded();
        } catch (KafkaException e) {
          failures.failed(e); // The history must go on, to record that the topic was deleted.
        }
        do {
          step(history);
        } while (BatchFollower.nowMs() < nextLookMs);
      }
    }
  }

  private void step(HistoryFollower history) throws InterruptedException {
    RetryingThread.stopIfClosed();
    Optional<Long> edition = table().map(BudgetTable::edition);
    history.step();
    feed.update(clock.getAsLong());
    if (!table().map(BudgetTable::edition).equals(edition)) {
      onChange.run();
    }
  }

  @Override
  public void close() {
    thread.close();
  }
}
