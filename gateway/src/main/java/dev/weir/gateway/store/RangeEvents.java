package dev.weir.gateway.store;

import dev.weir.core.estimate.PowerOfTen;
import java.util.Collection;
import java.util.List;

/**
 * What the numbers of events in a range's windows say about amounts that no row shows.
 *
 * @param mostInClosed the events of the busiest window that is not open
 * @param mostInOpen the same of those that are open
 * @param missing the counted events that open windows lack
 * @param cutByChange how many windows lack the events that came before a change of the job
 */
record RangeEvents(long mostInClosed, long mostInOpen, double missing, int cutByChange) {

  static final RangeEvents NONE = new RangeEvents(0, 0, 0, 0);

  /** Traffic that is merely rising sets a new record in every window. */
  private static final double ORDINARY_GROWTH = 1.1;

  /** Each window is the entries of the shards that have published it. */
  static RangeEvents of(Collection<List<WindowIndexEntry>> windows) {
    return windows.stream().map(RangeEvents::ofWindow).reduce(NONE, RangeEvents::plus);
  }

  static RangeEvents ofCutByChange(int windows) {
    return new RangeEvents(0, 0, 0, windows);
  }

  private static RangeEvents ofWindow(List<WindowIndexEntry> shards) {
    long all = 0;
    long missing = 0;
    boolean isOpen = false;
    for (WindowIndexEntry shard : shards) {
      all = Math.max(all, shard.events().all());
      missing = Math.max(missing, shard.events().missing());
      isOpen |= shard.certainty() == Certainty.OPEN;
    }
    // In event time it may also lack what arrived before or after it, which is not in `all`.
    long mostIfOpen = Math.max(all, missing);
    return new RangeEvents(isOpen ? 0 : all, isOpen ? mostIfOpen : 0, (double) missing, 0);
  }

  RangeEvents plus(RangeEvents other) {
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
