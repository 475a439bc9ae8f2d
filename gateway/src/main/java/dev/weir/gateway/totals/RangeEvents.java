package dev.weir.gateway.totals;

import dev.weir.core.estimate.PowerOfTen;

/**
 * What the numbers of events in a range's windows say about amounts that no row shows.
 *
 * @param mostInClosed the events of the busiest window that is not open
 * @param mostInOpen the same of those that are open
 * @param missing the counted events that open windows lack
 * @param cutByChange how many windows lack the events that came before a change of the job
 */
public record RangeEvents(long mostInClosed, long mostInOpen, double missing, int cutByChange) {

  public static final RangeEvents NONE = new RangeEvents(0, 0, 0, 0);

  /** Traffic that is merely rising sets a new record in every window. */
  private static final double ORDINARY_GROWTH = 1.1;

  public static RangeEvents ofCutByChange(int windows) {
    return new RangeEvents(0, 0, 0, windows);
  }

  public RangeEvents plus(RangeEvents other) {
    return new RangeEvents(
        Math.max(mostInClosed, other.mostInClosed),
        Math.max(mostInOpen, other.mostInOpen),
        missing + other.missing,
        cutByChange + other.cutByChange);
  }

  /**
   * The missing events that other windows say nothing about. Once an open window is busier than all
   * the rest, those cannot show whose its events were. Nobody has counted what a window lacks from
   * before a change, so that is taken to be a whole window's.
   */
  double missingWithoutPrecedent() {
    double most = PowerOfTen.above((double) Math.max(mostInClosed, mostInOpen));
    return (mostInOpen > ORDINARY_GROWTH * mostInClosed ? missing : 0) + cutByChange * most;
  }

  /** No fewer than any one window had. It is a power of ten, since the count is for operators. */
  double mostInAWindow() {
    return PowerOfTen.above((double) Math.max(mostInClosed, mostInOpen));
  }
}
