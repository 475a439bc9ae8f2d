package dev.weir.gateway.store;

import dev.weir.core.merge.Result.Basis;
import java.util.Arrays;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;

/**
 * How often the bounds of some windows held, as their recounts showed.
 *
 * <p>Bounds of one window may all miss together, since they can share one draw. So the test for
 * "more misses than chance allows" takes each window as one observation: its share of misses, m. At
 * confidence 1 - a the promise is that m averages at most a, and nothing else is assumed about it.
 * Someone who bets a fraction f of their wealth on each window, at odds that are fair if m averages
 * a, multiplies it by 1 + f (m / a - 1). While the promise holds, the chance that they ever reach k
 * times their stake is at most 1 / k (Ville's inequality), however often anyone looks. See
 * Waudby-Smith and Ramdas, "Estimating means of bounded random variables by betting" (2024), and
 * journal/self-audit.md.
 *
 * @param windows how many have been checked
 */
public record Audit(int windows, Map<Basis, Score> byBasis) {

  /** A bold bet finds a gross fault within a few windows, and a timid one a slight fault at all. */
  private static final double[] FRACTIONS = {0.03, 0.1, 0.3, 0.6, 0.9};

  private static final double ALARM_ODDS = 10_000;

  /**
   * The bounds of one basis, or of several.
   *
   * @param alarm too few held for chance to explain; for exact answers, any one differed
   */
  public record Score(long checked, long held, boolean alarm) {

    /** NaN if none has been checked. */
    public double share() {
      return (double) held / (double) checked;
    }
  }

  static Audit of(List<Checks> windows, double confidence) {
    Map<Basis, Score> byBasis = new EnumMap<>(Basis.class);
    for (Basis basis : Basis.values()) {
      long checked = windows.stream().mapToLong(window -> window.checked(basis)).sum();
      long held = checked - windows.stream().mapToLong(window -> window.missed(basis)).sum();
      boolean alarm =
          basis == Basis.EXACT
              ? held < checked
              : held < confidence * (double) checked
                  && wealth(windows, basis, 1 - confidence) >= ALARM_ODDS;
      byBasis.put(basis, new Score(checked, held, alarm));
    }
    return new Audit(windows.size(), byBasis);
  }

  /** What a stake of 1, split evenly between the fractions, has become. */
  private static double wealth(List<Checks> windows, Basis basis, double allowedShare) {
    double[] logWealth = new double[FRACTIONS.length];
    for (Checks window : windows) {
      if (window.checked(basis) > 0) {
        double gain = (double) window.missed(basis) / window.checked(basis) / allowedShare - 1;
        Arrays.setAll(logWealth, bet -> logWealth[bet] + Math.log1p(FRACTIONS[bet] * gain));
      }
    }
    return Arrays.stream(logWealth).map(Math::exp).average().orElseThrow();
  }

  /** The bounds that were not exact, and whether any basis has raised its alarm. */
  public Score overall() {
    Score sampled = byBasis.get(Basis.SAMPLED);
    Score extrapolated = byBasis.get(Basis.EXTRAPOLATED);
    return new Score(
        sampled.checked + extrapolated.checked,
        sampled.held + extrapolated.held,
        byBasis.values().stream().anyMatch(Score::alarm));
  }
}
