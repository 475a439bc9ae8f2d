package dev.weir.lab.sim.cluster;

import dev.weir.core.control.Controller;
import dev.weir.core.control.Plans;
import dev.weir.core.fetch.InputFeed;
import dev.weir.core.job.RescueSchedule;
import dev.weir.core.read.Checkpoint;
import dev.weir.core.read.Cursor;
import dev.weir.core.read.Reader;
import dev.weir.core.sample.Partial;
import dev.weir.core.sample.Scanner;
import dev.weir.lab.sim.model.PackedDecoder;
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Queue;
import java.util.SplittableRandom;

/** Runs the engine's own {@link Reader} and {@link InputFeed}, and charges them to a CPU quota. */
final class Lane {

  /** In one step of the cluster, as on a network where each takes a millisecond. */
  private static final int MOST_ROUND_TRIPS = 10;

  /** A trail and then its partials, each replicated. */
  static final long SAVE_MS = 20;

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
  private final SimulatedInputLog log;
  private final InputFeed feed;
  private final Map<Integer, Checkpoint> saved = new HashMap<>();
  private long chargedNs;
  private double grantedNs;
  private long tickedMs;
  private long nextAskMs;
  private boolean hearingAnswers;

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
    log = new SimulatedInputLog(cluster, node, ns -> chargedNs += ns);
    feed =
        new InputFeed(
            reader, log, (partition, from, to, why) -> cluster.mark(Mark.INPUT_DELETED_UNREAD));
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
    for (Cursor cursor : reader.liveCursors()) {
      Partition input = cluster.partition(cursor.partition());
      if (cursor.isLocated() && cursor.position() < input.visibleEnd()) {
        lagMs = Math.max(lagMs, nowMs - input.blockAt(cursor.position()).timestampMs());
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
      nextAskMs = nowMs;
      Plans plans = node.plans();
      reader.follow(plans, plans.settledBeforeMs());
      reader.tick(nowMs, node.cores());
    }
    long offsetsInAStep = (long) (cores * Cluster.STEP_MS * 1e6 / prices.exactNs());
    for (int round = 0; round < MOST_ROUND_TRIPS && hasCpu() && step(nowMs, offsetsInAStep); ) {
      round++;
    }
  }

  /** One turn of the engine's loop. Says whether anything happened. */
  private boolean step(long nowMs, long offsets) {
    if (nowMs >= nextAskMs) {
      nextAskMs = feed.ask(nowMs);
    }
    boolean scans = feed.hasArrivals();
    hearingAnswers = true;
    boolean heard = log.exchange(offsets);
    hearingAnswers = false;
    if (scans) {
      feed.scan(() -> {});
    }
    nextAskMs = scans || heard ? nowMs : nextAskMs;
    return scans || heard;
  }

  private boolean hasCpu() {
    return cpuNs() < grantedNs;
  }

  private void post(Scanner.Output output, Optional<Checkpoint> checkpoint) {
    if (hearingAnswers && output.trail().span().closes()) {
      cluster.mark(
          checkpoint.isPresent() ? Mark.CLOSED_BY_IDLE_PROOF : Mark.UNREAD_OFFSETS_COUNTED);
    }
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
}
