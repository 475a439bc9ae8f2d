package dev.weir.engine.job;

import dev.weir.core.job.SetupException;
import dev.weir.kafka.JobIdHeader;
import dev.weir.kafka.JobVersionHeader;
import dev.weir.kafka.KafkaSettings;
import dev.weir.kafka.TopicNames;
import dev.weir.kafka.follow.FollowFrom;
import dev.weir.kafka.follow.RecordSink;
import dev.weir.kafka.follow.TopicFollower;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.common.TopicPartition;

/**
 * Keeps a job's history at hand as versions are added. What it has may be out of date, as after a
 * pause. So a record that depends on a later version names it in a header, and whoever reads such
 * records gets the history {@link #covering} each.
 */
public final class JobHistoryFollower implements Supplier<JobHistory> {
  private final KafkaSettings kafka;
  private final TopicNames topics;

  private volatile JobHistory history;
  private volatile Optional<String> lastForeignId = Optional.empty();

  /**
   * Unless it is told to {@link #follow}, it reads the job topic only when it is asked for a
   * version that it lacks, or to {@link #refresh}.
   */
  public JobHistoryFollower(KafkaSettings kafka, TopicNames topics, JobHistory known) {
    this.kafka = kafka;
    this.topics = topics;
    history = known;
  }

  /** For any thread. */
  @Override
  public JobHistory get() {
    return history;
  }

  /** A history that has the version under which a record was written. For any thread. */
  public JobHistory covering(ConsumerRecord<byte[], byte[]> record) {
    JobHistory covering = covering(JobVersionHeader.of(record));
    if (covering.isForeign(record) && !JobIdHeader.of(record).equals(lastForeignId)) {
      covering = refresh(); // It may be this node whose job is gone.
      lastForeignId = JobIdHeader.of(record);
    }
    return covering;
  }

  /** A history that has a version, if there is such a one. For any thread. */
  public JobHistory covering(int version) {
    return version > history.versions().size() ? refresh() : history;
  }

  /**
   * Reads the job topic to its end, and blocks until it has. For any thread.
   *
   * @throws SetupException if it now defines another job, so that this process must stop
   */
  public JobHistory refresh() {
    JobHistory.read(kafka, topics).ifPresent(read -> update(known -> known.including(read)));
    return history;
  }

  private synchronized void update(UnaryOperator<JobHistory> change) {
    JobHistory changed = change.apply(history);
    history.requireSameJob(changed);
    history = changed;
  }

  /**
   * Takes in each new record until the result is closed. One of a later format, or of a load, is
   * fatal. One that no replica has is left to the next {@link #refresh}.
   */
  public TopicFollower.Following follow(CompletableFuture<Void> failure) {
    return TopicFollower.follow(
        kafka,
        TopicFollower.Lane.CONTROL,
        new TopicPartition(topics.job(), 0),
        FollowFrom.BEGINNING,
        RecordSink.of(record -> update(known -> known.plus(record.value(), topics))).mending(),
        failure::completeExceptionally);
  }
}
