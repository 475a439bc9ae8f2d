package dev.weir.lab.sim.cluster;

import dev.weir.core.control.Controller;
import dev.weir.core.control.Plans;
import dev.weir.core.job.RescueSchedule;
import dev.weir.core.read.Checkpoint;
import dev.weir.core.read.Cursor;
import dev.weir.core.read.Gaps;
import dev.weir.core.read.Reader;
import dev.weir.core.sample.Block;
import dev.weir.core.sample.Partial;
import dev.weir.core.sample.Scanner;
import dev.weir.lab.sim.model.EventBlock;
import dev.weir.lab.sim.model.PackedDecoder;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Queue;
import java.util.SplittableRandom;

/** Hosts a real {@link Reader} as the engine's lane does, and charges its work to a CPU quota. */
final class Lane {

  private static final long PAUSE_MS = 60;
  private static final long CLOSE_LASTS_MS = 300;

  /** A trail and then its partials, each replicated. */
  private static final long SAVE_MS = 20;

  /** As under a cgroup's quota, unused CPU can be saved up only for a moment. */
  private static final long SAVED_UP_MS = 20;

  /** A finished span on its way to Kafka. */
  private static final class Parcel {
    final Scanner.Output output;
    final Optional<Checkpoint> checkpoint;
    final long dueMs;
    boolean landed;

    Parcel(Scanner.Output output, Optional<Checkpoint> checkpoint, long dueMs) {
      this.output = output;
      this.checkpoint = checkpoint;
      this.dueMs = dueMs;
    }
  }

  private final Cluster cluster;
  private final Node node;
  private final boolean isSecond;
  private final Prices prices;
  private final PackedDecoder decoder;
  private final Reader reader;
  private final Queue<Parcel> outbox = new ArrayDeque<>();
  private final Map<Integer, Cursor> live = new HashMap<>();
  private final Map<Integer, Checkpoint> saved = new HashMap<>();
  private long chargedNs;
  private double grantedNs;
  private long tickedMs;
  private long nextFetchMs;

  /** {@code isSecond} is for a {@link StandingReader}. */
  Lane(
      Cluster cluster,
      Node node,
      SplittableRandom spanIds,
      Controller controller,
      boolean isSecond) {
    this.isSecond = isSecond;
    this.cluster = cluster;
    this.node = node;
    Blueprint blueprint = cluster.blueprint();
    prices = blueprint.prices();
    decoder = new PackedDecoder(blueprint.job());
    reader =
        new Reader(
            new Reader.Setup(
                cluster.scanning(decoder),
                controller,
                false,
                this::post,
                spanIds::nextLong,
                this::cpuNs));
    reader.room(node.machine().room());
  }

  Reader reader() {
    return reader;
  }

  /** The last saved checkpoint of each of its partitions. */
  Map<Integer, Checkpoint> saved() {
    return Map.copyOf(saved);
  }

  long cpuNs() {
    return chargedNs + decoder.decodes() * prices.decodeNs();
  }

  /** How long the oldest event that it could read for a live window has waited. */
  long lagMs(long nowMs) {
    long lagMs = 0;
    for (Cursor cursor : live.values()) {
      Partition log = cluster.partition(cursor.partition());
      if (reader.owns(cursor) && cursor.isLocated() && cursor.position() < log.visibleEnd()) {
        lagMs = Math.max(lagMs, nowMs - log.blockAt(cursor.position()).timestampMs());
      }
    }
    return lagMs;
  }

  void take(List<Integer> partitions) {
    reader.partitions().stream().filter(p -> !partitions.contains(p)).forEach(reader::release);
    saved.keySet().retainAll(partitions);
    for (int partition : partitions) {
      if (!reader.partitions().contains(partition)) {
        saved.put(partition, cluster.group().checkpoint(partition));
        reader.assign(partition, saved.get(partition));
        tickedMs = 0;
      }
    }
  }

  /** Does a step's work with so many cores. It writes to nothing that is shared. */
  void work(long nowMs, double cores) {
    grantedNs =
        Math.min(grantedNs + cores * Cluster.STEP_MS * 1e6, cpuNs() + cores * SAVED_UP_MS * 1e6);
    if (!hasCpu()) {
      return;
    }
    if (nowMs - tickedMs >= Reader.TICK_MS) {
      tickedMs = nowMs;
      Plans plans = node.plans();
      reader.follow(plans, plans.settledBeforeMs());
      reader.tick(nowMs, node.cores());
    }
    if (nowMs >= nextFetchMs && node.hears()) {
      reader.toCount(nowMs).forEach(cursor -> count(cursor, nowMs));
      boolean more = fetch(nowMs);
      long windowMs = cluster.blueprint().job().windowMs();
      long intoWindowMs = nowMs % windowMs;
      long pauseMs =
          more || intoWindowMs < CLOSE_LASTS_MS ? 0 : Math.min(PAUSE_MS, windowMs - intoWindowMs);
      nextFetchMs = nowMs + pauseMs + (more ? 0 : node.delayMs());
    }
  }

  /** Looks up the edges of a window that has a block after it. */
  private void count(Cursor cursor, long nowMs) {
    Partition log = cluster.partition(cursor.partition());
    long start = log.firstOffsetOf(cursor.windowMs());
    long end = log.firstOffsetOf(cursor.windowEndMs());
    boolean isWhole = log.start() == 0 || log.start() < start;
    if (log.leader().isUp(nowMs) && end < log.visibleEnd() && isWhole) {
      cluster.mark(Mark.UNREAD_OFFSETS_COUNTED);
      var unused =
          reader
              .gaps()
              .count(cursor, Optional.of(start).filter(s -> Gaps.lacksStart(cursor)), end, nowMs);
    }
  }

  private boolean hasCpu() {
    return cpuNs() < grantedNs;
  }

  /** Reads a block for each cursor by turns, and says whether any has more to read. */
  private boolean fetch(long nowMs) {
    List<Cursor> open = new ArrayList<>(reader.liveToRead(nowMs));
    open.forEach(cursor -> live.put(cursor.partition(), cursor));
    open.addAll(reader.rescuesToRead(nowMs));
    open.addAll(reader.lateToRead(nowMs));
    open.removeIf(cursor -> !cluster.partition(cursor.partition()).leader().isUp(nowMs));
    open.forEach(cursor -> place(cursor, nowMs));
    open.sort(Comparator.comparingLong(Cursor::readToMs));
    while (!open.isEmpty() && hasCpu()) {
      open.removeIf(cursor -> hasCpu() && !readBlock(cursor, nowMs));
    }
    return !open.isEmpty();
  }

  private void place(Cursor cursor, long nowMs) {
    Partition log = cluster.partition(cursor.partition());
    if (!cursor.isLocated()) {
      long first = Math.min(log.firstOffsetOf(cursor.windowMs()), log.visibleEnd());
      cursor.located(first, log.start(), nowMs);
    } else if (cursor.position() < log.start()) {
      cluster.mark(Mark.INPUT_DELETED_UNREAD);
      cursor.lost(log.start(), nowMs);
    }
    cursor.sawEnd(log.visibleEnd(), nowMs);
  }

  /** Says whether the cursor moved. */
  private boolean readBlock(Cursor cursor, long nowMs) {
    Partition log = cluster.partition(cursor.partition());
    if (reader.skips(cursor, nowMs)) {
      long windowEnd = Math.min(log.firstOffsetOf(cursor.windowEndMs()), log.visibleEnd());
      cursor.vouch(cursor.windowMs(), windowEnd, log.visibleEnd());
      reader.skip(cursor, nowMs);
    }
    long position = cursor.position();
    if (position < log.visibleEnd()) {
      EventBlock block = log.blockAt(position);
      reader.deliver(cursor, List.of(new Fetched(block)), nowMs);
      chargedNs += block.events() * prices.fetchNs();
    } else if (cursor.windowEndMs() <= Math.min(nowMs, log.leader().clockMs())) {
      long windowMs = cursor.windowMs();
      cursor.provenEnd(log.end(), log.leader().clockMs());
      if (cursor.windowMs() > windowMs) {
        cluster.mark(Mark.CLOSED_BY_IDLE_PROOF);
      } else if (log.firstOffsetOf(cursor.windowEndMs()) > position) {
        cluster.mark(Mark.STAMPED_BEFORE_THE_CLOSE_AND_VISIBLE_AFTER);
      }
    }
    return cursor.position() > position;
  }

  private void post(Scanner.Output output, Optional<Checkpoint> checkpoint) {
    chargedNs += output.partials().stream().mapToLong(Partial::strata).sum() * prices.cellNs();
    long busyMs = (long) (Math.max(0, cpuNs() - grantedNs) / node.cores() / 1e6);
    long dueMs = cluster.nowMs() + busyMs + SAVE_MS + 2 * node.delayMs();
    if (isSecond) {
      long heldMs =
          new RescueSchedule(cluster.blueprint().job()).dueMs(output.trail().span().windowMs());
      outbox.add(new Parcel(output, Optional.empty(), Math.max(dueMs, heldMs)));
    } else {
      outbox.add(new Parcel(output, checkpoint, dueMs));
    }
  }

  /** Saves the parcels that are due. One that is not acknowledged is sent again later. */
  void send(long nowMs) {
    while (!outbox.isEmpty() && outbox.peek().dueMs <= nowMs && cluster.takesPartials()) {
      Parcel parcel = outbox.peek();
      int partition = parcel.output.trail().span().partition();
      boolean owns = node.isCurrent() && reader.partitions().contains(partition);
      if (!parcel.landed || node.hears()) {
        cluster.save(parcel.output, !node.isCurrent());
        if (parcel.checkpoint.isEmpty()) {
          cluster.mark(Mark.PARTIAL_FROM_A_RESCUER);
        }
        parcel.landed = true;
      }
      if (!node.hears()) {
        return;
      }
      outbox.remove();
      parcel.checkpoint.ifPresent(reached -> saved.replace(partition, reached));
      if (owns) {
        parcel.checkpoint.ifPresent(reached -> cluster.reached(partition, reached));
      }
    }
  }

  /** Charges for the scan when, and as often as, it is opened. */
  private final class Fetched implements Block {
    private final Block block;

    Fetched(Block block) {
      this.block = block;
    }

    @Override
    public long baseOffset() {
      return block.baseOffset();
    }

    @Override
    public long nextOffset() {
      return block.nextOffset();
    }

    @Override
    public long timestampMs() {
      return block.timestampMs();
    }

    @Override
    public int events() {
      return block.events();
    }

    @Override
    public Events open() {
      chargedNs += block.events() * prices.scanNs();
      return block.open();
    }
  }
}
