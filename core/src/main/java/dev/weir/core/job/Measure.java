package dev.weir.core.job;

import java.util.Optional;

/**
 * A named column of a result: {@code scale * numerator}, divided by the denominator if there is
 * one. {@code AVG(x)} is {@code SUM(x)} over the count of events in which {@code x} is present.
 *
 * @param scale a positive constant
 */
public record Measure(
    String name, Aggregate numerator, Optional<Aggregate> denominator, double scale) {

  public static Measure of(String name, Aggregate aggregate) {
    return new Measure(name, aggregate, Optional.empty(), 1);
  }

  public static Measure ratio(String name, Aggregate numerator, Aggregate denominator) {
    return new Measure(name, numerator, Optional.of(denominator), 1);
  }
}
