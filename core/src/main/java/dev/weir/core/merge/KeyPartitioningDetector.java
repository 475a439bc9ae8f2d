package dev.weir.core.merge;

import java.util.Collection;
import java.util.stream.IntStream;

/**
 * Judges from one window whether keys are hashed, so that each stratum lives in one partition, or
 * spread. An event outside its stratum's home partition is a <i>stray</i>.
 */
final class KeyPartitioningDetector {

  static final int NONE = -1;

  /**
   * A stratum has a home partition if at most this share of its events are strays. The same limit,
   * over all strata, makes a topic hashed.
   */
  private static final double MOST_STRAYS = 0.1;

  /**
   * Seeing no strays is evidence of hashed keys only if spread keys would have caused at least this
   * many.
   */
  private static final int TELLING_STRAYS = 30;

  /** Keys that are sent round three partitions or more have over this share of strays. */
  private static final double PLAINLY_SPREAD = 0.6;

  private final OffsetCoverage coverage;
  private final boolean hasOnePartition;

  /** False if nearly nothing was read outside one of several partitions. */
  private final boolean canTell;

  private final boolean areKeysHashed;
  private final boolean areKeysPlainlySpread;
  private final boolean mostHaveNoStrays;

  KeyPartitioningDetector(Collection<StratumSums> strata, OffsetCoverage coverage) {
    this.coverage = coverage;
    long[] offsets = coverage.offsets();
    int[] busy = IntStream.range(0, offsets.length).filter(p -> offsets[p] > 0).toArray();
    long mostRead = IntStream.of(busy).mapToLong(coverage::read).max().orElse(0);
    long mostCovered = IntStream.of(busy).mapToLong(coverage::covered).max().orElse(0);
    hasOnePartition = busy.length == 1;
    canTell = hasOnePartition || coverage.read() - mostRead >= TELLING_STRAYS;
    double events = 0;
    double strays = 0;
    double read = 0;
    int withoutLessWithStrays = 0;
    double readElsewhere = 0;
    for (StratumSums stratum : strata) {
      if (stratum.events() > 1) {
        events += stratum.estimatedEvents();
        strays += strays(stratum);
        read += stratum.events();
        if (stratum.events() >= TELLING_STRAYS) {
          withoutLessWithStrays += strays(stratum) == 0 ? 1 : -1;
        }
        readElsewhere += stratum.events() - stratum.eventsAtHome();
      }
    }
    double ifSpread = hasOnePartition ? 1 : 1 - (double) mostCovered / (double) coverage.covered();
    areKeysHashed = strays < MOST_STRAYS * ifSpread * events;
    areKeysPlainlySpread = readElsewhere > PLAINLY_SPREAD * read;
    mostHaveNoStrays = !areKeysPlainlySpread && withoutLessWithStrays > 0;
  }

  boolean areKeysHashed() {
    return areKeysHashed;
  }

  /** False if keys are hashed, and also if only a flush or a second partitioner hides that. */
  boolean areKeysPlainlySpread() {
    return areKeysPlainlySpread;
  }

  /** Whether a stratum shows that it has no strays, as most do, however many a few others have. */
  boolean keepsToItsHome(StratumSums stratum) {
    return mostHaveNoStrays && stratum.events() >= TELLING_STRAYS && strays(stratum) == 0;
  }

  /** Whether nearly all that was read of a stratum seems to be in one partition, known or not. */
  boolean livesInOne(StratumSums stratum) {
    double elsewhere = stratum.eventsElsewhere();
    return !areKeysPlainlySpread
        && Math.min(elsewhere, stratum.events() - elsewhere) <= MOST_STRAYS * stratum.events();
  }

  /** The strays of those of a group's strata that add to a source. */
  double strays(GroupSums group, int source) {
    double strays = 0;
    for (int i = 0; i < group.strata().size(); i++) {
      StratumSums stratum = group.strata().get(i);
      strays += group.addsTo(stratum, source) ? strays(stratum) : 0;
    }
    return strays;
  }

  /** A stratum's strays among the offsets that were read or skipped. */
  double strays(StratumSums stratum) {
    if (!canTell || stratum.events() == 0) {
      return stratum.estimatedEvents();
    }
    // The stratum's home partition may have had a far higher keep probability than the partitions
    // of its strays.
    double each = coverage.oneReadStandsForOutside(stratum.home());
    return Math.min(stratum.estimatedEvents(), each * (stratum.events() - stratum.eventsAtHome()));
  }

  private double readElsewhere(StratumSums stratum) {
    return (double) (coverage.read() - coverage.read(stratum.home()));
  }

  /** The partition in which a stratum lives, or {@link #NONE}. */
  int of(StratumSums stratum) {
    boolean isShown =
        stratum.events() > 0
            && (areKeysHashed
                || stratum.events() * readElsewhere(stratum)
                    >= TELLING_STRAYS * (double) coverage.read());
    return isShown && strays(stratum) <= MOST_STRAYS * stratum.estimatedEvents()
        ? stratum.home()
        : NONE;
  }
}
