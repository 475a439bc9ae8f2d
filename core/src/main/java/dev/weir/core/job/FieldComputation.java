package dev.weir.core.job;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.UnaryOperator;

/**
 * How a field gets its value when no member of the event holds it.
 *
 * <p>An event on which the formula fails is invalid only if it passes {@code needed}. So {@code
 * SUM(a / b) ... WHERE b <> 0} rejects nothing. Otherwise the field is null if it may be, and else
 * empty text or its legal value nearest to 0, from which nothing that is derived can overflow.
 *
 * @param needed passed by every event for which some query uses the value
 * @param neededByQuery the same for each query that has the field, by name
 */
public record FieldComputation(
    FieldFormula formula, Condition needed, Map<String, Condition> neededByQuery) {
  /** One that is not yet any query's. */
  public FieldComputation(FieldFormula formula, Condition needed) {
    this(formula, needed, Map.of());
  }

  public Condition neededBy(String query) {
    return neededByQuery.getOrDefault(query, needed);
  }

  /** The same, if a query uses the value for these events too. */
  public FieldComputation alsoNeededBy(String query, Condition where) {

    Map<String, Condition> byQuery = new HashMap<>(neededByQuery);
    byQuery.merge(query, where, FieldComputation::either);
    return new FieldComputation(formula, either(needed, where), Map.copyOf(byQuery));
  }

  private static Condition either(Condition one, Condition other) {
    if (one.equals(other) || other.equals(Condition.NEVER)) {
      return one;
    }
    return one.equals(Condition.NEVER) ? other : new Condition.Any(List.of(one, other));
  }

  FieldComputation withFormula(UnaryOperator<FieldFormula> change) {
    return new FieldComputation(change.apply(formula), needed, neededByQuery);
  }
}
