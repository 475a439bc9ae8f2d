package dev.weir.core.help;

import dev.weir.core.job.HelpSchedule;
import dev.weir.core.read.Checkpoint;
import dev.weir.core.read.PartitionCursor;
import dev.weir.core.read.Reader;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;

/**
 * Leaves out of a node's {@link ReaderStatus} the partitions in which its reading stands still, so
 * that other nodes rescue them. The cause may be a stuck thread, a silent connection, or a new
 * owner that cannot begin. One thread at a time uses an instance.
 */
public final class StallWatch {

  /** A partition is not taken over nearer to a close than this. */
  private static final long STALLED_MS = 2000;

  /**
   * The same once a window has ended, if nothing at all is heard of the partition. A reader sends
   * what it has of a silent partition just before this, so the rescue adjoins its partials.
   */
  private static final long SILENT_AT_CLOSE_MS = 600;

  /** Reports are never further apart, unless the whole node was paused. */
  private static final long LONGEST_GAP_MS = 1000;

  private record Seen(long mark, long stillMs) {}

  private final Map<Integer, Seen> seen = new HashMap<>();
  private final HelpSchedule times;
  private Map<Integer, Long> answers = Map.of();
  private long askedMs;

  public StallWatch(HelpSchedule times) {
    this.times = times;
  }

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

  /** The same for when each partition's leader last answered, or was not waited for. */
  public static Map<Integer, Long> answersOf(Reader reader, long nowMs) {
    Set<PartitionCursor> ready = new HashSet<>(reader.cursorGroups().get(0).ready());
    Map<Integer, Long> answers = new HashMap<>();
    for (PartitionCursor cursor : reader.liveCursors()) {
      boolean waits = ready.contains(cursor) && !cursor.isInScan();
      answers.put(cursor.partition(), waits ? cursor.heardMs() : nowMs);
    }
    return answers;
  }

  /** Takes the latest {@link #answersOf} all reader threads. */
  public void answered(Map<Integer, Long> latest) {
    answers = latest;
  }

  /** The report to send. A node that has stalled anywhere offers to rescue nobody. */
  public ReaderStatus withoutStalled(ReaderStatus all, Map<Integer, Long> marks, long nowMs) {
    boolean wasPaused = nowMs - askedMs > LONGEST_GAP_MS;
    long gapMs = Math.min(LONGEST_GAP_MS, nowMs - askedMs);
    askedMs = nowMs;
    seen.keySet().retainAll(all.checkpoints().keySet());
    long window = times.window(nowMs);
    boolean hasEnded = nowMs >= times.schedule().endMs(window);
    Map<Integer, Checkpoint> moving = new HashMap<>();
    all.checkpoints()
        .forEach(
            (partition, at) -> {
              long mark = marks.getOrDefault(partition, 0L);
              Seen before = seen.get(partition);
              long stillMs = before != null && before.mark == mark ? before.stillMs + gapMs : 0;
              seen.put(partition, new Seen(mark, stillMs));
              boolean isSilent =
                  hasEnded
                      && !wasPaused
                      && at.windowMs() <= window
                      && Math.min(stillMs, nowMs - answers.getOrDefault(partition, 0L))
                          >= SILENT_AT_CLOSE_MS;
              if (stillMs < STALLED_MS && !isSilent) {
                moving.put(partition, at);
              }
            });
    return moving.size() == seen.size()
        ? all
        : new ReaderStatus(all.node(), 0, moving, all.work(), all.zone(), all.saves());
  }
}
