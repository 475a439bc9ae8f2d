package dev.weir.lab.sim.cluster;

import dev.weir.core.read.Checkpoint;
import dev.weir.core.read.SaveTimer;
import dev.weir.core.sample.BatchScanner;
import dev.weir.core.sample.Partial;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.function.BiConsumer;

/**
 * Saves a reader thread's output as the engine does: the sampling record, then the partials, then
 * the checkpoint.
 */
final class SimulatedOutbox {

  private static final class Parcel {
    final BatchScanner.Output output;
    final Map<Integer, Checkpoint> checkpoints;
    final byte[] samplingRecord;
    final List<byte[]> partials;
    final List<Runnable> then = new ArrayList<>();
    boolean isRescue;
    int unacknowledged = 1;

    Parcel(BatchScanner.Output output, Map<Integer, Checkpoint> checkpoints) {
      this.output = output;
      this.checkpoints = checkpoints;
      samplingRecord = output.samplingRecord().toBytes();
      partials = output.partials().stream().map(partial -> partial.toBytes()).toList();
    }
  }

  final SaveTimer timer = new SaveTimer();

  private final SimulatedCluster cluster;
  private final SimulatedNode node;
  private final BiConsumer<Integer, Checkpoint> onSaved;
  private final Deque<Parcel> savingSamplingRecord = new ArrayDeque<>();
  private final Deque<Parcel> savingPartials = new ArrayDeque<>();

  SimulatedOutbox(
      SimulatedCluster cluster, SimulatedNode node, BiConsumer<Integer, Checkpoint> onSaved) {
    this.cluster = cluster;
    this.node = node;
    this.onSaved = onSaved;
  }

  void send(BatchScanner.Output output, Map<Integer, Checkpoint> checkpoints, double atMs) {
    Parcel parcel = new Parcel(output, checkpoints);
    Partial.Header header = output.samplingRecord().header();
    int partition = header.spans().get(0).partition();
    parcel.isRescue = checkpoints.isEmpty() && !node.readerThread().saved().containsKey(partition);
    savingSamplingRecord.add(parcel);
    timer.sent(header.windowMs(), checkpoints, (long) atMs);
    node.producer()
        .send(
            cluster.shard(Math.floorMod(header.source(), parcel.partials.size())).leader(),
            parcel.samplingRecord.length,
            atMs,
            () -> cluster.saveSamplingRecord(output),
            () -> parcel.unacknowledged--);
  }

  /** Moves each parcel on to its next step, in order. */
  void pump(long nowMs) {
    while (!savingSamplingRecord.isEmpty() && savingSamplingRecord.peek().unacknowledged == 0) {
      Parcel parcel = savingSamplingRecord.remove();
      savingPartials.add(parcel);
      parcel.unacknowledged = parcel.partials.size();
      for (int shard = 0; shard < parcel.partials.size(); shard++) {
        sendPartial(parcel, shard, nowMs);
      }
    }
    while (!savingPartials.isEmpty() && savingPartials.peek().unacknowledged == 0) {
      Parcel parcel = savingPartials.remove();
      timer.saved(nowMs);
      parcel.checkpoints.forEach(onSaved);
      parcel.then.forEach(Runnable::run);
    }
  }

  /** Runs something once all that has been sent so far is saved. */
  void whenSaved(Runnable action) {
    Parcel last =
        (savingSamplingRecord.isEmpty() ? savingPartials : savingSamplingRecord).peekLast();
    if (last == null) {
      action.run();
    } else {
      last.then.add(action);
    }
  }

  private void sendPartial(Parcel parcel, int shard, long nowMs) {
    byte[] bytes = parcel.partials.get(shard);
    Runnable append =
        () -> {
          cluster.savePartial(shard, parcel.output.partials().get(shard), bytes);
          if (!node.isCurrent()) {
            cluster.mark(ExercisedEdgeCase.PARTIAL_FROM_A_ZOMBIE);
          }
          if (parcel.isRescue) {
            cluster.mark(ExercisedEdgeCase.PARTIAL_FROM_A_RESCUER);
          }
        };
    node.producer()
        .send(
            cluster.shard(shard).leader(),
            bytes.length,
            (double) nowMs,
            append,
            () -> parcel.unacknowledged--);
  }
}
