package dev.weir.core.merge;

import dev.weir.core.estimate.BlockVarianceEstimator;
import dev.weir.core.estimate.ConfidenceConstants;
import dev.weir.core.estimate.FewSkippedEvents;
import dev.weir.core.estimate.PooledDesignEffect;
import dev.weir.core.estimate.Replicates;
import dev.weir.core.estimate.SkippedBlockEstimateCodec;
import dev.weir.core.estimate.SkippedSumEstimate;
import dev.weir.core.job.CompiledJob;
import dev.weir.core.job.Measure;
import dev.weir.core.job.Sources;
import dev.weir.core.wire.WireReader;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.stream.IntStream;

/**
 * Extrapolates one query's groups to the offsets that a window skipped, from that window alone.
 *
 * <p>It also decides where a group could be without having been seen. If keys are spread, that is
 * everywhere. If they are hashed, so that nearly all events are in their stratum's home partition,
 * it is only in those partitions; unless the group has fewer strata than others do, since a stratum
 * that was never seen could be anywhere.
 *
 * <p>Thousands of groups do not fit in the CPU's cache, so the time goes by the passes over them.
 * There are three, each for all sources, since each needs what the one before found in all groups.
 */
final class SkippedRangeExtrapolator {

  /** With more of the events outside their stratum's home partition, keys count as spread. */
  private static final double MOST_STRAYS = 0.01;

  /** Even if none was seen, this share of a group's events may be in other partitions. */
  static final double UNSEEN_STRAYS = 0.001;

  private static final int CELLS_LOADED_AHEAD = 16;

  /**
   * How one source's events come together.
   *
   * @param runLength see {@link CrossGroupStatistics#runLength}
   * @param lump see {@link LoneGroupLumps#largest}
   * @param lumpToRemember see {@link LoneGroupLumps#toRemember}
   */
  record Clustering(double runLength, double lump, double lumpToRemember) {}

  private final ConfidenceConstants confidence;
  private final WindowSums sums;
  private final KeyPartitioningDetector partitioning;
  private final SampledBlockLayout samples;
  private final BitSet thinReaders = new BitSet();
  private final double windowExposure;
  private final int mostItems;

  // By source, of the input that can add to it.
  private final double[] skippedShares;
  private final long[] offsetsRead;

  private final int[] termOf;

  /** Source 0 often only counts a group's events, and then needs no extrapolation. */
  private final int firstMeasured;

  // By measure, the sources of its numerator and of its denominator, which is negative if it has
  // none.
  private final int[] tops;
  private final int[] bottoms;

  /** The measures that are averages. */
  private final int[] averages;

  // By source, over all groups.
  private final CrossGroupStatistics[] statistics;
  private final double[] typicalEvent;
  private final double[] commonDispersion;
  private final PooledDesignEffect[] designEffect;
  private final FewSkippedEvents[] few;
  private final double[] runLength;
  private final double[] eventOfValue;
  private final LoneGroupLumps[] lumps;

  // Scratch space for the current group.
  private final SkippedBlockEstimateCodec[] worths;
  private final double[][] slots;
  private final BitSet[] seenIn;
  private final double[] ratios;
  private final BatchFinder batchFinder;
  private final double[] replicates = new double[Replicates.COUNT];

  /**
   * By source, the amount that was read: in each partition's series, and in the strata that have no
   * home partition.
   */
  private final double[][] worthAtHome;

  private final double[] worthSpread;
  private final int[] sourcesFed;
  private final WireReader[] cells = new WireReader[CELLS_LOADED_AHEAD];
  private CellBlocks cellBlocks;

  /** Written only so that the compiler cannot drop the loads that bring cells into the cache. */
  @SuppressWarnings("unused")
  private int touched;

  SkippedRangeExtrapolator(CompiledJob compiled, CompiledJob.Output output, WindowSums sums) {
    confidence = ConfidenceConstants.stated(output.query().confidence());
    this.sums = sums;
    partitioning = sums.homes();
    samples = sums.samples();
    for (int n = 0; n < samples.size(); n++) {
      thinReaders.set(
          n, samples.partitionOf(n) == SampledBlockLayout.NONE && samples.get(n).isThin());
    }
    windowExposure = samples.exposure();
    mostItems = compiled.job().mostItems();
    skippedShares = new double[output.sources().size()];
    offsetsRead = new long[skippedShares.length];
    for (int source = 0; source < skippedShares.length; source++) {
      // The sources that were read in full must not dilute those that were not.
      long fedBy = output.sources().get(source).fedBy();
      long skipping =
          compiled
              .job()
              .sources()
              .where(s -> Sources.has(fedBy, s) && sums.input(1L << s).skipsAny());
      InputCounts input = sums.input(skipping);
      skippedShares[source] =
          input.skipped().events() / (double) Math.max(1, input.events() - sums.gaps(skipping));
      offsetsRead[source] = Math.max(1, input.read());
    }
    termOf = output.sources().stream().mapToInt(CompiledJob.Source::term).toArray();
    List<Measure> measures = output.query().measures();
    tops = measures.stream().mapToInt(m -> output.sourceOf().get(m.numerator())).toArray();
    bottoms =
        measures.stream()
            .mapToInt(m -> m.denominator().map(output.sourceOf()::get).orElse(-1))
            .toArray();
    averages =
        IntStream.range(0, tops.length)
            .filter(m -> CompiledJob.isAverage(measures.get(m)))
            .toArray();
    statistics = new CrossGroupStatistics[termOf.length];
    Arrays.setAll(statistics, source -> new CrossGroupStatistics(source, partitioning));
    typicalEvent = new double[termOf.length];
    commonDispersion = new double[termOf.length];
    designEffect = new PooledDesignEffect[termOf.length];
    few = new FewSkippedEvents[termOf.length];
    Arrays.setAll(few, source -> new FewSkippedEvents());
    runLength = new double[termOf.length];
    eventOfValue = new double[termOf.length];
    lumps = new LoneGroupLumps[termOf.length];
    Arrays.setAll(lumps, source -> new LoneGroupLumps(samples));
    worths = new SkippedBlockEstimateCodec[compiled.terms().size()];
    Arrays.setAll(worths, term -> new SkippedBlockEstimateCodec());
    slots = new double[termOf.length][samples.slots()];
    seenIn = new BitSet[termOf.length];
    Arrays.setAll(seenIn, source -> new BitSet());
    batchFinder = new BatchFinder(samples, slots, seenIn);
    ratios = new double[termOf.length];
    worthAtHome = new double[termOf.length][samples.size()];
    worthSpread = new double[termOf.length];
    sourcesFed = new int[termOf.length];
    firstMeasured = Arrays.stream(output.measuredSources()).min().orElseThrow();
  }

  /** Gives each group its extrapolations, and returns what they show of each source. */
  List<Clustering> extrapolate(List<GroupSums> groups) {
    cellBlocks = new CellBlocks(sums.partials(), groups);
    groups.forEach(this::addToStatistics);
    Arrays.setAll(typicalEvent, source -> statistics[source].typicalEvent());
    groups.forEach(this::extrapolate);
    Arrays.setAll(commonDispersion, source -> statistics[source].commonDispersion());
    Arrays.setAll(designEffect, source -> statistics[source].designEffect());
    Arrays.setAll(runLength, source -> statistics[source].runLength());
    Arrays.setAll(eventOfValue, source -> statistics[source].eventOfValue());
    groups.forEach(this::widen);
    return IntStream.range(0, termOf.length)
        .mapToObj(
            source ->
                new Clustering(
                    runLength[source], lumps[source].largest(), lumps[source].toRemember()))
        .toList();
  }

  private void addToStatistics(GroupSums group) {
    for (CrossGroupStatistics ofSource : statistics) {
      ofSource.addRead(group);
    }
  }

  private void widen(GroupSums group) {
    for (int source = 0; source < termOf.length; source++) {
      group.extrapolation(source).borrow(commonDispersion[source]);
      group.extrapolation(source).pool(designEffect[source]);
      allowForTheUnseen(group, source, runLength[source]);
    }
  }

  private void extrapolate(GroupSums group) {
    for (int source = 0; source < termOf.length; source++) {
      ratios[source] = group.estimator(source).ratio();
    }
    for (int i = 0; i < group.strata().size(); i++) {
      fillSlots(group, group.strata().get(i));
    }
    List<PeerSwings.Batch> batches = batches(group);
    if (firstMeasured > 0) {
      clear(0);
    }
    SkippedSumEstimate[] extrapolations = new SkippedSumEstimate[termOf.length];
    for (int source = 0; source < termOf.length; source++) {
      SkippedSumEstimate sum = new SkippedSumEstimate();
      for (int p = seenIn[source].nextSetBit(0); p >= 0; p = seenIn[source].nextSetBit(p + 1)) {
        int partition = samples.partitionOf(p);
        boolean spread = partition == SampledBlockLayout.NONE;
        double worth = spread ? worthSpread[source] : worthAtHome[source][p];
        double read = (double) (spread ? offsetsRead[source] : sums.coverage().read(partition));
        samples
            .get(p)
            .extrapolate(slots[source], worth / read, read, group.estimator(source).largest(), sum);
        samples.get(p).replicate(slots[source], replicates);
      }
      if (sum.isLone()) {
        lumps[source].add(sum, group.events(source), slots[source], seenIn[source]);
      }
      sum.setReplicates(replicates);
      Arrays.fill(replicates, 0);
      double value = group.estimator(source).scannedEstimate();
      sum.describeEvents(value, group.events(source), typicalEvent[source]);
      statistics[source].addSkipped(sum);
      sum.addTo(few[source], group.events(source), skippedShares[source]);
      extrapolations[source] = sum;
    }
    double[] covariances = new double[tops.length];
    for (int measure = 0; measure < covariances.length; measure++) {
      covariances[measure] = bottoms[measure] < 0 ? 0 : covariance(tops[measure], bottoms[measure]);
    }
    group.extrapolated(extrapolations, covariances, averages(group), batches);
    for (int source = 0; source < termOf.length; source++) {
      clear(source);
    }
  }

  private void clear(int source) {
    for (int p = seenIn[source].nextSetBit(0); p >= 0; p = seenIn[source].nextSetBit(p + 1)) {
      Arrays.fill(slots[source], samples.get(p).firstSlot(), samples.get(p).endSlot(), 0);
      worthAtHome[source][p] = 0;
    }
    worthSpread[source] = 0;
    seenIn[source].clear();
  }

  /** The slots must not yet hold residuals. */
  private List<PeerSwings.Batch> batches(GroupSums group) {
    for (int source = Math.max(1, firstMeasured); source < termOf.length; source++) {
      batchFinder.search(group, source, source, 0);
    }
    for (int measure : averages) {
      batchFinder.search(group, GroupHistory.ofAverage(measure), tops[measure], bottoms[measure]);
    }
    return batchFinder.takeFound();
  }

  private List<AverageOfBlocks> averages(GroupSums group) {
    return averages.length == 0
        ? List.of()
        : Arrays.stream(averages)
            .filter(measure -> group.estimator(bottoms[measure]).scannedEstimate() > 0)
            .mapToObj(measure -> average(group, measure, tops[measure], bottoms[measure]))
            .toList();
  }

  private AverageOfBlocks average(GroupSums group, int measure, int top, int bottom) {
    double mean =
        group.estimator(top).scannedEstimate() / group.estimator(bottom).scannedEstimate();
    double lowest = 0;
    double highest = 0;
    for (int p = seenIn[bottom].nextSetBit(0); p >= 0; p = seenIn[bottom].nextSetBit(p + 1)) {
      BlockVarianceEstimator blocks = samples.get(p);
      for (int slot = blocks.firstSlot(); slot < blocks.endSlot(); slot++) {
        double residual = blocks.shortening(slot) * (slots[top][slot] - mean * slots[bottom][slot]);
        lowest = Math.max(lowest, -residual);
        highest = Math.max(highest, residual);
      }
    }
    return new AverageOfBlocks(measure, top, bottom, lowest, highest);
  }

  private void fillSlots(GroupSums group, StratumSums stratum) {
    int home = partitioning.of(stratum);
    int fed = 0;
    for (int source = 0; source < termOf.length; source++) {
      if ((source == 0 || source >= firstMeasured) && group.addsTo(stratum, source)) {
        sourcesFed[fed++] = source;
        expect(source, home, stratum.estimator(termOf[source]).scannedEstimate());
      }
    }
    for (int first = 0; fed > 0 && first < stratum.cellsWithBlocks(); first += cells.length) {
      int count = openCells(stratum, first);
      for (int i = 0; i < count; i++) {
        addBlocks(cells[i], stratum.placeOf(first + i), home, fed);
      }
    }
  }

  /** Each cell is in another partial. In a loop this short, their cache misses overlap. */
  private int openCells(StratumSums stratum, int first) {
    int count = Math.min(cells.length, stratum.cellsWithBlocks() - first);
    for (int i = 0; i < count; i++) {
      cells[i] = cellBlocks.open(stratum, first + i);
    }
    int sum = 0;
    for (int i = 0; i < count; i++) {
      sum += cells[i].peek();
    }
    touched = sum;
    return count;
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
  private void addBlocks(WireReader in, int place, int home, int fed) {
    int[] ofReader = samples.readerSlots(place);
    int[] atHome =
        home == KeyPartitioningDetector.NONE ? null : samples.partitionSlots(place, home);
    int readerSlot = SampledBlockLayout.NONE;
    int length = in.count();
    for (int end = in.remaining() - length; in.remaining() > end; ) {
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
  private double covariance(int top, int bottom) {
    double sum = 0;
    for (int p = seenIn[top].nextSetBit(0); p >= 0; p = seenIn[top].nextSetBit(p + 1)) {
      BlockVarianceEstimator sample = samples.get(p);
      double its = sample.covariance(slots[top], slots[bottom]);
      sum += sample.isThin() ? Math.min(0, its) : its;
    }
    return sum;
  }

  private void allowForTheUnseen(GroupSums group, int source, double run) {
    double skippedShare = skippedShares[source];
    SkippedSumEstimate sum = group.extrapolation(source);
    double events = 0;
    double strays = partitioning.strays(group, source);
    double home = 0;
    double skippedAtHome = 0;
    boolean keepsToItsHome = false;
    for (int i = 0; i < group.strata().size(); i++) {
      StratumSums stratum = group.strata().get(i);
      if (group.addsTo(stratum, source)) {
        events += stratum.estimatedEvents();
        keepsToItsHome |= partitioning.keepsToItsHome(stratum);
        int series = samples.seriesOf(stratum.home());
        if (series != SampledBlockLayout.NONE) {
          double covered = (double) sums.coverage().covered(stratum.home());
          home = Math.max(home, samples.exposureOf(series));
          skippedAtHome = Math.max(skippedAtHome, samples.skippedIn(series) / covered);
        }
      }
    }
    double strayShare = statistics[source].strayShare();
    if (keepsToItsHome && samples.isFarAbove(home)) {
      // A few groups' flush does not make this one spread. A StrayAllowance has its risk.
      strayShare = Math.min(strayShare, MOST_STRAYS);
    }
    if (strayShare > MOST_STRAYS || strays > MOST_STRAYS * events) {
      sum.allowForBlocks(windowExposure);
      sum.allowForOrdinary(events, run, skippedShare, windowExposure, few[source], confidence);
    } else if (group.strataIn(source) < Math.max(1, statistics[source].mostStrata())) {
      sum.allowForOrdinary(
          events,
          run,
          Math.max(skippedAtHome, skippedShare),
          Math.max(home, windowExposure),
          few[source],
          confidence);
    } else {
      double limit = confidence.poissonLimit(strayShare * skippedShare * events);
      sum.allowForOrdinary(events, 1, skippedAtHome, home, few[source], confidence);
      // A group that is expected from earlier windows has no events here. Without this allowance it
      // would get the worst case.
      sum.allowForUpTo(Math.max(UNSEEN_STRAYS * Math.max(1, events), limit), confidence);
    }
    if (mostItems > 1) {
      // The phantoms are records, which may be full, and a group has its share of them.
      double share = group.events(source) / Math.max(1, statistics[source].events());
      double records =
          confidence.escaping(share * confidence.phantoms() * sum.exposure(), sum.exposure());
      sum.allowForUpTo(records * mostItems, confidence);
    }
    if (group.estimator(source).scannedEstimate() == 0) {
      // A mean that includes the zeros says nothing of what an event with a value is worth.
      sum.allowForRuns(eventOfValue[source] / sum.eventWorth(), sum.exposure());
    }
  }
}
