package dev.weir.core.read;

import java.util.ArrayDeque;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;

/** Measures an outbox's {@link SaveDelay}. Outputs are saved in order. For one thread at a time. */
public final class SaveTimer {

  /** A save that is longer ago says nothing of the next. */
  private static final long FORGETS_AFTER_MS = 5000;

  private record Unsaved(long sentMs, List<Integer> closing) {}

  private final ArrayDeque<Unsaved> unsaved = new ArrayDeque<>();
  private long savedMs;
  private long lastMs;
  private long earlierMs;

  /** Notes an output of a window, with the checkpoints that it leads to. */
  public void sent(long windowMs, Map<Integer, Checkpoint> checkpoints, long nowMs) {
    List<Integer> closing =
        checkpoints.keySet().stream()
            .filter(partition -> checkpoints.get(partition).windowMs() > windowMs)
            .toList();
    unsaved.add(new Unsaved(nowMs, closing));
  }

  public void saved(long nowMs) {
    earlierMs = lastMs;
    lastMs = Math.max(1, nowMs - unsaved.remove().sentMs);
    savedMs = nowMs;
  }

  /** The usual time is the shorter of the last two, since one stall is not yet slowness. */
  public SaveDelay delay(long nowMs) {
    Set<Integer> closing = new TreeSet<>();
    unsaved.forEach(each -> closing.addAll(each.closing));
    return new SaveDelay(
        unsaved.isEmpty() ? 0 : Math.max(1, nowMs - unsaved.peek().sentMs),
        Math.abs(nowMs - savedMs) > FORGETS_AFTER_MS ? 0 : Math.min(lastMs, earlierMs),
        closing);
  }
}
