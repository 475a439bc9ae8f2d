package dev.weir.tools.generate;

import dev.weir.core.job.SetupException;
import dev.weir.kafka.KafkaSettings;
import dev.weir.tools.common.WorkShare;
import dev.weir.tools.traffic.BurstSchedule;
import dev.weir.tools.traffic.ExampleJob;
import dev.weir.tools.traffic.Scenario;
import dev.weir.tools.traffic.Traffic;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.UUID;
import java.util.function.Consumer;
import java.util.function.LongUnaryOperator;

/**
 * Plays traffic into a topic in real time. The calling thread supervises the sending ones, so a
 * sender thread that is stuck inside its sink is still found to be behind.
 */
public final class Generator implements AutoCloseable {

  /** The peak rate to plan for each thread: under what one can do on a busy machine. */
  private static final int EVENTS_PER_THREAD = 300_000;

  private static final int BUFFER_BYTES = 64 << 20;
  private static final long SUPERVISE_EVERY_MS = 10;

  /**
   * What to send.
   *
   * @param part this process's share of the traffic
   * @param maxLagMs how far behind its schedule a thread may fall before the run fails
   * @param stock whether to send through stock producers even if the traffic does not need them
   * @param acks where to record what the log acknowledged
   */
  public record Options(
      String topic,
      ExampleJob example,
      Traffic traffic,
      long durationMs,
      WorkShare part,
      int threads,
      long maxLagMs,
      boolean stock,
      Optional<Path> acks,
      Optional<Clicks> clicks) {
    /** With all events in one topic. */
    public Options(
        String topic,
        ExampleJob example,
        Traffic traffic,
        long durationMs,
        WorkShare part,
        int threads,
        long maxLagMs,
        boolean stock,
        Optional<Path> acks) {
      this(
          topic,
          example,
          traffic,
          durationMs,
          part,
          threads,
          maxLagMs,
          stock,
          acks,
          Optional.empty());
    }
  }

  /** The topic that takes the clicks. */
  public record Clicks(String topic, int partitions) {}

  /**
   * A change in the rate: {@code start}, {@code burst_start} or {@code burst_end}.
   *
   * @param time when the schedule has it, in epoch milliseconds
   * @param eventsPerSecond the rate that all parts together are heading for
   */
  public record Change(String kind, long time, long eventsPerSecond) {}

  /**
   * What this process sent, aborted events included.
   *
   * @param maxLagMs the furthest that any thread was behind its schedule
   */
  public record Summary(
      String kind, long start, long end, long events, int threads, long maxLagMs) {}

  private final Options options;
  private final List<EventSink> sinks = new ArrayList<>();
  private final List<Thread> threads = new ArrayList<>();
  private final List<SenderThread> senderThreads = new ArrayList<>();

  public Generator(KafkaSettings kafka, Options options) {
    this.options = options;
    Optional<AckFile> ackFile = options.acks().map(AckFile::new);
    for (int i = 0; i < options.threads(); i++) {
      sinks.add(sink(kafka));
      senderThreads.add(
          new SenderThread(options, new WorkShare(i, options.threads()), sinks.get(i), ackFile));
    }
  }

  /** Enough threads for one part of the traffic at its peak, if the machine has the cores. */
  public static int threadsFor(Traffic traffic, WorkShare part) {
    double peak = traffic.load().eventsPerSecond() * Math.max(1, traffic.bursts().factor());
    int wanted = (int) Math.ceil(peak / part.count() / EVENTS_PER_THREAD);
    return Math.max(1, Math.min(wanted, Runtime.getRuntime().availableProcessors()));
  }

  /**
   * Sends the traffic and waits until the log has acknowledged all of it.
   *
   * @param startFromReady gives the epoch millisecond to start at, from that at which all is ready
   * @throws SetupException if a send fails or a thread falls too far behind
   */
  public Summary run(LongUnaryOperator startFromReady, Consumer<Change> listener)
      throws InterruptedException {
    sinks.forEach(EventSink::connect);
    TrafficClock clock =
        TrafficClock.startingAt(startFromReady.applyAsLong(System.currentTimeMillis()));
    senderThreads.forEach(senderThread -> threads.add(start(senderThread, clock)));
    listener.accept(change("start", clock, 0, 1));

    long announcedMs = 0;
    long maxLagMs = 0;
    do {
      Thread.sleep(SUPERVISE_EVERY_MS);
      long nowMs = clock.elapsedMs();
      for (; announcedMs < Math.min(nowMs, options.durationMs()); announcedMs++) {
        burstEdge(clock, announcedMs).ifPresent(listener);
      }
      for (int i = 0; i < senderThreads.size(); i++) {
        if (threads.get(i).isAlive()) {
          maxLagMs = Math.max(maxLagMs, nowMs - senderThreads.get(i).positionMs());
        }
      }
      requireOnSchedule(maxLagMs, nowMs);
      requireNoFailure();
    } while (threads.stream().anyMatch(Thread::isAlive));
    requireNoFailure();

    long events = senderThreads.stream().mapToLong(SenderThread::sent).sum();
    long endMs = clock.startEpochMs() + clock.elapsedMs();
    return new Summary(
        "summary", clock.startEpochMs(), endMs, events, senderThreads.size(), maxLagMs);
  }

  /** Makes {@link #run} finish early, but cleanly. Any thread may call this. */
  public void stop() {
    senderThreads.forEach(SenderThread::stop);
  }

  @Override
  public void close() {
    stop();
    threads.forEach(Thread::interrupt);
    try {
      for (Thread thread : threads) {
        thread.join();
      }
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    }
    sinks.forEach(EventSink::close);
  }

  private EventSink sink(KafkaSettings kafka) {
    EventSink first = sink(kafka, options.topic(), options.traffic().load().partitions());
    return options
        .clicks()
        .<EventSink>map(
            to ->
                new TwoTopicSink(first, sink(kafka, to.topic(), to.partitions()), to.partitions()))
        .orElse(first);
  }

  private EventSink sink(KafkaSettings kafka, String topic, int partitions) {
    Map<String, Object> settings = producerSettings(kafka);
    boolean transactional = options.traffic().has(Scenario.TRANSACTIONAL);
    boolean keepsReceipts = options.acks().isPresent();
    if (transactional) {
      settings.put("transactional.id", "weir-generate-" + UUID.randomUUID());
    }
    if (transactional || options.stock()) {
      return new ProducerSink(kafka.producer(settings), topic, transactional, keepsReceipts);
    }
    return new BatchProducerSink(settings, topic, partitions, keepsReceipts);
  }

  private Map<String, Object> producerSettings(KafkaSettings kafka) {
    Map<String, Object> settings = kafka.with(Map.of("acks", "all", "enable.idempotence", true));
    // Every partition has a batch open at once, and as many again may be in flight.
    int batchBytes = BUFFER_BYTES / 2 / options.traffic().load().partitions();
    settings.putIfAbsent("batch.size", Math.max(16 << 10, Math.min(batchBytes, 256 << 10)));
    settings.putIfAbsent("buffer.memory", BUFFER_BYTES);
    settings.putIfAbsent("linger.ms", 50);
    settings.putIfAbsent("compression.type", "lz4");
    // The limit on lag decides when to give up.
    int patienceMs = (int) Math.min(Integer.MAX_VALUE, options.maxLagMs() + 60_000);
    settings.putIfAbsent("max.block.ms", patienceMs);
    settings.putIfAbsent("delivery.timeout.ms", patienceMs);
    return settings;
  }

  private static Thread start(SenderThread senderThread, TrafficClock clock) {
    Thread thread = new Thread(() -> senderThread.run(clock), "generate");
    thread.setDaemon(true);
    thread.start();
    return thread;
  }

  private Optional<Change> burstEdge(TrafficClock clock, long timeMs) {
    BurstSchedule bursts = options.traffic().bursts();
    if (bursts.factor() == 1 || bursts.covers(timeMs) == bursts.covers(timeMs - 1)) {
      return Optional.empty();
    }
    return Optional.of(
        bursts.covers(timeMs)
            ? change("burst_start", clock, timeMs, bursts.factor())
            : change("burst_end", clock, timeMs, 1));
  }

  private Change change(String kind, TrafficClock clock, long timeMs, double factor) {
    long rate = Math.round(factor * options.traffic().load().eventsPerSecond());
    return new Change(kind, clock.startEpochMs() + timeMs, rate);
  }

  private void requireOnSchedule(long lagMs, long nowMs) {
    if (lagMs > options.maxLagMs()) {
      throw new SetupException(
          ("The generator fell %.1f s behind its schedule, %d s into the run, so the load is not"
                  + " what was asked for. Lower --scale, give it and the brokers more CPU, or allow"
                  + " more with --max-lag.")
              .formatted(lagMs / 1000.0, nowMs / 1000));
    }
  }

  private void requireNoFailure() {
    for (SenderThread senderThread : senderThreads) {
      if (senderThread.failure().isPresent()) {
        Exception cause = senderThread.failure().get();
        throw new SetupException("Kafka did not take an event: " + cause.getMessage(), cause);
      }
    }
  }
}
