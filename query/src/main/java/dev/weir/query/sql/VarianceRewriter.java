package dev.weir.query.sql;

import java.util.Locale;
import java.util.Optional;
import java.util.regex.Pattern;
import net.sf.jsqlparser.expression.AnalyticExpression;
import net.sf.jsqlparser.expression.Expression;
import net.sf.jsqlparser.expression.Function;

/** Writes a variance or a standard deviation in terms of a count, a sum and a sum of squares. */
final class VarianceRewriter {

  private static final Pattern NAMES =
      Pattern.compile("STDDEV(_POP|_SAMP)?|VAR_(POP|SAMP)|VARIANCE");

  private VarianceRewriter() {}

  static boolean isFunction(String name) {
    return NAMES.matcher(name).matches();
  }

  /** Empty if the expression is not such a call, with one argument and at most a FILTER. */
  static Optional<Expression> inSums(Expression expression) {
    if (expression instanceof Function call && SqlParsing.arguments(call).size() == 1) {
      return inSums(call, call.getName(), call.getParameters(), "");
    }
    if (expression instanceof AnalyticExpression call) {
      String filter = " FILTER (WHERE " + call.getFilterExpression() + ")";
      return inSums(call, call.getName(), call.getExpression(), filter);
    }
    return Optional.empty();
  }

  private static Optional<Expression> inSums(
      Expression call, String written, Expression value, String filter) {
    String name = written.toUpperCase(Locale.ROOT);
    if (!isFunction(name)
        || !call.toString().strip().equals(written + "(" + value + ")" + filter)) {
      return Optional.empty();
    }
    String count = "COUNT(%s)%s".formatted(value, filter);
    String sum = "SUM(%s)%s".formatted(value, filter);
    // ABS shows that a square is never negative, which saves summing its two signs apart.
    String squares = "SUM(ABS(%1$s) * ABS(%1$s))%2$s".formatted(value, filter);
    String variance = "(%s / %s - (%s / %2$s) * (%3$s / %2$s))".formatted(squares, count, sum);
    if (!name.endsWith("_POP")) { // As in Flink, the plain names mean the sample's.
      variance += " * (1 + 1 / (%s - 1))".formatted(count);
    }
    String atLeastZero = "GREATEST(" + variance + ", 0)";
    return Optional.of(
        SqlParsing.expression(name.startsWith("VAR") ? atLeastZero : "SQRT(" + atLeastZero + ")"));
  }
}
