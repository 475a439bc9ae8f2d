package dev.weir.engine.read;

import static java.util.stream.Collectors.toMap;

import dev.weir.core.control.Plans;
import dev.weir.core.job.Job;
import dev.weir.core.read.Checkpoint;
import dev.weir.core.read.Cursor;
import dev.weir.core.read.Reader;
import dev.weir.core.sample.Scanner;
import dev.weir.engine.Context;
import dev.weir.engine.CpuLimit;
import dev.weir.engine.LogClock;
import dev.weir.engine.Worker;
import dev.weir.engine.log.Brokers;
import dev.weir.engine.log.Fetcher;
import dev.weir.query.JsonDecoder;
import java.security.SecureRandom;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.function.BiConsumer;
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
      IntSupplier room,
      BiConsumer<Integer, Checkpoint> checkpoints,
      DigestTopic digests,
      long outboxBytes) {}

  private final Shared shared;
  private final LogClock clock;
  private final Brokers brokers;
  private final KafkaOutbox outbox;
  private final Reader reader;
  private final Feed liveFeed;
  private final Feed lateFeed;
  private final Feed rescueFeed;
  private final List<Feed> feeds;
  private final DigestFeed digestFeed;
  private final IdleProofs proofs;
  private final WindowEdges edges;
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
            new JsonDecoder(job),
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
    Fetcher fetcher = new Fetcher(brokers);
    liveFeed = new Feed(reader, brokers, fetcher, clock, context.input());
    lateFeed = new Feed(reader, brokers, fetcher, clock, context.input());
    rescueFeed = new Feed(reader, brokers, fetcher, clock, context.input());
    feeds = List.of(liveFeed, rescueFeed, lateFeed);
    DigestFollower follower = new DigestFollower(context, shared.digests(), reader, brokers);
    digestFeed = new DigestFeed(reader, follower, brokers, context, shared.outboxBytes());
    edges = new WindowEdges(reader, brokers, clock, context.input());
    proofs = new IdleProofs(reader, brokers, fetcher, clock, edges);
    stats = reader.stats();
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
          reader.rescues().take(tasks, unfinished, cores, clock.nowMs());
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
    if (hasArrivals()) { // They are scanned once the next request is on its way.
      brokers.exchange(0);
      feeds.forEach(feed -> feed.scan(this::attend));
    } else {
      meter.waitIn(() -> brokers.exchange(Math.max(0, nextMs - nowMs)));
    }
    if (!hasArrivals()) {
      brokers.recycle();
    }
  }

  private boolean hasArrivals() {
    return feeds.stream().anyMatch(Feed::hasArrivals);
  }

  /** Does what must not wait behind a scan. */
  private void attend() {
    long nowMs = clock.nowMs();
    if (Math.abs(nowMs - tickedMs) >= Reader.TICK_MS) {
      tick(nowMs);
    }
    outbox.pump();
  }

  /** Asks the brokers whatever is due, and says when there will next be something to do. */
  private long ask(long nowMs) {
    long nextMs = tickedMs + Reader.TICK_MS;
    if (!outbox.isFull()) {
      edges.attempt(nowMs);
      nextMs = Math.min(nextMs, serve(liveFeed, reader.liveToRead(nowMs), nowMs));
      nextMs = Math.min(nextMs, serve(rescueFeed, reader.rescuesToRead(nowMs), nowMs));
      nextMs = Math.min(nextMs, serve(lateFeed, reader.lateToRead(nowMs), nowMs));
    }
    return nextMs;
  }

  private long serve(Feed feed, List<Cursor> cursors, long nowMs) {
    if (cursors.isEmpty()) {
      return Long.MAX_VALUE;
    }
    proofs.attempt(cursors, nowMs);
    return feed == liveFeed ? digestFeed.serve(cursors, feed, nowMs) : feed.ask(cursors, nowMs);
  }

  private void tick(long nowMs) {
    shared.cpu().spentReading(meter.lap());
    Plans plans = shared.plans().get();
    reader.follow(plans, plans.settledBeforeMs());
    reader.room(shared.room().getAsInt());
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
