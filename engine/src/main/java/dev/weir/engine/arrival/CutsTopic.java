package dev.weir.engine.arrival;

import dev.weir.core.arrival.AcceptedCuts;
import dev.weir.core.arrival.CutSchedule;
import dev.weir.core.arrival.NodeSightings;
import dev.weir.core.arrival.WindowBoundaryCut;
import dev.weir.engine.InputSourceContext;
import dev.weir.engine.WorkerThread;
import dev.weir.kafka.DaemonThreads;
import dev.weir.kafka.KafkaSettings;
import dev.weir.kafka.ProducerKind;
import dev.weir.kafka.follow.TopicReader;
import dev.weir.kafka.log.TopicLeaders;
import dev.weir.kafka.probe.TopicLeadersProbe;
import dev.weir.kafka.produce.Producers;
import java.time.Duration;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.apache.kafka.clients.producer.Producer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.clients.producer.RecordMetadata;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.errors.InterruptException;

/**
 * The job's cuts topic: takes proposals, and follows the topic to learn which of them won. Even a
 * node's own proposal counts only once it has been read back from the topic.
 */
final class CutsTopic implements WorkerThread.Task {
  private static final long ENTRY_BYTES = 50;
  private static final long MOST_BYTES = 400 << 20;

  /** So many are parsed between two looks at the CPU that recounts may use. */
  private static final int PAST_CUTS_AT_A_TIME = 50;

  private final TopicPartition partition;
  private final CutsTopicReader reader;
  private final PastCuts past;
  private final ExecutorService backlogReader =
      Executors.newCachedThreadPool(new DaemonThreads("backlog-cuts"));
  private final BacklogCuts backlog;
  private final Producer<byte[], byte[]> producer;
  private final CutSchedule schedule;
  private final NodeSightings sightings = new SharedSightings();
  private volatile AcceptedCuts accepted;

  CutsTopic(InputSourceContext setup) {
    KafkaSettings kafka = setup.kafka();
    accepted = AcceptedCuts.empty((int) (Math.min(MOST_BYTES, setup.bytesForCuts()) / ENTRY_BYTES));
    schedule =
        new CutSchedule(
            setup.first().firstWindowMs(),
            timeMs -> setup.history().get().jobAt(timeMs).windowLengthMs());
    partition = new TopicPartition(setup.topics().cuts(), 0);
    reader = reader(setup, 5000);
    Supplier<PastCuts> readings =
        () -> new PastCuts(() -> reader(setup, PAST_CUTS_AT_A_TIME), this::accepted, schedule);
    past = readings.get();
    backlog = new BacklogCuts(readings, this::accepted, backlogReader);
    producer = Producers.open(kafka, ProducerKind.IN_ORDER.compressed("lz4"));
  }

  private CutsTopicReader reader(InputSourceContext setup, int cutsAtATime) {

    return new CutsTopicReader(
        TopicReader.lasting(setup.kafka(), cutsAtATime),
        partition,
        (topicId, receiver) -> {
          TopicLeaders input = TopicLeadersProbe.await(setup.kafka(), setup.topic());
          LostCutRestorer.rebuild(
              setup, schedule, topicId.orElse(input.topicId()), input.partitions(), receiver);
        });
  }

  /**
   * Reads as many of the latest cuts as {@link AcceptedCuts} can hold. Call it before the first
   * step.
   */
  void catchUp(int inputPartitions) {
    reader.start(accepted.entriesEach(inputPartitions));
    while (!reader.hasCaughtUp()) {
      step();
    }
    producer.partitionsFor(partition.topic());
  }

  @Override
  public void step() {
    var next = new AtomicReference<>(accepted);
    reader.poll(cut -> next.set(next.get().plus(cut)));
    publish(next.get());
    backlog.dropIfUnused();
  }

  private synchronized void publish(AcceptedCuts next) {
    accepted = next;
    notifyAll();
  }

  /** For any thread. */
  NodeSightings sightings() {
    return sightings;
  }

  /** See {@link CutsTopicReader#firstTakenAtMs}. */
  long firstTakenAtMs() {
    return reader.firstTakenAtMs();
  }

  CutSchedule schedule() {
    return schedule;
  }

  /** For any thread. */
  PastCuts past() {
    return past;
  }

  /** For any thread. */
  BacklogCuts backlog() {
    return backlog;
  }

  /** Whether the topic may have a cut that there was no room to remember. For any thread. */
  boolean hadNoRoomFor(int inputPartition, long boundaryMs) {
    return past.isForgotten(inputPartition, boundaryMs)
        && (reader.hasSkipped() || accepted.mayHaveDroppedAny(inputPartition));
  }

  /** The cuts that have won so far. For any thread. */
  AcceptedCuts accepted() {
    return accepted;
  }

  /** Waits until the accepted cuts pass a test or the time is up, and returns them. */
  synchronized AcceptedCuts await(Predicate<AcceptedCuts> isEnough, long timeoutMs) {
    long untilNs = System.nanoTime() + TimeUnit.MILLISECONDS.toNanos(timeoutMs);
    try {
      while (!isEnough.test(accepted) && System.nanoTime() < untilNs) {
        TimeUnit.NANOSECONDS.timedWait(this, untilNs - System.nanoTime());
      }
    } catch (InterruptedException e) {
      throw new InterruptException(e);
    }
    return accepted;
  }

  /** For any thread. */
  Future<RecordMetadata> propose(WindowBoundaryCut cut) {
    return producer.send(new ProducerRecord<>(partition.topic(), 0, null, CutJson.write(cut)));
  }

  @Override
  public void finish() {
    Thread.interrupted(); // Or the clients would refuse to close.
    producer.close(Duration.ZERO);
    reader.close();
    past.close();
    backlogReader.shutdownNow();
  }
}
