package dev.weir.query.expression;

import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;
import org.apache.calcite.rel.type.RelDataType;
import org.apache.calcite.rex.RexBuilder;
import org.apache.calcite.rex.RexCall;
import org.apache.calcite.rex.RexNode;
import org.apache.calcite.rex.RexShuttle;
import org.apache.calcite.sql.SqlKind;
import org.apache.calcite.sql.SqlOperator;
import org.apache.calcite.sql.fun.SqlStdOperatorTable;
import org.apache.calcite.sql.type.SqlTypeName;
import org.apache.calcite.sql.type.SqlTypeUtil;

/**
 * Computes in 64 bits what Calcite types as 32: arithmetic on small constants and lengths, and
 * TIMESTAMPDIFF. It runs just before code is written, so an expression keeps its digest and the
 * scale of its decimals. A function that takes 32 bits gets a cast back, which fails on overflow.
 */
final class IntegerWidener {

  /** How many more digits 64 bits have than 32. */
  private static final int MORE_DIGITS = 9;

  private static final Set<String> ARITHMETIC =
      Set.of(
          """
          + - * / /INT % MOD ABS SIGN FLOOR CEIL ROUND TRUNCATE POWER SQRT EXP LN LOG10 CASE COALESCE"""
              .split(" ", -1));

  private static final Map<SqlKind, SqlOperator> CHECKED =
      Map.of(
          SqlKind.PLUS, SqlStdOperatorTable.CHECKED_PLUS,
          SqlKind.MINUS, SqlStdOperatorTable.CHECKED_MINUS,
          SqlKind.TIMES, SqlStdOperatorTable.CHECKED_MULTIPLY,
          SqlKind.DIVIDE, SqlStdOperatorTable.CHECKED_DIVIDE,
          SqlKind.MINUS_PREFIX, SqlStdOperatorTable.CHECKED_UNARY_MINUS);

  private static final SqlOperator ROUND =
      AllowedFunctions.own("ROUND", ScalarFunctionImplementations.class, "roundInteger", null);
  private static final SqlOperator INT_OR_NULL =
      AllowedFunctions.own("TRY_CAST", CastFunctions.class, "intOrNull", null);

  private final RexBuilder builder;

  IntegerWidener(RexBuilder builder) {
    this.builder = builder;
  }

  /** The same value in the same types, in less code than {@link #widen} takes. Overflow fails. */
  RexNode check(RexNode node) {
    return node.accept(
        new RexShuttle() {
          @Override
          public RexNode visitCall(RexCall call) {
            return isNarrow(call) && call.getOperator().getName().equals("ROUND")
                ? keepType(call)
                : checked((RexCall) super.visitCall(call));
          }
        });
  }

  /** The same value, in a wider type if it comes from an INTEGER that may overflow. */
  RexNode widen(RexNode node) {
    if (!(node instanceof RexCall unchecked)) {
      return node;
    }
    RexCall call = checked(unchecked);
    RelDataType type = call.getType();
    String name = call.getOperator().getName();
    // Janino often cannot compile a TRY_CAST that narrows, so none is made to.
    if (call.isA(SqlKind.SAFE_CAST)
        && isNarrow(call)
        && (isNarrow(call.getOperands().get(0))
            || call.getOperands().get(0).getType().getSqlTypeName() == SqlTypeName.BIGINT)) {
      RexNode wide = widen(call.getOperands().get(0));
      return isNarrow(wide)
          ? call.clone(type, List.of(wide))
          : builder.makeCall(type, INT_OR_NULL, List.of(wide));
    }
    boolean isCast = call.isA(SqlKind.CAST) || (call.isA(SqlKind.SAFE_CAST) && !isNarrow(call));
    boolean isArithmetic =
        SqlTypeUtil.isNumeric(type) && (ARITHMETIC.contains(name) || isCastOfCalcites(call));
    boolean takesAny =
        isArithmetic
            || call.isA(SqlKind.COMPARISON)
            || call.isA(Set.of(SqlKind.IS_NULL, SqlKind.IS_NOT_NULL))
            || name.equals("FROM_UNIXTIME")
            || (isCast && (SqlTypeUtil.isNumeric(type) || SqlTypeUtil.isCharacter(type)));
    List<RexNode> operands =
        call.getOperands().stream().map(each -> takesAny ? widen(each) : keepType(each)).toList();
    if (isArithmetic && isNarrow(call)) {
      boolean hasDigits = name.equals("ROUND") || name.equals("TRUNCATE");
      return checked(
          call.clone(
              wideType(call),
              IntStream.range(0, operands.size())
                  .mapToObj(i -> hasDigits && i > 0 ? operands.get(i) : asWide(operands.get(i)))
                  .toList()));
    }
    if (operands.equals(call.getOperands())) {
      return call;
    }
    return call.clone(
        isArithmetic && SqlTypeUtil.isDecimal(type) ? wideType(call) : type, operands);
  }

  /** Calcite's own conversion misses ROUND, and what lies inside arithmetic on decimals. */
  private RexCall checked(RexCall call) {
    if (call.getOperator().getName().equals("ROUND")
        && call.getOperands().size() == 2
        && isNarrow(call.getOperands().get(1))) {
      if (call.getType().getSqlTypeName() == SqlTypeName.BIGINT) {
        return (RexCall) builder.makeCall(call.getType(), ROUND, call.getOperands());
      }
      if (SqlTypeUtil.isIntType(call.getType()) && !isNarrow(call)) {
        return roundSmall(call);
      }
    }
    SqlOperator checked = CHECKED.get(call.getKind());
    return checked != null
            && SqlTypeUtil.isIntType(call.getType())
            && call.getOperands().stream().allMatch(each -> SqlTypeUtil.isIntType(each.getType()))
        ? (RexCall) builder.makeCall(call.getType(), checked, call.getOperands())
        : call;
  }

  /** Rounds a TINYINT or a SMALLINT in 64 bits. The cast back fails on overflow. */
  private RexCall roundSmall(RexCall call) {
    RelDataType wide = wideType(call);
    RexNode number = builder.makeCast(wide, call.getOperands().get(0));
    RexNode rounded = builder.makeCall(wide, ROUND, List.of(number, call.getOperands().get(1)));
    return (RexCall) builder.makeCast(call.getType(), rounded);
  }

  /** The cast that ends a TIMESTAMPDIFF, or one to the type that its operand has already. */
  private boolean isCastOfCalcites(RexCall call) {
    if (!call.isA(SqlKind.CAST)) {
      return false;
    }
    RexNode operand = call.getOperands().get(0);
    return isInterval(operand)
        || SqlTypeUtil.equalSansNullability(
            builder.getTypeFactory(), call.getType(), operand.getType());
  }

  private static boolean isInterval(RexNode node) {
    return node.isA(SqlKind.REINTERPRET)
        || (node instanceof RexCall call
            && call.getOperator().getName().startsWith("/")
            && isInterval(call.getOperands().get(0)));
  }

  private RexNode keepType(RexNode node) {
    RexNode wide = widen(node);
    return isNarrow(node) && !isNarrow(wide) ? builder.makeCast(node.getType(), wide) : wide;
  }

  private RexNode asWide(RexNode node) {
    return isNarrow(node) ? builder.makeCast(wideType(node), node) : node;
  }

  private static boolean isNarrow(RexNode node) {
    return node.getType().getSqlTypeName() == SqlTypeName.INTEGER;
  }

  private RelDataType wideType(RexNode node) {
    var types = builder.getTypeFactory();
    RelDataType type = node.getType();
    RelDataType wide =
        SqlTypeUtil.isIntType(type)
            ? types.createSqlType(SqlTypeName.BIGINT)
            : types.createSqlType(
                SqlTypeName.DECIMAL, type.getPrecision() + MORE_DIGITS, type.getScale());
    return types.createTypeWithNullability(wide, type.isNullable());
  }
}
