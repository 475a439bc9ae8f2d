package dev.weir.core.estimate;

/**
 * What skipped offsets are taken to add to one sum of one group, and what the opened blocks show of
 * the error in that. Each {@link PartitionSample} in which the group was seen adds to it.
 *
 * <p>As in a {@link Tally}, an arm has a variance and an allowance for phantoms. Here a phantom is
 * a skipped block that is as far from the average as the furthest that was opened. Its <i>reach</i>
 * is that residual times (odds + ½), for the odds against opening a block where it could be.
 */
public final class Extrapolation {

  /** A block this many times further above the average than any other is an outlier. */
  private static final double OUTLIER = 4;

  /** A group's mean event is drawn towards the typical one as if it had so many of those. */
  private static final double TYPICAL_EVENTS = 2;

  private double amount;
  private double thinAmount;
  private double variance;

  /** ΣV²/ν over partitions, for the Welch-Satterthwaite degrees of freedom. */
  private double unsteadiness;

  // If events came independently and were all worth μ, the variance would be μ·linear − quadratic.
  private double linear;
  private double quadratic;

  // The two largest residuals, and how many skipped blocks the first one stands for.
  private double highest;
  private double secondHighest;
  private double highestStandsFor;

  /** The largest of the negative residuals, as a positive number. */
  private double lowest;

  private double reachAbove;
  private double reachBelow;
  private double eventWorth;
  private double odds = -0.5;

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

  void addResidual(double residual, double standsFor, double partitionOdds) {
    if (residual < 0) {
      lowest = Math.max(lowest, -residual);
      reachBelow = Math.max(reachBelow, -residual * (partitionOdds + 0.5));
      return;
    }
    reachAbove = Math.max(reachAbove, residual * (partitionOdds + 0.5));
    if (residual > highest) {
      secondHighest = highest;
      highest = residual;
      highestStandsFor = standsFor;
    } else if (residual > secondHighest) {
      secondHighest = residual;
    }
  }

  /**
   * Says what the group's events are like, once every partition has been added.
   *
   * @param value what the events that were read are worth
   * @param typical the mean event of all groups
   */
  public void describeEvents(double value, double events, double typical) {
    double ordinary = Math.max(0, value - highest);
    eventWorth = Math.max(1, (ordinary + TYPICAL_EVENTS * typical) / (events + TYPICAL_EVENTS));
  }

  /** Allows for blocks of any size that was seen, in partitions with such odds of being skipped. */
  public void allowForBlocks(double partitionOdds) {
    odds = Math.max(odds, partitionOdds);
    reachAbove = Math.max(reachAbove, Math.max(highest, eventWorth) * (partitionOdds + 0.5));
    reachBelow = Math.max(reachBelow, lowest * (partitionOdds + 0.5));
  }

  /** Allows for single events, in partitions with such odds of being skipped. */
  public void allowForEvents(double partitionOdds) {
    odds = Math.max(odds, partitionOdds);
    reachAbove = Math.max(reachAbove, eventWorth * (partitionOdds + 0.5));
  }

  /** Allows for a number of events that may have been sent to some other partition. */
  public void allowForStrays(double events, Confidence confidence) {
    reachAbove = Math.max(reachAbove, events * eventWorth / confidence.phantoms());
  }

  public double amount() {
    return amount;
  }

  /** The part of the amount that rests on a thin sample. */
  public double thinAmount() {
    return thinAmount;
  }

  /**
   * The variance, raised as Student's t is for few degrees of freedom. It is never below what the
   * mere number of events would cause.
   */
  public double variance(Confidence confidence) {
    double perDegree = variance == 0 ? 0 : unsteadiness / (variance * variance);
    double zz = confidence.z() * confidence.z();
    double student = 1 + (zz + 1) / 4 * perDegree * (1 + (zz + 1) / 4 * perDegree);
    return Math.max(variance * student * student, eventWorth * linear - quadratic);
  }

  public double reachAbove() {
    return reachAbove;
  }

  public double reachBelow() {
    return reachBelow;
  }

  /** The reach of a block with a given residual; 0 if the group is only where all was read. */
  public double reachOf(double residual) {
    return residual * (odds + 0.5);
  }

  /** The largest residual. */
  public double highest() {
    return highest;
  }

  /** How many skipped blocks the one with the largest residual stands for. */
  double highestStandsFor() {
    return highestStandsFor;
  }

  /** The largest residual that would be known had the largest one's block been skipped. */
  double highestOfTheRest(double remembered) {
    return Math.max(Math.max(secondHighest, eventWorth), remembered);
  }

  /** Whether a residual is no larger than this window's ordinary ones. */
  public boolean isOrdinary(double residual) {
    return residual <= highestOfTheRest(0);
  }

  /** Whether nothing else that is known of the group foretold its highest block. */
  public boolean hasOutlier(double remembered) {
    return highest > OUTLIER * highestOfTheRest(remembered);
  }
}
