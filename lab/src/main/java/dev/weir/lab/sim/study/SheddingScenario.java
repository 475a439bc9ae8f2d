package dev.weir.lab.sim.study;

import com.dynatrace.hash4j.hashing.Hasher64;
import com.dynatrace.hash4j.hashing.Hashing;
import dev.weir.core.job.Job;
import dev.weir.lab.sim.model.SimulatedJobs;
import java.util.Locale;
import java.util.function.IntFunction;

/** Which stages shed in a trial of the coverage study, and the job whose last query is judged. */
public enum SheddingScenario {
  DECODE(SimulatedJobs::pacing, false, true),
  DECODE_NO_PEEK(SimulatedJobs::pacingWithoutPeek, false, true),
  DECODE_FILTERED(SimulatedJobs::filtered, false, true),
  INTAKE(SimulatedJobs::pacing, true, false),
  INTAKE_DECODE(SimulatedJobs::pacing, true, true),
  MERGE(SimulatedJobs::breakdown, false, false),
  DECODE_MERGE(SimulatedJobs::breakdown, false, true),
  DECODE_SUMMED(SimulatedJobs::summedBreakdown, false, true),
  ALL_THREE(SimulatedJobs::breakdown, true, true);

  /** Those just under 1 put bounds at the edge of the target, where luck decides the flag. */
  private static final double[] EFFORTS = {1, 1, 1, 0.75, 0.55, 0.3, 0.05, 0.01};

  private static final double[] BLOCK_KEEPS = {0.95, 0.7, 0.5, 0.2, 0.03};

  @SuppressWarnings("ImmutableEnumChecker") // A reference to a static method.
  private final IntFunction<Job> job;

  private final boolean shedsBlocks;
  private final boolean shedsDecodes;

  SheddingScenario(IntFunction<Job> job, boolean shedsBlocks, boolean shedsDecodes) {
    this.job = job;
    this.shedsBlocks = shedsBlocks;
    this.shedsDecodes = shedsDecodes;
  }

  Job job(int confidence) {
    return job.apply(confidence);
  }

  /**
   * Each window draws a level. In half of them it holds throughout; in the others each reader
   * strays from it by the second, as far as a quarter of it or being exact.
   */
  SamplingPipeline.Budgets budgets(long seed) {
    Hasher64 hasher = Hashing.komihash5_0(seed);
    return (partition, timeMs) -> {
      long level = level(seed, timeMs);
      long stray = level % 2 == 0 ? 4 : hasher.hashLongLongToLong(partition, timeMs / 1000) >>> 61;
      if (stray == 0) {
        return ReadBudget.EXACT;
      }
      double share = Math.min(1, stray / 4.0);
      return new ReadBudget(
          shedsBlocks ? share * pick(BLOCK_KEEPS, level >>> 8) : 1, share * effort(seed, timeMs));
    };
  }

  /** The least that sheds at each of its stages. */
  ReadBudget mildest() {
    return new ReadBudget(shedsBlocks ? 0.99 : 1, shedsDecodes ? 1 : Double.POSITIVE_INFINITY);
  }

  /** Breakdowns give five times the answers and cost far more, so they skip some windows. */
  boolean samples(int window) {
    return compareTo(MERGE) < 0 || window % 5 == 0;
  }

  /** The effort about which a window's readers stray. */
  double effort(long seed, long windowMs) {
    return shedsDecodes ? pick(EFFORTS, level(seed, windowMs) >>> 32) : Double.POSITIVE_INFINITY;
  }

  private static long level(long seed, long timeMs) {
    return Hashing.komihash5_0().hashLongLongToLong(seed, timeMs / SimulatedJobs.WINDOW_MS) >>> 1;
  }

  private static double pick(double[] choices, long bits) {
    return choices[(int) (bits % choices.length)];
  }

  @Override
  public String toString() {
    return name().toLowerCase(Locale.ROOT).replace('_', '-');
  }
}
