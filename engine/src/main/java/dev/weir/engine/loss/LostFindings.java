package dev.weir.engine.loss;

import dev.weir.core.loss.InputDoubt;
import dev.weir.engine.JobHistory;
import dev.weir.kafka.KafkaFutures;
import dev.weir.kafka.KafkaSettings;
import dev.weir.kafka.TimeSearch;
import dev.weir.kafka.TopicNames;
import java.util.Map;
import java.util.Optional;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.OffsetSpec;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.errors.UnknownTopicOrPartitionException;

/** Tells whether the topic of one source's ends has lost what nodes had recorded in it. */
record LostFindings(KafkaSettings kafka, Admin admin, int source) {
  /** A new job's first result may come shortly before its first ends. */
  private static final long FIRST_ENDS_MS = 10_000;

  /** Call it once the topic has caught up. A lost finding may have been about any time so far. */
  Optional<InputDoubt> doubt(
      InputEndsTopic topic, Supplier<JobHistory> history, LongSupplier clock) {
    return (topic.isBlank() && wasWatched(history.get())) || topic.lacksAFinding()
        ? Optional.of(new InputDoubt(0, clock.getAsLong()))
        : Optional.empty();
  }

  /** Whether mergers that keep watch over this source have been publishing for some time. */
  private boolean wasWatched(JobHistory history) {
    var results =
        new TopicPartition(
            new TopicNames(history.outline(history.latest()).namespace()).results(), 0);
    try {
      var last = admin.listOffsets(Map.of(results, OffsetSpec.maxTimestamp()));
      long sinceMs = KafkaFutures.await(last.partitionResult(results)).timestamp() - FIRST_ENDS_MS;
      return new TimeSearch(admin)
          .first(results, 0)
          .filter(first -> first.stampMs() <= sinceMs)
          .map(any -> history.jobAt(sinceMs))
          .filter(job -> !job.rules().isBeforeFormat4() && source < job.sources().count())
          .isPresent();
    } catch (UnknownTopicOrPartitionException noResults) {
      return false;
    }
  }
}
