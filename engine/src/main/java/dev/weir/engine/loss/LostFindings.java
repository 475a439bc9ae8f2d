package dev.weir.engine.loss;

import dev.weir.core.job.Job;
import dev.weir.core.job.JobTrait;
import dev.weir.core.loss.InputDoubt;
import dev.weir.engine.job.JobHistory;
import dev.weir.engine.job.JobManifest;
import dev.weir.kafka.KafkaFutures;
import dev.weir.kafka.KafkaSettings;
import dev.weir.kafka.TimeSearch;
import dev.weir.kafka.TopicNames;
import java.util.List;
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
    if ((topic.isBlank() && wasWatched(history.get())) || topic.lacksAFinding()) {
      return Optional.of(new InputDoubt(0, clock.getAsLong()));
    }
    return Optional.empty();
  }

  /**
   * Until a moved job's first merger runs, its events may be going to the cluster that it left.
   * This is the part of that time which is not recorded yet. Only that merger's first ends close
   * it.
   */
  Optional<InputDoubt> doubtOfMove(
      InputEndsTopic topic, Supplier<JobHistory> history, LongSupplier clock) {
    return Optional.of(topic)
        .filter(InputEndsTopic::isBlank)
        .map(any -> history.get().firstWith(source))
        .filter(JobManifest::moved)
        .map(version -> Math.max(version.firstWindowMs(), topic.lastDoubtedMs() + 1))
        .map(fromMs -> new InputDoubt(fromMs, Math.max(fromMs, clock.getAsLong())));
  }

  /** A time at which a merger ran, or a negative one if there is no result. */
  long lastResultMs(TopicNames topics) {
    var results = new TopicPartition(topics.results(), 0);
    try {
      var last = admin.listOffsets(Map.of(results, OffsetSpec.maxTimestamp()));
      return KafkaFutures.await(last.partitionResult(results)).timestamp();
    } catch (UnknownTopicOrPartitionException noResults) {
      return -1;
    }
  }

  /** Whether mergers that keep watch over this source have been publishing for some time. */
  private boolean wasWatched(JobHistory history) {
    var topics = new TopicNames(history.outline(history.latest()).namespace());
    long sinceMs = lastResultMs(topics) - FIRST_ENDS_MS;
    return sinceMs > 0
        && new TimeSearch(admin)
            .first(new TopicPartition(topics.results(), 0), 0)
            .filter(any -> keepsWatch(history.jobAt(sinceMs)))
            .filter(first -> first.stampMs() <= sinceMs || hasChangedLeader(history))
            .isPresent();
  }

  private boolean keepsWatch(Job job) {
    return !job.has(JobTrait.UNWATCHED_INPUT) && source < job.sources().count();
  }

  /** Even a young job had something to record, if an event of its time has outlived its leader. */
  private boolean hasChangedLeader(JobHistory history) {
    Job job = history.outline(history.latest());
    String input = job.topics().get(source);
    var created =
        new TimeSearch(admin)
            .first(new TopicPartition(new TopicNames(job.namespace()).job(), 0), 0);
    var since = OffsetSpec.forTimestamp(created.map(first -> first.stampMs()).orElse(0L));
    return KafkaFutures.await(admin.describeTopics(List.of(input)).allTopicNames())
        .get(input)
        .partitions()
        .stream()
        .map(each -> new TopicPartition(input, each.partition()))
        .anyMatch(
            each ->
                epochAt(each, since)
                    .filter(then -> then < epochAt(each, OffsetSpec.latest()).orElse(0))
                    .isPresent());
  }

  private Optional<Integer> epochAt(TopicPartition partition, OffsetSpec place) {
    return KafkaFutures.await(
            admin.listOffsets(Map.of(partition, place)).partitionResult(partition))
        .leaderEpoch();
  }
}
