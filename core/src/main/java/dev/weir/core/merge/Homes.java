package dev.weir.core.merge;

import java.util.Collection;
import java.util.stream.IntStream;

/**
 * Judges from one window whether keys are hashed, so that each stratum lives in one partition, or
 * spread. An event outside its stratum's home partition is a <i>stray</i>.
 */
final class Homes {

  static final int NONE = -1;

  /** A stratum has a home if no more of its events are strays. The same makes a topic hashed. */
  private static final double MOST_STRAYS = 0.1;

  /** If keys are not hashed, it takes this many events to show that one stratum has a home. */
  private static final int MANY_EVENTS = 30;

  private final double scale;

  /**
   * False if nearly all that was read is in one of several partitions, where any key looks home.
   */
  private final boolean canTell;

  private final boolean areKeysHashed;

  Homes(Collection<StratumSums> strata, Coverage coverage) {
    scale = (double) coverage.covered() / (double) Math.max(1, coverage.read());
    long[] offsets = coverage.offsets();
    int[] busy = IntStream.range(0, offsets.length).filter(p -> offsets[p] > 0).toArray();
    long mostRead = IntStream.of(busy).mapToLong(coverage::read).max().orElse(0);
    canTell = busy.length == 1 || (double) mostRead <= (1 - MOST_STRAYS) * (double) coverage.read();
    double events = 0;
    double strays = 0;
    for (StratumSums stratum : strata) {
      if (stratum.events() > 1) {
        events += stratum.estimatedEvents();
        strays += strays(stratum);
      }
    }
    areKeysHashed = strays < MOST_STRAYS * (1 - leastShareAtHome(mostRead, coverage)) * events;
  }

  /** What a stratum's fullest partition would have even if keys were spread. */
  private static double leastShareAtHome(long mostRead, Coverage coverage) {
    return mostRead == coverage.read() ? 0 : (double) mostRead / (double) coverage.read();
  }

  boolean areKeysHashed() {
    return areKeysHashed;
  }

  /** A stratum's strays among the offsets that were read or skipped. */
  double strays(StratumSums stratum) {
    if (!canTell || stratum.events() == 0) {
      return stratum.estimatedEvents();
    }
    // Its own partition may have been read far more fully than those where it strayed.
    double each = Math.max(scale, stratum.estimatedEvents() / stratum.events());
    return Math.min(stratum.estimatedEvents(), each * (stratum.events() - stratum.eventsAtHome()));
  }

  /** The partition in which a stratum lives, or {@link #NONE}. */
  int of(StratumSums stratum) {
    boolean isShown = stratum.events() >= (areKeysHashed ? 1 : MANY_EVENTS);
    return isShown && strays(stratum) <= MOST_STRAYS * stratum.estimatedEvents()
        ? stratum.home()
        : NONE;
  }
}
