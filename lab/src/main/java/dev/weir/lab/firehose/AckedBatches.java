package dev.weir.lab.firehose;

import java.util.HashMap;
import java.util.Map;

/** The batches that the log has acknowledged, by the window of their stamps. For any thread. */
final class AckedBatches {

  private static final class Window {
    final Map<PrebuiltBatch, Integer> copies = new HashMap<>();
    boolean unsure;
    long behindMs;
  }

  private final Map<Long, Window> windows = new HashMap<>();
  private long takenBeforeMs;

  synchronized void acknowledged(PrebuiltBatch batch, long stampMs, long behindMs) {
    if (stampMs < 0) {
      throw new IllegalStateException("The topic needs message.timestamp.type=LogAppendTime");
    } else if (stampMs < takenBeforeMs) {
      throw new IllegalStateException(
          "A batch was stamped in a window whose truth is out. Is the broker's clock right?");
    }
    Window window = windowAt(stampMs);
    window.copies.merge(batch, 1, Integer::sum);
    window.behindMs = Math.max(window.behindMs, behindMs);
  }

  /** Notes a batch that the log may or may not have taken between two times. */
  synchronized void unanswered(long fromMs, long toMs) {
    for (long timeMs = AckedWindowSums.windowOf(fromMs);
        timeMs <= toMs;
        timeMs += AckedWindowSums.WINDOW_MS) {
      windowAt(timeMs).unsure = true;
    }
  }

  /** Adds a window up and forgets it. Call it once no further batch can be stamped in it. */
  AckedWindowSums take(long windowMs, boolean last) {
    Window window = remove(windowMs);
    TrueSums sums = new TrueSums();
    long events = 0;
    for (var batch : window.copies.entrySet()) {
      batch.getKey().addTo(sums, batch.getValue());
      events += (long) batch.getKey().events() * batch.getValue();
    }
    return new AckedWindowSums(windowMs, 1, events, window.unsure, last, window.behindMs, sums);
  }

  private synchronized Window remove(long windowMs) {
    Window window = windowAt(windowMs);
    windows.remove(windowMs);
    takenBeforeMs = windowMs + AckedWindowSums.WINDOW_MS;
    return window;
  }

  private Window windowAt(long timeMs) {
    return windows.computeIfAbsent(AckedWindowSums.windowOf(timeMs), start -> new Window());
  }
}
