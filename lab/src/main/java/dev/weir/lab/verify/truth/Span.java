package dev.weir.lab.verify.truth;

import java.util.stream.LongStream;

/** The windows that start at or after {@code fromMs} and before {@code toMs}. It may be empty. */
public record Span(long fromMs, long toMs) {

  public boolean contains(long windowStartMs) {
    return windowStartMs >= fromMs && windowStartMs < toMs;
  }

  public Span intersect(Span other) {
    return new Span(Math.max(fromMs, other.fromMs), Math.min(toMs, other.toMs));
  }

  /** The start of each window, given that {@code fromMs} is one. */
  public long[] windows(long windowMs) {
    return LongStream.iterate(fromMs, start -> start < toMs, start -> start + windowMs).toArray();
  }
}
