package dev.weir.engine.read;

import dev.weir.core.job.Decoder;
import dev.weir.core.job.Job;
import dev.weir.core.job.SourceJobs;
import dev.weir.core.job.Sources;
import dev.weir.core.job.Validity;
import dev.weir.core.sample.BatchScanner;
import dev.weir.core.scan.EventBatch;
import dev.weir.engine.Metric;
import dev.weir.engine.NodeContext;
import dev.weir.kafka.BestEffortSender;
import dev.weir.kafka.JsonRecords;
import dev.weir.query.decode.KeyCheck;
import io.micrometer.core.instrument.Counter;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.TopicPartition;

/**
 * Sends the positions of one reader thread's invalid events to the dead-letter topic, up to a limit
 * each second. The events themselves stay in the input log. A letter may be lost, since the result
 * is flagged regardless. Keys that contradict their values get letters too, from a small sample.
 */
public final class DeadLetterSender implements BatchScanner.Rejects {

  private static final int PER_SECOND = 20;

  /** Each second, the keys at the start of so many batches are compared with their values. */
  private static final int BATCHES_CHECKED = 8;

  private static final int KEYS_CHECKED_IN_A_BATCH = 64;

  private record Letter(String topic, int partition, long offset, String reason, String value) {}

  private final NodeContext context;
  private final Job job;
  private final Decoder decoder;
  private final Counter invalid;
  private final BestEffortSender sender;
  private final List<KeyCheck> keysBySource;
  private long second;
  private int batchesChecked;
  private int sent;

  /** The decoder is the one that finds the reader thread's invalid events. */
  DeadLetterSender(NodeContext context, Decoder decoder) {
    this(context, context.compiled().job(), decoder);
  }

  private DeadLetterSender(NodeContext context, Job job, Decoder decoder) {
    this.context = context;
    this.job = job;
    this.decoder = decoder;
    keysBySource =
        IntStream.range(0, job.sources().count())
            .mapToObj(source -> new KeyCheck(SourceJobs.of(job, source)))
            .toList();
    sender = new BestEffortSender(context.bulkProducer(), "dead-letters");
    invalid = Metric.EVENTS_INVALID.counter(context.meters());
  }

  /**
   * One for a pass over a version's queries of low priority. It leaves out the events that readers
   * have found invalid, who judge only the sources and fields of the other queries.
   */
  public static BatchScanner.Rejects ofLowPriority(NodeContext context, Job job, Decoder decoder) {
    var sender = new DeadLetterSender(context, job, decoder);
    Job live = job.live();
    var judged = new Validity(live);
    long readLive = live.queries().stream().mapToLong(live::sourcesOf).reduce(0, (a, b) -> a | b);
    List<List<String>> unjudgedBySource =
        IntStream.range(0, job.sources().count())
            .mapToObj(
                source ->
                    IntStream.range(0, job.fields().size())
                        .filter(field -> !judged.isRead(field, source))
                        .mapToObj(field -> job.fields().get(field).name())
                        .toList())
            .toList();
    return (partition, offset, reason) -> {
      int source = job.sourceOf(partition);
      if (!Sources.has(readLive, source)
          || unjudgedBySource.get(source).stream().anyMatch(reason::contains)) {
        sender.invalid(partition, offset, reason);
      }
    };
  }

  @Override
  public void invalid(int partition, long offset, String reason) {
    invalid.increment();
    keepTime();
    if (sent < PER_SECOND) {
      sent++;
      send(partition, offset, reason, decoder.illegalValue());
    }
  }

  @Override
  public void inspect(int partition, EventBatch batch) {
    keepTime();
    if (batchesChecked >= BATCHES_CHECKED || context.compiled().job().keySeparator().isEmpty()) {
      return;
    }
    batchesChecked++;
    KeyCheck keys = keysBySource.get(context.compiled().job().sourceOf(partition));
    EventBatch.Events at = batch.open();
    at.limitTimeTo(1);
    for (int left = KEYS_CHECKED_IN_A_BATCH; left > 0 && at.next(); left--) {
      Optional<KeyCheck.Fault> fault = keys.faultOf(at);
      if (fault.isPresent()) {
        send(partition, at.offset(), fault.get().reason(), fault.get().example());
        return;
      }
    }
  }

  /** This runs for every batch, and the log's time takes three readings of a clock. */
  private void keepTime() {
    long now = System.nanoTime() / 1_000_000_000;
    if (now != second) {
      second = now;
      sent = batchesChecked = 0;
    }
  }

  private void send(int partition, long offset, String reason, String value) {
    TopicPartition in = context.numbering().at(job, partition);
    Letter letter = new Letter(in.topic(), in.partition(), offset, reason, value);
    sender.offer(
        new ProducerRecord<>(context.topics().deadLetters(), JsonRecords.writeVersioned(letter)));
  }
}
