package dev.weir.core.rescue;

import dev.weir.core.read.Checkpoint;
import dev.weir.core.read.PartitionCursor;
import dev.weir.core.read.Reader;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;

/**
 * Leaves out of a node's {@link ReadProgress} the partitions in which its reading stands still, so
 * that other nodes rescue them. The cause may be a stuck thread, a silent connection, or a new
 * owner that cannot begin. One thread at a time uses an instance.
 */
public final class StallWatch {

  /** A partition is not taken over nearer to a close than this. */
  private static final long STALLED_MS = 2000;

  /** Reports are never further apart, unless the whole node was paused. */
  private static final long LONGEST_GAP_MS = 1000;

  private record Seen(long mark, long stillMs) {}

  private final Map<Integer, Seen> seen = new HashMap<>();
  private long askedMs;

  /**
   * For each partition, a number that changes while it is read, is found to have nothing new, or is
   * made to wait. Call it on the reader's thread, at each tick.
   */
  public static Map<Integer, Long> marksOf(Reader reader, long nowMs) {
    Set<PartitionCursor> ready = new HashSet<>();
    reader.cursorGroups().forEach(group -> ready.addAll(group.ready()));
    Map<Integer, Long> marks = new HashMap<>();
    for (PartitionCursor cursor : reader.liveCursors()) {
      marks.put(cursor.partition(), ready.contains(cursor) ? cursor.progressMark() : nowMs);
    }
    return marks;
  }

  /** The report to send. A node that has stalled anywhere offers to rescue nobody. */
  public ReadProgress withoutStalled(ReadProgress all, Map<Integer, Long> marks, long nowMs) {
    long gapMs = Math.min(LONGEST_GAP_MS, nowMs - askedMs);
    askedMs = nowMs;
    seen.keySet().retainAll(all.checkpoints().keySet());
    Map<Integer, Checkpoint> moving = new HashMap<>();
    all.checkpoints()
        .forEach(
            (partition, at) -> {
              long mark = marks.getOrDefault(partition, 0L);
              Seen before = seen.get(partition);
              long stillMs = before != null && before.mark == mark ? before.stillMs + gapMs : 0;
              seen.put(partition, new Seen(mark, stillMs));
              if (stillMs < STALLED_MS) {
                moving.put(partition, at);
              }
            });
    return moving.size() == seen.size() ? all : new ReadProgress(all.node(), 0, moving);
  }
}
