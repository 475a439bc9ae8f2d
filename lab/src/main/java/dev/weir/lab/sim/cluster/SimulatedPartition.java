package dev.weir.lab.sim.cluster;

import dev.weir.lab.sim.model.PackedBatch;
import dev.weir.lab.sim.model.SimulatedJobs;
import java.util.ArrayDeque;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Optional;
import java.util.Queue;
import java.util.TreeMap;
import java.util.function.ObjLongConsumer;

/** One partition of the input. */
final class SimulatedPartition {

  @SuppressWarnings("ArrayRecordComponent") // Only carried to its block.
  private record Batch(long[] events, boolean aborted) {}

  /** Where a broker has the log ending, for a consumer and with what is still replicating. */
  record Ends(long visible, long end) {}

  private record Deposed(SimulatedBroker broker, int epoch, Ends ends) {}

  private final List<SimulatedBroker> replicas;
  private final Queue<Batch> waiting = new ArrayDeque<>();
  private final NavigableMap<Long, PackedBatch> batches = new TreeMap<>();
  private final NavigableMap<Long, Long> firstOffsetOfWindow = new TreeMap<>();
  private SimulatedBroker leader;
  private int epoch;
  private Deposed deposed;
  private long latestWindowMs;
  private long start;
  private long visibleEnd;
  private long end;

  /** The first replica is the preferred leader. */
  SimulatedPartition(List<SimulatedBroker> replicas) {
    this.replicas = replicas;
    leader = replicas.get(0);
  }

  SimulatedBroker leader() {
    return leader;
  }

  int epoch() {
    return epoch;
  }

  List<SimulatedBroker> inSync(long nowMs) {
    return replicas.stream()
        .filter(each -> each == leader || (each.isUp(nowMs) && !each.isDeposed(nowMs)))
        .toList();
  }

  /** Empty unless the broker believes that it leads in this epoch. */
  Optional<Ends> endsAt(SimulatedBroker broker, int askedEpoch, long nowMs) {
    if (broker == leader && askedEpoch == epoch) {
      return Optional.of(new Ends(visibleEnd, end));
    }
    return Optional.ofNullable(deposed)
        .filter(old -> old.broker() == broker && old.epoch() == askedEpoch)
        .filter(old -> broker.isDeposed(nowMs))
        .map(Deposed::ends);
  }

  /** Replaces a leader that is cut off, and goes back to the preferred one when it is in sync. */
  private void elect(long nowMs) {
    SimulatedBroker next =
        inSync(nowMs).stream().filter(each -> !each.isDeposed(nowMs)).findFirst().orElse(leader);
    if (next != leader) {
      // In the worst case its log looks complete: what was on its way went to its successor.
      deposed = new Deposed(leader, epoch++, new Ends(visibleEnd, visibleEnd));
      leader = next;
    }
  }

  /** Producers hold a batch for as long as the leader is down. */
  void produce(long[] events, boolean aborted) {
    if (events.length > 0) {
      waiting.add(new Batch(events, aborted));
    }
  }

  /** Replicates what the last step appended, and appends what is waiting. */
  void step(long nowMs, ObjLongConsumer<PackedBatch> appended) {
    elect(nowMs);
    if (!leader.isUp(nowMs)) {
      return;
    }
    visibleEnd = nowMs >= leader.stalledUntilMs ? end : visibleEnd;
    for (Batch batch = waiting.poll(); batch != null; batch = waiting.poll()) {
      PackedBatch block = new PackedBatch(end, leader.clockMs(), batch.events(), batch.aborted());
      batches.put(end, block);
      // A new leader's clock may be behind the last one's, but a window is a range of offsets.
      latestWindowMs = Math.max(latestWindowMs, SimulatedJobs.windowOf(block.timestampMs()));
      firstOffsetOfWindow.putIfAbsent(latestWindowMs, end);
      end = block.nextOffset();
      appended.accept(block, latestWindowMs);
    }
  }

  /** The first offset stamped at or after a window's start; the end if there is none yet. */
  long firstOffsetOf(long windowMs) {
    Map.Entry<Long, Long> first = firstOffsetOfWindow.ceilingEntry(windowMs);
    return first == null ? end : first.getValue();
  }

  /** The block that holds an offset. */
  PackedBatch blockAt(long offset) {
    return batches.floorEntry(offset).getValue();
  }

  /** For the checks, which see even what retention has taken. */
  Collection<PackedBatch> between(long from, long to) {
    return batches.subMap(Objects.requireNonNullElse(batches.floorKey(from), from), to).values();
  }

  long start() {
    return start;
  }

  long visibleEnd() {
    return visibleEnd;
  }

  long end() {
    return end;
  }

  void expireAll() {
    start = visibleEnd;
  }

  /** Saves the simulator's own memory. */
  void forgetBefore(long offset) {
    // A cursor that looks for its window starts at the block before.
    batches.headMap(Objects.requireNonNullElse(batches.floorKey(offset - 1), 0L)).clear();
  }
}
