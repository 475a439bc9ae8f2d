package dev.weir.engine.read;

import static java.util.stream.Collectors.toMap;

import dev.weir.core.control.Plans;
import dev.weir.core.fetch.InputFeed;
import dev.weir.core.fetch.InputLog;
import dev.weir.core.job.Job;
import dev.weir.core.read.Checkpoint;
import dev.weir.core.read.Cursor;
import dev.weir.core.read.Reader;
import dev.weir.core.sample.Scanner;
import dev.weir.engine.CloseReport;
import dev.weir.engine.Context;
import dev.weir.engine.CpuLimit;
import dev.weir.engine.LogClock;
import dev.weir.engine.Worker;
import dev.weir.engine.log.Brokers;
import dev.weir.query.Decoders;
import java.security.SecureRandom;
import java.util.Map;
import java.util.Queue;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.function.BiConsumer;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.IntSupplier;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** One thread that runs a {@link Reader} on Kafka. Other threads talk to it through its inbox. */
final class Lane implements Worker.Task {

  private static final Logger LOG = LoggerFactory.getLogger(Lane.class);

  private static final long HANDOVER_MS = 1000;
  private static final double CATCH_UP_S = 5;

  /**
   * What a node's lanes share.
   *
   * @param room how many strata one partition's partial may hold
   */
  record Shared(
      CpuLimit cpu,
      LockedPool pool,
      Supplier<Plans> plans,
      BooleanSupplier publishes,
      IntSupplier room,
      BiConsumer<Integer, Checkpoint> checkpoints,
      long outboxBytes) {}

  private final Shared shared;
  private final LogClock clock;
  private final Brokers brokers;
  private final KafkaOutbox outbox;
  private final Reader reader;
  private final InputFeed feed;
  private final CloseWatch closes;
  private final CoreMeter meter = new CoreMeter();
  private final Queue<Runnable> inbox = new ConcurrentLinkedQueue<>();

  private volatile Reader.Stats stats;
  private volatile Map<Integer, Double> demand = Map.of();
  private long tickedMs;

  Lane(Context context, Shared shared) {
    this.shared = shared;
    Job job = context.layout().job();
    clock = context.clock();
    brokers = new Brokers(context.kafka(), job.topic());
    outbox = new KafkaOutbox(context, shared.checkpoints(), brokers::wakeUp, shared.outboxBytes());
    Scanner.Setup scanning =
        new Scanner.Setup(
            context.layout(),
            Decoders.of(job),
            context.charter().seed(),
            context.charter().shards(),
            new DeadLetters(context));
    reader =
        new Reader(
            new Reader.Setup(
                scanning,
                shared.pool().join(),
                context.exact(),
                outbox,
                new SplittableRandom(new SecureRandom().nextLong())::nextLong,
                CoreMeter::cpuNs));
    InputLog log = new KafkaInputLog(brokers, clock, context.input());
    feed = new InputFeed(reader, log, Lane::warnOfLoss);
    stats = reader.stats();
    var source = new CloseWatch.Source(this::windows, this::leaderOf, outbox::whenSaved);
    closes = new CloseWatch(job, clock::nowMs, context.closeTimes(), source);
  }

  private Map<Integer, Long> windows() {
    return reader.liveCursors().stream().collect(toMap(Cursor::partition, Cursor::windowMs));
  }

  private int leaderOf(int partition) {
    return brokers.leaderOf(partition).map(at -> at.node().id()).orElse(CloseReport.NO_BROKER);
  }

  void assign(int partition, Checkpoint checkpoint) {
    inbox.add(
        () -> {
          reader.room(shared.room().getAsInt());
          reader.assign(partition, checkpoint);
          tickedMs = 0; // It may be far behind, and that should be found out before any is read.
        });
    wakeUp();
  }

  void release(int partition) {
    inbox.add(() -> reader.release(partition));
    wakeUp();
  }

  /** See {@link dev.weir.core.read.Rescues#take}. */
  void rescue(Map<Integer, Checkpoint> tasks, Set<Integer> unfinished, double cores) {
    inbox.add(
        () -> {
          reader.room(shared.room().getAsInt());
          reader.rescues().take(tasks, unfinished, cores, outbox.usualSaveMs(), clock.nowMs());
        });
    wakeUp();
  }

  /** Gives up a partition, and says where to carry on once what it has read is saved. */
  void handOver(int partition, Consumer<Checkpoint> successor) {
    inbox.add(
        () ->
            reader
                .release(partition)
                .ifPresent(next -> outbox.whenSaved(() -> successor.accept(next))));
    wakeUp();
  }

  /** The events a second that it would take to keep up with each partition, and to catch up. */
  Map<Integer, Double> demand() {
    return demand;
  }

  Reader.Stats stats() {
    return stats;
  }

  @Override
  public void step() {
    for (Runnable order = inbox.poll(); order != null; order = inbox.poll()) {
      order.run();
    }
    attend();
    long nowMs = clock.nowMs();
    long nextMs = ask(nowMs);
    if (feed.hasArrivals()) { // They are scanned once the next request is on its way.
      brokers.exchange(0);
      feed.scan(this::attend);
    } else {
      brokers.beUnhurried(feed.isUnhurried());
      meter.waitIn(() -> brokers.exchange(Math.max(0, nextMs - nowMs)));
    }
    if (!feed.hasArrivals()) {
      brokers.recycle();
    }
  }

  /** Does what must not wait behind a scan. */
  private void attend() {
    long nowMs = clock.nowMs();
    if (Math.abs(nowMs - tickedMs) >= Reader.TICK_MS) {
      tick(nowMs);
    }
    outbox.pump();
    closes.look(nowMs);
  }

  /** Asks the brokers whatever is due, and says when there will next be something to do. */
  private long ask(long nowMs) {
    long nextTickMs = tickedMs + Reader.TICK_MS;
    return outbox.isFull() ? nextTickMs : Math.min(nextTickMs, feed.ask(nowMs));
  }

  private static void warnOfLoss(int partition, long from, long to, InputFeed.Loss why) {
    switch (why) {
      case CORRUPT, DELETED ->
          LOG.warn(
              "Offsets {} to {} of partition {} are {}; their windows will be missing input",
              from,
              to,
              partition,
              why == InputFeed.Loss.CORRUPT ? "corrupt" : "deleted before they were read");
      case TRUNCATED ->
          LOG.warn(
              "Partition {} has lost offsets {} to {}, so their windows will be missing input."
                  + " Did its brokers lose power, or was a leader elected uncleanly?",
              partition,
              from,
              to);
    }
  }

  private void tick(long nowMs) {
    shared.cpu().spentReading(meter.lap());
    Plans plans = shared.plans().get();
    reader.follow(plans, plans.settledBeforeMs());
    reader.room(shared.room().getAsInt());
    reader.sharesCpuWithPublisher(shared.publishes().getAsBoolean());
    reader.tick(nowMs, meter.coreShare());
    stats = reader.stats();
    demand = reader.liveCursors().stream().collect(toMap(Cursor::partition, Lane::demandOf));
    LOG.debug("{} {}", reader.load(), stats);
    tickedMs = nowMs;
  }

  private static double demandOf(Cursor cursor) {
    return cursor.eventsPerSecond() + cursor.backlog() / CATCH_UP_S;
  }

  /** Saves what it has read, so that the next owner need not read it again. */
  @Override
  public void finish() {
    try (brokers) {
      reader.partitions().forEach(reader::release);
      long untilMs = clock.nowMs() + HANDOVER_MS;
      while (!outbox.isEmpty() && clock.nowMs() < untilMs) {
        Worker.rest(5);
        outbox.pump();
      }
    }
  }

  @Override
  public void wakeUp() {
    brokers.wakeUp();
  }
}
