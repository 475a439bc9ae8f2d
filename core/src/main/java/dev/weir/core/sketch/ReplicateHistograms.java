package dev.weir.core.sketch;

import dev.weir.core.wire.WireReader;
import dev.weir.core.wire.WireWriter;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/**
 * Shows how much the values of sampled ranges go together, by the method of random groups. A hash
 * puts each range in one of 16 coarse histograms. If events are independent, these differ by chance
 * alone. If slow requests come in runs, they differ by more.
 *
 * <p>An event at odds a has the weight sqrt(a(a + 1)), so that squares of sums are variances.
 */
final class ReplicateHistograms {
  private static final int BITS = 4;
  private static final int REPLICATES = 1 << BITS;
  private static final int UNIT = 16;

  /** Buckets are joined in pairs until all histograms fit in this. The order cannot matter. */
  private static final int MOST_ENTRIES = 448;

  /** A run is an excess of this many standard deviations, and as many events, in one replicate. */
  private static final int BEYOND_CHANCE = 4;

  private SortedWeights weights = new SortedWeights();
  private int shift;
  private long squares;

  /** Each replicate's weight under one edge between buckets, and in all. */
  private static final class Cut {
    final double[] under;
    final double[] all;
    final int lastBucket;

    Cut(double[] under, double[] all, int lastBucket) {
      this.under = under;
      this.all = all;
      this.lastBucket = lastBucket;
    }

    double share() {
      return sum(under) / sum(all);
    }

    double squaredResiduals() {
      double share = share();
      double squares = 0;
      for (int r = 0; r < REPLICATES; r++) {
        squares += (under[r] - share * all[r]) * (under[r] - share * all[r]);
      }
      return squares;
    }
  }

  void add(int bucket, double odds, long range) {
    long weight = weightOf(odds);
    squares = Sketch.saturatedSum(squares, weight * weight);
    weights.add(key(bucket >> shift, (int) range), weight);
    shrink();
  }

  private static long weightOf(double odds) {
    return Math.max(1, Math.round(UNIT * Math.sqrt(odds * (odds + 1))));
  }

  /** From even odds to these. */
  void reweigh(double odds) {
    double factor = (double) weightOf(odds) / (double) weightOf(1);
    weights.reweigh(weightOf(1), weightOf(odds));
    squares = Math.round((double) squares * factor * factor);
  }

  void merge(ReplicateHistograms other) {
    int coarser = Math.max(shift, other.shift);
    weights = weightsAt(coarser);
    shift = coarser;
    weights.addAll(other.weightsAt(coarser));
    squares = Sketch.saturatedSum(squares, other.squares);
    shrink();
  }

  private void shrink() {
    for (; weights.size() > MOST_ENTRIES; shift++) {
      weights = weightsAt(shift + 1);
    }
  }

  private SortedWeights weightsAt(int coarser) {
    if (coarser == shift) {
      return weights;
    }
    SortedWeights joined = new SortedWeights();
    for (int i = 0; i < weights.size(); i++) {
      int key = weights.key(i);
      joined.add(key(key >> (BITS + coarser - shift), key), weights.weight(i));
    }
    return joined;
  }

  private static int key(int bucket, int replicate) {
    return (bucket << BITS) | (replicate & (REPLICATES - 1));
  }

  /** The variance of the estimated number of events, if they are independent. */
  double independentVariance() {
    return Sketch.events(squares) / (UNIT * UNIT);
  }

  /**
   * How many times as much the rank of a bucket varies as independent events would make it; at
   * least 1. It is raised as Student's t is, since it comes from a few replicates.
   */
  double designEffect(int bucket, double z) {
    List<Cut> cuts = cuts();
    int next = (int) cuts.stream().filter(cut -> cut.lastBucket < bucket >> shift).count();
    double seen = 0;
    double expected = 0;
    for (Cut cut : cuts.subList(Math.max(0, next - 2), Math.min(cuts.size(), next + 2))) {
      seen += cut.squaredResiduals();
      expected += independentVariance() * cut.share() * (1 - cut.share());
    }
    if (expected == 0) {
      return 1;
    }
    double[] all = cuts.get(0).all;
    double replicates = sum(all) * sum(all) / sum(Arrays.stream(all).map(w -> w * w).toArray());
    double freedom = Math.max(1, replicates - 1);
    double student = 1 + (z * z + 1) / (4 * freedom) + z * z * z * z / (10 * freedom * freedom);
    return Math.max(1, seen / expected * (1 + 1 / freedom) * student * student);
  }

  /** The most weight by which one replicate, at any edge, is off by more than chance. */
  double largestRun() {
    double largest = 0;
    double event = Sketch.events(squares) / (double) Math.max(1, weights.total()) / UNIT;
    for (Cut cut : cuts()) {
      double share = cut.share();
      for (int r = 0; r < REPLICATES; r++) {
        double excess = Math.abs(cut.under[r] - share * cut.all[r]);
        double chance = Math.sqrt(event * cut.all[r] * share * (1 - share)) + event;
        if (excess > BEYOND_CHANCE * chance) {
          largest = Math.max(largest, excess);
        }
      }
    }
    return largest;
  }

  private List<Cut> cuts() {
    List<Cut> cuts = new ArrayList<>();
    double[] running = new double[REPLICATES];
    for (int i = 0; i < weights.size(); i++) {
      int bucket = weights.key(i) >> BITS;
      running[weights.key(i) & (REPLICATES - 1)] += (double) weights.weight(i) / UNIT;
      if (i + 1 < weights.size() && weights.key(i + 1) >> BITS != bucket) {
        cuts.add(new Cut(running.clone(), running, bucket));
      }
    }
    return cuts;
  }

  private static double sum(double[] values) {
    double sum = 0;
    for (double value : values) {
      sum += value;
    }
    return sum;
  }

  long heapBytes() {
    return 32 + weights.heapBytes();
  }

  void write(WireWriter out) {
    weights.write(out.number(shift).number(squares), 1);
  }

  static ReplicateHistograms read(WireReader in) {
    ReplicateHistograms read = new ReplicateHistograms();
    read.shift = in.integer();
    read.squares = in.number();
    read.weights = SortedWeights.read(in, 1);
    return read;
  }
}
