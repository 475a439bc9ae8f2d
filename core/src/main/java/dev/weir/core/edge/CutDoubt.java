package dev.weir.core.edge;

/**
 * How far a cut may be from where the log ended at its boundary, in one partition or in all.
 *
 * @param before the offsets just before the cut that may have arrived after the boundary
 * @param after the offsets from the cut on that may have arrived before the boundary
 */
public record CutDoubt(long before, long after) {
  public static final CutDoubt NONE = new CutDoubt(0, 0);

  /** For a boundary whose cut has not been made, or not been heard of. */
  public static final CutDoubt UNKNOWN = new CutDoubt(Long.MAX_VALUE, Long.MAX_VALUE);

  public CutDoubt {
    if (before < 0 || after < 0) {
      throw new IllegalArgumentException("A number of offsets is negative");
    }
  }

  /** For a cut at an offset, if the log's end at the boundary lay between two others. */
  public static CutDoubt of(long earliestEnd, long offset, long latestEnd) {
    return new CutDoubt(Math.max(0, offset - earliestEnd), Math.max(0, latestEnd - offset));
  }

  /** Adds another partition's. */
  public CutDoubt plus(CutDoubt other) {
    long allBefore = before + other.before;
    long allAfter = after + other.after;
    return allBefore < 0 || allAfter < 0 ? UNKNOWN : new CutDoubt(allBefore, allAfter);
  }
}
