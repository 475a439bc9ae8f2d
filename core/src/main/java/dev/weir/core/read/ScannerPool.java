package dev.weir.core.read;

import dev.weir.core.control.LatestSamplePlans;
import dev.weir.core.job.Sources;
import dev.weir.core.job.Stratum;
import dev.weir.core.sample.BatchScanner;
import dev.weir.core.sample.DecodeGate;
import dev.weir.core.sample.PartialSizeLimit;
import dev.weir.core.sample.PpsReservoir;
import dev.weir.core.sample.SampleAllocation;
import dev.weir.core.sample.SamplingStage;
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.Map;
import java.util.stream.IntStream;

/** Lends scanners to a reader's open windows, and counts what they all read. */
final class ScannerPool implements SampleAllocation {

  /**
   * Two windows are open at a close. Reusing a scanner saves building its table of strata again.
   */
  private static final int MOST_SPARE = 2;

  /** A reservoir decodes about this many times its capacity in a window. */
  private static final double DECODES_PER_CAPACITY = 4;

  /**
   * With no plan, a reservoir's capacity is guessed as if no other reader had any of its stratum.
   * It may be cut to this share of that guess.
   */
  private static final double LEAST_OF_A_GUESS = 0.1;

  final ThroughputEstimator throughput = new ThroughputEstimator();

  final SamplingWarmUp warmUp;
  final DecodeGate decodableNow;

  private final BatchScanner.Setup setup;
  private final boolean maySample;
  private final boolean decodesAllItReads;
  private final Map<Integer, ArrayDeque<BatchScanner>> spareBySource = new HashMap<>();

  SampleAllocation allocation;
  int room = 1 << 16;
  PartialSizeLimit sizeLimit = new PartialSizeLimit(Integer.MAX_VALUE);

  /** How many decodes a window has time for, and about how many strata share them. */
  double spareDecodes = Double.POSITIVE_INFINITY;

  int strata;

  /**
   * About the share of the input that is being read. Breakdown reservoirs shrink with it, since
   * more rows would not improve so thin a sample.
   */
  double keptShare = 1;

  /**
   * How many times as many partitions it reads as in the window that the plan was made from. With
   * spread keys, its reservoirs must then hold that much more of each stratum's sample.
   */
  double growth = 1;

  /** Whether the latest partial has reservoirs that may be far too large. */
  boolean sizedWithoutPlan;

  // Running totals of events.
  long read;
  long skipped;
  long decoded;
  long stragglers;

  ScannerPool(BatchScanner.Setup setup, DecodeGate decodableNow, boolean maySample) {
    this.decodableNow = decodableNow;
    this.setup = setup;
    decodesAllItReads = BatchScanner.hasTooManyBreakdownsToSample(setup.compiled());
    this.maySample = maySample;
    warmUp = new SamplingWarmUp(setup, maySample && !decodesAllItReads);
    allocation = new LatestSamplePlans(setup.compiled(), setup.shards());
  }

  boolean gainsByShedding() {
    return !decodesAllItReads
        && setup.decoder().gainsByShedding()
        && !IntStream.range(0, setup.compiled().job().sources().count())
            .allMatch(this::feedsASketch);
  }

  boolean gainsByShedding(int source) {
    return !decodesAllItReads && setup.decoder().gainsByShedding(source) && !feedsASketch(source);
  }

  private boolean feedsASketch(int source) {
    return Sources.has(setup.compiled().sketchedSources(), source);
  }

  /** Lends a scanner, in which the caller must {@link #begin} a partial. */
  BatchScanner borrow(int source) {
    ArrayDeque<BatchScanner> spare = spareOf(source);
    return spare.isEmpty() ? new BatchScanner(setup) : spare.pop();
  }

  void begin(BatchScanner scanner, long windowMs) {
    sizedWithoutPlan = false;
    // So it never overflows. The margin takes no more heap than the events of that step do.
    int margin = BatchScanner.roomOfAStep(setup.compiled());
    scanner.begin(windowMs, Math.max(room, fullRoom() + margin), this);
  }

  /** A partial that has used more room than this is sent before anything more is read. */
  int fullRoom() {
    return room - room / 8;
  }

  /** Follows the latest plan. Until there is one, it decodes no more than it has time for. */
  @Override
  public void size(PpsReservoir reservoir, Stratum stratum, int shard, int channel, boolean keyed) {
    allocation.size(reservoir, stratum, shard, channel, keyed);
    if (!allocation.hasPlan(shard)) {
      sizedWithoutPlan = true;
      double guess = reservoir.capacity();
      double affordable = spareDecodes / (DECODES_PER_CAPACITY * Math.max(1, strata));
      reservoir.resize(
          (float) Math.max(LEAST_OF_A_GUESS * guess, Math.min(guess, affordable)),
          reservoir.meanSize());
    } else if (growth > 1 && !allocation.areKeysHashed()) {
      reservoir.resize((float) (growth * reservoir.capacity()), reservoir.meanSize());
    }
  }

  @Override
  public boolean maySample() {
    return maySample && throughput.gainsBySampling() && gainsByShedding();
  }

  @Override
  public double rowShare() {
    return keptShare;
  }

  private ArrayDeque<BatchScanner> spareOf(int source) {
    return spareBySource.computeIfAbsent(source, first -> new ArrayDeque<>());
  }

  int sourceOf(PartitionCursor cursor) {
    return setup.compiled().job().sourceOf(cursor.partition());
  }

  void giveBack(int source, BatchScanner scanner) {
    ArrayDeque<BatchScanner> spare = spareOf(source);
    spare.push(scanner);
    if (spare.size() > MOST_SPARE) {
      spare.removeLast();
    }
  }

  /**
   * The seeded random number that places the circular sample of the range which starts at an
   * offset.
   */
  double rankOf(int partition, long offset) {
    return SamplingStage.rank(SamplingStage.INTAKE.stream(setup.seed(), partition), offset);
  }
}
