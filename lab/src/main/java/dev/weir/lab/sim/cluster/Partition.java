package dev.weir.lab.sim.cluster;

import dev.weir.lab.sim.model.EventBlock;
import dev.weir.lab.sim.model.Jobs;
import java.util.ArrayDeque;
import java.util.Collection;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Queue;
import java.util.TreeMap;
import java.util.function.Consumer;

/** One partition of the input. */
final class Partition {

  @SuppressWarnings("ArrayRecordComponent") // Only carried to its block.
  private record Batch(long[] events, boolean aborted) {}

  private final Broker leader;
  private final Queue<Batch> waiting = new ArrayDeque<>();
  private final NavigableMap<Long, EventBlock> blocks = new TreeMap<>();
  private final NavigableMap<Long, Long> firstOffsetOfWindow = new TreeMap<>();
  private long start;
  private long visibleEnd;
  private long end;

  Partition(Broker leader) {
    this.leader = leader;
  }

  Broker leader() {
    return leader;
  }

  /** Producers hold a batch for as long as the leader is down. */
  void produce(long[] events, boolean aborted) {
    if (events.length > 0) {
      waiting.add(new Batch(events, aborted));
    }
  }

  /** Replicates what the last step appended, and appends what is waiting. */
  void step(long nowMs, Consumer<EventBlock> appended) {
    if (!leader.isUp(nowMs)) {
      return;
    }
    visibleEnd = nowMs >= leader.stalledUntilMs ? end : visibleEnd;
    for (Batch batch = waiting.poll(); batch != null; batch = waiting.poll()) {
      EventBlock block = new EventBlock(end, leader.clockMs(), batch.events(), batch.aborted());
      blocks.put(end, block);
      firstOffsetOfWindow.putIfAbsent(Jobs.windowOf(block.timestampMs()), end);
      end = block.nextOffset();
      appended.accept(block);
    }
  }

  /** The first offset stamped at or after a window's start; the end if there is none yet. */
  long firstOffsetOf(long windowMs) {
    Map.Entry<Long, Long> first = firstOffsetOfWindow.ceilingEntry(windowMs);
    return first == null ? end : first.getValue();
  }

  /** The block that holds an offset. */
  EventBlock blockAt(long offset) {
    return blocks.floorEntry(offset).getValue();
  }

  /** For the checks, which see even what retention has taken. */
  Collection<EventBlock> between(long from, long to) {
    return blocks.subMap(Objects.requireNonNullElse(blocks.floorKey(from), from), to).values();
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
    blocks.headMap(Objects.requireNonNullElse(blocks.floorKey(offset), offset)).clear();
  }
}
