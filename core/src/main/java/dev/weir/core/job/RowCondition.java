package dev.weir.core.job;

import java.util.List;
import java.util.stream.IntStream;

/**
 * A {@code HAVING} clause or a {@code CASE}'s test, with every NOT pushed into its leaves. As in
 * SQL, a comparison with null is false.
 */
public sealed interface RowCondition {

  RowCondition ALWAYS = new All(List.of());

  /** The indexes of the measures that it reads, with repeats. */
  IntStream measures();

  /** True when every part is. */
  record All(List<RowCondition> parts) implements RowCondition {
    @Override
    public IntStream measures() {
      return parts.stream().flatMapToInt(RowCondition::measures);
    }
  }

  /** True when some part is. */
  record Any(List<RowCondition> parts) implements RowCondition {
    @Override
    public IntStream measures() {
      return parts.stream().flatMapToInt(RowCondition::measures);
    }
  }

  /** How two numbers are compared. For "greater", swap them. */
  enum Relation {
    LESS,
    LESS_OR_EQUAL,
    EQUAL,
    NOT_EQUAL
  }

  /** A comparison of two numbers. */
  record Comparison(RowExpression left, Relation relation, RowExpression right)
      implements RowCondition {
    @Override
    public IntStream measures() {
      return IntStream.concat(left.measures(), right.measures());
    }
  }

  /** IS NOT NULL or, negated, IS NULL. */
  record Present(RowExpression operand, boolean negated) implements RowCondition {
    @Override
    public IntStream measures() {
      return operand.measures();
    }
  }

  /** A condition that reads only fields that the query groups by. */
  record OnGroup(Condition condition) implements RowCondition {
    @Override
    public IntStream measures() {
      return IntStream.empty();
    }
  }
}
