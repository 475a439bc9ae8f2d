package dev.weir.engine.read;

import static java.util.stream.Collectors.toMap;

import dev.weir.core.control.LatestSamplePlans;
import dev.weir.core.fetch.InputFeed;
import dev.weir.core.fetch.InputLog;
import dev.weir.core.help.StallWatch;
import dev.weir.core.job.DeadlineSchedule;
import dev.weir.core.job.Decoder;
import dev.weir.core.job.Job;
import dev.weir.core.read.Checkpoint;
import dev.weir.core.read.PartitionCursor;
import dev.weir.core.read.Reader;
import dev.weir.core.read.ReaderLoad;
import dev.weir.core.read.SaveDelay;
import dev.weir.core.sample.BatchScanner;
import dev.weir.core.slice.HelpTask;
import dev.weir.engine.InputConnection;
import dev.weir.engine.LogClock;
import dev.weir.engine.NodeContext;
import dev.weir.engine.ReaderCpuBudget;
import dev.weir.engine.WindowCloseReport;
import dev.weir.engine.WorkerThread;
import dev.weir.query.decode.Decoders;
import java.security.SecureRandom;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.function.BiConsumer;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.IntSupplier;
import java.util.function.LongSupplier;
import java.util.function.LongUnaryOperator;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** One thread that runs a {@link Reader} on Kafka. Other threads talk to it through its inbox. */
final class ReaderThread implements WorkerThread.Task {

  private static final Logger LOG = LoggerFactory.getLogger(ReaderThread.class);

  private static final long HANDOVER_MS = 1000;
  private static final double CATCH_UP_S = 5;

  /**
   * What a node's reader threads share.
   *
   * @param readerThreads how many are in use
   * @param publishes whether a merger on this node publishes results
   * @param room how many strata a partial may hold
   * @param onSaved hears of checkpoints that may be committed
   * @param onHelpSaved hears of what has been lent, and of how far tasks have got
   * @param onBusy hears when a reader thread becomes {@linkplain ReaderLoad#isBusy busy}
   */
  record Shared(
      ReaderCpuBudget cpu,
      IntSupplier readerThreads,
      Supplier<LatestSamplePlans> plans,
      BooleanSupplier publishes,
      int room,
      Consumer<Map<Integer, Checkpoint>> onSaved,
      BiConsumer<List<HelpTask>, List<HelpTask.Progress>> onHelpSaved,
      Runnable onBusy,
      long outboxBytes,
      ProducerRoom producerRoom,
      BooleanSupplier mayRecordLoss) {}

  private final Shared shared;
  private final LogClock clock;
  private final LongSupplier endMs;
  private final InputConnection input;
  private final KafkaReaderOutbox outbox;
  private final Reader reader;
  private final InputFeed feed;
  private final WindowReadDelayMeter closes;
  private final ReaderCpuMeterAndThrottle meter;
  private final Queue<Runnable> inbox = new ConcurrentLinkedQueue<>();

  private volatile Reader.Stats stats;
  private volatile Map<Integer, Double> demand = Map.of();
  private volatile Map<Integer, Long> marks = Map.of();
  private volatile Map<Integer, Long> answers = Map.of();
  private volatile ReaderLoad workload = ReaderLoad.NONE;
  private volatile Reader.Help help;
  private long tickedMs;

  ReaderThread(NodeContext context, Shared shared) {
    this.shared = shared;
    Job job = context.compiled().job();
    clock = context.clock();
    endMs = context::endMs;
    meter = new ReaderCpuMeterAndThrottle(shared.cpu());
    input = context.source().connect();
    outbox =
        new KafkaReaderOutbox(
            context,
            shared.producerRoom(),
            shared.onSaved(),
            input::wakeUp,
            shared.outboxBytes(),
            shared.mayRecordLoss());
    Decoder decoder = Decoders.of(job);
    BatchScanner.Setup scanning =
        new BatchScanner.Setup(
            context.compiled(),
            decoder,
            context.manifest().seed(),
            context.manifest().shards(),
            new DeadLetterSender(context, decoder));
    SplittableRandom ids = new SplittableRandom(new SecureRandom().nextLong());
    reader =
        new Reader(
            new Reader.Setup(
                scanning, context.exact(), outbox, ids::nextLong, Decoders.decodableNow(job)));
    reader.room(shared.room());
    reader.limitPartialsTo(context.largestPartialBytes());
    if (context.manifest().jobVersion() > 1) {
      reader.beginAt(context.manifest().firstWindowMs());
    }
    feed = new InputFeed(reader, input.log(), ReaderThread::warnOfLoss);
    stats = reader.stats();
    LongUnaryOperator liveWindow =
        context.exact() ? nowMs -> 0 : new DeadlineSchedule(job)::liveWindow;
    var source = new WindowReadDelayMeter.Source(this::windows, this::leaderOf, liveWindow);
    closes = new WindowReadDelayMeter(job, clock.nowMs(), context.closeTimes(), source);
  }

  private Map<Integer, Long> windows() {
    return reader.liveCursors().stream()
        .collect(toMap(PartitionCursor::partition, PartitionCursor::windowMs));
  }

  private int leaderOf(int partition) {
    return input
        .log()
        .leaderOf(partition)
        .map(InputLog.Leader::broker)
        .orElse(WindowCloseReport.NO_BROKER);
  }

  void assign(int partition, Checkpoint checkpoint) {
    order(() -> reader.assign(partition, checkpoint));
  }

  /**
   * Gives up partitions. Once what it has read is saved, {@code successor} gets the checkpoints
   * from which to continue.
   */
  void release(Set<Integer> partitions, Consumer<Map<Integer, Checkpoint>> successor) {
    order(
        () ->
            reader.releaseSoon(partitions, next -> outbox.whenSaved(() -> successor.accept(next))));
  }

  /** See {@link Reader#help}. */
  void help(Reader.Help wanted) {
    if (!wanted.equals(help)) {
      help = wanted;
      order(() -> reader.help(wanted, clock.nowMs()));
    }
  }

  ReaderLoad workload() {
    return workload;
  }

  SaveDelay saveDelay(long nowMs) {
    return outbox.delay(nowMs);
  }

  private void order(Runnable work) {
    inbox.add(work);
    wakeUp();
  }

  /** The events a second that it would take to keep up with each partition, and to catch up. */
  Map<Integer, Double> demand() {
    return demand;
  }

  /** See {@link StallWatch#marksOf}. */
  Map<Integer, Long> marks() {
    return marks;
  }

  /** See {@link StallWatch#answersOf}. */
  Map<Integer, Long> answers() {
    return answers;
  }

  Reader.Stats stats() {
    return stats;
  }

  @Override
  public void step() {
    for (Runnable order = inbox.poll(); order != null; order = inbox.poll()) {
      order.run();
      // Forces a tick, so that windows which are already published are skipped before any reading
      // begins.
      tickedMs = 0;
    }
    doUrgentWork();
    long nowMs = clock.nowMs();
    reader.commitDueInMs(nowMs).ifPresent(input::keepLinkClear);
    input.fetchAs(feed.priority(nowMs));
    boolean mayAsk = !feed.isSteady(nowMs);
    long nextMs = ask(nowMs);
    closes.look(nowMs);
    outbox.pump();
    if (feed.hasArrivals()) {
      if (mayAsk) {
        input.exchange(0); // They are scanned once the next request is on its way.
      }
      feed.scan(this::doUrgentWork);
    } else {
      input.beUnhurried(feed.isUnhurried());
      meter.waitIn(() -> input.exchange(Math.max(0, nextMs - nowMs)));
    }
    if (!feed.hasArrivals()) {
      input.recycle();
    }
  }

  /** Does the urgent work that must not wait for a scan to end. */
  private void doUrgentWork() {
    meter.throttle(shared.readerThreads().getAsInt());
    if (Math.abs(clock.nowMs() - tickedMs) >= Reader.TICK_MS) {
      tick();
    }
    outbox.pump();
    closes.look(clock.nowMs());
  }

  /** Asks the brokers whatever is due, and says when there will next be something to do. */
  private long ask(long nowMs) {
    long dueMs = outbox.isFull() ? Long.MAX_VALUE : feed.ask(nowMs);
    return Math.min(dueMs, tickedMs + feed.tickMs());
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
      case PAST_CUT ->
          LOG.warn(
              "Offsets {} to {} of partition {} were read into a window that was then cut before"
                  + " them, so it will be missing input. Is a broker's or a producer's clock ahead?",
              from,
              to,
              partition);
      case TRUNCATED ->
          LOG.warn(
              "Partition {} has lost offsets {} to {}, so their windows will be missing input."
                  + " Did its brokers lose power, or was a leader elected uncleanly?",
              partition,
              from,
              to);
    }
  }

  private void tick() {
    double busyShare = meter.lap(shared.readerThreads().getAsInt());
    tickedMs = clock.nowMs();
    marks = StallWatch.marksOf(reader, tickedMs);
    answers = StallWatch.answersOf(reader, tickedMs);
    LatestSamplePlans plans = shared.plans().get();
    reader.follow(plans, plans.settledBeforeMs());
    reader.endAt(endMs.getAsLong());
    reader.shareCoreWithPublisher(
        shared.cpu().readersWouldStarveMerger() && shared.publishes().getAsBoolean());
    reader.tick(tickedMs, busyShare);
    tellOfHelp();
    stats = reader.stats();
    demand =
        reader.liveCursors().stream()
            .collect(toMap(PartitionCursor::partition, ReaderThread::demandOf));
    LOG.debug("{} {}", tickedMs, stats);
  }

  private void tellOfHelp() {
    boolean wasBusy = workload.isBusy();
    double cpus = Math.min(1, shared.cpu().cpus() / shared.readerThreads().getAsInt());
    workload = reader.workload(cpus).fasterBy(meter.slowdownByRecounts());
    if (workload.isBusy() && !wasBusy) {
      shared.onBusy().run();
    }
    List<HelpTask> lent = reader.takeLent();
    List<HelpTask.Progress> progress = reader.takeProgress();
    if (!lent.isEmpty() || !progress.isEmpty()) {
      outbox.whenSaved(() -> shared.onHelpSaved().accept(lent, progress));
    }
  }

  private static double demandOf(PartitionCursor cursor) {
    return cursor.eventsPerSecond() + cursor.backlog() / CATCH_UP_S;
  }

  /** Saves what it has read, so that the next owner need not read it again. */
  @Override
  public void finish() {
    try (input) {
      reader.release(reader.partitions());
      long untilMs = clock.nowMs() + HANDOVER_MS;
      while (outbox.isSaving() && clock.nowMs() < untilMs) {
        WorkerThread.rest(5);
        outbox.pump();
      }
    }
  }

  @Override
  public void wakeUp() {
    input.wakeUp();
  }
}
