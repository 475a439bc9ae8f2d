package dev.weir.tools.verify.truth;

import dev.weir.core.job.Field;
import dev.weir.core.job.Job;
import dev.weir.core.job.PostAggregateCondition;
import dev.weir.core.job.PostAggregateExpression;
import dev.weir.core.job.Query;
import dev.weir.core.job.TopN;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.math.MathContext;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;
import org.apache.commons.math3.fraction.BigFraction;

/**
 * One group of one window, on which expressions over aggregates are worked out afresh, in
 * fractions. Only a square root is rounded, to 34 digits. An empty value is SQL's null.
 *
 * @param group each value as results spell it
 */
record ExactPostAggregateEvaluator(
    Job job, Query stated, List<String> group, ExactGroupTotals totals) {

  private static final Comparator<ExactPostAggregateEvaluator> ALL_TIE =
      Comparator.comparingInt(unused -> 0);

  Optional<BigFraction> evaluate(PostAggregateExpression expression) {
    if (expression instanceof PostAggregateExpression.MeasureValue measure) {
      return totals.fraction(stated, measure.index());
    }
    if (expression instanceof PostAggregateExpression.GroupValue value) {
      return Optional.ofNullable(literal(value.field()))
          .map(ExactPostAggregateEvaluator::number)
          .map(ExactPostAggregateEvaluator::fraction);
    }
    if (expression instanceof PostAggregateExpression.Constant constant) {
      return Optional.of(fraction(constant.value()));
    }
    if (expression instanceof PostAggregateExpression.Arithmetic arithmetic) {
      return evaluate(arithmetic.left())
          .flatMap(
              left ->
                  evaluate(arithmetic.right())
                      .flatMap(right -> apply(arithmetic.operator(), left, right)));
    }
    if (expression instanceof PostAggregateExpression.Round round) {
      return evaluate(round.operand())
          .map(
              value ->
                  new BigDecimal(value.getNumerator())
                      .divide(new BigDecimal(value.getDenominator()), round.digits(), round.mode()))
          .map(ExactPostAggregateEvaluator::fraction);
    }
    if (expression instanceof PostAggregateExpression.SquareRoot root) {
      return evaluate(root.operand())
          .filter(value -> value.getNumerator().signum() >= 0)
          .map(value -> fraction(ExactGroupTotals.decimalOf(value).sqrt(MathContext.DECIMAL128)));
    }
    if (expression instanceof PostAggregateExpression.Case choice) {
      return evaluate(satisfies(choice.when()) ? choice.then() : choice.otherwise());
    }
    if (expression instanceof PostAggregateExpression.Null) {
      return Optional.empty();
    }
    throw new IllegalArgumentException("The verifier cannot work out " + expression);
  }

  private static Optional<BigFraction> apply(
      PostAggregateExpression.Operator operator, BigFraction left, BigFraction right) {
    return switch (operator) {
      case ADD -> Optional.of(left.add(right));
      case SUBTRACT -> Optional.of(left.subtract(right));
      case MULTIPLY -> Optional.of(left.multiply(right));
      case DIVIDE ->
          Optional.of(right).filter(by -> by.getNumerator().signum() != 0).map(left::divide);
    };
  }

  boolean satisfies(PostAggregateCondition condition) {
    if (condition instanceof PostAggregateCondition.All all) {
      return all.parts().stream().allMatch(this::satisfies);
    }
    if (condition instanceof PostAggregateCondition.Any any) {
      return any.parts().stream().anyMatch(this::satisfies);
    }
    if (condition instanceof PostAggregateCondition.Present present) {
      return present.negated() == evaluate(present.operand()).isEmpty();
    }
    if (condition instanceof PostAggregateCondition.OnGroup onGroup) {
      return SqlEvaluator.holds(onGroup.condition(), fields());
    }
    PostAggregateCondition.Comparison comparison = (PostAggregateCondition.Comparison) condition;
    return evaluate(comparison.left())
        .flatMap(left -> evaluate(comparison.right()).map(left::compareTo))
        .filter(
            order ->
                switch (comparison.relation()) {
                  case LESS -> order < 0;
                  case LESS_OR_EQUAL -> order <= 0;
                  case EQUAL -> order == 0;
                  case NOT_EQUAL -> order != 0;
                })
        .isPresent();
  }

  /** The order of an {@code ORDER BY}, in which rows may tie. */
  static Comparator<ExactPostAggregateEvaluator> order(List<TopN.SortKey> keys) {
    return keys.stream()
        .map(
            key ->
                by(
                        key,
                        row ->
                            row.isText(key.value()) ? null : row.evaluate(key.value()).orElse(null))
                    .thenComparing(by(key, row -> row.text(key.value()))))
        .reduce(ALL_TIE, Comparator::thenComparing);
  }

  private static <T extends Comparable<T>> Comparator<ExactPostAggregateEvaluator> by(
      TopN.SortKey key, Function<ExactPostAggregateEvaluator, T> value) {
    Comparator<T> values = key.descending() ? Comparator.reverseOrder() : Comparator.naturalOrder();
    return Comparator.comparing(
        value, key.nullsFirst() ? Comparator.nullsFirst(values) : Comparator.nullsLast(values));
  }

  private boolean isText(PostAggregateExpression expression) {
    return expression instanceof PostAggregateExpression.GroupValue value
        && job.fields().get(value.field()).isText();
  }

  /** Null for a number, so that of a key's two comparisons only one tells rows apart. */
  private String text(PostAggregateExpression expression) {
    return isText(expression)
        ? literal(((PostAggregateExpression.GroupValue) expression).field())
        : null;
  }

  /** The value of a field that the query groups by. */
  String literal(int field) {
    return group.get(stated.groupBy().indexOf(field));
  }

  /** The group as an event holds it: in text and units, with null for every other field. */
  private List<Object> fields() {
    Object[] fields = new Object[job.fields().size()];
    for (int index : stated.groupBy()) {
      Field field = job.fields().get(index);
      String literal = literal(index);
      fields[index] =
          literal == null || field.isText()
              ? literal
              : (Object) number(literal).movePointRight(field.scale()).longValueExact();
    }
    return Arrays.asList(fields);
  }

  private static BigDecimal number(String literal) {
    return switch (literal) {
      case "true" -> BigDecimal.ONE;
      case "false" -> BigDecimal.ZERO;
      default -> new BigDecimal(literal);
    };
  }

  private static BigFraction fraction(BigDecimal value) {
    BigDecimal plain = value.setScale(Math.max(0, value.scale()));
    return new BigFraction(plain.unscaledValue(), BigInteger.TEN.pow(plain.scale()));
  }
}
