package dev.weir.core.merge;

import dev.weir.core.estimate.BlockVarianceEstimator;
import dev.weir.core.estimate.ConfidenceConstants;
import dev.weir.core.estimate.SkippedBlockEstimateCodec;
import dev.weir.core.estimate.SkippedSumEstimate;
import dev.weir.core.job.CompiledJob;
import dev.weir.core.job.Measure;
import dev.weir.core.wire.WireReader;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;

/**
 * Extrapolates one query's groups to the offsets that a window skipped, from that window alone.
 *
 * <p>It also decides where a group could be without having been seen. If keys are spread, that is
 * everywhere. If they are hashed, so that nearly all events are in their stratum's home partition,
 * it is only in those partitions; unless the group has fewer strata than others do, since a stratum
 * that was never seen could be anywhere.
 */
final class SkippedRangeExtrapolator {

  /** With more of the events outside their stratum's home partition, keys count as spread. */
  private static final double MOST_STRAYS = 0.01;

  /** Even if none was seen, this share of a group's events may be in other partitions. */
  private static final double UNSEEN_STRAYS = 0.001;

  /** A spread group may be this much more common in the skipped offsets than in all. */
  private static final double UNEVENNESS = 2;

  /** Unequal event values can raise the dispersion this far even if events do not come in runs. */
  private static final double DISPERSION_OF_PRICES = 4;

  /**
   * A few groups with large values may raise the typical event to at most this many times the
   * median group's.
   */
  private static final double MOST_OVER_MEDIAN = 4;

  /** The dispersion of other groups is used only if there are at least this many of them. */
  private static final int ENOUGH_GROUPS = 20;

  private final CompiledJob.Output output;
  private final ConfidenceConstants confidence;
  private final WindowSums sums;
  private final KeyPartitioningDetector partitioning;
  private final SampledBlockLayout samples;
  private final BitSet thinReaders = new BitSet();
  private final double windowExposure;
  private final double skippedShare;
  private final int[] termOf;

  /** Source 0 often only says whether a group exists, and then needs no extrapolation. */
  private final int firstMeasured;

  // By source, over all groups.
  private final double[] typicalEvent;
  private final double[] strayShare;
  private final int[] mostStrata;

  // Scratch space for the current group.
  private final SkippedBlockEstimateCodec[] worths;
  private final double[][] slots;
  private final BitSet[] seenIn;
  private final double[] ratios;

  /**
   * By source, the amount that was read: in each partition's series, and in the strata that have no
   * home partition.
   */
  private final double[][] worthAtHome;

  private final double[] worthSpread;
  private final int[] sourcesFed;

  SkippedRangeExtrapolator(CompiledJob compiled, CompiledJob.Output output, WindowSums sums) {
    this.output = output;
    confidence = ConfidenceConstants.stated(output.query().confidence());
    this.sums = sums;
    partitioning = sums.homes();
    samples = sums.samples();
    for (int n = 0; n < samples.size(); n++) {
      thinReaders.set(
          n, samples.partitionOf(n) == SampledBlockLayout.NONE && samples.get(n).isThin());
    }
    windowExposure = samples.exposure();
    skippedShare = sums.unopened().events() / (double) sums.counts().events();
    termOf = output.sources().stream().mapToInt(CompiledJob.Source::term).toArray();
    typicalEvent = new double[termOf.length];
    strayShare = new double[termOf.length];
    mostStrata = new int[termOf.length];
    worths = new SkippedBlockEstimateCodec[compiled.terms().size()];
    Arrays.setAll(worths, term -> new SkippedBlockEstimateCodec());
    slots = new double[termOf.length][samples.slots()];
    seenIn = new BitSet[termOf.length];
    Arrays.setAll(seenIn, source -> new BitSet());
    ratios = new double[termOf.length];
    worthAtHome = new double[termOf.length][samples.size()];
    worthSpread = new double[termOf.length];
    sourcesFed = new int[termOf.length];
    firstMeasured = Arrays.stream(output.measuredSources()).min().orElseThrow();
  }

  void extrapolate(List<GroupSums> groups) {
    for (int source = 0; source < termOf.length; source++) {
      double value = 0;
      double events = 0;
      for (GroupSums group : groups) {
        value += group.estimator(source).scannedEstimate();
        events += group.events(source);
        mostStrata[source] = Math.max(mostStrata[source], group.strataIn(source));
      }
      typicalEvent[source] =
          Math.min(value / Math.max(1, events), MOST_OVER_MEDIAN * medianEvent(groups, source));
      strayShare[source] = strayShare(groups, source);
    }
    groups.forEach(this::extrapolate);
    for (int source = 0; source < termOf.length; source++) {
      double run = runLength(groups, source);
      double dispersion = commonDispersion(groups, source);
      for (GroupSums group : groups) {
        group.extrapolation(source).borrow(dispersion);
        allowForTheUnseen(group, source, run);
      }
    }
  }

  /** The mean event of the median group, among those that are worth anything. */
  private static double medianEvent(List<GroupSums> groups, int source) {
    double[] means = new double[groups.size() + 1];
    int found = 0;
    for (GroupSums group : groups) {
      double worth = group.estimator(source).scannedEstimate();
      if (worth > 0) {
        means[found++] = worth / Math.max(1, group.events(source));
      }
    }
    Arrays.sort(means, 0, found);
    return means[found / 2];
  }

  /**
   * The upper quartile of the groups' dispersions, which is a little over the true one even if each
   * rests on a single block. It is 0 if too few groups were seen.
   */
  private static double commonDispersion(List<GroupSums> groups, int source) {
    double[] dispersions =
        groups.stream()
            .map(group -> group.extrapolation(source))
            .filter(sum -> sum.amount() > 0)
            .mapToDouble(SkippedSumEstimate::dispersion)
            .sorted()
            .toArray();
    return dispersions.length < ENOUGH_GROUPS ? 0 : dispersions[3 * dispersions.length / 4];
  }

  /**
   * A cautious guess at how many events come together, from the median group. Groups that rest on
   * thin series are left out, since their variance is not in proportion to their amount.
   */
  static double runLength(List<GroupSums> groups, int source) {
    double[] dispersions =
        groups.stream()
            .map(group -> group.extrapolation(source))
            .filter(sum -> sum.amount() > 0 && 2 * sum.thinAmount() < sum.amount())
            .mapToDouble(SkippedSumEstimate::dispersion)
            .sorted()
            .toArray();
    return dispersions.length == 0
        ? 1
        : Math.max(1, dispersions[dispersions.length / 2] / DISPERSION_OF_PRICES);
  }

  /**
   * The share of a source's events that were outside their stratum's home partition: 0 if keys are
   * hashed. Strata with a single event are ignored. If there are no others, keys count as spread.
   */
  private double strayShare(List<GroupSums> groups, int source) {
    double events = 0;
    double strays = 0;
    for (GroupSums group : groups) {
      for (StratumSums stratum : group.strata()) {
        if (stratum.events() > 1 && group.addsTo(stratum, source)) {
          events += stratum.estimatedEvents();
          strays += partitioning.strays(stratum);
        }
      }
    }
    return events == 0 ? 1 : strays / events;
  }

  private void extrapolate(GroupSums group) {
    Arrays.setAll(ratios, source -> group.estimator(source).ratio());
    group.strata().forEach(stratum -> fillSlots(group, stratum));
    SkippedSumEstimate[] extrapolations = new SkippedSumEstimate[termOf.length];
    for (int source = 0; source < termOf.length; source++) {
      SkippedSumEstimate sum = new SkippedSumEstimate();
      for (int p = seenIn[source].nextSetBit(0); p >= 0; p = seenIn[source].nextSetBit(p + 1)) {
        int partition = samples.partitionOf(p);
        boolean spread = partition == SampledBlockLayout.NONE;
        double worth = spread ? worthSpread[source] : worthAtHome[source][p];
        double read = (double) (spread ? sums.coverage().read() : sums.coverage().read(partition));
        samples
            .get(p)
            .extrapolate(slots[source], worth / read, read, group.estimator(source).largest(), sum);
      }
      double value = group.estimator(source).scannedEstimate();
      sum.describeEvents(value, group.events(source), typicalEvent[source]);
      extrapolations[source] = sum;
    }
    double[] covariances =
        output.query().measures().stream().mapToDouble(this::covariance).toArray();
    group.extrapolated(extrapolations, covariances);
    for (int source = 0; source < termOf.length; source++) {
      for (int p = seenIn[source].nextSetBit(0); p >= 0; p = seenIn[source].nextSetBit(p + 1)) {
        Arrays.fill(slots[source], samples.get(p).firstSlot(), samples.get(p).endSlot(), 0);
        worthAtHome[source][p] = 0;
      }
      worthSpread[source] = 0;
      seenIn[source].clear();
    }
  }

  private void fillSlots(GroupSums group, StratumSums stratum) {
    int home = partitioning.of(stratum);
    int fed = 0;
    for (int source = firstMeasured; source < termOf.length; source++) {
      if (group.addsTo(stratum, source)) {
        sourcesFed[fed++] = source;
        expect(source, home, stratum.estimator(termOf[source]).scannedEstimate());
      }
    }
    for (int cell = 0; fed > 0 && cell < stratum.cellsWithBlocks(); cell++) {
      addBlocks(stratum, cell, home, fed);
    }
  }

  /**
   * Notes the amount expected in a thin series, whose variance rests on that even if it saw nothing
   * of the group.
   */
  private void expect(int source, int home, double worth) {
    if (home == KeyPartitioningDetector.NONE) {
      worthSpread[source] += worth;
      seenIn[source].or(thinReaders);
    } else if (samples.seriesOf(home) != SampledBlockLayout.NONE) {
      worthAtHome[source][samples.seriesOf(home)] += worth;
      seenIn[source].set(samples.seriesOf(home));
    }
  }

  /** Adds the worth of each of a cell's blocks to its slot. Strays go to their reader's series. */
  private void addBlocks(StratumSums stratum, int cell, int home, int fed) {
    int place = stratum.placeOf(cell);
    int[] ofReader = samples.readerSlots(place);
    int[] atHome =
        home == KeyPartitioningDetector.NONE ? null : samples.partitionSlots(place, home);
    int readerSlot = SampledBlockLayout.NONE;
    WireReader in = sums.partials().get(place).sums();
    in.skip(stratum.startOf(cell));
    for (int end = in.remaining() - stratum.lengthOf(cell); in.remaining() > end; ) {
      int block = in.integer();
      int slot = atHome == null ? SampledBlockLayout.NONE : atHome[block];
      if (slot == SampledBlockLayout.NONE) {
        slot = readerSlot = ofReader[block];
      }
      for (SkippedBlockEstimateCodec worth : worths) {
        worth.read(in);
      }
      for (int i = 0; i < fed; i++) {
        int source = sourcesFed[i];
        slots[source][slot] += worths[termOf[source]].at(ratios[source]);
      }
    }
    for (int i = 0; readerSlot != SampledBlockLayout.NONE && i < fed; i++) {
      seenIn[sourcesFed[i]].set(samples.ownerOf(readerSlot));
    }
  }

  /**
   * The covariance of a ratio's two sums. That of a thin sample is uncertain, so it is used only if
   * it widens the bound.
   */
  private double covariance(Measure measure) {
    if (measure.denominator().isEmpty()) {
      return 0;
    }
    int top = output.sourceOf().get(measure.numerator());
    int bottom = output.sourceOf().get(measure.denominator().get());
    double sum = 0;
    for (int p = seenIn[top].nextSetBit(0); p >= 0; p = seenIn[top].nextSetBit(p + 1)) {
      BlockVarianceEstimator sample = samples.get(p);
      double its = sample.covariance(slots[top], slots[bottom]);
      sum += sample.isThin() ? Math.min(0, its) : its;
    }
    return sum;
  }

  private void allowForTheUnseen(GroupSums group, int source, double run) {
    SkippedSumEstimate sum = group.extrapolation(source);
    double events = 0;
    double strays = 0;
    double home = 0;
    for (StratumSums stratum : group.strata()) {
      if (group.addsTo(stratum, source)) {
        events += stratum.estimatedEvents();
        strays += partitioning.strays(stratum);
        int series = samples.seriesOf(stratum.home());
        home =
            Math.max(home, series == SampledBlockLayout.NONE ? 0 : samples.get(series).exposure());
      }
    }
    if (strayShare[source] > MOST_STRAYS || strays > MOST_STRAYS * events) {
      // Where little was skipped, the group's rate elsewhere limits what single events can add.
      double unseen = confidence.phantoms() / (1 - skippedShare);
      double limit = poissonLimit(UNEVENNESS * skippedShare * (events / run + unseen));
      sum.allowForBlocks(windowExposure);
      sum.allowForUpTo(
          run * Math.min(confidence.phantoms() * windowExposure, Math.max(1, limit)), confidence);
    } else if (group.strataIn(source) < Math.max(1, mostStrata[source])) {
      sum.allowForRuns(run, Math.max(home, windowExposure));
    } else {
      double limit = poissonLimit(strayShare[source] * skippedShare * events);
      sum.allowForRuns(1, home);
      // A group that is expected from earlier windows has no events here. Without this allowance it
      // would get the worst case.
      sum.allowForUpTo(Math.max(UNSEEN_STRAYS * Math.max(1, events), limit), confidence);
    }
  }

  /** A count that a Poisson variable exceeds no more often than an arm may miss. */
  private double poissonLimit(double mean) {
    boolean rare = mean < StrictMath.exp(-confidence.phantoms()) / 2;
    return rare ? 0 : mean + confidence.z() * Math.sqrt(mean) + 2;
  }
}
