package dev.weir.lab.generate;

import static dev.weir.lab.traffic.Traffic.TRANSACTION_MS;

import dev.weir.lab.Part;
import dev.weir.lab.traffic.AdEvent;
import dev.weir.lab.traffic.EventWriter;
import dev.weir.lab.traffic.Scenario;
import dev.weir.lab.traffic.Traffic;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.locks.LockSupport;
import org.apache.kafka.clients.producer.Callback;
import org.apache.kafka.clients.producer.Producer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.clients.producer.RecordMetadata;

/**
 * One thread and its producer, sending their share of every millisecond's events. The loop is open:
 * after a hold-up it sends all that has fallen due, as fast as it can, and skips nothing.
 */
final class Lane {

  private final Generator.Options options;
  private final Traffic traffic;
  private final Part share;
  private final Producer<byte[], byte[]> producer;
  private final Optional<AckFile> ackFile;
  private final boolean transactional;
  private final EventWriter writer;
  private final AdEvent event = new AdEvent();
  private final Receipts receipts = new Receipts();
  private final Callback noteFailure = this::noteFailure;

  // Read or written by the supervising thread.
  private volatile long positionMs;
  private volatile long sent;
  private volatile boolean stopping;
  private volatile Exception failure;

  Lane(
      Generator.Options options,
      Part share,
      Producer<byte[], byte[]> producer,
      Optional<AckFile> ackFile) {
    this.options = options;
    this.traffic = options.traffic();
    this.share = share;
    this.producer = producer;
    this.ackFile = ackFile;
    this.transactional = traffic.has(Scenario.TRANSACTIONAL);
    this.writer = new EventWriter(traffic);
  }

  /** Does what would otherwise hold up the first event. */
  void connect() {
    producer.partitionsFor(options.topic());
    if (transactional) {
      producer.initTransactions();
    }
  }

  /** Returns once every event is acknowledged, or sending has failed. */
  void run(Stopwatch clock) {
    try {
      long durationMs = options.durationMs();
      for (long fromMs = 0; fromMs < durationMs && !stopping; fromMs += TRANSACTION_MS) {
        sendStretch(clock, fromMs, Math.min(durationMs, fromMs + TRANSACTION_MS));
      }
      producer.flush();
      keep(receipts.take());
    } catch (RuntimeException e) {
      noteFailure(null, e);
    }
  }

  /** Makes {@link #run} finish early. */
  void stop() {
    stopping = true;
  }

  /** The time on the schedule before which everything has been handed to the producer. */
  long positionMs() {
    return positionMs;
  }

  long sent() {
    return sent;
  }

  Optional<Exception> failure() {
    return Optional.ofNullable(failure);
  }

  private void sendStretch(Stopwatch clock, long fromMs, long toMs) {
    if (transactional) {
      producer.beginTransaction();
    }
    long count = sent;
    for (long timeMs = fromMs; timeMs < toMs; timeMs++) {
      for (long early; (early = timeMs - clock.elapsedMs()) > 0 && !stopping; ) {
        // Waking for every millisecond would cost more than a light load does.
        LockSupport.parkNanos(Math.min(early + 3, 100) * 1_000_000);
      }
      count += stopping ? 0 : sendMillisecond(timeMs);
      positionMs = timeMs + 1;
      sent = count;
    }
    if (traffic.isAborted(fromMs)) {
      producer.flush(); // Or the events might never reach the log, and readers would have it easy.
      producer.abortTransaction();
      receipts.take();
      return;
    }
    if (transactional) {
      producer.commitTransaction();
    }
    keep(receipts.take());
  }

  private long sendMillisecond(long timeMs) {
    long dueFrom = traffic.eventsBefore(timeMs);
    long dueTo = traffic.eventsBefore(timeMs + 1);
    long processFrom = options.part().start(dueFrom, dueTo);
    long processTo = options.part().end(dueFrom, dueTo);
    long from = share.start(processFrom, processTo);
    long to = share.end(processFrom, processTo);
    for (long number = from; number < to; number++) {
      traffic.describe(number, timeMs, event);
      send(writer.key(event), writer.value(event));
    }
    return to - from;
  }

  @SuppressWarnings("FutureReturnValueIgnored") // The callback hears of failures.
  private void send(byte[] key, byte[] value) {
    Callback callback = ackFile.isEmpty() ? noteFailure : receipt(AckedRange.digest(key, value));
    producer.send(new ProducerRecord<>(options.topic(), event.partition(), key, value), callback);
  }

  private Callback receipt(int digest) {
    return (metadata, error) -> {
      noteFailure(metadata, error);
      // A broker may confirm a retried batch without saying where it is.
      if (error == null && metadata.hasOffset()) {
        receipts.add(metadata.partition(), metadata.offset(), digest);
      }
    };
  }

  private void keep(List<AckedRange> ranges) {
    ackFile.ifPresent(file -> file.append(ranges));
  }

  private void noteFailure(RecordMetadata unused, Exception error) {
    if (error != null && failure == null) {
      failure = error;
    }
  }
}
