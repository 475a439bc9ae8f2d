package dev.weir.query.sql;

import dev.weir.core.job.Condition;
import dev.weir.core.job.JobFileRules;
import dev.weir.core.job.Misreading;
import dev.weir.core.job.RationalFactor;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.util.List;
import java.util.Optional;
import net.sf.jsqlparser.expression.BinaryExpression;
import net.sf.jsqlparser.expression.CastExpression;
import net.sf.jsqlparser.expression.Expression;
import net.sf.jsqlparser.expression.SignedExpression;
import net.sf.jsqlparser.expression.operators.arithmetic.Division;
import net.sf.jsqlparser.expression.operators.arithmetic.Multiplication;

/**
 * An aggregate's operand as an exact number times a constant. SQL types {@code price / 100} or
 * {@code CAST(price AS DOUBLE) * quantity} as numbers that Weir cannot add exactly. But the first
 * is a hundredth of {@code price}, and the second needs no double, so neither has to be refused.
 */
record ExactOperand(Expression value, RationalFactor factor) {

  /** The operand as it is, if it is exact already or no constant can make it so. */
  static ExactOperand of(Expression operand, FieldResolver scope) {
    ExactOperand unchanged = new ExactOperand(operand, RationalFactor.ONE);
    return isExact(operand, scope) ? unchanged : rewrite(operand, scope).orElse(unchanged);
  }

  private static boolean isExact(Expression expression, FieldResolver scope) {
    return scope.isExactNumber(expression)
        && !(roundsAQuotient(expression, scope) && curesQuotient(expression, scope));
  }

  /** Older rules keep such a quotient, which is harmless if no digit is ever dropped. */
  private static boolean curesQuotient(Expression expression, FieldResolver scope) {
    boolean isCurrent = scope.schema().rules() == JobFileRules.CURRENT;
    if (!isCurrent
        && !(SqlParsing.unwrap(expression) instanceof Division quotient
            && keepsAllDigits(quotient, scope))) {
      scope.schema().note(Misreading.QUOTIENT);
    }
    return isCurrent;
  }

  private static boolean keepsAllDigits(Division quotient, FieldResolver scope) {
    Expression dividend = quotient.getLeftExpression();
    int gained =
        scope.compiled(quotient, Condition.NEVER).scale()
            - scope.compiled(dividend, Condition.NEVER).scale();
    return !roundsAQuotient(dividend, scope)
        && SqlParsing.number(SqlParsing.unwrap(quotient.getRightExpression()))
            .filter(
                by ->
                    by.signum() != 0
                        && BigDecimal.ONE.scaleByPowerOfTen(gained).remainder(by).signum() == 0)
            .isPresent();
  }

  /** Whether its arithmetic divides by a constant into a decimal, whose type has few digits. */
  private static boolean roundsAQuotient(Expression wrapped, FieldResolver scope) {
    Expression expression = SqlParsing.unwrap(wrapped);
    if (expression instanceof SignedExpression signed) {
      return roundsAQuotient(signed.getExpression(), scope);
    } else if (expression instanceof Division quotient) {
      return SqlParsing.columnsIn(quotient.getRightExpression()).isEmpty()
          && !scope.isInteger(quotient);
    }
    return expression instanceof BinaryExpression pair
        && List.of("+", "-", "*").contains(pair.getStringExpression())
        && (roundsAQuotient(pair.getLeftExpression(), scope)
            || roundsAQuotient(pair.getRightExpression(), scope));
  }

  private static Optional<ExactOperand> rewrite(Expression wrapped, FieldResolver scope) {
    Expression expression = SqlParsing.unwrap(wrapped);
    Optional<BigDecimal> constant = SqlParsing.number(expression);
    if (constant.isPresent()) {
      return Optional.of(constant(constant.get()));
    }
    // Integer division is exact, so it is kept here with the remainder that it drops.
    if (isExact(expression, scope) && !isProductOfConstants(expression, scope)) {
      return Optional.of(new ExactOperand(expression, RationalFactor.ONE));
    }
    if (expression instanceof CastExpression cast
        && MeasureTranslator.REAL_TYPE.matcher(cast.getColDataType().toString()).matches()) {
      return rewrite(cast.getLeftExpression(), scope);
    }
    if (expression instanceof SignedExpression signed && signed.getSign() == '-') {
      return rewrite(signed.getExpression(), scope)
          .map(operand -> exact("-(" + operand.value + ")", operand.factor));
    }
    if (expression instanceof BinaryExpression pair) {
      return rewrite(pair.getLeftExpression(), scope)
          .flatMap(
              left ->
                  rewrite(pair.getRightExpression(), scope)
                      .flatMap(right -> left.combine(pair.getStringExpression(), right)));
    }
    return Optional.empty();
  }

  /** Such as {@code 60.0 * 60}, which must become a factor to serve as a divisor. */
  private static boolean isProductOfConstants(Expression expression, FieldResolver scope) {
    return scope.schema().rules() == JobFileRules.CURRENT
        && expression instanceof Multiplication
        && SqlParsing.columnsIn(expression).isEmpty();
  }

  /** The factor is always positive, so the value is the constant's sign. */
  private static ExactOperand constant(BigDecimal number) {
    return exact(
        String.valueOf(number.signum()),
        number.signum() == 0 ? RationalFactor.ONE : RationalFactor.of(number.abs()));
  }

  private Optional<ExactOperand> combine(String operator, ExactOperand right) {
    boolean byConstant = SqlParsing.number(right.value).filter(n -> n.signum() != 0).isPresent();
    return switch (operator) {
      case "*" -> Optional.of(times(right.value, right.factor));
      case "/" ->
          byConstant ? Optional.of(times(right.value, right.factor.inverse())) : Optional.empty();
      case "+", "-" -> {
        // With a common factor, each side is multiplied by a whole number.
        RationalFactor ratio = factor.times(right.factor.inverse());
        yield Optional.of(
            exact(
                multiple(ratio.numerator())
                    + " "
                    + operator
                    + " "
                    + right.multiple(ratio.denominator()),
                factor.times(new RationalFactor(BigInteger.ONE, ratio.numerator()))));
      }
      default -> Optional.empty();
    };
  }

  private ExactOperand times(Expression other, RationalFactor otherFactor) {
    RationalFactor product = factor.times(otherFactor);
    if (isOne(other) || isOne(value)) { // A field that is summed as it is keeps its cheap peek.
      return new ExactOperand(isOne(other) ? value : other, product);
    }
    return exact("(" + value + ") * (" + other + ")", product);
  }

  private String multiple(BigInteger times) {
    return "(" + value + ") * CAST(" + times + " AS BIGINT)";
  }

  private static boolean isOne(Expression expression) {
    return SqlParsing.number(expression).equals(Optional.of(BigDecimal.ONE));
  }

  private static ExactOperand exact(String sql, RationalFactor factor) {
    return new ExactOperand(SqlParsing.expression(sql), factor);
  }
}
