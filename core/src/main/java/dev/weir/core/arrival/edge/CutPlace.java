package dev.weir.core.arrival.edge;

/** Where one partition was cut at a boundary. The offset means nothing if the doubt is unknown. */
public record CutPlace(long offset, CutDoubt doubt) {

  /** For a partition that did not yet exist, or whose cut went with its input. */
  public static final CutPlace NOWHERE = new CutPlace(0, CutDoubt.NONE);

  public boolean isKnown() {
    return !doubt.equals(CutDoubt.UNKNOWN);
  }

  /** Whether every offset from a later cut on came after this boundary. */
  boolean surelyPrecedes(CutPlace later) {
    return doubt.after() == 0 || (later.isKnown() && doubt.after() <= later.offset - offset);
  }

  /** Whether every offset before an earlier cut came before this boundary. */
  boolean surelyFollows(CutPlace earlier) {
    return doubt.before() == 0
        || earlier.doubt.before() == 0
        || (earlier.isKnown() && doubt.before() <= offset - earlier.offset);
  }
}
