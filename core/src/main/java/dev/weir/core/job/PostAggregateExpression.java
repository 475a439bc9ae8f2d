package dev.weir.core.job;

import java.math.BigDecimal;
import java.math.RoundingMode;
import java.util.stream.IntStream;

/**
 * A number that is computed from one group's measures in one window. Nulls behave as in SQL.
 * Arithmetic is that of fractions: a division is never an integer division, and one by zero is
 * null.
 */
public sealed interface PostAggregateExpression {

  /** The indexes of the measures that it reads, with repeats. */
  default IntStream measures() {
    return IntStream.empty();
  }

  /** A measure of {@link ComposedQuery#stated()}, by its index. */
  record MeasureValue(int index) implements PostAggregateExpression {
    @Override
    public IntStream measures() {
      return IntStream.of(index);
    }
  }

  /**
   * A field that the query groups by. A decimal has its own value, not its units. Text may stand
   * only by itself, as a {@linkplain TopN.SortKey sort key}.
   */
  record GroupValue(int field) implements PostAggregateExpression {}

  /** A literal. */
  record Constant(BigDecimal value) implements PostAggregateExpression {}

  /** SQL's null. */
  record Null() implements PostAggregateExpression {}

  /** The row's place in its {@link TopN}, from 1. It may stand only in a column. */
  record Rank() implements PostAggregateExpression {}

  /** The operators that take two numbers. */
  enum Operator {
    ADD,
    SUBTRACT,
    MULTIPLY,
    DIVIDE
  }

  /** An operator and its operands. */
  record Arithmetic(Operator operator, PostAggregateExpression left, PostAggregateExpression right)
      implements PostAggregateExpression {
    @Override
    public IntStream measures() {
      return IntStream.concat(left.measures(), right.measures());
    }
  }

  /** {@code ROUND}, {@code FLOOR}, {@code CEIL}, {@code TRUNCATE} or a {@code CAST}. */
  record Round(PostAggregateExpression operand, int digits, RoundingMode mode)
      implements PostAggregateExpression {
    @Override
    public IntStream measures() {
      return operand.measures();
    }
  }

  /** The square root, which is null for a negative number. */
  record SquareRoot(PostAggregateExpression operand) implements PostAggregateExpression {
    @Override
    public IntStream measures() {
      return operand.measures();
    }
  }

  /** {@code CASE WHEN}, and so also {@code COALESCE}, {@code NULLIF} and {@code ABS}. */
  record Case(
      PostAggregateCondition when, PostAggregateExpression then, PostAggregateExpression otherwise)
      implements PostAggregateExpression {
    @Override
    public IntStream measures() {
      return IntStream.concat(
          when.measures(), IntStream.concat(then.measures(), otherwise.measures()));
    }
  }
}
