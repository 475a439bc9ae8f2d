package dev.weir.engine;

import dev.weir.core.job.SetupException;
import dev.weir.kafka.JobIdHeader;
import dev.weir.kafka.JobVersionHeader;
import dev.weir.kafka.KafkaSettings;
import dev.weir.kafka.TopicNames;
import dev.weir.kafka.log.SoundCopies;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.errors.WakeupException;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps a job's history at hand as versions are added. What it has may be out of date, as after a
 * pause. So a record that depends on a later version names it in a header, and whoever reads such
 * records gets the history {@link #covering} each.
 */
public final class JobHistoryFollower implements WorkerThread.Task, Supplier<JobHistory> {

  private static final Logger LOG = LoggerFactory.getLogger(JobHistoryFollower.class);

  /** The wait is long, so that an idle node seldom wakes. A new record ends it. */
  private static final int WAIT_MS = 3000;

  private static final long RETRY_MS = 500;

  private final KafkaSettings kafka;
  private final TopicNames topics;
  private volatile KafkaConsumer<byte[], byte[]> consumer;
  private volatile JobHistory history;
  private volatile Optional<String> lastForeignId = Optional.empty();

  /**
   * It connects at its first step. If no thread runs its steps, it reads the job topic only when it
   * is asked for a version that it lacks, or to {@link #refresh}.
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
    history = change.apply(history);
  }

  @Override
  public void step() {
    try {
      if (consumer == null) {
        consumer =
            kafka.consumer(
                Map.of("fetch.max.wait.ms", WAIT_MS, "request.timeout.ms", WAIT_MS + 2000));
        consumer.assign(List.of(new TopicPartition(topics.job(), 0)));
      }
      for (var record : new SoundCopies(kafka).poll(consumer, Duration.ofMillis(WAIT_MS))) {
        update(known -> known.plus(record.value(), topics));
      }
    } catch (WakeupException stopping) {
      // The thread ends before the next step.
    } catch (KafkaException e) {
      LOG.debug("The job topic cannot be read", e);
      WorkerThread.rest(RETRY_MS);
    }
  }

  @Override
  public void wakeUp() {
    if (consumer != null) {
      consumer.wakeup();
    }
  }

  @Override
  public void finish() {
    if (consumer != null) {
      KafkaSettings.closeNow(consumer);
    }
  }
}
