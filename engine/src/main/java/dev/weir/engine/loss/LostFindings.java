package dev.weir.engine.loss;

import dev.weir.core.job.Job;
import dev.weir.core.loss.InputDoubt;
import dev.weir.engine.JobHistory;
import dev.weir.engine.WorkerThread;
import dev.weir.engine.recount.JobTopicRangeReader;
import dev.weir.kafka.KafkaSettings;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.common.errors.UnknownTopicOrPartitionException;

/** Tells whether the topic of one source's ends has lost what nodes had recorded in it. */
record LostFindings(KafkaSettings kafka, Admin admin, int source) {
  /** A new job's first result may come a moment before its first ends. */
  private static final long FIRST_ENDS_MS = 2000;

  /** Call it once the topic has caught up. A lost finding may have been about any time so far. */
  Optional<InputDoubt> doubt(
      InputEndsTopic topic, Supplier<JobHistory> history, LongSupplier clock) {
    boolean wasEmptied = topic.isBlank() && wasWatched(history.get());
    if (wasEmptied) {
      WorkerThread.rest(FIRST_ENDS_MS);
      topic.catchUp();
    }
    return (wasEmptied && topic.isBlank()) || topic.lacksAFinding()
        ? Optional.of(new InputDoubt(0, clock.getAsLong()))
        : Optional.empty();
  }

  /** Whether the last result was published by mergers that kept watch over this source. */
  private boolean wasWatched(JobHistory history) {
    List<Job> publishing = new ArrayList<>();
    try (var reader = new JobTopicRangeReader(kafka, admin)) {
      reader.lastDecisions(history, decision -> publishing.add(history.jobAt(decision.windowMs())));
    } catch (UnknownTopicOrPartitionException noDecisions) {
      return false;
    }
    return publishing.stream()
        .anyMatch(job -> !job.rules().isBeforeFormat4() && source < job.sources().count());
  }
}
