package dev.weir.lab.sim.study;

/** The error in total spend, added over windows as a pacing bot would add it. */
final class CumulativeError {

  /**
   * Unbiased errors pass this with a chance of at most one in 10,000, and usually far less. Fewer
   * than 21 windows never can, so scenarios are judged together too.
   */
  private static final double MOST_SIGMAS = 4.5;

  private double truth;
  private double error;
  private double squares;

  void add(double estimate, double exact) {
    truth += exact;
    error += estimate - exact;
    squares += (estimate - exact) * (estimate - exact);
  }

  void add(CumulativeError other) {
    truth += other.truth;
    error += other.error;
    squares += other.squares;
  }

  double bias() {
    return error == 0 ? 0 : error / truth;
  }

  /** The bias, in standard errors as the windows' own scatter gives them. */
  double sigmas() {
    return Math.abs(error) < 1 ? 0 : error / Math.sqrt(squares);
  }

  boolean isNoise() {
    return Math.abs(sigmas()) < MOST_SIGMAS;
  }
}
