package dev.weir.core.job;

/**
 * How a field gets its value when no member of the event holds it.
 *
 * <p>An event on which the formula fails is invalid only if it passes {@code needed}. So {@code
 * SUM(a / b) ... WHERE b <> 0} rejects nothing. Otherwise the field is null if it may be, and else
 * empty text or its legal value nearest to 0, from which nothing that is derived can overflow.
 *
 * @param needed passed by every event for which some query uses the value
 */
public record FieldComputation(FieldFormula formula, Condition needed) {}
