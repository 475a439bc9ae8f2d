package dev.weir.engine.unique;

import dev.weir.engine.InputFindings.SlowLane;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;

/**
 * Tells whether a lane is losing ground, by how much of the input's time it has covered while it
 * had work. For any thread.
 */
final class LanePace {
  /** A shorter lag or a shorter look may be no more than one burst, or a read of many windows. */
  private static final long LEAST_MS = 30_000;

  private static final int LEAST_WINDOWS = 3;

  /** By a time, it had published windows that last so long in all. */
  private record Mark(long timeMs, long coveredMs) {}

  /** Since it last had nothing to do, oldest first. */
  private final List<Mark> marks = new ArrayList<>();

  private List<String> queries = List.of();
  private long owedEndMs;
  private long spanMs;

  /** It sets about a window of some queries, perhaps not for the first time. */
  synchronized void begins(List<String> names, long windowMs, long lengthMs, long nowMs) {
    queries = names;
    owedEndMs = windowMs + lengthMs;
    spanMs = Math.max(LEAST_MS, LEAST_WINDOWS * lengthMs);
    if (marks.isEmpty()) {
      marks.add(new Mark(nowMs, 0));
    }
  }

  /**
   * Leave out a window whose input had expired, or a lane that far behind would seem to keep up.
   */
  synchronized void covered(long lengthMs, long nowMs) {
    marks.add(new Mark(nowMs, marks.get(marks.size() - 1).coveredMs + lengthMs));
    while (marks.get(1).timeMs <= nowMs - 2 * spanMs) {
      marks.remove(0);
    }
  }

  /** It has caught up, or another node leads. */
  synchronized void rests() {
    marks.clear();
  }

  synchronized Optional<SlowLane> ifLosingGround(long nowMs) {
    if (marks.isEmpty()) {
      return Optional.empty();
    }
    long takenMs = nowMs - marks.get(0).timeMs;
    long coveredMs = marks.get(marks.size() - 1).coveredMs - marks.get(0).coveredMs;
    long behindMs = nowMs - owedEndMs;
    return takenMs < spanMs || behindMs < spanMs || coveredMs >= takenMs
        ? Optional.empty()
        : Optional.of(new SlowLane(queries, behindMs, coveredMs, takenMs));
  }
}
