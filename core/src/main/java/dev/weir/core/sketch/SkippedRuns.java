package dev.weir.core.sketch;

import dev.weir.core.estimate.Bound;

/**
 * Makes a window's sketches allow for runs that were skipped whole, such as a stall or a rush of
 * new users. A group's own sample shows no sign of those, so it borrows the largest run, for its
 * size, that any of its <i>peers</i> has seen: the groups within a factor of about 16 of it.
 *
 * <p>If such runs are common, some peer has seen one. If they are rare, so are the rows that miss.
 * A group with too few peers for that argument allows for all that one of its ranges skipped.
 */
public final class SkippedRuns {
  private static final int FEWEST_PEERS = 8;
  private static final int DOUBLINGS_TO_A_PEER = 4;

  private final int[] groupsBySize = new int[Long.SIZE];
  private final double[] runShareBySize = new double[Long.SIZE];

  /** For one aggregate of a window that skipped anything. The groups' order does not matter. */
  public SkippedRuns(Iterable<? extends Sketch> groups) {
    for (Sketch group : groups) {
      if (group.isSampled()) {
        int size = sizeOf(group);
        groupsBySize[size]++;
        runShareBySize[size] =
            Math.max(runShareBySize[size], group.hideableRun() / group.skippedEvents());
      }
    }
  }

  /**
   * Gives one group its allowance.
   *
   * @param count the bound on its number of values, without missing input
   */
  public void allowFor(Sketch group, Bound count) {
    int peers = 0;
    double share = 0;
    int largest = Math.min(Long.SIZE - 1, sizeOf(group) + DOUBLINGS_TO_A_PEER);
    for (int size = Math.max(0, sizeOf(group) - DOUBLINGS_TO_A_PEER); size <= largest; size++) {
      peers += groupsBySize[size];
      share = Math.max(share, runShareBySize[size]);
    }
    if (peers < FEWEST_PEERS) {
      share = Math.max(share, 1 / group.sampledRanges());
    }
    group.allowForHidden(Math.max(1, share * group.skippedEvents()));
    group.allowForMoreEvents(count.high() - count.estimate());
  }

  private static int sizeOf(Sketch group) {
    return Long.SIZE - Long.numberOfLeadingZeros((long) group.skippedEvents());
  }
}
