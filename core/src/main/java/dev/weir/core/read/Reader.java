package dev.weir.core.read;

import dev.weir.core.control.Controller;
import dev.weir.core.control.Plans;
import dev.weir.core.control.Ruling;
import dev.weir.core.job.Layout;
import dev.weir.core.job.RescueSchedule;
import dev.weir.core.job.Schedule;
import dev.weir.core.sample.Allocation;
import dev.weir.core.sample.Block;
import dev.weir.core.sample.Budget;
import dev.weir.core.sample.Scanner;
import dev.weir.core.sample.Slice;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.LongSupplier;
import java.util.stream.Stream;

/**
 * Reads some partitions within a CPU budget. It is handed its clocks and does no I/O, so the same
 * code runs on Kafka and in the simulator. One thread owns an instance.
 *
 * <p>Each partition has a <i>live</i> cursor. When that falls so far behind that its window cannot
 * be on time, it is left to finish the late windows with whatever CPU is spare, as the <i>late</i>
 * cursor, and a new live one starts at the present. So a backlog never makes a live window late.
 */
public final class Reader {

  /** Where finished spans go. */
  public interface Outbox {
    /**
     * Must save the trail before any partial, and may commit the checkpoint once this and all
     * earlier outputs of the partition are saved. Only its own cursors have one.
     */
    void send(Scanner.Output output, Optional<Checkpoint> checkpoint);
  }

  /**
   * What a reader is handed.
   *
   * @param keepsOrder if true, late windows are read first even though that makes more of them
   * @param spanIds gives ids that no other reader will
   * @param cpuNs the CPU time that the owning thread has used
   */
  public record Setup(
      Scanner.Setup scanning,
      Controller controller,
      boolean keepsOrder,
      Outbox outbox,
      LongSupplier spanIds,
      LongSupplier cpuNs) {}

  /** Running totals, the state at the last tick, and an event's whole cost either way. */
  public record Stats(
      long events,
      long opened,
      long decoded,
      long stragglers,
      Budget budget,
      double eventsPerSecond,
      long backlogEvents,
      double exactNs,
      double scanNs) {}

  public static final long TICK_MS = 100;

  private static final long LATE_TRICKLE_MS = 500;

  /** Late cursors stay this close to the oldest unpublished window, to spare mergers' memory. */
  private static final int LATE_WINDOWS_AHEAD = 30;

  /** Above this keep probability, asking where a window ends costs more than fetching it all. */
  private static final double WORTH_SKIPPING = 0.8;

  private final Setup setup;
  private final Controller controller;
  private final Schedule schedule;

  private final Flushes flushes;
  private final LoadMeter meter;
  private final Work work;
  private final Rehearsal rehearsal;
  private final Rescues rescues;
  private final Gaps gaps;
  private final Cursor.Owner owner = new Owner();
  private final Map<Integer, Cursor> live = new TreeMap<>();
  private final Map<Integer, Cursor> late = new TreeMap<>();

  private Allocation allocation;
  private long settledBeforeMs;
  private boolean besidePublisher;
  private int room = 1 << 16;

  private Controller.Load load = Controller.Load.NONE;
  private long tickedMs;
  private long tickedCpuNs;
  private long lateReadMs;

  private long stragglers;

  public Reader(Setup setup) {
    this.setup = setup;
    controller = setup.controller();
    Layout layout = setup.scanning().layout();
    schedule = new Schedule(layout.job());

    allocation = new Plans(layout, setup.scanning().shards());
    rehearsal = new Rehearsal(setup.scanning(), allocation);
    flushes = new Flushes(schedule.windowMs(), setup.scanning().shards());
    meter = new LoadMeter(schedule);
    work = new Work(setup.cpuNs());
    RescueSchedule times = new RescueSchedule(schedule);
    rescues = new Rescues(times, this::cursor);
    gaps =
        new Gaps(
            times,
            setup.keepsOrder(),
            this::cursor,
            (c, nowMs) -> budgetFor(c, c.windowMs(), nowMs));
  }

  /** Takes on a partition, from where its last owner got to. */
  public void assign(int partition, Checkpoint checkpoint) {
    live.put(partition, cursor(partition, checkpoint));
    if (checkpoint.owedFromMs() < checkpoint.windowMs()) {
      Cursor behind = cursor(partition, Checkpoint.startOf(checkpoint.owedFromMs()));
      behind.stopAt(checkpoint.windowMs());
      late.put(partition, behind);
    }
  }

  /**
   * Gives up a partition, reporting what was read so that the next owner need not read it.
   *
   * @return where that owner starts, once the report is saved; empty if it was not assigned
   */
  public Optional<Checkpoint> release(int partition) {
    Optional.ofNullable(live.get(partition)).ifPresent(Cursor::flush);
    Optional<Checkpoint> next = Optional.ofNullable(live.get(partition)).map(this::checkpoint);
    live.remove(partition);
    late.remove(partition);
    return next;
  }

  private Checkpoint checkpoint(Cursor current) {
    Cursor behind = late.get(current.partition());
    return current.checkpoint((behind != null && !behind.isDone() ? behind : current).windowMs());
  }

  public List<Cursor> liveCursors() {
    return List.copyOf(live.values());
  }

  public Collection<Integer> partitions() {
    return List.copyOf(live.keySet());
  }

  /** Takes the mergers' latest word. Reservoirs change with each partition's next partial. */
  public void follow(Allocation newAllocation, long newSettledBeforeMs) {
    allocation = newAllocation;
    settledBeforeMs = newSettledBeforeMs;
  }

  /** Sets how many strata one partition's partial may hold. */
  public void room(int strata) {
    room = strata;
  }

  /** Whether an answer from the log that was asked for this cursor is still of use. */
  public boolean owns(Cursor cursor) {
    return live.get(cursor.partition()) == cursor
        || late.get(cursor.partition()) == cursor
        || rescues.owns(cursor);
  }

  /** The live cursors to read for now. Newer windows wait while an older one has a backlog. */
  public List<Cursor> liveToRead(long nowMs) {
    Stream<Cursor> free =
        live.values().stream()
            .filter(c -> !rescues.holdsBack(c, nowMs) && !yieldsToMerger(c, nowMs));
    return controller.ruling().mayRead() ? oldestFirst(free, nowMs) : List.of();
  }

  /** Says whether a merger that publishes results shares this reader's CPU. */
  public void sharesCpuWithPublisher(boolean shares) {
    besidePublisher = shares;
  }

  /**
   * An overloaded reader would take all the CPU that the last window's merge is waiting for. It
   * loses little by beginning the next window later, since it only samples that more thinly.
   */
  private boolean yieldsToMerger(Cursor cursor, long nowMs) {
    return besidePublisher
        && settledBeforeMs < cursor.windowMs()
        && nowMs - cursor.windowMs() < Math.min(schedule.deadlineMs(), schedule.windowMs() / 5)
        && controller.ruling().later().mean().blockKeep() < 1;
  }

  /** The cursors that may not finish in time, and whose windows' edges {@link #gaps} needs. */
  public List<Cursor> toCount(long nowMs) {
    return gaps.toCount(live.values(), rescues.unfinished(), nowMs);
  }

  public Gaps gaps() {
    return gaps;
  }

  /** The rescue cursors to read for now. */
  public List<Cursor> rescuesToRead(long nowMs) {
    return rescues.toRead(live.values(), nowMs);
  }

  public Rescues rescues() {
    return rescues;
  }

  /** The late cursors to read for now: when there is CPU to spare, and now and then regardless. */
  public List<Cursor> lateToRead(long nowMs) {
    Ruling ruling = controller.ruling();
    boolean allowed = ruling.hasSpare() || nowMs - lateReadMs > LATE_TRICKLE_MS;
    if (late.isEmpty() || !allowed || !ruling.mayRead() || rescues.isUnderWay()) {
      return List.of();
    }
    long limitMs =
        settledBeforeMs == 0
            ? Long.MAX_VALUE
            : settledBeforeMs + LATE_WINDOWS_AHEAD * schedule.windowMs();
    return oldestFirst(
        late.values().stream().filter(c -> !c.isDone() && c.windowMs() < limitMs), nowMs);
  }

  private static List<Cursor> oldestFirst(Stream<Cursor> cursors, long nowMs) {
    List<Cursor> ready = new ArrayList<>();
    cursors.filter(cursor -> !cursor.isParked(nowMs)).forEach(ready::add);
    long oldestMs = Long.MAX_VALUE;
    for (Cursor cursor : ready) {
      if (cursor.backlog() > 0 && nowMs - cursor.heardMs() < LoadMeter.SILENT_MS) {
        oldestMs = Math.min(oldestMs, cursor.windowMs());
      }
    }
    long newestMs = oldestMs;
    ready.removeIf(cursor -> cursor.windowMs() > newestMs);
    return ready;
  }

  /** Reads consecutive blocks, the first of which holds the cursor's position. */
  public void deliver(Cursor cursor, List<? extends Block> blocks, long nowMs) {
    if (blocks.isEmpty()) {
      return;
    }
    cursor.sawBlock(blocks.get(0));
    if (rescues.owns(cursor)) {
      long opened = work.opened();
      deliver(cursor, blocks, budgetFor(cursor, cursor.windowMs(), nowMs), nowMs);
      rescues.scanned(work.opened() - opened, nowMs);
      return;
    }
    if (live.get(cursor.partition()) != cursor) {
      lateReadMs = nowMs;
      deliver(cursor, blocks, budgetFor(cursor, cursor.windowMs(), nowMs), nowMs);
      return;
    }
    long windowMs = schedule.windowOf(blocks.get(0).timestampMs());
    int split = 1;
    while (split < blocks.size()
        && schedule.windowOf(blocks.get(split).timestampMs()) == windowMs) {
      split++;
    }
    deliver(cursor, blocks.subList(0, split), budgetFor(cursor, windowMs, nowMs), nowMs);
    if (split < blocks.size() && cursor.position() == blocks.get(split - 1).nextOffset()) {
      long lastWindowMs = schedule.windowOf(blocks.get(blocks.size() - 1).timestampMs());
      deliver(
          cursor,
          blocks.subList(split, blocks.size()),
          budgetFor(cursor, lastWindowMs, nowMs),
          nowMs);
    }
  }

  /** Whether it can afford to shed nothing at present. */
  public boolean decodesAll() {
    return controller.ruling().budget().decodesAll();
  }

  /** Whether a cursor sheds enough ranges to be served through {@link #skip}. */
  public boolean skips(Cursor cursor, long nowMs) {
    Budget budget = budgetFor(cursor, cursor.windowMs(), nowMs);
    return cursor.maySkip() && budget.rangeOffsets() > 0 && budget.blockKeep() < WORTH_SKIPPING;
  }

  /**
   * Moves a cursor past the ranges that it sheds, as far as the log has vouched for them.
   *
   * @return how many offsets to fetch from its position; 0 if it must wait to hear more
   */
  public long skip(Cursor cursor, long nowMs) {
    long from = cursor.position();
    cursor.skip(budgetFor(cursor, cursor.windowMs(), nowMs), nowMs);
    work.passed(cursor.position() - from);
    return cursor.offsetsToFetch();
  }

  private Budget budgetFor(Cursor cursor, long windowMs, long nowMs) {
    Ruling ruling = controller.ruling();
    if (rescues.owns(cursor)) {
      return rescues.budget(cursor, ruling, nowMs);
    } else if (live.get(cursor.partition()) != cursor) {
      return cursor.inRanges(ruling.backlogBudget());
    }
    return cursor.inRanges(ruling.budgetFor(windowMs, cursor.usualEventsPerSecond()));
  }

  private void deliver(Cursor cursor, List<? extends Block> blocks, Budget budget, long nowMs) {
    long scanned = work.read(cursor, budget, () -> take(cursor, blocks, budget, nowMs));
    Block first = blocks.get(0);
    if (budget.decodesAll()
        && !setup.keepsOrder()
        && rehearsal.isDue(scanned)
        && first.events() > 0) {
      work.rehearse(rehearsal, first);
    }
  }

  private void take(Cursor cursor, List<? extends Block> blocks, Budget budget, long nowMs) {
    for (Block block : blocks) {
      if (!budget.decodesAll() && waitsAtClose(cursor, block)) {
        cursor.closeBefore(block, nowMs);
        break;
      }
      Block rest = Slice.of(block, cursor.position(), block.nextOffset());
      if (!cursor.take(rest, budget, nowMs)) {
        break;
      }
      work.passed(rest.events());
      if (Flushes.isFull(cursor.scanner()) || flushes.isOverdue(cursor, nowMs)) {
        cursor.flush();
      }
    }
  }

  /**
   * Whether a block is only to close its cursor's window, and be fetched again. A window's start is
   * its dearest part, so it is not begun while other partitions have yet to close the last.
   */
  private boolean waitsAtClose(Cursor cursor, Block block) {
    return block.timestampMs() >= cursor.windowEndMs()
        && block.isSound()
        && block.baseOffset() == cursor.position()
        && live.get(cursor.partition()) == cursor
        && live.values().stream()
            .anyMatch(other -> other != cursor && other.windowMs() <= cursor.windowMs());
  }

  /**
   * Call about every {@link #TICK_MS}.
   *
   * @param cores the CPU that this reader may use
   */
  public void tick(long nowMs, double cores) {
    if (tickedMs == 0) {
      tickedMs = nowMs;
      tickedCpuNs = setup.cpuNs().getAsLong();
    }
    for (int partition : partitions()) {
      keepUp(partition, nowMs);
    }
    rescues.expire(nowMs, settledBeforeMs);
    Stream.concat(live.values().stream(), late.values().stream())
        .filter(cursor -> flushes.isDue(cursor, tickedMs, nowMs) || Flushes.isCutOff(cursor, nowMs))
        .forEach(Cursor::flush);
    long cpuNs = setup.cpuNs().getAsLong();
    double usedCores = (cpuNs - tickedCpuNs) / 1e6 / Math.max(TICK_MS, nowMs - tickedMs);
    load =
        new Controller.Load(
            nowMs,
            new Controller.Cpu(cores, usedCores, 0),
            meter.live(live.values(), nowMs),
            meter.late(late.values(), nowMs),
            allocation.areKeysHashed());
    controller.tick(load, work.lap(cpuNs - tickedCpuNs));
    tickedMs = nowMs;
    tickedCpuNs = cpuNs;
  }

  /** Leaves a hopeless window to the late cursor, and skips windows that are published already. */
  private void keepUp(int partition, long nowMs) {
    Cursor cursor = live.get(partition);
    long liveMs = schedule.liveWindow(nowMs);
    if (cursor.windowMs() < settledBeforeMs && setup.keepsOrder()) {
      cursor.moveTo(Checkpoint.startOf(settledBeforeMs));
    } else if (cursor.windowMs() < liveMs && !setup.keepsOrder()) {
      Cursor successor = cursor(partition, Checkpoint.startOf(liveMs));
      cursor.passRateTo(successor);
      live.put(partition, successor);
      late.computeIfAbsent(partition, p -> cursor).stopAt(liveMs);
    }
    Cursor behind = late.get(partition);
    if (behind != null && behind.windowMs() < settledBeforeMs) {
      behind.moveTo(Checkpoint.startOf(settledBeforeMs));
    }
    if (behind != null && behind.isDone()) {
      late.remove(partition);
    }
  }

  /** What the controller was told at the last tick. */
  public Controller.Load load() {
    return load;
  }

  public Stats stats() {
    Ruling ruling = controller.ruling();
    return new Stats(
        work.events(),
        work.opened(),
        work.decoded(),
        stragglers,
        ruling.budget(),
        load.live().eventsPerSecond(),
        load.live().backlogEvents(),
        ruling.exactNs(),
        ruling.sampledNs());
  }

  private Cursor cursor(int partition, Checkpoint at) {
    Scanner scanner = new Scanner(setup.scanning(), partition);
    return new Cursor(owner, scanner, partition, schedule.windowMs(), at);
  }

  private final class Owner implements Cursor.Owner {
    @Override
    public void begin(Scanner scanner, long windowMs, long readFrom) {
      // Through the field, so that a plan which arrives during the partial is used at once.
      scanner.begin(windowMs, readFrom, room, (r, s, h, c, k) -> allocation.size(r, s, h, c, k));
    }

    @Override
    public long newSpanId() {
      return setup.spanIds().getAsLong();
    }

    @Override
    public void report(Cursor cursor, Scanner.Output output) {
      Optional<Cursor> current = Optional.ofNullable(live.get(cursor.partition()));
      boolean isOwn = owns(cursor) && !rescues.owns(cursor);
      setup.outbox().send(output, current.filter(c -> isOwn).map(Reader.this::checkpoint));
    }

    @Override
    public void straggled(int count) {
      stragglers += count;
    }
  }
}
