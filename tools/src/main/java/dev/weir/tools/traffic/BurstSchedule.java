package dev.weir.tools.traffic;

import dev.weir.core.job.WindowArithmetic;
import java.util.Optional;
import java.util.Set;

/**
 * How the rate varies: a trapezoid on top of the normal rate, once or over and over. Times count
 * from the start of the traffic.
 *
 * @param everyMs from the start of one burst to the start of the next, or {@link #ONCE}
 * @param factor the rate at the top of a burst, as a multiple of the normal rate
 * @param rampShare the share of a burst's length that it takes to rise, and again to fall
 * @param rehearsal a burst of another shape, which comes before them
 */
public record BurstSchedule(
    long startMs,
    long lengthMs,
    long everyMs,
    double factor,
    double rampShare,
    Optional<BurstSchedule> rehearsal) {

  public static final long ONCE = Long.MAX_VALUE;
  public static final BurstSchedule NONE = step(0, 0, 1);

  private static final long WINDOW_MS = 10_000;
  private static final long LONGEST_MS = 60_000;

  public BurstSchedule {
    if (startMs < 0 || lengthMs < 0 || everyMs < Math.max(1, lengthMs) || factor < 0) {
      throw new IllegalArgumentException("bursts may not overlap or have a negative size");
    }
  }

  public BurstSchedule(long startMs, long lengthMs, long everyMs, double factor, double rampShare) {
    this(startMs, lengthMs, everyMs, factor, rampShare, Optional.empty());
  }

  public static BurstSchedule step(long startMs, long lengthMs, double factor) {
    return new BurstSchedule(startMs, lengthMs, ONCE, factor, 0);
  }

  /**
   * The bursts that some scenarios call for in a run of a given length. A single burst begins a
   * third of the way through and lasts a third, but at most a minute, in whole windows if they fit.
   */
  public static BurstSchedule of(Set<Scenario> scenarios, long durationMs) {
    long third = durationMs / 3;
    long start = third < WINDOW_MS ? third : WindowArithmetic.floor(third, WINDOW_MS);
    double factor = factorOf(scenarios);
    double rampShare = scenarios.contains(Scenario.RAMP) ? 0.4 : 0;
    if (scenarios.contains(Scenario.FLAPPING)) {
      // Seven seconds share no factor with a window, so the steps visit every phase of one.
      return new BurstSchedule(Math.min(start, WINDOW_MS), 3_000, 7_000, factor, rampShare);
    }
    return new BurstSchedule(start, Math.min(start, LONGEST_MS), ONCE, factor, rampShare);
  }

  private static double factorOf(Set<Scenario> scenarios) {
    if (scenarios.contains(Scenario.STEADY)) {
      return 1;
    }
    if (scenarios.contains(Scenario.SILENCE)) {
      return 0;
    }
    return scenarios.contains(Scenario.SPIKE) ? 20 : 5;
  }

  /** Whether a time is inside a burst, whatever its factor. */
  public boolean covers(long timeMs) {
    return timeMs >= startMs
        ? phase(timeMs) < lengthMs
        : rehearsal.isPresent() && rehearsal.get().covers(timeMs);
  }

  /** The rate at a time, as a multiple of the normal rate. */
  public double factorAt(long timeMs) {
    if (!covers(timeMs)) {
      return 1;
    }
    if (timeMs < startMs) {
      return rehearsal.orElseThrow().factorAt(timeMs);
    }
    long fromEdge = Math.min(phase(timeMs), lengthMs - phase(timeMs));
    return fromEdge >= rampMs() ? factor : 1 + (factor - 1) * fromEdge / rampMs();
  }

  /** The integral of {@link #factorAt}: how long the normal rate would take to send as much. */
  double equivalentMs(long timeMs) {
    double without = rehearsal.isPresent() ? rehearsal.get().equivalentMs(timeMs) : timeMs;
    if (timeMs <= startMs) {
      return without;
    }
    long finished = (timeMs - startMs) / everyMs;
    return without + (factor - 1) * (finished * area(lengthMs) + area(phase(timeMs)));
  }

  /** The area under a trapezoid of height 1, from its start. */
  private double area(long phaseMs) {
    double whole = lengthMs - rampMs();
    if (phaseMs >= lengthMs) {
      return whole;
    }
    return 2 * phaseMs <= lengthMs ? risingArea(phaseMs) : whole - risingArea(lengthMs - phaseMs);
  }

  private double risingArea(long ms) {
    return ms >= rampMs() ? ms - rampMs() / 2 : (double) ms * ms / (2 * rampMs());
  }

  private double rampMs() {
    return rampShare * lengthMs;
  }

  private long phase(long timeMs) {
    return (timeMs - startMs) % everyMs;
  }
}
