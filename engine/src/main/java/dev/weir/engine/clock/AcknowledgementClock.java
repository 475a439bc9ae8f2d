package dev.weir.engine.clock;

import static dev.weir.engine.clock.ClockOffsetEstimator.monotonicMs;

import dev.weir.engine.BrokerStalls;
import dev.weir.engine.LogClock;
import dev.weir.engine.WorkerThread;
import dev.weir.kafka.KafkaFutures;
import dev.weir.kafka.KafkaSettings;
import dev.weir.kafka.ProducerKind;
import dev.weir.kafka.RepeatedFailure;
import dev.weir.kafka.TopicNames;
import dev.weir.kafka.produce.Producers;
import java.time.Duration;
import java.util.OptionalLong;
import java.util.function.Supplier;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.producer.Producer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.errors.InterruptException;
import org.apache.kafka.common.errors.TimeoutException;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The log's clock for windows by arrival, which need nodes to agree on the time but need no proof
 * about any one broker. An ordinary producer writes an empty record to one of the job's topics
 * every few seconds, and the acknowledgement has the broker's stamp. A cut cannot be undone, so
 * each stamp is put to a {@link ClockVote}.
 */
public final class AcknowledgementClock implements LogClock {
  private static final Logger LOG = LoggerFactory.getLogger(AcknowledgementClock.class);

  private static final long EVERY_MS = 2000;
  private static final long RETRY_MS = 50;
  private static final long UNDECIDED_REST_MS = 200;
  private static final long SILENCE_MS = 2000;
  private static final long QUICK_READINGS_MS = 3000;

  /** Longer than Kafka takes to replace a broker. */
  private static final long FIRST_READING_PATIENCE_MS = 30_000;

  /** The first round trip is slow, since it connects, and so says little. */
  private static final int QUICK_READINGS = 3;

  private final Supplier<ClockVote> votes;

  /** Null until there is a stamp. */
  private ClockVote vote;

  private final StampJudge judge = new StampJudge();
  private final RepeatedFailure undecided = RepeatedFailure.tolerated("The log's time is in doubt");
  private final Producer<byte[], byte[]> producer;
  private final String topic;
  private final ClockOffsetEstimator offsetEstimator =
      new ClockOffsetEstimator(System.currentTimeMillis() - monotonicMs());
  private final ClockJumpFilter jumps = new ClockJumpFilter();
  private final SuspensionDetector suspension =
      new SuspensionDetector(System::currentTimeMillis, ClockOffsetEstimator::monotonicMs);
  private volatile int readingCount;
  private final BrokerStalls stalls = new BrokerStalls();
  private volatile long recoveredMs;
  private volatile boolean isDisputed;
  private boolean failing;
  private long dueAtMs = Long.MIN_VALUE;

  /**
   * Brokers must stamp the status topic, and its readers must pass over records without a value.
   */
  public AcknowledgementClock(KafkaSettings kafka, Admin admin, TopicNames topics) {
    topic = topics.status();
    votes = () -> new ClockVote(kafka, admin, topics);
    producer = Producers.open(kafka, ProducerKind.UNREPLICATED);
  }

  @Override
  public long nowMs() {
    suspension.await(() -> {});
    return offsetEstimator.nowMs();
  }

  @Override
  public BrokerStalls stalls() {
    return stalls;
  }

  @Override
  public long passedMs(int broker) {
    return 0;
  }

  @Override
  public long recoveredMs() {
    return recoveredMs;
  }

  @Override
  public void awaitFirstReading() {
    long beganMs = monotonicMs();
    while (readingCount < (monotonicMs() - beganMs < QUICK_READINGS_MS ? QUICK_READINGS : 1)) {
      if (monotonicMs() - beganMs > FIRST_READING_PATIENCE_MS) {
        throw new TimeoutException(
            "Cannot read the time from the broker that leads %s, or most others do not confirm it"
                .formatted(topic));
      }
      WorkerThread.rest(10);
    }
  }

  @Override
  public void step() {
    if (monotonicMs() < dueAtMs && !suspension.isInDoubt()) {
      WorkerThread.rest(RETRY_MS);
      return;
    }
    long suspectedAtMs = suspension.suspectedAtMs();
    long sentAtMs = monotonicMs();
    stalls.asked(0, offsetEstimator.nowMs());
    try {
      long stampMs =
          KafkaFutures.await(producer.send(new ProducerRecord<>(topic, 0, null, null))).timestamp();
      long doneAtMs = monotonicMs();
      boolean isSettled = hear(stampMs, sentAtMs, doneAtMs);
      stalls.answered(0, Math.min(stampMs, offsetEstimator.offsetMs() + doneAtMs));
      if (failing || doneAtMs - sentAtMs > SILENCE_MS) {
        recoveredMs = offsetEstimator.nowMs();
      }
      failing = false;
      if (isSettled) {
        suspension.settle(suspectedAtMs);
        int count = Math.min(QUICK_READINGS, readingCount + 1);
        readingCount = count;
        dueAtMs = monotonicMs() + (count < QUICK_READINGS ? 0 : EVERY_MS);
      } else {
        WorkerThread.rest(UNDECIDED_REST_MS);
      }
    } catch (InterruptException stopped) {
      throw stopped;
    } catch (KafkaException unanswered) {
      failing = true;
      WorkerThread.rest(RETRY_MS);
    }
  }

  /** False if the brokers have yet to decide. The time then runs on from the last reading. */
  private boolean hear(long stampMs, long sentAtMs, long doneAtMs) {
    long wallMs = System.currentTimeMillis();
    vote = vote == null ? votes.get() : vote;
    var stamp = new StampJudge.Stamp(stampMs, doneAtMs - sentAtMs, wallMs, doneAtMs);
    OptionalLong votedMs = vote.aheadMs();
    OptionalLong judgedMs = judge.timeOf(stamp, votedMs, !vote.isImpossible());
    noteDispute(votedMs.isEmpty() && vote.isRefused() && stamp.isDisputedByMachine(), stamp);
    if (judgedMs.isEmpty()) {
      undecided.failed(
          new TimeoutException(
              "most brokers give no time, and this machine does not confirm that of the leader of %s. Check their clocks, and that broker N leads each topic that ends in clock-N"
                  .formatted(topic)));
      return false;
    }
    undecided.succeeded();
    long timeMs = judgedMs.getAsLong();
    if (jumps.believes(timeMs, doneAtMs, wallMs)) {
      offsetEstimator.heard(0, timeMs, sentAtMs, doneAtMs);
    } else {
      LOG.warn(
          "The clock of the broker that leads {} has jumped {} s ahead, and is ignored for now",
          topic,
          (timeMs - offsetEstimator.nowMs()) / 1000);
    }
    return true;
  }

  private void noteDispute(boolean isNow, StampJudge.Stamp stamp) {
    if (isNow && !isDisputed) {
      LOG.error(
          "The clock of the leader of {} is {} s ahead of this machine's, and Kafka refuses the topics that end in clock-N, by which other brokers would decide. Cuts are uncertain until those are allowed, or the clocks agree",
          topic,
          (stamp.timeMs() - stamp.wallMs()) / 1000);
    }
    isDisputed = isNow;
  }

  @Override
  public boolean isDisputed() {
    return isDisputed;
  }

  @Override
  public void finish() {
    undecided.succeeded();
    if (vote != null) {
      vote.close();
    }
    producer.close(Duration.ZERO);
  }
}
