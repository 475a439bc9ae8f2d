package dev.weir.core.job;

import java.util.Optional;
import java.util.stream.Stream;

/**
 * A named column of a result: {@code factor * numerator}, divided by the denominator if there is
 * one. {@code AVG(x)} is {@code SUM(x)} over the count of events in which {@code x} is present.
 * Only sums and counts are ever part of a ratio.
 *
 * @param absoluteTarget an arm no wider than this is on target whatever the estimate; 0 for none
 */
public record Measure(
    String name,
    Aggregate numerator,
    Optional<Aggregate> denominator,
    RationalFactor factor,
    double absoluteTarget) {

  /** A measure that has only its query's relative target. */
  public Measure(
      String name, Aggregate numerator, Optional<Aggregate> denominator, RationalFactor factor) {
    this(name, numerator, denominator, factor, 0);
  }

  public static Measure of(String name, Aggregate aggregate) {
    return new Measure(name, aggregate, Optional.empty(), RationalFactor.ONE);
  }

  public static Measure ratio(String name, Aggregate numerator, Aggregate denominator) {
    return new Measure(name, numerator, Optional.of(denominator), RationalFactor.ONE);
  }

  public Measure withAbsoluteTarget(double arm) {
    return new Measure(name, numerator, denominator, factor, arm);
  }

  /** Its numerator, and its denominator if it has one. */
  public Stream<Aggregate> aggregates() {
    return Stream.concat(Stream.of(numerator), denominator.stream());
  }

  /** Whether it is a sum, a count or a ratio of those. */
  public boolean isOfSums() {
    return numerator.isSum();
  }

  /**
   * Whether it is a sum or a count, which adds up over groups and has an {@code unlisted} bound.
   */
  public boolean isAdditive() {
    return denominator.isEmpty() && isOfSums();
  }

  public Measure named(String otherName) {
    return new Measure(otherName, numerator, denominator, factor, absoluteTarget);
  }

  /** The factor, rounded. Values that must be exact go through {@link RationalFactor#apply}. */
  public double scale() {
    return factor.apply(1, 1);
  }
}
