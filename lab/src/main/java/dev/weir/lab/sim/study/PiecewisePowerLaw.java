package dev.weir.lab.sim.study;

import java.util.Locale;

/** The distribution of a summed field, as a few quantiles with a power law between each two. */
enum PiecewisePowerLaw {
  /** About log-normal, with a standard deviation of 0.6 in the logarithm. */
  PRICES(0, new double[][] {{1, 400}, {0.9, 930}, {0.5, 2_000}, {0.1, 4_300}, {1e-5, 30_000}}),

  /** Like the sizes in one public log: a quarter are 0, and the largest is 10,000 medians. */
  HEAVY(
      0.24,
      new double[][] {
        {0.76, 1}, {0.5, 18}, {0.1, 356}, {0.01, 3_800}, {1e-3, 17_000}, {1e-5, 200_000}
      }),

  /** Like those in another, in hundreds: the largest 1% of the events are 88% of the sum. */
  EXTREME(
      0,
      new double[][] {
        {1, 1}, {0.5, 100}, {0.1, 1_000}, {0.01, 12_000}, {1e-3, 540_000}, {1e-4, 6e6}, {1e-5, 2e7}
      });

  private final double zeros;

  /** Each point is the share of the events that exceed a value, and that value. */
  @SuppressWarnings("ImmutableEnumChecker") // Never changed.
  private final double[][] points;

  PiecewisePowerLaw(double zeros, double[][] points) {
    this.zeros = zeros;
    this.points = points;
  }

  /** The value that a share of the events exceed. */
  double exceededBy(double share) {
    if (share > 1 - zeros) {
      return 0;
    }
    for (int i = 1; i < points.length; i++) {
      double[] from = points[i - 1];
      double[] to = points[i];
      if (share >= to[0]) {
        double way = StrictMath.log(share / from[0]) / StrictMath.log(to[0] / from[0]);
        return from[1] * StrictMath.pow(to[1] / from[1], way);
      }
    }
    return points[points.length - 1][1];
  }

  @Override
  public String toString() {
    return name().toLowerCase(Locale.ROOT);
  }
}
