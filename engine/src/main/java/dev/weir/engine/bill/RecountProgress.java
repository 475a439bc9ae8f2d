package dev.weir.engine.bill;

import java.util.Locale;
import java.util.function.Consumer;
import java.util.function.LongSupplier;

/** Says every ten seconds how far the reading of a bill's input has got. For any thread. */
final class RecountProgress {

  private static final long EVERY_NS = 10_000_000_000L;

  private final LongSupplier nowNs;
  private final Consumer<String> lines;
  private final long beganNs;
  private long saidNs;
  private long events;

  // The log's time, summed over partitions.
  private final double allMs;
  private final double earlierMs;
  private double readMs;

  /** For a pass that begins at {@code atMs}. Earlier passes have read the time before that. */
  RecountProgress(
      long fromMs,
      long atMs,
      long toMs,
      int partitions,
      LongSupplier nowNs,
      Consumer<String> lines) {
    this.nowNs = nowNs;
    this.lines = lines;
    allMs = (double) (toMs - fromMs) * partitions;
    earlierMs = (double) (atMs - fromMs) * partitions;
    beganNs = nowNs.getAsLong();
    saidNs = beganNs;
  }

  /** Notes some events, and the time by which their partition has moved on. */
  synchronized void add(long moreEvents, long moreMs) {
    events += moreEvents;
    readMs += (double) moreMs;
    long atNs = nowNs.getAsLong();
    if (atNs - saidNs >= EVERY_NS && readMs > 0) {
      saidNs = atNs;
      double seconds = (double) (atNs - beganNs) / 1e9;
      lines.accept(
          String.format(
              Locale.ROOT,
              "weir: Read %.0f%%, at %,.0f events/s. About %,.0f s to go.",
              Math.floor(100 * (earlierMs + readMs) / allMs),
              (double) events / seconds,
              seconds * (allMs - earlierMs - readMs) / readMs));
    }
  }
}
