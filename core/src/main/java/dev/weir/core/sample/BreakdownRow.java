package dev.weir.core.sample;

import dev.weir.core.estimate.HorvitzThompsonEstimator;
import dev.weir.core.wire.WireReader;
import dev.weir.core.wire.WireWriter;

/** A decoded event, or the sum of several with one label, cut down to what a breakdown reads. */
final class BreakdownRow {

  BreakdownLabel label;

  /** The rank of its first event, at the {@link SamplingStage#MERGE} stage. */
  double rank;

  /** What its events add to the term; above 0. */
  double value;

  /** Its value divided by the keep probabilities of the intake and decode stages. */
  double weight;

  double variance;

  /** Identifies its sampled range, if it came from one. */
  long block;

  double blockKeep = 1;

  double priority() {
    return weight / rank;
  }

  void add(BreakdownRow other) {
    value += other.value;
    weight += other.weight;
    variance += other.variance;
  }

  /**
   * Adds the row to an estimator, weighted by its keep probability under its reservoir's final
   * threshold.
   */
  void addTo(HorvitzThompsonEstimator estimator, double threshold) {
    double worth = value / SamplingStage.keep(value, weight, threshold);
    double survival = weight / worth;
    double withinBlock = worth * worth * (1 - survival) + variance / survival;
    estimator.add(value, worth, withinBlock, block, blockKeep);
  }

  BreakdownRow copy() {
    BreakdownRow copy = new BreakdownRow();
    copy.label = label.copy();
    copy.rank = rank;
    copy.block = block;
    copy.blockKeep = blockKeep;
    copy.add(this);
    return copy;
  }

  void write(WireWriter out) {
    label.write(out);
    out.real(rank).whole(value).flag(variance > 0).flag(blockKeep < 1);
    if (variance > 0 || blockKeep < 1) {
      out.real(weight).real(variance);
    }
    if (blockKeep < 1) {
      out.word(block).real(blockKeep);
    }
  }

  void read(WireReader in) {
    label = BreakdownLabel.read(in);
    rank = in.real();
    value = in.whole();
    boolean sampled = in.flag();
    boolean thinned = in.flag();
    weight = sampled || thinned ? in.real() : value;
    variance = sampled || thinned ? in.real() : 0;
    block = thinned ? in.word() : 0;
    blockKeep = thinned ? in.real() : 1;
  }
}
