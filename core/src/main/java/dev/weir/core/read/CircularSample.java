package dev.weir.core.read;

import java.util.Map;
import java.util.TreeMap;
import java.util.function.BiConsumer;

/**
 * The <i>circular sample</i>: the offsets that are read of a sampled range. The range is bent into
 * a circle, and a run of offsets is read from a seeded start, so that every offset has the same
 * keep probability. This is cluster sampling with one cluster and a circular random start (Cochran,
 * <i>Sampling Techniques</i>, 1977, chapters 8 and 9).
 *
 * <p>A circular sample that wraps around takes two fetches. The longer piece comes first, so that a
 * circular sample which the clock cuts short between the two still has at least half of its
 * offsets.
 */
public final class CircularSample {

  private final long rangeFrom;
  private final long rangeTo;
  private final long length;
  private final long firstFrom;
  private final long firstLength;
  private long next;
  private long pieceEnd;
  private long otherFrom;
  private long otherLength;
  private long read;

  /**
   * Draws a circular sample.
   *
   * @param length how many of the offsets [rangeFrom, rangeTo) to read
   * @param rank a uniform random number, which places the start
   */
  public CircularSample(long rangeFrom, long rangeTo, long length, double rank) {
    this.rangeFrom = rangeFrom;
    this.rangeTo = rangeTo;
    this.length = length;
    long start = Math.min(rangeTo - 1, rangeFrom + (long) (rank * (double) (rangeTo - rangeFrom)));
    long beforeWrap = Math.min(length, rangeTo - start);
    boolean startsAtStart = 2 * beforeWrap >= length;
    next = startsAtStart ? start : rangeFrom;
    otherFrom = startsAtStart ? rangeFrom : start;
    otherLength = startsAtStart ? length - beforeWrap : beforeWrap;
    pieceEnd = next + length - otherLength;
    firstFrom = next;
    firstLength = length - otherLength;
  }

  long rangeFrom() {
    return rangeFrom;
  }

  long rangeTo() {
    return rangeTo;
  }

  /** The next offset to read. */
  public long next() {
    return next;
  }

  /** Where the piece that is being read ends. */
  public long pieceEnd() {
    return pieceEnd;
  }

  public long read() {
    return read;
  }

  public long skipped() {
    return rangeTo - rangeFrom - read;
  }

  /** Notes that the present piece has been read up to an offset. */
  public void readTo(long offset) {
    read += offset - next;
    next = offset;
    if (next == pieceEnd && otherLength > 0) {
      next = otherFrom;
      pieceEnd = otherFrom + otherLength;
      otherLength = 0;
    }
  }

  /** Gives the start and end of each run of offsets that has been read, in order of offset. */
  void forEachRunRead(BiConsumer<Long, Long> action) {
    Map<Long, Long> runs = new TreeMap<>();
    if (read > 0) {
      runs.put(firstFrom, firstFrom + Math.min(read, firstLength));
    }
    if (read > firstLength) {
      runs.put(otherFrom, otherFrom + read - firstLength);
    }
    runs.forEach(action);
  }

  /** Whether ending it now would leave a much thinner sample than was meant. */
  boolean isBarelyBegun() {
    return read > 0 && 2 * read < length;
  }

  public boolean isComplete() {
    return next == pieceEnd;
  }
}
