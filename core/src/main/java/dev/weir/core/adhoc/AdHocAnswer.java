package dev.weir.core.adhoc;

import dev.weir.core.compose.AdHocQuery;
import java.util.List;
import java.util.SortedMap;

/**
 * What the first rounds of a plan say. It is exact only if they are all of them.
 *
 * @param events how many were read in the range, with those that were invalid or late
 * @param late those that pass the query's WHERE, but came too late or early or with no time
 */
public record AdHocAnswer(
    SortedMap<AdHocQuery.Period, List<AdHocQuery.Row>> rows,
    long rounds,
    long ofRounds,
    long events,
    long invalid,
    long late) {

  public boolean isExact() {
    return rounds == ofRounds;
  }

  public double shareRead() {
    return isExact() ? 1 : (double) rounds / (double) ofRounds;
  }
}
