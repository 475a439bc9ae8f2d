package dev.weir.core.read;

import dev.weir.core.job.DeadlineSchedule;
import dev.weir.core.job.HelpSchedule;
import dev.weir.core.sample.BatchScanner;
import dev.weir.core.sample.DecodeGate;
import dev.weir.core.sample.PartialSizeLimit;
import dev.weir.core.sample.SampleAllocation;
import dev.weir.core.scan.EventBatch;
import dev.weir.core.slice.Gap;
import dev.weir.core.slice.HelpTask;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import java.util.function.LongUnaryOperator;

/**
 * Reads some partitions, and finishes each window by the clock. It is handed the time and does no
 * I/O, so the same code runs on Kafka and in the simulator. One thread owns an instance.
 *
 * <p>It has two {@link CursorGroup}s. The <i>live</i> one has a cursor for each partition, and one
 * for each {@linkplain TaskCursors task}. When such a cursor's window can no longer be on time, it
 * joins the <i>late</i> cursor group, which gets whatever time is spare, and a new live cursor
 * starts at the present. So a backlog never makes a live window late.
 */
public final class Reader {

  /** Where finished partials go. */
  public interface Outbox {
    /**
     * Must save the sampling record before any partial, and may commit the checkpoints, all
     * together, once this output and all earlier ones are saved.
     */
    void send(BatchScanner.Output output, Map<Integer, Checkpoint> checkpoints);

    default SaveDelay delay(long nowMs) {
      return SaveDelay.NONE;
    }
  }

  /**
   * What a reader is handed.
   *
   * @param keepsOrder if true it sheds nothing, and reads windows in order however late they are
   * @param ids gives numbers that no other reader will
   * @param decodableNow fails a batch whose decoding would have to wait, which is then left unread
   */
  public record Setup(
      BatchScanner.Setup scanning,
      boolean keepsOrder,
      Outbox outbox,
      LongSupplier ids,
      DecodeGate decodableNow) {

    /** For events that can always be decoded. */
    public Setup(BatchScanner.Setup scanning, boolean keepsOrder, Outbox outbox, LongSupplier ids) {
      this(scanning, keepsOrder, outbox, ids, (source, batch, windowMs) -> true);
    }
  }

  /**
   * Running totals of events, and the state at the last tick.
   *
   * @param events those passed, whether read or skipped
   * @param opened those read
   * @param exactNs the working time for each event when it last decoded them all
   * @param scanNs the same when it last decoded a sample
   */
  public record Stats(
      long events,
      long opened,
      long decoded,
      long stragglers,
      boolean decodesAll,
      boolean gainsBySampling,
      boolean skips,
      boolean hasLateWindows,
      double eventsPerSecond,
      long backlogEvents,
      double exactNs,
      double scanNs) {}

  /**
   * What the planner's orders mean for one reader.
   *
   * @param rescued the partitions whose windows any reader is finishing for their owners
   * @param clusterHasRoom whether it may lend
   * @param skippedWindowMs the last window that will be extrapolated whatever it does, or 0
   */
  public record Help(
      List<HelpTask> tasks, Set<Integer> rescued, boolean clusterHasRoom, long skippedWindowMs) {

    /** Among readers that have never skipped. */
    public Help(List<HelpTask> tasks, Set<Integer> rescued, boolean clusterHasRoom) {
      this(tasks, rescued, clusterHasRoom, 0);
    }
  }

  public static final long TICK_MS = 50;

  /**
   * The most spans that are read past an open transaction, since each costs a partial. Any others
   * are left missing.
   */
  private static final int MOST_SPANS_PAST = 50;

  /** The most by which reservoirs outgrow their plan when the reader gains partitions. */
  private static final double MOST_GROWTH = 2;

  private final Setup setup;
  private final DeadlineSchedule schedule;
  private final ScannerPool scanners;
  private final CursorGroup live;
  private final CursorGroup late;
  private final LateWindows lateWindows;
  private final TaskCursors tasks;
  private final BacklogLender lender;

  private long settledBeforeMs;

  /**
   * The oldest window that it was given, which stands for the mergers' progress until they tell.
   */
  private long firstOwedMs = Long.MAX_VALUE;

  private boolean sharesCoreWithPublisher;
  private long tickedMs;
  private long beginMs;
  private long endMs = Long.MAX_VALUE;

  // How many partitions it had when each of the last two plans came.
  private int partitionsAtPlan;
  private int partitionsAtPlanBefore;

  public Reader(Setup setup) {
    this.setup = setup;
    schedule = new DeadlineSchedule(setup.scanning().compiled().job());
    scanners = new ScannerPool(setup.scanning(), setup.decodableNow(), !setup.keepsOrder());
    live = cursorGroup(null, true);
    lateWindows = new LateWindows(schedule, dueMs -> cursorGroup(dueMs, true));
    late = lateWindows.late;
    tasks = new TaskCursors(schedule, live, setup.keepsOrder() ? live : late);
    lender = new BacklogLender(new HelpSchedule(schedule), live);
  }

  private CursorGroup cursorGroup(LongUnaryOperator fixedDueMs, boolean movesCheckpoints) {
    return new CursorGroup(
        schedule,
        scanners,
        new LoadShedder(schedule, scanners.throughput, fixedDueMs, !scanners.gainsByShedding()),
        !setup.keepsOrder(),
        setup.ids(),
        (output, isLast) ->
            setup.outbox().send(output, isLast && movesCheckpoints ? checkpoints() : Map.of()));
  }

  /** The live and late cursor groups, in that order. */
  public List<CursorGroup> cursorGroups() {
    return List.of(live, late);
  }

  /** Those of its own partitions. */
  public List<PartitionCursor> liveCursors() {
    return live.ownCursors();
  }

  public List<Integer> partitions() {
    return liveCursors().stream().map(PartitionCursor::partition).toList();
  }

  /** Takes on a partition, from where its last owner got to. */
  public void assign(int partition, Checkpoint checkpoint) {
    // Pending releases go first. Their offsets may overlap another reader's partials, and a partial
    // is used whole or not at all, so the new partition must not share one with them.
    live.runAwaitingDrain();
    release(List.of(partition));
    firstOwedMs = Math.min(firstOwedMs, checkpoint.owedFromMs());
    PartitionCursor cursor = liveCursor(partition, checkpoint);
    if (!cursor.isLocated()
        && checkpoint.windowMs() == schedule.endMs(schedule.windowOf(tickedMs))) {
      cursor.parkUntil(checkpoint.windowMs()); // A helper is reading what arrives until then.
    }
    live.add(cursor);
    if (checkpoint.owedFromMs() < checkpoint.windowMs()) {
      PartitionCursor behind = cursor(partition, checkpoint.owed());
      behind.stopAt(Math.min(checkpoint.windowMs(), endMs));
      late.add(behind);
    }
  }

  /**
   * Gives up partitions, and sends what was read so that their next owners need not read it.
   *
   * @return where each of those owners starts, once all that has been sent is saved
   */
  public Map<Integer, Checkpoint> release(Collection<Integer> partitions) {
    if (partitions().stream().noneMatch(partitions::contains)) {
      return Map.of();
    }
    live.sendUnheld(tickedMs);
    late.sendAll();
    Map<Integer, Checkpoint> next = checkpoints();
    next.keySet().retainAll(partitions);
    live.remove(cursor -> cursor.isOwn() && partitions.contains(cursor.partition()));
    late.remove(cursor -> cursor.isOwn() && partitions.contains(cursor.partition()));
    return next;
  }

  /** Like {@link #release}, but first lets the open circular samples end. */
  public void releaseSoon(Set<Integer> partitions, Consumer<Map<Integer, Checkpoint>> next) {
    if (partitions().stream().noneMatch(partitions::contains)) {
      next.accept(Map.of());
    } else {
      live.whenDrained(() -> next.accept(release(partitions)));
    }
  }

  private Map<Integer, Checkpoint> checkpoints() {
    Map<Integer, Checkpoint> all = new TreeMap<>();
    liveCursors().forEach(c -> all.put(c.partition(), c.reported().owing(c.reported())));
    for (PartitionCursor behind : late.ownCursors()) {
      Checkpoint owed = behind.reported();
      all.computeIfPresent(
          behind.partition(),
          (p, at) -> !behind.isSpent() && owed.windowMs() < at.owedFromMs() ? at.owing(owed) : at);
    }
    return all;
  }

  /**
   * Takes the mergers' latest sample plans and their progress. Reservoirs are resized in the next
   * partial.
   */
  public void follow(SampleAllocation allocation, long newSettledBeforeMs) {
    scanners.allocation = allocation;
    live.shedder().mergersWaitLonger(allocation.graceMs());
    if (newSettledBeforeMs != settledBeforeMs) {
      partitionsAtPlanBefore = partitionsAtPlan;
      partitionsAtPlan = liveCursors().size();
    }
    settledBeforeMs = newSettledBeforeMs;
  }

  /**
   * Makes it wait until just after a window has begun, when the job changes there. That leaves the
   * CPU to the previous version's reader while it finishes its last window.
   */
  public void beginAt(long windowMs) {
    beginMs = windowMs + Math.min(schedule.readerLagMs(), schedule.windowLengthMs() / 20);
  }

  /** Makes it read no window from this one on. */
  public void endAt(long windowMs) {
    if (windowMs < endMs) {
      endMs = windowMs;
      for (CursorGroup group : cursorGroups()) {
        group.cursors().forEach(cursor -> cursor.stopAt(Math.min(cursor.stopsAtMs(), endMs)));
      }
    }
  }

  /** Sets how many strata a partial may hold. */
  public void room(int strata) {
    scanners.room = strata;
  }

  /** Sets the size of the largest partial that the log accepts. */
  public void limitPartialsTo(int bytes) {
    scanners.sizeLimit = new PartialSizeLimit(bytes);
  }

  /** Takes on tasks, and drops those that are not among them. Those that it has carry on. */
  public void help(Help help, long nowMs) {
    live.shedder().rescued = help.rescued();
    live.shedder().extrapolatedWindowMs = help.skippedWindowMs();
    live.shedder().clusterHasRoom(help.clusterHasRoom() && !setup.keepsOrder(), nowMs);
    tasks.follow(
        help.tasks().stream()
            .filter(task -> task.windowMs() >= settledBeforeMs && task.windowMs() < endMs)
            .toList(),
        nowMs);
  }

  /**
   * What it has lent since the last call. Nobody may be told of that until all that it has sent is
   * saved.
   */
  public List<HelpTask> takeLent() {
    return lender.takeLent();
  }

  /** The same for how far each task has got of which it has sent more. */
  public List<HelpTask.Progress> takeProgress() {
    return tasks.takeProgress();
  }

  /** What it has to read, and how fast it can with so much of a core. */
  public ReaderLoad workload(double cpus) {
    ThroughputEstimator throughput = scanners.throughput;
    return new ReaderLoad(
        cpus,
        throughput.hasMeasured() ? live.shedder().bestSpeed(tickedMs) : 0,
        live.eventsPerSecond() / 1e3,
        (double) backlog(live.cursors()),
        lender.isAnyStarved() ? 1 : 0,
        live.shedder().skippedWindowMs());
  }

  private static long backlog(List<PartitionCursor> cursors) {
    return cursors.stream()
        .filter(c -> c.isOwn() || !c.isDone())
        .mapToLong(PartitionCursor::backlog)
        .sum();
  }

  /** Chooses each cursor group's {@linkplain CursorGroup#ready ready} cursors. */
  public void schedule(long nowMs) {
    holdBacklog();
    boolean hasBegun = nowMs >= beginMs;
    boolean isLateFirst =
        lateWindows.goesFirst(live, scanners.throughput.eventsPerMs(live.decodesAll()), nowMs);
    boolean waits = isLateFirst && late.hasInputWaiting(nowMs);
    live.choose(c -> hasBegun && !waits && !givesWay(c, nowMs), (double) schedule.roundMs(), nowMs);
    boolean isSpare = live.ready().stream().allMatch(c -> c.backlog() <= live.quota(c));
    lateWindows.choose(isSpare || isLateFirst, nowMs);
  }

  /** One batch or one proof can close any number of empty windows, so each cursor has the limit. */
  private void holdBacklog() {
    long oldestMs = settledBeforeMs == 0 ? firstOwedMs : settledBeforeMs;
    for (PartitionCursor cursor : (setup.keepsOrder() ? live : late).cursors()) {
      cursor.holdAt(schedule.backlogHeldAtMs(oldestMs));
    }
  }

  /**
   * Whether a window that a cursor has no part in is waiting to be published. Its partials and
   * results go through the same brokers as the input, so a cursor on a congested one should wait.
   */
  public boolean isOtherWindowClosing(PartitionCursor cursor, long nowMs) {
    long closedMs = schedule.windowOf(nowMs);
    return !setup.keepsOrder()
        && cursor.windowEndMs() != closedMs
        && settledBeforeMs < closedMs
        && nowMs - closedMs < Math.min(schedule.deadlineMs(), schedule.windowLengthMs() / 5);
  }

  /**
   * The time until the cutoff of a window that should have been read by now, while that may still
   * be published on time. It is empty for at least two thirds of each window.
   */
  public OptionalLong commitDueInMs(long nowMs) {
    long closedMs = schedule.windowOf(nowMs - schedule.readerLagMs());
    long sinceMs = nowMs - closedMs;
    boolean isDue =
        !setup.keepsOrder()
            && settledBeforeMs < closedMs
            && sinceMs < schedule.deadlineMs()
            && sinceMs - schedule.readerLagMs() < schedule.windowLengthMs() / 3;
    return isDue
        ? OptionalLong.of(schedule.cutoffMs(closedMs - schedule.windowLengthMs()) - nowMs)
        : OptionalLong.empty();
  }

  /** Whether it has yet to finish a live window that it would usually have finished by now. */
  public boolean isOverdue(long nowMs) {
    return !setup.keepsOrder()
        && live.ready().stream().anyMatch(cursor -> live.shedder().isOverdue(cursor, nowMs));
  }

  /** Tells it whether a merger that publishes results must share this reader's core. */
  public void shareCoreWithPublisher(boolean shares) {
    sharesCoreWithPublisher = shares;
  }

  /**
   * Whether a cursor should wait until the previous window is published. An overloaded reader would
   * take half of the core that it shares with the publisher. Waiting costs it little, since the
   * core has the same work to do in either order.
   */
  private boolean givesWay(PartitionCursor cursor, long nowMs) {
    return sharesCoreWithPublisher
        && live.hasSkippedSince(cursor.windowMs() - schedule.readerLagMs())
        && isOtherWindowClosing(cursor, nowMs);
  }

  /**
   * Whether a cursor whose window is still open has waited long enough to {@link #readPast} an open
   * transaction.
   */
  public boolean mayReadPast(PartitionCursor cursor, long nowMs) {
    return !setup.keepsOrder()
        && !cursor.suspectsLoss()
        && cursor.stopsAtOffset() == Gap.END
        && !live.isSkipping(nowMs)
        && nowMs >= cursor.windowEndMs() + schedule.readerLagMs()
        && nowMs < schedule.cutoffMs(cursor.windowMs());
  }

  /**
   * Reads batches that lie behind an open transaction, so that only the transaction's own events
   * are missing. If it ends in time, the cursor's own partial covers more, and is used instead.
   *
   * @param settled later batches that are in no transaction, or in one that has committed
   */
  public void readPast(PartitionCursor cursor, List<? extends EventBatch> settled, long nowMs) {
    CursorGroup past = cursorGroup(null, false);
    PartitionCursor scout = cursor(cursor.partition(), Checkpoint.startOf(cursor.windowMs()));
    past.add(scout);
    int spans = 0;
    for (EventBatch batch : settled) {
      boolean adjoins = batch.baseOffset() == scout.position();
      if (!batch.isSound()
          || schedule.windowOf(batch.timestampMs()) != cursor.windowMs()
          || (!adjoins && ++spans > MOST_SPANS_PAST)) {
        break;
      }
      if (!adjoins) {
        past.sendAll();
        scout.moveTo(
            new Checkpoint(cursor.windowMs(), batch.baseOffset(), false, cursor.windowMs()));
      }
      scout.take(batch, live.decodesAllOf(cursor), nowMs);
    }
    past.sendAll();
  }

  /**
   * Call about every {@link #TICK_MS}, even in the middle of a long response.
   *
   * @param busyShare the share of the time since the last tick that was not spent waiting for input
   */
  public void tick(long nowMs, double busyShare) {
    if (tickedMs != 0 && nowMs > tickedMs) {
      scanners.throughput.tick((double) (nowMs - tickedMs), busyShare);
      lender.watchForStarving(busyShare, nowMs - tickedMs, nowMs);
    }
    tickedMs = nowMs;
    double windowMs = (double) schedule.windowLengthMs();
    double arriving = live.eventsPerSecond() * windowMs / 1e3;
    scanners.spareDecodes = Math.max(0, scanners.throughput.spareDecodes(arriving, windowMs));
    double affordable = 1e3 * scanners.throughput.eventsPerMs(false) / (1 + live.eventsPerSecond());
    scanners.keptShare = live.isSkipping(nowMs) ? Math.min(1, affordable) : 1;
    keepUp(nowMs);
    double growth = (double) liveCursors().size() / Math.max(1, partitionsAtPlanBefore);
    boolean grows = partitionsAtPlanBefore > 0 && live.shedder().clusterHasRoom();
    scanners.growth = grows ? Math.min(MOST_GROWTH, growth) : 1;
    live.saves = late.saves = setup.outbox().delay(nowMs);
    lender.tick(nowMs);
    live.tick(nowMs);
    late.tick(nowMs);
  }

  /**
   * Hands windows that can no longer be on time to the late cursors, and passes over those that are
   * published already.
   */
  private void keepUp(long nowMs) {
    tasks.drop(task -> task.windowMs() < settledBeforeMs);
    live.remove(cursor -> !cursor.isOwn() && cursor.isSpent());
    long liveMs = Math.min(schedule.liveWindow(nowMs), endMs);
    if (!setup.keepsOrder()) {
      live.remove(cursor -> !cursor.isOwn() && cursor.windowMs() < liveMs).forEach(late::add);
      for (PartitionCursor behind : live.remove(cursor -> cursor.windowMs() < liveMs)) {
        long nextMs = isTrailing(behind) ? Math.min(schedule.windowOf(nowMs), endMs) : liveMs;
        PartitionCursor successor = liveCursor(behind.partition(), Checkpoint.startOf(nextMs));
        successor.succeededAtMs = nextMs;
        successor.growth.continueFrom(behind.growth);
        successor.seenEnd().continueFrom(behind.seenEnd());
        live.add(successor);
        lateWindows.leaveForLater(behind, nextMs);
      }
    }
    for (PartitionCursor cursor : (setup.keepsOrder() ? live : late).cursors()) {
      if (cursor.windowMs() < settledBeforeMs) {
        cursor.moveTo(Checkpoint.startOf(settledBeforeMs));
      }
    }
    for (PartitionCursor cursor : liveCursors()) {
      // Helpers have finished its window. Past the cutoff, it goes the way of any that is too slow.
      boolean isClosing =
          cursor.windowEndMs() <= nowMs && nowMs < schedule.cutoffMs(cursor.windowMs());
      if (isClosing && cursor.windowMs() < settledBeforeMs && !cursor.isDone()) {
        cursor.moveTo(Checkpoint.startOf(schedule.endMs(cursor.windowMs())));
      }
    }
    late.remove(PartitionCursor::isSpent);
  }

  /**
   * Whether a partition has lost two windows in a row with input left to read. Under a deadline
   * that is long beside the window, the next is nearly due as well, and so is each one after it.
   * Such a partition starts again at the open window, where it has the whole deadline.
   */
  private static boolean isTrailing(PartitionCursor behind) {
    return behind.windowMs() == behind.succeededAtMs && behind.backlog() > 0;
  }

  public Stats stats() {
    ThroughputEstimator throughput = scanners.throughput;
    return new Stats(
        scanners.read + scanners.skipped,
        scanners.read,
        scanners.decoded,
        scanners.stragglers,
        live.decodesAll() || live.cursors().isEmpty(), // Without partitions it never chooses again.
        throughput.gainsBySampling(),
        live.isSkipping(tickedMs),
        !late.ownCursors().isEmpty(),
        liveCursors().stream().mapToDouble(PartitionCursor::eventsPerSecond).sum(),
        backlog(liveCursors()),
        1e6 / throughput.eventsPerMs(true),
        1e6 / throughput.eventsPerMs(false));
  }

  private PartitionCursor liveCursor(int partition, Checkpoint at) {
    PartitionCursor cursor = cursor(partition, at);
    cursor.stopAt(endMs);
    return cursor;
  }

  private PartitionCursor cursor(int partition, Checkpoint at) {
    return new PartitionCursor(partition, schedule.windowLengthMs(), at);
  }
}
