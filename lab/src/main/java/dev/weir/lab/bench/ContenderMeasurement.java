package dev.weir.lab.bench;

import com.fasterxml.jackson.annotation.JsonProperty;
import java.util.List;

/**
 * How one contender did in one trial. Shares and delays are over every window that the burst
 * touches.
 *
 * @param heldToBudget whether the kernel enforced {@code cpus}, and not merely whole cores
 * @param normalCpus the CPU used over the ten seconds before the burst
 * @param burstCpus the CPU used while the burst lasted
 * @param cpuSeconds from the burst's start until its last result arrived, so that a backlog is paid
 *     for; not a number if that result never came
 * @param compilerShare the part of {@code burstCpus} that went to the JIT
 * @param medianArm the median over windows of the typical row's widest relative arm
 * @param windows the bounds of each window, oldest first
 * @param burstBytes what the contender read from the broker while the burst lasted
 * @param delaysMs from each close to arrival, ascending; for a result that never came, to giving up
 * @param absent how many results never came
 * @param violations the promises that were broken in any window, the warm-up's included
 */
record ContenderMeasurement(
    String name,
    EngineKind engine,
    long seed,
    double cpus,
    boolean heldToBudget,
    double normalCpus,
    double burstCpus,
    long burstEvents,
    double cpuSeconds,
    double compilerShare,
    double goodByGroup,
    double goodBySpend,
    double decodedShare,
    double medianArm,
    List<Bounds> windows,
    double burstBytes,
    List<Long> delaysMs,
    long absent,
    List<String> violations,
    ReplayComparison rerun) {

  /**
   * How wide one window's bounds are, as shares of their estimates. An open one counts as infinite.
   *
   * @param spend the median over groups; in a job with no spend, of each row's widest bound
   * @param clickRate the same
   * @param spendWithinTarget the share of all spend whose own bound is within the target
   */
  record Bounds(double spend, double clickRate, double spendWithinTarget, boolean missesInput) {}

  static final double GOOD_ENOUGH = 0.99;

  @JsonProperty
  double eventsPerCpuSecond() {
    return burstEvents / cpuSeconds;
  }

  /** Whether {@link #eventsPerCpuSecond} counts as good capacity. */
  @JsonProperty
  boolean qualifies() {
    return goodByGroup >= GOOD_ENOUGH
        && goodBySpend >= GOOD_ENOUGH
        && violations.isEmpty()
        && rerun.identical();
  }

  long longestDelayMs() {
    return delaysMs.get(delaysMs.size() - 1);
  }
}
