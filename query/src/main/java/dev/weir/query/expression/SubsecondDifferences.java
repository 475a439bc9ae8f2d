package dev.weir.query.expression;

import java.math.BigDecimal;
import java.util.List;
import java.util.Map;
import org.apache.calcite.avatica.util.TimeUnit;
import org.apache.calcite.rel.type.RelDataType;
import org.apache.calcite.rel.type.TimeFrames;
import org.apache.calcite.rex.RexBuilder;
import org.apache.calcite.rex.RexNode;
import org.apache.calcite.sql.SqlCall;
import org.apache.calcite.sql.SqlIntervalQualifier;
import org.apache.calcite.sql.SqlKind;
import org.apache.calcite.sql.fun.SqlStdOperatorTable;
import org.apache.calcite.sql2rel.SqlRexContext;
import org.apache.calcite.sql2rel.SqlRexConvertlet;
import org.apache.calcite.sql2rel.SqlRexConvertletTable;
import org.apache.calcite.sql2rel.StandardConvertletTable;

/** Calcite's own TIMESTAMPDIFF counts whole seconds, and multiplies them for any smaller unit. */
final class SubsecondDifferences implements SqlRexConvertletTable {
  private static final Map<TimeUnit, Integer> IN_A_MILLISECOND =
      Map.of(TimeUnit.MILLISECOND, 1, TimeUnit.MICROSECOND, 1000, TimeUnit.NANOSECOND, 1_000_000);

  @Override
  public SqlRexConvertlet get(SqlCall call) {
    if (call.getKind() == SqlKind.TIMESTAMP_DIFF
        && call.operand(0) instanceof SqlIntervalQualifier written) {
      TimeUnit unit =
          TimeFrames.CORE
              .get(
                  written.timeFrameName == null
                      ? written.getStartUnit().name()
                      : written.timeFrameName)
              .unit();
      if (unit != null && IN_A_MILLISECOND.containsKey(unit)) {
        return (context, same) -> difference(context, same, IN_A_MILLISECOND.get(unit));
      }
    }
    return StandardConvertletTable.INSTANCE.get(call);
  }

  private static RexNode difference(SqlRexContext context, SqlCall call, int perMs) {
    RexBuilder builder = context.getRexBuilder();
    var types = builder.getTypeFactory();
    List<RexNode> times =
        List.of(
            context.convertExpression(call.operand(2)), context.convertExpression(call.operand(1)));
    RelDataType interval =
        types.createTypeWithNullability(
            types.createSqlIntervalType(
                new SqlIntervalQualifier(TimeUnit.SECOND, null, call.getParserPosition())),
            times.stream().anyMatch(time -> time.getType().isNullable()));
    RexNode ms =
        builder.decodeIntervalOrDecimal(
            builder.makeCall(interval, SqlStdOperatorTable.MINUS_DATE, times));
    return builder.makeCall(
        context.getValidator().getValidatedNodeType(call),
        SqlStdOperatorTable.MULTIPLY,
        List.of(ms, builder.makeBigintLiteral(BigDecimal.valueOf(perMs))));
  }
}
