package dev.weir.query.expression;

import dev.weir.core.job.Field;
import java.math.BigDecimal;
import java.math.RoundingMode;
import java.util.List;
import java.util.Set;
import java.util.function.BinaryOperator;
import java.util.stream.Stream;
import org.apache.calcite.rex.RexCall;
import org.apache.calcite.rex.RexInputRef;
import org.apache.calcite.rex.RexLiteral;
import org.apache.calcite.rex.RexNode;
import org.apache.calcite.rex.RexUtil;
import org.apache.calcite.sql.SqlKind;
import org.apache.calcite.sql.type.SqlTypeUtil;

/**
 * Limits on a numeric expression, by interval arithmetic from the limits of its fields. They give a
 * computed field its sign and its cap. Bounds do not rest on this being right: a value outside its
 * field's limits makes the event invalid, whether it was read or computed.
 */
record ValueRange(BigDecimal low, BigDecimal high) {

  /** No finite number of any type is as large. */
  private static final BigDecimal HUGE = BigDecimal.TEN.pow(310);

  private static final ValueRange ANY = new ValueRange(HUGE.negate(), HUGE);
  private static final ValueRange ZERO = new ValueRange(BigDecimal.ZERO, BigDecimal.ZERO);
  private static final ValueRange LENGTH =
      new ValueRange(BigDecimal.ZERO, new BigDecimal(Integer.MAX_VALUE));

  /** Covers the rounding of a double, and of a quotient of decimals, relative to the value. */
  private static final BigDecimal ROUNDING = new BigDecimal("1e-6");

  static ValueRange of(RexNode node, List<Field> fields) {
    if (node instanceof RexLiteral literal && literal.isNull()) {
      return ZERO;
    }
    if (!SqlTypeUtil.isNumeric(node.getType())) {
      return ANY;
    }
    if (node instanceof RexLiteral literal) {
      BigDecimal value = new BigDecimal(literal.getValue().toString());
      return new ValueRange(value, value).roundedAs(node);
    }
    if (node instanceof RexInputRef input) {
      Field field = fields.get(input.getIndex());
      return new ValueRange(
          BigDecimal.valueOf(field.min(), field.scale()),
          BigDecimal.valueOf(field.max(), field.scale()));
    }
    return node instanceof RexCall call ? ofCall(call, fields).roundedAs(call) : ANY;
  }

  private static ValueRange ofCall(RexCall call, List<Field> fields) {
    List<ValueRange> of = call.getOperands().stream().map(operand -> of(operand, fields)).toList();
    ValueRange first = of.isEmpty() ? ANY : of.get(0);
    ValueRange last = of.isEmpty() ? ANY : of.get(of.size() - 1);
    return switch (call.getKind()) {
      case PLUS, CHECKED_PLUS -> first.combine(last, BigDecimal::add);
      case MINUS, CHECKED_MINUS -> first.combine(last, BigDecimal::subtract);
      case TIMES, CHECKED_TIMES -> first.combine(last, BigDecimal::multiply);
      case DIVIDE, CHECKED_DIVIDE -> first.over(last, call.getOperands().get(1));
      case MINUS_PREFIX, CHECKED_MINUS_PREFIX -> first.negated();
      case CAST, SAFE_CAST, PLUS_PREFIX -> first;
      case MOD ->
          first.low.signum() < 0
              ? last.absolute().or(last.absolute().negated())
              : last.absolute().or(ZERO);
      case FLOOR, CEIL -> first.outwardsTo(0);
      case COALESCE -> of.stream().reduce(ValueRange::or).orElseThrow();
      case CASE -> ofCase(call.getOperands(), fields);
      default ->
          switch (call.getOperator().getName()) {
            case "ABS" -> first.absolute();
            case "TRUNCATE" -> first.or(ZERO);
            case "ROUND" -> of.size() == 1 || last.low.signum() >= 0 ? first.outwardsTo(0) : ANY;
            case "CHAR_LENGTH", "POSITION" -> LENGTH;
            case "SQRT", "EXP" -> ANY.absolute();
            default -> ANY;
          };
    };
  }

  /** Calcite writes GREATEST and LEAST as a CASE too. */
  private static ValueRange ofCase(List<RexNode> operands, List<Field> fields) {
    int last = operands.size() - 1;
    ValueRange range = ofBranch(operands.get(last), operands.get(last - 2), false, fields);
    for (int then = 1; then < last; then += 2) {
      range = range.or(ofBranch(operands.get(then), operands.get(then - 1), true, fields));
    }
    return range;
  }

  /** Narrows a branch by a comparison of its value that is known to be true, or not to be. */
  private static ValueRange ofBranch(
      RexNode value, RexNode test, boolean holds, List<Field> fields) {
    ValueRange range = of(value, fields);
    boolean greater = test.isA(Set.of(SqlKind.GREATER_THAN, SqlKind.GREATER_THAN_OR_EQUAL));
    if (!greater && !test.isA(Set.of(SqlKind.LESS_THAN, SqlKind.LESS_THAN_OR_EQUAL))) {
      return range;
    }
    List<RexNode> sides = ((RexCall) test).getOperands();
    for (int side = 0; side < 2; side++) {
      RexNode other = sides.get(1 - side);
      if (uncast(sides.get(side)).equals(uncast(value))
          && (holds || !other.getType().isNullable())) {
        boolean atLeast = (greater == holds) == (side == 0);
        return range.combine(of(other, fields), atLeast ? BigDecimal::max : BigDecimal::min);
      }
    }
    return range;
  }

  private static RexNode uncast(RexNode node) {
    return RexUtil.isLosslessCast(node) ? uncast(((RexCall) node).getOperands().get(0)) : node;
  }

  /** For an operation whose extremes lie at the corners. */
  private ValueRange combine(ValueRange other, BinaryOperator<BigDecimal> operation) {
    return Stream.of(low, high)
        .flatMap(a -> Stream.of(operation.apply(a, other.low), operation.apply(a, other.high)))
        .map(value -> new ValueRange(value, value))
        .reduce(ValueRange::or)
        .orElseThrow();
  }

  private ValueRange over(ValueRange divisor, RexNode divisorNode) {
    if (divisor.low.signum() < 0 || !SqlTypeUtil.isExactNumeric(divisorNode.getType())) {
      return low.signum() >= 0 && divisor.low.signum() >= 0 ? ANY.absolute() : ANY;
    }
    BigDecimal least = BigDecimal.ONE.movePointLeft(divisorNode.getType().getScale());
    BigDecimal smallest = divisor.low.max(least);
    return new ValueRange(
            low.divide(smallest, 20, RoundingMode.FLOOR),
            high.divide(smallest, 20, RoundingMode.CEILING))
        .or(ZERO)
        .padded();
  }

  private ValueRange or(ValueRange other) {
    return new ValueRange(low.min(other.low), high.max(other.high));
  }

  private ValueRange negated() {
    return new ValueRange(high.negate(), low.negate());
  }

  private ValueRange absolute() {
    return new ValueRange(BigDecimal.ZERO, low.abs().max(high.abs()));
  }

  private ValueRange padded() {
    return new ValueRange(
        low.subtract(low.abs().multiply(ROUNDING)), high.add(high.abs().multiply(ROUNDING)));
  }

  private ValueRange outwardsTo(int scale) {
    return new ValueRange(
        low.setScale(scale, RoundingMode.FLOOR), high.setScale(scale, RoundingMode.CEILING));
  }

  private ValueRange roundedAs(RexNode node) {
    ValueRange finite = new ValueRange(low.max(ANY.low).min(HUGE), high.min(HUGE).max(ANY.low));
    return SqlTypeUtil.isExactNumeric(node.getType())
        ? finite.outwardsTo(node.getType().getScale())
        : finite.padded();
  }

  /** A limit in units of a scale, or the nearest that 64 bits hold. */
  static long units(BigDecimal limit, int scale) {
    return limit
        .movePointRight(scale)
        .max(BigDecimal.valueOf(Long.MIN_VALUE))
        .min(BigDecimal.valueOf(Long.MAX_VALUE))
        .longValue();
  }
}
