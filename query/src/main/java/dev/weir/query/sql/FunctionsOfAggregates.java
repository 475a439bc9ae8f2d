package dev.weir.query.sql;

import dev.weir.core.job.PostAggregateCondition;
import dev.weir.core.job.PostAggregateCondition.Relation;
import dev.weir.core.job.PostAggregateExpression;
import dev.weir.core.job.PostAggregateExpression.Case;
import java.math.BigDecimal;
import java.math.RoundingMode;
import java.util.List;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * The functions that may be applied to aggregates, in terms of the few operations that can be
 * applied to bounds. Calcite's library is no help here, since it computes with single values.
 */
final class FunctionsOfAggregates {

  static final List<String> NAMES =
      List.of(
          "ABS SQRT ROUND TRUNCATE FLOOR CEIL CEILING COALESCE IFNULL NULLIF GREATEST LEAST"
              .split(" ", -1));

  private static final PostAggregateExpression ZERO =
      new PostAggregateExpression.Constant(BigDecimal.ZERO);
  private static final PostAggregateExpression NULL = new PostAggregateExpression.Null();

  /** GREATEST and LEAST repeat their operands, so each one more multiplies the work. */
  private static final int MOST_OPERANDS = 4;

  private static final Pattern INTEGER_TYPE = Pattern.compile("(?i)(BIG|SMALL|TINY)?INT|INTEGER");
  private static final Pattern DECIMAL_TYPE =
      Pattern.compile("(?i)(?:DECIMAL|NUMERIC|DEC)(?: ?\\(\\d+(?:, ?(\\d{1,2}))?\\))?");

  private FunctionsOfAggregates() {}

  /** Empty if the function does not take these arguments, of which there is at least one. */
  static Optional<PostAggregateExpression> call(
      String name, List<PostAggregateExpression> arguments) {
    PostAggregateExpression first = arguments.get(0);
    PostAggregateExpression last = arguments.get(arguments.size() - 1);
    boolean one = arguments.size() == 1;
    if (arguments.size() > MOST_OPERANDS) {
      return Optional.empty();
    }
    return switch (name) {
      case "ABS" -> when(one, new Case(compare(first, Relation.LESS, ZERO), negated(first), first));
      case "SQRT" -> when(one, new PostAggregateExpression.SquareRoot(first));
      case "FLOOR" -> when(one, new PostAggregateExpression.Round(first, 0, RoundingMode.FLOOR));
      case "CEIL", "CEILING" ->
          when(one, new PostAggregateExpression.Round(first, 0, RoundingMode.CEILING));
      case "ROUND" -> round(arguments, RoundingMode.HALF_UP);
      case "TRUNCATE" -> round(arguments, RoundingMode.DOWN);
      case "NULLIF" ->
          when(arguments.size() == 2, new Case(compare(first, Relation.EQUAL, last), NULL, first));
      case "COALESCE", "IFNULL" ->
          arguments.stream()
              .reduce((a, b) -> new Case(new PostAggregateCondition.Present(a, false), a, b));
      case "GREATEST" -> arguments.stream().reduce((a, b) -> byOrder(a, b, b, a));
      case "LEAST" -> arguments.stream().reduce((a, b) -> byOrder(a, b, a, b));
      default -> Optional.empty();
    };
  }

  /** Empty if the type is not a number's. */
  static Optional<PostAggregateExpression> cast(PostAggregateExpression value, String type) {
    Matcher decimal = DECIMAL_TYPE.matcher(type);
    if (decimal.matches()) {
      int digits = decimal.group(1) == null ? 0 : Integer.parseInt(decimal.group(1));
      return Optional.of(new PostAggregateExpression.Round(value, digits, RoundingMode.HALF_UP));
    }
    return INTEGER_TYPE.matcher(type).matches()
        ? Optional.of(new PostAggregateExpression.Round(value, 0, RoundingMode.DOWN))
        : when(MeasureTranslator.REAL_TYPE.matcher(type).matches(), value);
  }

  static PostAggregateExpression negated(PostAggregateExpression value) {
    return new PostAggregateExpression.Arithmetic(
        PostAggregateExpression.Operator.SUBTRACT, ZERO, value);
  }

  private static Optional<PostAggregateExpression> round(
      List<PostAggregateExpression> arguments, RoundingMode mode) {
    PostAggregateExpression digits = arguments.size() == 1 ? ZERO : arguments.get(1);
    return arguments.size() <= 2
            && digits instanceof PostAggregateExpression.Constant constant
            && constant.value().toString().matches("-?\\d{1,2}")
        ? Optional.of(
            new PostAggregateExpression.Round(arguments.get(0), constant.value().intValue(), mode))
        : Optional.empty();
  }

  /** Chooses by whether {@code a < b}. As in Flink, the result is null if either is. */
  private static PostAggregateExpression byOrder(
      PostAggregateExpression a,
      PostAggregateExpression b,
      PostAggregateExpression ifLess,
      PostAggregateExpression otherwise) {
    PostAggregateCondition bothPresent =
        new PostAggregateCondition.All(
            List.of(
                new PostAggregateCondition.Present(a, false),
                new PostAggregateCondition.Present(b, false)));
    return new Case(bothPresent, new Case(compare(a, Relation.LESS, b), ifLess, otherwise), NULL);
  }

  private static PostAggregateCondition compare(
      PostAggregateExpression left, Relation relation, PostAggregateExpression right) {
    return new PostAggregateCondition.Comparison(left, relation, right);
  }

  private static Optional<PostAggregateExpression> when(
      boolean fits, PostAggregateExpression value) {
    return fits ? Optional.of(value) : Optional.empty();
  }
}
