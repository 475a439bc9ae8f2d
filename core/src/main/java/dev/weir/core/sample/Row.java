package dev.weir.core.sample;

import dev.weir.core.estimate.RowTally;
import dev.weir.core.wire.In;
import dev.weir.core.wire.Out;

/** A decoded event, or the sum of several with one label, cut down to what a breakdown reads. */
final class Row {

  Label label;

  /** Its first event's, at the {@link Stage#MERGE} stage. */
  double rank;

  /** What its events add to the term; above 0. */
  double value;

  /** What they stand for after intake and decode, and the variance that decoding gave that. */
  double weight;

  double variance;

  /** Names the block, if intake might have shed it. */
  long block;

  double blockKeep = 1;

  double priority() {
    return weight / rank;
  }

  void add(Row other) {
    value += other.value;
    weight += other.weight;
    variance += other.variance;
  }

  /** Counts it as a survivor of a sample that ended at a threshold. */
  void addTo(RowTally tally, double threshold) {
    double worth = value / Stage.keep(value, weight, threshold);
    double survival = weight / worth;
    double withinBlock = worth * worth * (1 - survival) + variance / survival;
    tally.add(value, worth, withinBlock, block, blockKeep);
  }

  Row copy() {
    Row copy = new Row();
    copy.label = label.copy();
    copy.rank = rank;
    copy.block = block;
    copy.blockKeep = blockKeep;
    copy.add(this);
    return copy;
  }

  void write(Out out) {
    label.write(out);
    out.real(rank).number((long) value).flag(variance > 0).flag(blockKeep < 1);
    if (variance > 0 || blockKeep < 1) {
      out.real(weight).real(variance);
    }
    if (blockKeep < 1) {
      out.word(block).real(blockKeep);
    }
  }

  void read(In in) {
    label = Label.read(in);
    rank = in.real();
    value = (double) in.number();
    boolean sampled = in.flag();
    boolean thinned = in.flag();
    weight = sampled || thinned ? in.real() : value;
    variance = sampled || thinned ? in.real() : 0;
    block = thinned ? in.word() : 0;
    blockKeep = thinned ? in.real() : 1;
  }
}
