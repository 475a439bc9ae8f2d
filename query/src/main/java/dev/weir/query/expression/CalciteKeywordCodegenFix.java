package dev.weir.query.expression;

import org.apache.calcite.rel.type.RelDataType;
import org.apache.calcite.rel.type.RelDataTypeFactory;
import org.apache.calcite.rex.RexBuilder;
import org.apache.calcite.rex.RexLiteral;
import org.apache.calcite.rex.RexNode;
import org.apache.calcite.rex.RexShuttle;
import org.apache.calcite.sql.type.BasicSqlType;
import org.apache.calcite.sql.type.SqlTypeName;

/**
 * Works round a fault in Calcite 1.42's code for keyword arguments such as HOUR, which it calls
 * flags. It has nothing to do with configuration. Calcite cannot compile {@code CASE WHEN HOUR(a) >
 * 5 THEN HOUR(b) END}. In the branch it reuses its variable for the flag HOUR, but has forgotten
 * the value. Flags of different types are never shared, so this gives each a type of its own.
 */
final class CalciteKeywordCodegenFix extends RexShuttle {

  private static final class FlagBuilder extends RexBuilder {
    FlagBuilder(RelDataTypeFactory types) {
      super(types);
    }

    RexLiteral numbered(RexLiteral flag, int number) {
      RelDataType type =
          new BasicSqlType(typeFactory.getTypeSystem(), SqlTypeName.SYMBOL) {
            @Override
            protected void generateTypeString(StringBuilder text, boolean withDetail) {
              text.append("SYMBOL_").append(number);
            }
          };
      return makeLiteral(flag.getValue(), type, SqlTypeName.SYMBOL);
    }
  }

  private final FlagBuilder builder;
  private int flags;

  CalciteKeywordCodegenFix(RelDataTypeFactory types) {
    builder = new FlagBuilder(types);
  }

  @Override
  public RexNode visitLiteral(RexLiteral literal) {
    boolean isFlag = literal.getTypeName() == SqlTypeName.SYMBOL;
    return isFlag ? builder.numbered(literal, flags++) : literal;
  }
}
