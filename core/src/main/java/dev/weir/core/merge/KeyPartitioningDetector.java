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
  static final double MOST_STRAYS = 0.1;

  private static final double FEW_STRAYS = 0.01;

  /**
   * Seeing no strays is evidence of hashed keys only if spread keys would have caused at least this
   * many.
   */
  private static final int TELLING_STRAYS = 30;

  /** A stratum that is sent round two partitions or more has over this share of strays. */
  private static final double STRAYS_IF_SPREAD = 0.4;

  private final Collection<StratumSums> strata;
  private final OffsetCoverage coverage;
  private final boolean hasOnePartition;

  /** False if nearly nothing was read outside one of several partitions. */
  private final boolean canTell;

  private final boolean areKeysHashed;
  private final double strayShare;
  private final double strayRun;
  private final double shareOfAllStrays;
  private final double homelessShare;
  private final double strayingShare;

  KeyPartitioningDetector(Collection<StratumSums> strata, OffsetCoverage coverage) {
    this.strata = strata;
    this.coverage = coverage;
    long[] offsets = coverage.offsets();
    int[] busy = IntStream.range(0, offsets.length).filter(p -> offsets[p] > 0).toArray();
    long mostRead = IntStream.of(busy).mapToLong(coverage::read).max().orElse(0);
    long mostCovered = IntStream.of(busy).mapToLong(coverage::covered).max().orElse(0);
    hasOnePartition = busy.length == 1;
    canTell = hasOnePartition || coverage.read() - mostRead >= TELLING_STRAYS;
    double events = 0;
    double strays = 0;
    double ofKeyed = 0;
    double shown = 0;
    double homeless = 0;
    double straying = 0;
    for (StratumSums stratum : strata) {
      if (stratum.events() > 1) {
        events += stratum.estimatedEvents();
        strays += strays(stratum);
        // A tiny stratum may only seem spread, and its strays may be the only ones to learn from.
        ofKeyed += isKeyed(stratum) || stratum.events() < TELLING_STRAYS ? strays(stratum) : 0;
      }
      if (canTell && stratum.events() >= StratumHomeHistory.SEVERAL_EVENTS) {
        shown++;
        homeless += strays(stratum) > MOST_STRAYS * stratum.estimatedEvents() ? 1 : 0;
        straying += strays(stratum) > FEW_STRAYS * stratum.estimatedEvents() ? 1 : 0;
      }
    }
    double ifSpread = hasOnePartition ? 1 : 1 - (double) mostCovered / (double) coverage.covered();
    areKeysHashed = strays < MOST_STRAYS * ifSpread * events;
    strayShare = areKeysHashed ? ofKeyed / events : 0;
    strayRun = strayShare == 0 ? 0 : dispersion(strata.stream().filter(this::isKeyed).toList());
    shareOfAllStrays = strays / Math.max(1, events);
    homelessShare = homeless / Math.max(1, shown);
    strayingShare = straying / Math.max(1, shown);
  }

  /** False if a stratum is spread. Its strays then say nothing of those of the others. */
  private boolean isKeyed(StratumSums stratum) {
    return strays(stratum) < STRAYS_IF_SPREAD * stratum.estimatedEvents();
  }

  /**
   * The variance of the strays that were read, over their mean. Only an excess counts: over a
   * stratum's share of them by its size, or over an even share if that is more.
   */
  private static double dispersion(Collection<StratumSums> strata) {
    double events = strata.stream().mapToDouble(StratumSums::events).sum();
    double strays = strata.stream().mapToDouble(KeyPartitioningDetector::sureStrays).sum();
    double squares = 0;
    for (StratumSums stratum : strata) {
      double expected = strays * Math.max(stratum.events() / events, 1.0 / strata.size());
      double excess = Math.max(0, sureStrays(stratum) - expected);
      squares += excess * excess;
    }
    return squares / Math.max(1, strays);
  }

  private static double sureStrays(StratumSums stratum) {
    return Math.max(0, stratum.events() - stratum.eventsAtHome() - stratum.eventsBehindAStray());
  }

  boolean areKeysHashed() {
    return areKeysHashed;
  }

  /**
   * The share of the events that are strays, but for those of spread strata; 0 unless keys are
   * hashed.
   */
  double strayShare() {
    return strayShare;
  }

  /** How many strays come together, by their dispersion. It is under 1 if they come one by one. */
  double strayRun() {
    return strayRun;
  }

  /** The share of the events that are strays, whether or not keys and strata seem spread. */
  double shareOfAllStrays() {
    return shareOfAllStrays;
  }

  /** How many of those come together. */
  double runOfAllStrays() {
    return dispersion(strata);
  }

  /** Of the strata that have several events, the share that are shown to have no home. */
  double homelessShare() {
    return homelessShare;
  }

  /** Of those strata, the share that have more than a few strays, with a home or without. */
  double strayingShare() {
    return strayingShare;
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
