package dev.weir.core.estimate;

/**
 * The estimate of what the skipped offsets add to one sum of one group, with its error. Each {@link
 * BlockVarianceEstimator} in which the group was seen adds to it.
 *
 * <p>As in a {@link RatioEstimator}, an arm has a variance and an allowance for phantoms. Here a
 * phantom is a skipped block that is as far from the average as the furthest that was opened. Its
 * <i>reach</i> is that residual times the {@linkplain BlockVarianceEstimator#exposure exposure} of
 * the partitions where it could be.
 */
public final class SkippedSumEstimate {

  /** A block this many times further above the average than any other is an outlier. */
  private static final double OUTLIER = 4;

  /**
   * A group's mean event is shrunk towards the mean of all groups, which has the weight of this
   * many events.
   */
  private static final double TYPICAL_EVENTS = 2;

  /**
   * The weight, in degrees of freedom, that a thin sample gives to the dispersion of other groups.
   */
  private static final double BORROWED_DEGREES = 8;

  private double amount;
  private double thinAmount;

  private double variance;

  /** ΣV²/ν over partitions, for the Welch-Satterthwaite degrees of freedom. */
  private double unsteadiness;

  // If events came independently and were all worth μ, the variance would be μ·linear − quadratic.
  private double linear;
  private double quadratic;

  // The two largest residuals; and for the block with the largest, how many skipped blocks it
  // stands for and its value.
  private double highest;
  private double secondHighest;
  private double highestStandsFor;
  private double highestWorth;

  /** The largest of the negative residuals, as a positive number. */
  private double lowest;

  private double reachAbove;
  private double reachBelow;
  private double eventWorth;
  private double exposure;

  /** The dispersion that other groups show; 0 if it is not relied on. */
  private double borrowedDispersion;

  void add(double more, double itsVariance, double degreesOfFreedom) {
    amount += more;
    variance += itsVariance;
    unsteadiness += itsVariance * itsVariance / degreesOfFreedom;
  }

  void addThin(double more, double itsVariance, double degreesOfFreedom) {
    add(more, itsVariance, degreesOfFreedom);
    thinAmount += more;
  }

  void addCountingNoise(double linearPart, double quadraticPart) {
    linear += linearPart;
    quadratic += quadraticPart;
  }

  /** A block whose residual is no larger than this need not be added. Few are larger. */
  double leastNotable(double partitionExposure) {
    return Math.min(secondHighest, reachAbove / partitionExposure);
  }

  /**
   * Notes a block with a large residual, which the caller has scaled to a block of the usual
   * length.
   */
  void addBlock(double worth, double residual, double standsFor, double partitionExposure) {
    if (residual * partitionExposure > reachAbove) {
      reachAbove = residual * partitionExposure;
    }
    if (residual > highest) {
      secondHighest = highest;
      highest = residual;
      highestStandsFor = standsFor;
      highestWorth = worth;
    } else if (residual > secondHighest) {
      secondHighest = residual;
    }
  }

  void addLowest(double shortfall, double partitionExposure) {
    lowest = Math.max(lowest, shortfall);
    reachBelow = Math.max(reachBelow, shortfall * partitionExposure);
  }

  /**
   * Says what the group's events are like, once every partition has been added.
   *
   * @param value what the events that were read are worth
   * @param typical the mean event of all groups
   */
  public void describeEvents(double value, double events, double typical) {
    double ordinary = Math.max(0, value - highestWorth);
    eventWorth = Math.max(1, (ordinary + TYPICAL_EVENTS * typical) / (events + TYPICAL_EVENTS));
  }

  /**
   * Lets a variance that rests on a few blocks borrow strength from other groups, as in empirical
   * Bayes. The variance is then at least what their dispersion implies, and needs less of Student's
   * correction.
   */
  public void borrow(double dispersion) {
    borrowedDispersion = unsteadiness * BORROWED_DEGREES > variance * variance ? dispersion : 0;
  }

  /**
   * Widens the reach to allow for a skipped block as extreme as any that was seen, in partitions
   * with the given exposure.
   */
  public void allowForBlocks(double partitionExposure) {
    exposure = Math.max(exposure, partitionExposure);
    reachAbove = Math.max(reachAbove, highest * partitionExposure);
    reachBelow = Math.max(reachBelow, lowest * partitionExposure);
  }

  /**
   * Widens the reach to allow for a skipped run of this many of the group's events, in partitions
   * with the given exposure.
   */
  public void allowForRuns(double events, double partitionExposure) {
    exposure = Math.max(exposure, partitionExposure);
    reachAbove = Math.max(reachAbove, events * eventWorth * partitionExposure);
  }

  /** Widens the reach so that the upper arm allows for at least this many average events. */
  public void allowForUpTo(double events, ConfidenceConstants confidence) {
    reachAbove = Math.max(reachAbove, events * eventWorth / confidence.phantoms());
  }

  /**
   * The estimate, floored at 0. Error from decoding can make it negative, but a true sum cannot be.
   */
  public double amount() {
    return Math.max(0, amount);
  }

  /**
   * The index of dispersion: the variance divided by what independent events would cause. If events
   * come in runs of n, it is about n.
   */
  public double dispersion() {
    return variance / (eventWorth * linear);
  }

  /** The part of the amount that rests on a thin sample. */
  public double thinAmount() {
    return thinAmount;
  }

  /**
   * The amount and its arms.
   *
   * @param reach of the phantom on the upper arm
   */
  public ErrorMargins arms(ConfidenceConstants confidence, double reach) {
    double raised = variance(confidence);
    // A sum of few events is skewed to the right, so the upper arm gets a little more than variance
    // and phantoms give.
    double skew = Math.max(0, reachAbove - reachBelow) / 2;
    return new ErrorMargins(
        amount(), confidence.arm(raised, reachBelow), confidence.arm(raised, reach) + skew);
  }

  /**
   * The variance, raised about as Student's t is for few degrees of freedom. It is never below what
   * the mere number of events would cause.
   */
  private double variance(ConfidenceConstants confidence) {
    return Math.max(
        variance * studentFactor(confidence),
        Math.max(1, borrowedDispersion) * (eventWorth * linear - quadratic));
  }

  private double studentFactor(ConfidenceConstants confidence) {
    double perDegree = variance == 0 ? 0 : unsteadiness / (variance * variance);
    if (borrowedDispersion > 0) {
      perDegree /= 1 + BORROWED_DEGREES * perDegree;
    }
    double excess = (confidence.z() * confidence.z() + 1) / 4 * perDegree;
    double student = 1 + excess + excess * excess;
    return student * student;
  }

  /**
   * The variance of (this sum − mean × count), raised for few degrees of freedom as the sum's is.
   * It measures how values differ from the mean, and leaves out the variance of their number.
   */
  public double varianceAbout(
      double mean, SkippedSumEstimate count, double covariance, ConfidenceConstants confidence) {
    double left = variance - 2 * mean * covariance + mean * mean * count.variance;
    return Math.max(0, left) * studentFactor(confidence);
  }

  /** The variance that the blocks show. */
  public double variance() {
    return variance;
  }

  /** The reach of the phantom that the group's own blocks in this window suggest. */
  public double reach() {
    return reachAbove;
  }

  /**
   * The highest exposure among the partitions where the group could be; 0 if those were read in
   * full.
   */
  public double exposure() {
    return exposure;
  }

  /** The group's mean event, shrunk towards the mean of all groups if it has few events. */
  public double eventWorth() {
    return eventWorth;
  }

  /** What the block with the largest residual is worth. */
  public double highestWorth() {
    return highestWorth;
  }

  /** The largest residual. */
  public double highest() {
    return highest;
  }

  /** What the block with the largest residual adds to the estimate. */
  double highestAmount() {
    return highestWorth * (1 + highestStandsFor);
  }

  /** How many skipped blocks the one with the largest residual stands for. */
  double highestStandsFor() {
    return highestStandsFor;
  }

  /**
   * The second-largest residual: what would be known if the block with the largest had been
   * skipped.
   */
  double highestOfTheRest(double remembered) {
    double ofChance = Math.sqrt(eventWorth * Math.max(eventWorth, highestWorth - highest));
    return Math.max(Math.max(secondHighest, ofChance), remembered);
  }

  /** Whether a residual is no larger than this window's ordinary ones. */
  public boolean isOrdinary(double residual) {
    return residual <= highestOfTheRest(0);
  }

  /**
   * Whether the largest residual is far above the group's other blocks and its remembered outlier.
   */
  public boolean hasOutlier(double remembered) {
    return highest > OUTLIER * highestOfTheRest(remembered);
  }
}
