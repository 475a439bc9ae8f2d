package dev.weir.query.expression;

import static org.apache.calcite.sql.type.SqlTypeFamily.INTEGER;
import static org.apache.calcite.sql.type.SqlTypeFamily.NUMERIC;
import static org.apache.calcite.sql.type.SqlTypeFamily.STRING;
import static org.apache.calcite.sql.type.SqlTypeFamily.TIMESTAMP;

import com.google.re2j.PatternSyntaxException;
import dev.weir.query.message.SpellingSuggestions;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;
import org.apache.calcite.avatica.util.TimeUnitRange;
import org.apache.calcite.rex.RexCall;
import org.apache.calcite.rex.RexLiteral;
import org.apache.calcite.rex.RexNode;
import org.apache.calcite.rex.RexUtil;
import org.apache.calcite.schema.impl.ScalarFunctionImpl;
import org.apache.calcite.sql.SqlBasicFunction;
import org.apache.calcite.sql.SqlCall;
import org.apache.calcite.sql.SqlFunction;
import org.apache.calcite.sql.SqlIdentifier;
import org.apache.calcite.sql.SqlKind;
import org.apache.calcite.sql.SqlLiteral;
import org.apache.calcite.sql.SqlNode;
import org.apache.calcite.sql.SqlOperator;
import org.apache.calcite.sql.SqlOperatorTable;
import org.apache.calcite.sql.fun.SqlLibraryOperators;
import org.apache.calcite.sql.fun.SqlStdOperatorTable;
import org.apache.calcite.sql.parser.SqlParserPos;
import org.apache.calcite.sql.type.OperandTypes;
import org.apache.calcite.sql.type.ReturnTypes;
import org.apache.calcite.sql.type.SqlReturnTypeInference;
import org.apache.calcite.sql.type.SqlTypeFamily;
import org.apache.calcite.sql.type.SqlTypeName;
import org.apache.calcite.sql.type.SqlTypeTransforms;
import org.apache.calcite.sql.type.SqlTypeUtil;
import org.apache.calcite.sql.util.SqlBasicVisitor;
import org.apache.calcite.sql.util.SqlOperatorTables;
import org.apache.calcite.sql.validate.SqlUserDefinedFunction;
import org.apache.calcite.util.NlsString;

/**
 * The functions that an expression may call. Calcite has many more, but each of these depends on
 * the event alone, and no event can make one use much more memory than its own size.
 */
final class AllowedFunctions {

  static final List<String> NAMES =
      List.of(
          """
          CAST TRY_CAST COALESCE NULLIF IF IFNULL GREATEST LEAST
          ABS SIGN MOD FLOOR CEIL ROUND TRUNCATE POWER SQRT EXP LN LOG10
          UPPER LOWER CHAR_LENGTH TRIM LTRIM RTRIM SUBSTRING SUBSTR LEFT RIGHT POSITION REPLACE
          CHARACTER_LENGTH REVERSE INSTR
          CONCAT SPLIT_INDEX MD5 SHA256 REGEXP REGEXP_EXTRACT REGEXP_REPLACE
          EXTRACT YEAR QUARTER MONTH WEEK DAYOFYEAR DAYOFMONTH DAYOFWEEK HOUR MINUTE SECOND
          TIMESTAMPADD TIMESTAMPDIFF DATE_FORMAT TO_TIMESTAMP TO_TIMESTAMP_LTZ FROM_UNIXTIME"""
              .split("\\s", -1));

  /**
   * Every operand of these but the first must be a constant, or an event could make them take
   * unlimited time or memory.
   */
  private static final Set<String> WITH_CONSTANTS =
      Set.of(
          "ROUND",
          "TRUNCATE",
          "REPLACE",
          "REGEXP",
          "REGEXP_EXTRACT",
          "REGEXP_REPLACE",
          "DATE_FORMAT",
          "TO_TIMESTAMP",
          "TO_TIMESTAMP_LTZ",
          "LIKE",
          "NOT LIKE",
          "ILIKE",
          "NOT ILIKE");

  private static final SqlReturnTypeInference TEXT = ReturnTypes.VARCHAR_NULLABLE;
  private static final SqlReturnTypeInference TEXT_OR_NULL =
      ReturnTypes.VARCHAR.andThen(SqlTypeTransforms.FORCE_NULLABLE);
  private static final SqlReturnTypeInference TIME_OR_NULL =
      ReturnTypes.explicit(SqlTypeName.TIMESTAMP, 3).andThen(SqlTypeTransforms.FORCE_NULLABLE);

  static final SqlOperator MODEST_NUMBER =
      own("NUMBER", CastFunctions.class, "modestNumber", TEXT, STRING);

  static final SqlOperator INTEGER_TEXT =
      own("INTEGER", CastFunctions.class, "integerText", TEXT, STRING);

  static final SqlOperatorTable TABLE =
      SqlOperatorTables.chain(
          SqlStdOperatorTable.instance(),
          SqlOperatorTables.of(
              SqlLibraryOperators.TRY_CAST,
              SqlLibraryOperators.IF,
              SqlLibraryOperators.IFNULL,
              SqlLibraryOperators.GREATEST,
              SqlLibraryOperators.LEAST,
              SqlLibraryOperators.LTRIM,
              SqlLibraryOperators.RTRIM,
              SqlBasicFunction.create(
                  "SUBSTR",
                  ReturnTypes.ARG0_NULLABLE_VARYING,
                  OperandTypes.STRING_INTEGER_OPTIONAL_INTEGER),
              SqlLibraryOperators.LEFT,
              SqlLibraryOperators.RIGHT,
              SqlLibraryOperators.CONCAT_FUNCTION,
              SqlLibraryOperators.REVERSE,
              SqlLibraryOperators.INSTR,
              SqlLibraryOperators.MD5,
              SqlLibraryOperators.SHA256,
              SqlLibraryOperators.ILIKE,
              SqlLibraryOperators.NOT_ILIKE,
              own("REGEXP", "regexp", ReturnTypes.BOOLEAN_NULLABLE, STRING, STRING),
              own("REGEXP_EXTRACT", "regexpMatch", TEXT_OR_NULL, STRING, STRING),
              own("REGEXP_EXTRACT", "regexpExtract", TEXT_OR_NULL, STRING, STRING, INTEGER),
              own("REGEXP_REPLACE", "regexpReplace", TEXT, STRING, STRING, STRING),
              own(
                  "SPLIT_INDEX",
                  TextFunctions.class,
                  "splitIndex",
                  TEXT_OR_NULL,
                  STRING,
                  STRING,
                  INTEGER),
              own("DATE_FORMAT", "dateFormat", TEXT, TIMESTAMP, STRING),
              own("FROM_UNIXTIME", "fromUnixTime", TEXT, INTEGER),
              own("TO_TIMESTAMP", "parseTime", TIME_OR_NULL, STRING),
              own("TO_TIMESTAMP", "parseTimeAs", TIME_OR_NULL, STRING, STRING),
              own("TO_TIMESTAMP_LTZ", "epochTime", TIME_OR_NULL, NUMERIC, INTEGER)));

  private AllowedFunctions() {}

  private static SqlOperator own(
      String name, String method, SqlReturnTypeInference result, SqlTypeFamily... operands) {
    return own(name, ScalarFunctionImplementations.class, method, result, operands);
  }

  /** A function whose code is a static method of Weir's. */
  static SqlOperator own(
      String name,
      Class<?> owner,
      String method,
      SqlReturnTypeInference result,
      SqlTypeFamily... operands) {
    List<SqlTypeFamily> families = List.of(operands);
    return new SqlUserDefinedFunction(
        new SqlIdentifier(name, SqlParserPos.ZERO),
        SqlKind.OTHER_FUNCTION,
        result,
        null,
        OperandTypes.operandMetadata(
            families,
            types -> families.stream().map(family -> family.getDefaultConcreteType(types)).toList(),
            i -> "operand" + i,
            i -> false),
        ScalarFunctionImpl.create(owner, method));
  }

  /** Refuses whatever a parsed expression calls that it may not. */
  static void check(SqlNode expression) {
    expression.accept(
        new SqlBasicVisitor<Void>() {
          @Override
          public Void visit(SqlCall call) {
            checkCall(call);
            return super.visit(call);
          }
        });
  }

  /** Refuses the calls that have no operand, and so read a clock or a session. */
  static void checkResolved(RexNode expression) {
    if (expression instanceof RexCall call) {
      String name = call.getOperator().getName();
      if (call.getOperands().isEmpty() && !name.equals("PI")) {
        throw new ExpressionException(
            name
                + " does not come from the event, so replay and bills could not repeat it. Use a field or a constant.");
      }
      call.getOperands().forEach(AllowedFunctions::checkResolved);
    }
  }

  /** Refuses what would silently give another value than in Flink, or fail on every event. */
  static void checkDialect(RexNode expression) {
    if (!(expression instanceof RexCall call)) {
      return;
    }
    List<RexNode> operands = call.getOperands();
    SqlTypeName type = call.getType().getSqlTypeName();
    boolean isCast = call.isA(Set.of(SqlKind.CAST, SqlKind.SAFE_CAST));
    if (call.getOperator().getName().equals("SPLIT_INDEX")
        && SqlTypeUtil.isNumeric(RexUtil.removeCast(operands.get(1)).getType())) {
      throw new ExpressionException("the separator of SPLIT_INDEX is text. Write '/', and not 47.");
    } else if (isCast
        && type == SqlTypeName.TIME
        && call.getType().getPrecision() > 0
        && operands.get(0).getType().getSqlTypeName() != SqlTypeName.TIME) {
      throw new ExpressionException("a TIME has whole seconds. Write TIME, or use a TIMESTAMP.");
    } else if (isCast && type == SqlTypeName.TIMESTAMP_WITH_LOCAL_TIME_ZONE) {
      throw new ExpressionException("all times are in UTC. Cast to TIMESTAMP.");
    } else if (call.isA(SqlKind.CEIL)
        && type == SqlTypeName.DATE
        && ((RexLiteral) operands.get(1)).getValueAs(TimeUnitRange.class) == TimeUnitRange.DAY) {
      throw new ExpressionException(
          "dialects differ on CEIL of a DATE to DAY. Use the date itself, or add INTERVAL '1' DAY.");
    }
    operands.forEach(AllowedFunctions::checkDialect);
  }

  private static void checkCall(SqlCall call) {
    String name = call.getOperator().getName().toUpperCase(Locale.ROOT);
    if (call.isA(SqlKind.QUERY) || call.getKind() == SqlKind.OVER) {
      throw new ExpressionException(
          "an expression sees one event, so it can have no subquery and no OVER. Remove it.");
    }
    if (call.getKind() == SqlKind.SIMILAR) {
      throw new ExpressionException("SIMILAR TO is not supported. Use REGEXP(text, pattern).");
    }
    if (call.getOperator() instanceof SqlFunction && !NAMES.contains(name)) {
      throw new ExpressionException(
          "Weir has no function " + name + ". " + SpellingSuggestions.hint(name, NAMES));
    }
    if (WITH_CONSTANTS.contains(name)) {
      if (!call.getOperandList().stream().skip(1).allMatch(SqlLiteral.class::isInstance)) {
        throw new ExpressionException(
            "an event must not choose how much work %s does. Give it constants after the first operand."
                .formatted(name));
      }
      checkPattern(name, call.getOperandList());
    }
  }

  /** Refuses a format in which TO_TIMESTAMP would read other times than were written. */
  static void checkTimeFormats(RexNode expression) {
    faultsInTimeFormats(expression)
        .findFirst()
        .ifPresent(
            fault -> {
              throw new ExpressionException(fault);
            });
  }

  /** Describes each such format. A stored job may still have one. */
  static Stream<String> faultsInTimeFormats(RexNode expression) {
    if (!(expression instanceof RexCall call)) {
      return Stream.empty();
    }
    Optional<String> own = Optional.empty();
    List<RexNode> operands = call.getOperands();
    if (call.getOperator().getName().equals("TO_TIMESTAMP")
        && operands.size() == 2
        && RexUtil.removeCast(operands.get(1)) instanceof RexLiteral format
        && !format.isNull()) {
      String pattern = format.getValueAs(String.class);
      own =
          new TimeFormat(pattern)
              .faultInReading()
              .map(remedy -> "the parts of '" + pattern + "' do not make a time. " + remedy);
    }
    return Stream.concat(
        own.stream(), operands.stream().flatMap(AllowedFunctions::faultsInTimeFormats));
  }

  /** A bad pattern would otherwise make every event invalid. */
  private static void checkPattern(String name, List<SqlNode> operands) {
    if (operands.size() < 2
        || !(((SqlLiteral) operands.get(1)).getValue() instanceof NlsString text)) {
      return;
    }
    try {
      if (name.equals("DATE_FORMAT") || name.equals("TO_TIMESTAMP")) {
        ScalarFunctionImplementations.dateFormat(0, text.getValue());
      } else if (name.startsWith("REGEXP")) {
        int groups = ScalarFunctionImplementations.pattern(text.getValue()).groupCount();
        if (operands.size() > 2
            && ((SqlLiteral) operands.get(2)).getValue() instanceof Number group
            && (group.doubleValue() < 0 || group.doubleValue() > groups)) {
          throw new ExpressionException("the pattern has no group " + group + ". Count from 1.");
        }
      }
    } catch (PatternSyntaxException e) {
      throw new ExpressionException(
          e.getMessage() + ". Patterns are in RE2's syntax, with no lookaround or backreference.");
    } catch (IllegalArgumentException e) {
      throw new ExpressionException(e.getMessage() + ". Use a format such as 'yyyy-MM-dd HH:mm'.");
    }
  }
}
