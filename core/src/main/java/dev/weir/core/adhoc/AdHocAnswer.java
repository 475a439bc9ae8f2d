package dev.weir.core.adhoc;

import dev.weir.core.compose.AdHocQuery;
import dev.weir.core.recount.ExactTotals;
import dev.weir.core.recount.Shortfall;
import dev.weir.core.recount.ShortfallCause;
import java.util.List;
import java.util.SortedMap;

/**
 * What the first rounds of a plan say. It is exact only if they are all of them.
 *
 * @param read the sums and counts of those rounds
 */
public record AdHocAnswer(
    SortedMap<AdHocQuery.Period, List<AdHocQuery.Row>> rows,
    long rounds,
    long ofRounds,
    ExactTotals read) {
  /** How many were read in the range, with those that were invalid or late. */
  public long events() {
    return read.events();
  }

  public boolean isExact() {
    return rounds == ofRounds;
  }

  /** Takes in the late events among all later records, which may have been read only in part. */
  public void countLate(AdHocAnswer ofRest) {
    read.countLate(ofRest.read);
    if (!ofRest.isExact()) {
      read.note(
          new Shortfall(
              ShortfallCause.LATE_INPUT,
              Shortfall.UNKNOWN,
              "Only %d%% of the later records were searched for late events. Allow more time or rounds."
                  .formatted((int) (100 * ofRest.shareRead()))));
    }
  }

  public double shareRead() {
    return isExact() ? 1 : (double) rounds / (double) ofRounds;
  }
}
