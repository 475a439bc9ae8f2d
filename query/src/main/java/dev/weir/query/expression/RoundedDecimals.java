package dev.weir.query.expression;

import java.math.BigDecimal;
import java.util.Set;
import org.apache.calcite.rel.type.RelDataType;
import org.apache.calcite.rex.RexCall;
import org.apache.calcite.rex.RexNode;
import org.apache.calcite.sql.SqlBasicFunction;
import org.apache.calcite.sql.SqlFunction;
import org.apache.calcite.sql.SqlKind;
import org.apache.calcite.sql.SqlOperator;
import org.apache.calcite.sql.SqlOperatorBinding;
import org.apache.calcite.sql.SqlOperatorTable;
import org.apache.calcite.sql.fun.SqlStdOperatorTable;
import org.apache.calcite.sql.type.SqlTypeName;
import org.apache.calcite.sql.type.SqlTypeUtil;
import org.apache.calcite.sql.util.SqlOperatorTables;

/**
 * In Flink a rounded decimal has only the digits that it keeps, and in Calcite those of its
 * operand. That shows only in a cast to text. A computed field keeps Calcite's type in any case,
 * since its scale is the unit of a stored job's sums.
 */
final class RoundedDecimals {

  /** The allowed functions, with Flink's types for ROUND and TRUNCATE. */
  static final SqlOperatorTable FUNCTIONS =
      SqlOperatorTables.chain(
          SqlOperatorTables.of(
              retyped(SqlStdOperatorTable.ROUND), retyped(SqlStdOperatorTable.TRUNCATE)),
          AllowedFunctions.TABLE);

  private RoundedDecimals() {}

  /** Whether an expression casts to text a decimal that comes from a rounded one. */
  static boolean arePrintedIn(RexNode node) {
    if (!(node instanceof RexCall call)) {
      return false;
    }
    boolean printsDecimal =
        call.isA(Set.of(SqlKind.CAST, SqlKind.SAFE_CAST))
            && SqlTypeUtil.isCharacter(call.getType())
            && SqlTypeUtil.isDecimal(call.getOperands().get(0).getType());
    return printsDecimal
        ? areIn(call)
        : call.getOperands().stream().anyMatch(RoundedDecimals::arePrintedIn);
  }

  private static boolean areIn(RexNode node) {
    return node instanceof RexCall call
        && (Set.of("ROUND", "TRUNCATE").contains(call.getOperator().getName())
            || call.getOperands().stream().anyMatch(RoundedDecimals::areIn));
  }

  private static SqlOperator retyped(SqlFunction rounding) {
    return ((SqlBasicFunction) rounding)
        .withReturnTypeInference(call -> withDigitsKept(call, rounding.inferReturnType(call)));
  }

  private static RelDataType withDigitsKept(SqlOperatorBinding call, RelDataType type) {
    Object digits =
        call.getOperandCount() == 1
            ? BigDecimal.ZERO
            : call.getOperandLiteralValue(1, Object.class);
    if (!SqlTypeUtil.isDecimal(type) || !(digits instanceof BigDecimal kept)) {
      return type;
    }
    var types = call.getTypeFactory();
    int scale = Math.max(0, Math.min(type.getScale(), kept.intValue()));
    return types.createTypeWithNullability(
        types.createSqlType(SqlTypeName.DECIMAL, type.getPrecision(), scale), type.isNullable());
  }
}
