package dev.weir.core.read;

/**
 * The offsets that are read of a range which is sampled. The range is bent into a circle, and a run
 * of offsets is read from a seeded start, so that every offset has the same keep probability. This
 * is circular systematic sampling, with one cluster.
 *
 * <p>An arc that wraps around takes two fetches. The longer piece comes first, so that an arc which
 * the clock cuts short between the two still has at least half of its offsets.
 */
public final class Arc {

  private final long rangeFrom;
  private final long rangeTo;
  private long next;
  private long pieceEnd;
  private long otherFrom;
  private long otherLength;
  private long read;

  /**
   * Draws an arc.
   *
   * @param length how many of the offsets [rangeFrom, rangeTo) to read
   * @param rank a uniform random number, which places the start
   */
  public Arc(long rangeFrom, long rangeTo, long length, double rank) {
    this.rangeFrom = rangeFrom;
    this.rangeTo = rangeTo;
    long start = Math.min(rangeTo - 1, rangeFrom + (long) (rank * (double) (rangeTo - rangeFrom)));
    long beforeWrap = Math.min(length, rangeTo - start);
    boolean startsAtStart = true;
    next = startsAtStart ? start : rangeFrom;
    otherFrom = startsAtStart ? rangeFrom : start;
    otherLength = startsAtStart ? length - beforeWrap : beforeWrap;
    pieceEnd = next + length - otherLength;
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

  public boolean isComplete() {
    return next == pieceEnd;
  }
}
