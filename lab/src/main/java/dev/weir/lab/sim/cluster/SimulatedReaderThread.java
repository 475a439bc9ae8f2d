package dev.weir.lab.sim.cluster;

import dev.weir.core.control.LatestSamplePlans;
import dev.weir.core.fetch.InputFeed;
import dev.weir.core.fetch.InputLog.Want;
import dev.weir.core.read.Checkpoint;
import dev.weir.core.read.CursorGroup;
import dev.weir.core.read.PartitionCursor;
import dev.weir.core.read.Reader;
import dev.weir.core.read.ReaderLoad;
import dev.weir.core.read.SaveDelay;
import dev.weir.core.sample.BatchScanner;
import dev.weir.core.sample.Partial;
import dev.weir.core.slice.HelpTask;
import dev.weir.lab.sim.model.PackedDecoder;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.function.Consumer;

/**
 * Runs the engine's own {@link Reader} and {@link InputFeed}, on a clock that their work advances.
 */
final class SimulatedReaderThread implements Reader.Outbox {

  /** What a turn of the loop takes, for its system calls. */
  private static final double TURN_MS = 0.05;

  /** A response of 4 MB is about this much work for a core, so a smaller core gets less. */
  private static final double RESPONSE_MS = 15;

  private final SimulatedCluster cluster;
  private final SimulatedNode node;
  private final CpuCosts costs;
  private final PackedDecoder decoder;
  private final ThreadClock clock = new ThreadClock(this::cpuNs);
  private final Reader reader;
  private final SimulatedOutbox outbox;
  private final SimulatedInputLog log;
  private final InputFeed feed;
  private final Map<Integer, Checkpoint> saved = new TreeMap<>();
  private ReaderLoad workload = ReaderLoad.NONE;
  private Reader.Help help;
  private long chargedNs;
  private long tickedMs;
  private double waitedMs;
  private boolean ticksNext;
  private long nextAskMs;

  SimulatedReaderThread(SimulatedCluster cluster, SimulatedNode node, SplittableRandom ids) {
    this.cluster = cluster;
    this.node = node;
    SimulationConfig config = cluster.blueprint();
    costs = config.prices();
    decoder = new PackedDecoder(config.job(), costs.decodeNs() > 0);
    outbox = new SimulatedOutbox(cluster, node, this::reached);
    reader =
        new Reader(
            new Reader.Setup(cluster.scanning(decoder), config.isExact(), this, ids::nextLong));
    reader.room(node.machine().room());
    long offsets = (long) (node.machine().cores() * RESPONSE_MS * 1e6 / costs.exactNs());
    log =
        new SimulatedInputLog(
            cluster, node, clock, offsets, ns -> chargedNs += ns, this::isForASample);
    feed =
        new InputFeed(
            reader,
            log,
            (partition, from, to, why) -> cluster.mark(ExercisedEdgeCase.INPUT_DELETED_UNREAD));
  }

  private boolean isForASample(Want want) {
    for (CursorGroup group : reader.cursorGroups()) {
      for (PartitionCursor cursor : group.ready()) {
        if (cursor.partition() == want.partition() && group.awaits(cursor, want.offset(), true)) {
          return true;
        }
      }
    }
    return false;
  }

  Reader reader() {
    return reader;
  }

  /** The last saved checkpoint of each of its partitions. */
  Map<Integer, Checkpoint> saved() {
    return Map.copyOf(saved);
  }

  /** Those that it has been given and not told to release. */
  List<Integer> partitions() {
    return List.copyOf(saved.keySet());
  }

  /** As of the last tick. */
  ReaderLoad workload() {
    return workload;
  }

  long cpuNs() {
    return chargedNs + decoder.decodes() * costs.decodeNs();
  }

  /** How long the oldest event that it could read for a live window has waited. */
  long lagMs(long nowMs) {
    long lagMs = 0;
    for (PartitionCursor cursor : reader.liveCursors()) {
      SimulatedPartition input = cluster.partition(cursor.partition());
      if (cursor.isLocated() && cursor.position() < input.visibleEnd()) {
        lagMs = Math.max(lagMs, nowMs - input.blockAt(cursor.position()).timestampMs());
      }
    }
    return lagMs;
  }

  void assign(int partition, Checkpoint checkpoint) {
    saved.put(partition, checkpoint);
    reader.assign(partition, checkpoint);
    ticksNext = true;
  }

  /** Gives up partitions, and says where to carry on once what it has read is saved. */
  void release(Set<Integer> partitions, Consumer<Map<Integer, Checkpoint>> successor) {
    saved.keySet().removeAll(partitions);
    reader.releaseSoon(partitions, next -> outbox.whenSaved(() -> successor.accept(next)));
  }

  /** See {@link Reader#help}. */
  void help(Reader.Help wanted, long nowMs) {
    if (!wanted.equals(help)) {
      help = wanted;
      reader.help(wanted, nowMs);
      ticksNext = true;
    }
  }

  /** Does a step's work with so many cores. It writes to nothing that is shared. */
  void work(long nowMs, double cores) {
    clock.runOn(cores);
    clock.waitUntil((double) nowMs);
    log.serve();
    double endMs = (double) (nowMs + SimulatedCluster.STEP_MS);
    while (clock.nowMs() < endMs) {
      if (turn()) {
        clock.waitUntil(clock.nowMs() + TURN_MS);
      } else {
        double dueMs = Math.min(log.nextArrivalMs(), (double) nextAskMs);
        double untilMs = Math.min(endMs, Math.max(dueMs, clock.nowMs() + TURN_MS));
        waitedMs += Math.max(0, untilMs - clock.nowMs());
        clock.waitUntil(untilMs);
      }
    }
  }

  /** One turn of the engine's loop. Says whether anything happened. */
  private boolean turn() {
    attend();
    if (log.nowMs() >= nextAskMs) {
      nextAskMs = Math.min(tickedMs + Reader.TICK_MS, feed.ask(log.nowMs()));
    }
    boolean scans = feed.hasArrivals();
    long windowsBefore = sumOfWindows();
    boolean heard = log.exchange();
    if (heard && sumOfWindows() > windowsBefore) {
      cluster.mark(ExercisedEdgeCase.CLOSED_BY_IDLE_PROOF); // No block is taken before the scan.
    }
    if (scans) {
      feed.scan(this::attend);
    }
    nextAskMs = scans || heard ? 0 : nextAskMs;
    return scans || heard;
  }

  private long sumOfWindows() {
    long sum = 0;
    for (PartitionCursor cursor : reader.liveCursors()) {
      sum += cursor.windowMs();
    }
    return sum;
  }

  private void attend() {
    if (ticksNext || log.nowMs() - tickedMs >= Reader.TICK_MS) {
      ticksNext = false;
      double busyShare = Math.max(0, 1 - waitedMs / (double) Math.max(1, log.nowMs() - tickedMs));
      waitedMs = 0;
      tickedMs = log.nowMs();
      nextAskMs = 0;
      LatestSamplePlans plans = node.plans();
      reader.follow(plans, plans.settledBeforeMs());
      reader.tick(tickedMs, busyShare);
      workload = reader.workload(node.machine().cores());
      List<HelpTask> lent = reader.takeLent();
      List<HelpTask.Progress> progress = reader.takeProgress();
      if (!lent.isEmpty()) {
        cluster.mark(ExercisedEdgeCase.RANGE_LENT);
      }
      outbox.whenSaved(() -> node.helper().held().saved(lent, progress));
    }
  }

  @Override
  public SaveDelay delay(long nowMs) {
    return outbox.timer.delay(nowMs);
  }

  @Override
  public void send(BatchScanner.Output output, Map<Integer, Checkpoint> checkpoints) {
    long bytes = output.samplingRecord().reservoirs().length;
    bytes += output.partials().stream().mapToLong(partial -> partial.toBytes().length).sum();
    chargedNs +=
        costs.partialsNs(output.partials().stream().mapToLong(Partial::strata).sum(), bytes);
    outbox.send(output, checkpoints, Math.max((double) cluster.nowMs(), clock.nowMs()));
  }

  void send(long nowMs) {
    outbox.pump(nowMs);
  }

  private void reached(int partition, Checkpoint checkpoint) {
    if (saved.replace(partition, checkpoint) != null) {
      node.membership().reached(partition, checkpoint);
      node.helper().held().checkpointsSaved();
    }
  }
}
