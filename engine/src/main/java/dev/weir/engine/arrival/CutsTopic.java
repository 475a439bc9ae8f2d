package dev.weir.engine.arrival;

import dev.weir.core.cut.AcceptedCuts;
import dev.weir.core.cut.CutSchedule;
import dev.weir.core.cut.WindowBoundaryCut;
import dev.weir.engine.InputSourceContext;
import dev.weir.engine.WorkerThread;
import dev.weir.kafka.KafkaSettings;
import dev.weir.kafka.TopicNames;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.function.Predicate;
import org.apache.kafka.clients.consumer.KafkaConsumer;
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
  private static final long MOST_HEAP_COUNTED = 8L << 30;
  private static final Duration POLL = Duration.ofMillis(500);

  private final TopicPartition partition;
  private final KafkaConsumer<byte[], byte[]> consumer;
  private final Producer<byte[], byte[]> producer;
  private final CutSchedule schedule;
  private volatile AcceptedCuts accepted;

  /**
   * Whether it began part of the way into the topic and is still at its first boundary, whose
   * winning cut it may therefore have missed.
   */
  private boolean mayHaveMissedWinner;

  private long firstBoundaryMs = Long.MAX_VALUE;

  CutsTopic(InputSourceContext setup) {
    KafkaSettings kafka = setup.kafka();
    accepted =
        AcceptedCuts.empty(mostEntries(Runtime.getRuntime().maxMemory(), setup.heapShareForCuts()));
    schedule =
        new CutSchedule(
            setup.first().firstWindowMs(),
            timeMs -> setup.history().get().jobAt(timeMs).windowLengthMs());
    partition = new TopicPartition(new TopicNames(setup.job().namespace()).cuts(), 0);
    consumer =
        kafka.consumer(
            Map.of("fetch.min.bytes", 1, "fetch.max.wait.ms", 500, "max.poll.records", 5000));
    consumer.assign(List.of(partition));
    // Cuts must stay in order and may be repeated, so it retries for ever, one request at a time.
    producer =
        kafka.producer(
            Map.of(
                "acks",
                "all",
                "enable.idempotence",
                false,
                "max.in.flight.requests.per.connection",
                1,
                "delivery.timeout.ms",
                Integer.MAX_VALUE,
                "max.block.ms",
                Integer.MAX_VALUE,
                "metadata.max.idle.ms",
                Integer.MAX_VALUE,
                "compression.type",
                "lz4",
                "linger.ms",
                0));
  }

  static int mostEntries(long heapBytes, double share) {
    return (int) (share * (double) Math.min(MOST_HEAP_COUNTED, heapBytes) / ENTRY_BYTES);
  }

  /**
   * Reads as many of the latest cuts as {@link AcceptedCuts} can hold. Call it before the first
   * step.
   */
  void catchUp(int inputPartitions) {
    long start = consumer.beginningOffsets(List.of(partition)).get(partition);
    long end = consumer.endOffsets(List.of(partition)).get(partition);
    long from = Math.max(start, end - accepted.entriesEach(inputPartitions));
    mayHaveMissedWinner = from > 0;
    consumer.seek(partition, from);
    while (consumer.position(partition) < end) {
      step();
    }
    producer.partitionsFor(partition.topic());
  }

  @Override
  public void step() {
    AcceptedCuts next = accepted;
    for (var record : consumer.poll(POLL)) {
      WindowBoundaryCut cut = CutJson.parse(record.value()).orElse(null);
      if (cut != null) {
        firstBoundaryMs = Math.min(firstBoundaryMs, cut.boundaryMs());
        mayHaveMissedWinner &= cut.boundaryMs() == firstBoundaryMs;
        next = mayHaveMissedWinner ? next : next.plus(cut);
      }
    }
    publish(next);
  }

  private synchronized void publish(AcceptedCuts next) {
    accepted = next;
    notifyAll();
  }

  /** For any thread. */
  CutSchedule schedule() {
    return schedule;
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
    KafkaSettings.closeNow(consumer);
  }
}
