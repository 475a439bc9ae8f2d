package dev.weir.core.job;

import java.util.List;
import java.util.stream.IntStream;

/**
 * A {@code HAVING} clause or a {@code CASE}'s test, with every NOT pushed into its leaves. As in
 * SQL, a comparison with null is false.
 */
public sealed interface PostAggregateCondition {

  PostAggregateCondition ALWAYS = new All(List.of());

  /** The indexes of the measures that it reads, with repeats. */
  IntStream measures();

  /** True when every part is. */
  record All(List<PostAggregateCondition> parts) implements PostAggregateCondition {
    @Override
    public IntStream measures() {
      return parts.stream().flatMapToInt(PostAggregateCondition::measures);
    }
  }

  /** True when some part is. */
  record Any(List<PostAggregateCondition> parts) implements PostAggregateCondition {
    @Override
    public IntStream measures() {
      return parts.stream().flatMapToInt(PostAggregateCondition::measures);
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
  record Comparison(PostAggregateExpression left, Relation relation, PostAggregateExpression right)
      implements PostAggregateCondition {
    @Override
    public IntStream measures() {
      return IntStream.concat(left.measures(), right.measures());
    }
  }

  /** IS NOT NULL or, negated, IS NULL. */
  record Present(PostAggregateExpression operand, boolean negated)
      implements PostAggregateCondition {
    @Override
    public IntStream measures() {
      return operand.measures();
    }
  }

  /** A condition that reads only fields that the query groups by. */
  record OnGroup(Condition condition) implements PostAggregateCondition {
    @Override
    public IntStream measures() {
      return IntStream.empty();
    }
  }
}
