package dev.weir.core.job;

import java.util.Optional;

/**
 * A named column of a result: {@code factor * numerator}, divided by the denominator if there is
 * one. {@code AVG(x)} is {@code SUM(x)} over the count of events in which {@code x} is present.
 */
public record Measure(
    String name, Aggregate numerator, Optional<Aggregate> denominator, RationalFactor factor) {

  public static Measure of(String name, Aggregate aggregate) {
    return new Measure(name, aggregate, Optional.empty(), RationalFactor.ONE);
  }

  public static Measure ratio(String name, Aggregate numerator, Aggregate denominator) {
    return new Measure(name, numerator, Optional.of(denominator), RationalFactor.ONE);
  }

  /** The factor, rounded. Values that must be exact go through {@link RationalFactor#apply}. */
  public double scale() {
    return factor.apply(1, 1);
  }
}
