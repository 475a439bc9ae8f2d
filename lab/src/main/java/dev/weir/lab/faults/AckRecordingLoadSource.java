package dev.weir.lab.faults;

import static java.util.Map.entry;

import dev.weir.core.job.Job;
import dev.weir.kafka.KafkaSettings;
import dev.weir.lab.faults.rig.Wait;
import dev.weir.tools.generate.TrafficOptions;
import dev.weir.tools.traffic.EventWriter;
import dev.weir.tools.traffic.ExampleJob;
import dev.weir.tools.traffic.GeneratedAdEvent;
import dev.weir.tools.traffic.Traffic;
import dev.weir.tools.verify.truth.AckOutcomeCounts;
import dev.weir.tools.verify.truth.AckedEventsByWindow;
import dev.weir.tools.verify.truth.EventParser;
import dev.weir.tools.verify.truth.InputCensus;
import dev.weir.tools.verify.truth.ParsedEvent;
import dev.weir.tools.verify.truth.WindowRange;
import dev.weir.tools.verify.truth.WindowTruth;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.concurrent.locks.Lock;
import java.util.concurrent.locks.ReentrantLock;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.apache.kafka.clients.producer.Producer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.clients.producer.RecordMetadata;
import org.apache.kafka.common.KafkaException;
import picocli.CommandLine;

/**
 * Sends the generator's events through a stock producer, and takes the truth from the
 * acknowledgements alone: it never reads the log, which an operator is about to damage. For any
 * thread.
 */
final class AckRecordingLoadSource implements LoadSourceWithTruth {

  /** A stamp that no broker here can give, which tells the producer's stamps from theirs. */
  static final long USUAL_SKEW_MS = -800;

  private static final long TICK_MS = 10;
  private static final int HURRY = 10;

  /** Keys are hashed to so many slots, which are dealt out to the partitions of the moment. */
  private static final int SLOTS = 720;

  /**
   * Only one request is in flight. A broker takes any sequence number from a producer that is new
   * to it, so a broker that has just restarted could refuse the first batch, accept the second, and
   * then refuse the first as out of order at every retry (KAFKA-14359).
   */
  private static final Map<String, Object> SETTINGS =
      Map.ofEntries(
          entry("compression.type", "lz4"),
          entry("linger.ms", 20),
          entry("batch.size", 256 << 10),
          entry("metadata.max.age.ms", 1000),
          entry("max.in.flight.requests.per.connection", 1));

  private final KafkaSettings kafka;
  private final Job job;
  private final Traffic traffic;
  private final Thread sender = new Thread(this::send, "recording-producer");
  private volatile boolean stopping;
  private volatile boolean hurrying;
  private volatile long skewMs = USUAL_SKEW_MS;

  // Whoever holds the lock owns these.
  private final Lock sending = new ReentrantLock(true);
  private final EventWriter writer;
  private final EventParser parser;
  private final GeneratedAdEvent event = new GeneratedAdEvent();
  private Producer<byte[], byte[]> producer;
  private long scheduleMs;

  // Guarded by this.
  private final NavigableMap<Long, WindowTruth> truth = new TreeMap<>();
  private final Map<Integer, Long> openWindows = new HashMap<>();
  private final AckedEventsByWindow unplaced;
  private int partitions;
  private long ownStamps;
  private Exception failure;

  AckRecordingLoadSource(KafkaSettings kafka, Job job, List<String> trafficOptions) {
    this.kafka = kafka;
    this.job = job;
    TrafficOptions options = new TrafficOptions();
    new CommandLine(options)
        .setCaseInsensitiveEnumValuesAllowed(true)
        .parseArgs(trafficOptions.toArray(String[]::new));
    traffic = options.traffic(options.load().withPartitions(SLOTS), ExampleJob.PACING);
    writer = new EventWriter(traffic);
    parser = new EventParser(job);
    unplaced = new AckedEventsByWindow(job, new WindowRange(0, Long.MAX_VALUE), truth);
  }

  @Override
  public void start() {
    sender.setDaemon(true);
    sender.start();
  }

  /**
   * Sends nothing during an action, which begins once all that was sent is acknowledged. Or else
   * some events might be read and then destroyed, with no acknowledgement to show for them.
   */
  <T> T pausedFor(Supplier<T> action) {
    sending.lock();
    try {
      if (producer != null) {
        producer.close();
        producer = null;
      }
      return action.get();
    } finally {
      sending.unlock();
    }
  }

  /** Sets how far the producer's own stamps are from the true time. */
  void skew(long millis) {
    skewMs = millis;
  }

  /** Sends at ten times the rate, or stops doing so. */
  void hurry(boolean on) {
    hurrying = on;
  }

  /** How many events the log has taken with the producer's stamp. */
  synchronized long ownStamps() {
    return ownStamps;
  }

  @Override
  public List<String> stop() {
    stopping = true;
    return pausedFor(this::trouble);
  }

  private synchronized List<String> trouble() {
    return failure == null ? List.of() : List.of("The truth is unsure, after " + failure);
  }

  @Override
  public synchronized InputCensus count(WindowRange span, boolean isLast) {
    return new InputCensus(
        IntStream.range(0, partitions).boxed().collect(Collectors.toSet()),
        span,
        span.fromMs(),
        new TreeMap<>(truth.subMap(span.fromMs(), span.toMs())),
        AckOutcomeCounts.NONE);
  }

  private void send() {
    while (!stopping) {
      long nextMs = System.currentTimeMillis() + TICK_MS;
      sending.lock();
      try {
        if (!stopping) {
          sendUpTo(scheduleMs + TICK_MS * (hurrying ? HURRY : 1));
        }
      } catch (KafkaException e) {
        fail(e);
      } finally {
        sending.unlock();
      }
      Wait.untilTime(nextMs);
    }
  }

  @SuppressWarnings("FutureReturnValueIgnored") // The callback has the outcome.
  private void sendUpTo(long toMs) {
    if (producer == null) {
      producer = kafka.producer(SETTINGS);
    }
    int width = producer.partitionsFor(job.topic()).size();
    for (; scheduleMs < toMs; scheduleMs++) {
      long end = traffic.eventsBefore(scheduleMs + 1);
      for (long number = traffic.eventsBefore(scheduleMs); number < end; number++) {
        traffic.describe(number, scheduleMs, event);
        byte[] key = writer.key(event);
        byte[] value = writer.value(event);
        ParsedEvent parsed = parser.parse(key, value);
        long ownMs = System.currentTimeMillis() + skewMs;
        producer.send(
            new ProducerRecord<>(job.topic(), event.partition() % width, ownMs, key, value),
            (saved, error) -> record(parsed, ownMs, width, saved, error));
      }
    }
  }

  private synchronized void record(
      ParsedEvent parsed, long ownMs, int width, RecordMetadata saved, Exception error) {
    partitions = width;
    if (error != null) {
      fail(error);
    } else if (saved.timestamp() == ownMs) {
      ownStamps++;
      unplaced.addUnplaced(System.currentTimeMillis());
    } else {
      long startMs =
          openWindows.merge(saved.partition(), job.windowOf(saved.timestamp()), Math::max);
      truth.computeIfAbsent(startMs, start -> new WindowTruth()).add(job, parsed);
    }
  }

  private synchronized void fail(Exception error) {
    failure = failure == null ? error : failure;
  }
}
