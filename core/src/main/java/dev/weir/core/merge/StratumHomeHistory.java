package dev.weir.core.merge;

import static dev.weir.core.merge.KeyPartitioningDetector.NONE;

/**
 * Where one stratum lived in the last windows. One window cannot show a run of strays that rivals
 * its stratum's own events, since the run looks like the home, or the stratum looks spread. So such
 * a run is known by the windows on each side of it, in which the stratum was in one and the same
 * partition. A stratum that moves for good, or is spread for a whole burst, shows none.
 *
 * <p>It is not saved. What it shows is, in the {@link RareEventHistory}.
 */
final class StratumHomeHistory {

  /** Fewer events do not show where a stratum lives. */
  static final int SEVERAL_EVENTS = 3;

  private static final double SHARE_AT_HOME = 0.9;

  /** It is well under half, since a run unsettles its stratum for two or three windows. */
  private static final double SHARE_OF_STRATA_AT_HOME = 1 / 3.0;

  /** A run counts if it is this share of its stratum's events. One window shows a smaller one. */
  private static final double SHARE_IN_A_RUN = 0.25;

  private int home = NONE;

  // Of the last window, if a run came in it.
  private float run;
  private float shareOfWindow;

  int home() {
    return home;
  }

  /** Takes a published window. */
  static void learn(WindowSums sums) {
    for (StratumSums stratum : sums.strata()) {
      if (stratum.events() >= SEVERAL_EVENTS) {
        stratum.member().homeHistory().learn(stratum, sums.coverage());
      }
    }
  }

  private void learn(StratumSums stratum, OffsetCoverage coverage) {
    double away = stratum.eventsAwayFrom(home);
    boolean isRun = away >= Math.max(StrayRuns.LONG, SHARE_IN_A_RUN * stratum.events());
    // The input may have been replaced by one with fewer partitions.
    if (isRun && run == 0 && home < coverage.partitions()) {
      double strays = away * coverage.oneReadStandsForOutside(home);
      run = (float) away;
      shareOfWindow = (float) (Math.min(strays, stratum.estimatedEvents()) / coverage.covered());
    } else {
      home = homeOf(stratum);
      run = shareOfWindow = 0;
    }
  }

  private static int homeOf(StratumSums stratum) {
    return stratum.eventsAtHome() >= SHARE_AT_HOME * stratum.events() ? stratum.home() : NONE;
  }

  /** The runs of the window before, among the strata that this one shows to be back at home. */
  static StrayRuns runsBefore(WindowSums sums) {
    double events = 0;
    double squares = 0;
    double share = 0;
    for (StratumSums stratum : sums.strata()) {
      StratumHomeHistory past = stratum.member().homeHistory();
      if (past.run > 0 && isAtHome(stratum)) {
        events += past.run;
        squares += (double) past.run * past.run;
        share += past.shareOfWindow;
      }
    }
    return events > 0 && share < KeyPartitioningDetector.MOST_STRAYS && areManyAtHome(sums)
        ? new StrayRuns(share, squares / events)
        : StrayRuns.NONE;
  }

  /** Whether more strata are where they were before than spread keys would leave there. */
  static boolean areManyAtHome(WindowSums sums) {
    long shown = sums.strata().stream().filter(each -> each.events() >= SEVERAL_EVENTS).count();
    return sums.strata().stream().filter(StratumHomeHistory::isAtHome).count()
        > SHARE_OF_STRATA_AT_HOME * shown;
  }

  private static boolean isAtHome(StratumSums stratum) {
    int home = stratum.member().homeHistory().home;
    return stratum.events() >= SEVERAL_EVENTS && home != NONE && home == homeOf(stratum);
  }
}
