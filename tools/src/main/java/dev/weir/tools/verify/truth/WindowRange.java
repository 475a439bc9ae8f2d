package dev.weir.tools.verify.truth;

import java.util.List;
import java.util.function.LongUnaryOperator;
import java.util.stream.LongStream;

/** The windows that start at or after {@code fromMs} and before {@code toMs}. It may be empty. */
public record WindowRange(long fromMs, long toMs) {

  public boolean contains(long windowStartMs) {
    return windowStartMs >= fromMs && windowStartMs < toMs;
  }

  public WindowRange intersect(WindowRange other) {
    return new WindowRange(Math.max(fromMs, other.fromMs), Math.min(toMs, other.toMs));
  }

  /** The start of each window, given that {@code fromMs} is one. */
  public long[] windows(long windowMs) {
    return LongStream.iterate(fromMs, start -> start < toMs, start -> start + windowMs).toArray();
  }

  /**
   * Consecutive runs of whole windows: as many as asked for, if it has so many, and at least one.
   */
  public List<WindowRange> split(int runs, long windowMs) {
    long windows = Math.max(0, toMs - fromMs) / windowMs;
    long count = Math.min(runs, windows);
    if (count < 2) {
      return List.of(this);
    }
    LongUnaryOperator edgeMs = run -> fromMs + windows * run / count * windowMs;
    return LongStream.range(0, count)
        .mapToObj(run -> new WindowRange(edgeMs.applyAsLong(run), edgeMs.applyAsLong(run + 1)))
        .toList();
  }
}
