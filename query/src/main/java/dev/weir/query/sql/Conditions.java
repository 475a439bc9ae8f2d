package dev.weir.query.sql;

import dev.weir.core.job.Condition;
import dev.weir.core.job.Field;
import java.math.BigDecimal;
import java.util.List;
import java.util.stream.Stream;
import net.sf.jsqlparser.expression.BinaryExpression;
import net.sf.jsqlparser.expression.BooleanValue;
import net.sf.jsqlparser.expression.Expression;
import net.sf.jsqlparser.expression.NotExpression;
import net.sf.jsqlparser.expression.StringValue;
import net.sf.jsqlparser.expression.operators.conditional.AndExpression;
import net.sf.jsqlparser.expression.operators.conditional.OrExpression;
import net.sf.jsqlparser.expression.operators.relational.Between;
import net.sf.jsqlparser.expression.operators.relational.ComparisonOperator;
import net.sf.jsqlparser.expression.operators.relational.ExpressionList;
import net.sf.jsqlparser.expression.operators.relational.InExpression;
import net.sf.jsqlparser.expression.operators.relational.IsNullExpression;
import net.sf.jsqlparser.schema.Column;

/**
 * Translates a WHERE or FILTER clause. Pushing each NOT down to the leaves gives SQL's three-valued
 * logic with two values: a leaf that meets a null is false, and nothing above it can flip that.
 */
final class Conditions {

  private final Schema schema;

  Conditions(Schema schema) {
    this.schema = schema;
  }

  /** The condition of a clause, which is null if the query has none. */
  Condition of(Expression clause) {
    return clause == null ? Condition.ALWAYS : translate(clause, false);
  }

  static Condition all(List<Condition> conditions) {
    List<Condition> parts =
        conditions.stream()
            .flatMap(c -> c instanceof Condition.All all ? all.parts().stream() : Stream.of(c))
            .toList();
    return parts.size() == 1 ? parts.get(0) : new Condition.All(parts);
  }

  private static Condition any(List<Condition> parts) {
    return parts.size() == 1 ? parts.get(0) : new Condition.Any(parts);
  }

  private Condition translate(Expression wrapped, boolean negated) {
    Expression expression = Syntax.unwrap(wrapped);
    if (expression instanceof NotExpression not) {
      return translate(not.getExpression(), !negated);
    }
    if (expression instanceof AndExpression || expression instanceof OrExpression) {
      BinaryExpression pair = (BinaryExpression) expression;
      List<Condition> parts =
          List.of(
              translate(pair.getLeftExpression(), negated),
              translate(pair.getRightExpression(), negated));
      return (pair instanceof AndExpression) != negated ? all(parts) : any(parts);
    }
    if (expression instanceof IsNullExpression test) {
      boolean wantsValue = (test.isNot() || test.isUseNotNull()) != negated;
      return new Condition.Present(schema.indexOf(test.getLeftExpression()), !wantsValue);
    }
    if (expression instanceof InExpression in
        && in.getRightExpression() instanceof ExpressionList<?> values
        && !values.isEmpty()) {
      return oneOf(schema.indexOf(in.getLeftExpression()), values, in.isNot() != negated);
    }
    if (expression instanceof Between between && !between.isUsingSymmetric()) {
      int field = orderedField(between.getLeftExpression());
      return new Condition.Between(
          field,
          integer(field, between.getBetweenExpressionStart()),
          integer(field, between.getBetweenExpressionEnd()),
          between.isNot() != negated);
    }
    if (expression instanceof ComparisonOperator comparison) {
      return comparison(comparison, negated);
    }
    if (expression instanceof Column
        && schema.fields().get(schema.indexOf(expression)).type() == Field.Type.BOOLEAN) {
      return new Condition.Between(schema.indexOf(expression), 1, 1, negated);
    }
    throw unsupported(expression);
  }

  private Condition comparison(ComparisonOperator comparison, boolean negated) {
    boolean fieldFirst = Syntax.unwrap(comparison.getLeftExpression()) instanceof Column;
    Expression name = fieldFirst ? comparison.getLeftExpression() : comparison.getRightExpression();
    Expression value =
        fieldFirst ? comparison.getRightExpression() : comparison.getLeftExpression();
    // A strict inequality is the negation of a loose one, which cannot overflow as value + 1 can.
    return switch (comparison.getStringExpression()) {
      case "=" -> oneOf(schema.indexOf(name), List.of(value), negated);
      case "<>", "!=" -> oneOf(schema.indexOf(name), List.of(value), !negated);
      case "<=" -> halfLine(name, value, fieldFirst, negated);
      case ">" -> halfLine(name, value, fieldFirst, !negated);
      case ">=" -> halfLine(name, value, !fieldFirst, negated);
      case "<" -> halfLine(name, value, !fieldFirst, !negated);
      default -> throw unsupported(comparison);
    };
  }

  private Condition halfLine(Expression name, Expression value, boolean atMost, boolean negated) {
    int field = orderedField(name);
    long limit = integer(field, value);
    return atMost
        ? new Condition.Between(field, Long.MIN_VALUE, limit, negated)
        : new Condition.Between(field, limit, Long.MAX_VALUE, negated);
  }

  private Condition oneOf(int field, List<? extends Expression> values, boolean negated) {
    if (schema.fields().get(field).type() == Field.Type.TEXT) {
      List<String> texts = values.stream().map(value -> text(field, value)).toList();
      return new Condition.TextIn(field, texts, negated);
    }
    List<Condition> parts =
        values.stream()
            .map(value -> integer(field, value))
            .<Condition>map(value -> new Condition.Between(field, value, value, negated))
            .toList();
    return negated ? all(parts) : any(parts);
  }

  private int orderedField(Expression name) {
    int field = schema.indexOf(name);
    if (schema.fields().get(field).isText()) {
      throw new SqlException(name + " is text, which has no order here", "Use =, <> or IN.");
    }
    return field;
  }

  private String text(int index, Expression value) {
    Field field = schema.fields().get(index);
    if (!(Syntax.unwrap(value) instanceof StringValue string)) {
      throw new SqlException(
          field.name() + " is text, but is compared with `" + value + "`",
          "Use a constant in single quotes, or IS NULL.");
    }
    String text = string.getNotExcapedValue();
    if (!field.values().isEmpty() && !field.values().contains(text)) {
      throw new SqlException(
          field.name() + " is never '" + text + "'", Spelling.hint(text, field.values()));
    }
    return text;
  }

  /** A constant in a field's units. */
  private long integer(int index, Expression value) {
    Field field = schema.fields().get(index);
    if (field.type() == Field.Type.BOOLEAN && Syntax.unwrap(value) instanceof BooleanValue truth) {
      return truth.getValue() ? 1 : 0;
    }
    return Syntax.number(value)
        .filter(number -> field.type() != Field.Type.BOOLEAN)
        .map(number -> number.scaleByPowerOfTen(field.scale()))
        .filter(number -> number.compareTo(BigDecimal.valueOf(number.longValue())) == 0)
        .orElseThrow(
            () ->
                new SqlException(
                    "%s is of type %s, but is compared with `%s`"
                        .formatted(field.name(), field.type().word(), value),
                    "Use a value that it can have, without quotes, or IS NULL."))
        .longValue();
  }

  private static SqlException unsupported(Expression expression) {
    return new SqlException(
        "`" + expression + "` is not a supported condition",
        "Compare a field with constants by =, <>, <, <=, >, >=, BETWEEN, IN or IS NULL, and"
            + " combine those with AND, OR and NOT.");
  }
}
