package dev.weir.core.merge;

import dev.weir.core.estimate.RatioEstimator;
import dev.weir.core.estimate.SkippedSumEstimate;
import dev.weir.core.job.CompiledJob;
import dev.weir.core.job.GroupKey;
import java.util.ArrayList;
import java.util.List;

/**
 * The strata that share the values of a query's GROUP BY fields, as far as those are stratum
 * fields; a breakdown query divides them further.
 *
 * <p>Its loops go by index, because the quick compiler would allocate an iterator for each.
 */
final class GroupSums {

  private static final RatioEstimator NOTHING = new RatioEstimator();

  private final GroupKey key;
  private final int query;
  private final List<StratumSums> strata = new ArrayList<>(2);
  private RatioEstimator[] estimators;
  private int number;

  // Only if the window skipped some offsets.
  private SkippedSumEstimate[] extrapolations;
  private double[] covariances;
  private List<AverageOfBlocks> averages;
  private List<PeerSwings.Batch> batches;

  GroupSums(GroupKey key, int query) {
    this.key = key;
    this.query = query;
  }

  void add(StratumSums stratum) {
    strata.add(stratum);
  }

  /**
   * Adds up each source, once all the group's strata have been added. Returns whether the group may
   * have any event.
   */
  boolean total(List<CompiledJob.Source> sources) {
    estimators = new RatioEstimator[sources.size()];
    for (int source = 0; source < estimators.length; source++) {
      estimators[source] = total(source, sources.get(source).term());
    }
    return estimators[0].most() > 0;
  }

  /**
   * A source often has only one stratum, and then that stratum's estimator is used without a copy.
   */
  private RatioEstimator total(int source, int term) {
    RatioEstimator total = NOTHING;
    int added = 0;
    for (int i = 0; i < strata.size(); i++) {
      if (addsTo(strata.get(i), source)) {
        RatioEstimator next = strata.get(i).estimator(term);
        if (++added == 1) {
          total = next;
        } else {
          total = added == 2 ? total.copy() : total;
          total.add(next);
        }
      }
    }
    return total;
  }

  /** A value for each GROUP BY field, with null for those outside the stratum. */
  List<String> key() {
    return key;
  }

  List<StratumSums> strata() {
    return strata;
  }

  boolean addsTo(StratumSums stratum, int source) {
    return stratum.addsTo(query, source);
  }

  /** The total of one of the query's sources, which the caller must not change. */
  RatioEstimator estimator(int source) {
    return estimators[source];
  }

  int sources() {
    return estimators.length;
  }

  void numbered(int place) {
    number = place;
  }

  /** Its index among its query's groups in this window. */
  int number() {
    return number;
  }

  /** How many of its strata add to a source. */
  int strataIn(int source) {
    int count = 0;
    for (int i = 0; i < strata.size(); i++) {
      StratumSums stratum = strata.get(i);
      count += addsTo(stratum, source) ? 1 : 0;
    }
    return count;
  }

  /** The events that those strata have among the offsets that were read. */
  double events(int source) {
    double events = 0;
    for (int i = 0; i < strata.size(); i++) {
      StratumSums stratum = strata.get(i);
      events += addsTo(stratum, source) ? stratum.events() : 0;
    }
    return events;
  }

  /** Roughly the events that they have in skipped blocks. */
  double skippedEvents(int source) {
    double events = 0;
    for (int i = 0; i < strata.size(); i++) {
      StratumSums stratum = strata.get(i);
      events += addsTo(stratum, source) ? stratum.estimatedEvents() - stratum.events() : 0;
    }
    return Math.max(0, events);
  }

  /** Roughly all their events, read or skipped. */
  double allEvents(int source) {
    return events(source) + skippedEvents(source);
  }

  /** Takes an extrapolation for each source, and a covariance for each measure. */
  void extrapolated(
      SkippedSumEstimate[] bySource,
      double[] byMeasure,
      List<AverageOfBlocks> ofAverages,
      List<PeerSwings.Batch> met) {
    batches = met;
    averages = ofAverages;
    extrapolations = bySource;
    covariances = byMeasure;
  }

  List<AverageOfBlocks> averages() {
    return averages;
  }

  List<PeerSwings.Batch> batches() {
    return batches;
  }

  boolean isExtrapolated() {
    return extrapolations != null;
  }

  SkippedSumEstimate extrapolation(int source) {
    return extrapolations[source];
  }

  /** The covariance between the extrapolations of a ratio's two sums. */
  double covariance(int measure) {
    return covariances[measure];
  }

  /** The estimate for all offsets, read or skipped. */
  double estimate(int source) {
    double skipped = isExtrapolated() ? extrapolations[source].amount() : 0;
    return estimators[source].scannedEstimate() + skipped;
  }

  /** The factor from the offsets that were read to all offsets, read or skipped. */
  double scale(int source) {
    double scanned = estimators[source].scannedEstimate();
    return scanned > 0 ? estimate(source) / scanned : 1 + extrapolations[source].exposure();
  }
}
