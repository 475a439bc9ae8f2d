package dev.weir.query.sql;

import dev.weir.core.job.Condition;
import dev.weir.core.job.Field;
import dev.weir.query.message.SpellingSuggestions;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.Set;
import java.util.stream.Stream;
import net.sf.jsqlparser.expression.BinaryExpression;
import net.sf.jsqlparser.expression.BooleanValue;
import net.sf.jsqlparser.expression.Expression;
import net.sf.jsqlparser.expression.NotExpression;
import net.sf.jsqlparser.expression.NullValue;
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
 * Translates a WHERE or FILTER clause. A part that only compares fields with constants becomes a
 * {@link Condition}, which allocates nothing and which a key can settle. Any other part becomes a
 * computed boolean field.
 *
 * <p>Pushing each NOT down to the leaves gives SQL's three-valued logic with two values: a leaf
 * that meets a null is false, and nothing above it can flip that.
 */
final class ConditionTranslator {

  private final FieldResolver scope;

  ConditionTranslator(FieldResolver scope) {
    this.scope = scope;
  }

  /** The condition of a query's WHERE clause, which may be null, and of its inner joins. */
  Condition ofWhere(Expression clause) {
    return all(List.of(scope.matched(), of(clause, scope.matched())));
  }

  /**
   * The condition of a clause, which is null if the query has none.
   *
   * @param reached passed by the events that the clause is asked about
   */
  Condition of(Expression clause, Condition reached) {
    List<Condition> parts = new ArrayList<>();
    List<Expression> computed = new ArrayList<>();
    BranchNeeds branches = new BranchNeeds(scope);
    for (Expression part : conjuncts(clause).toList()) {
      Optional<Condition> plain = plain(part, false);
      Set<Integer> unsafe = branches.unsafeIn(part);
      if (plain.isEmpty()) {
        computed.add(part);
      } else if (unsafe.isEmpty()) {
        parts.add(plain.get());
      } else { // It guards whatever needs the same columns of a union, even if that comes first.
        long unrelated =
            computed.stream()
                .takeWhile(each -> !branches.unsafeIn(each).containsAll(unsafe))
                .count();
        computed.add((int) unrelated, part);
      }
    }
    for (Expression part : computed) {
      Condition needed = all(List.of(reached, all(parts)));
      Optional<Condition> ofUnion = plain(part, false);
      if (ofUnion.isPresent()) {
        branches.add(part, needed);
        parts.add(ofUnion.get());
        continue;
      }
      int field = scope.fieldOf(part, needed);
      if (scope.field(field).type() != Field.Type.BOOLEAN) {
        throw new SqlException("`" + part + "` is not true or false", "Compare it with something.");
      }
      parts.add(new Condition.Between(field, 1, 1, false));
    }
    return all(parts);
  }

  static Stream<Expression> conjuncts(Expression clause) {
    if (clause != null && SqlParsing.unwrap(clause) instanceof AndExpression and) {
      return Stream.concat(conjuncts(and.getLeftExpression()), conjuncts(and.getRightExpression()));
    }
    return Stream.ofNullable(clause);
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

  /** Empty if the expression does more than compare fields with constants. */
  private Optional<Condition> plain(Expression wrapped, boolean negated) {
    Expression expression = SqlParsing.unwrap(wrapped);
    if (expression instanceof NotExpression not) {
      return plain(not.getExpression(), !negated);
    }
    if (expression instanceof AndExpression || expression instanceof OrExpression) {
      BinaryExpression pair = (BinaryExpression) expression;
      boolean both = (pair instanceof AndExpression) != negated;
      Optional<Condition> right = plain(pair.getRightExpression(), negated);
      return plain(pair.getLeftExpression(), negated)
          .flatMap(left -> right.map(other -> List.of(left, other)))
          .map(parts -> both ? all(parts) : any(parts));
    }
    if (expression instanceof BooleanValue truth) {
      return Optional.of(truth.getValue() != negated ? Condition.ALWAYS : any(List.of()));
    }
    if (expression instanceof IsNullExpression test) {
      boolean wantsValue = (test.isNot() || test.isUseNotNull()) != negated;
      return column(test.getLeftExpression()).map(f -> new Condition.Present(f, !wantsValue));
    }
    if (expression instanceof InExpression in
        && in.getRightExpression() instanceof ExpressionList<?> values
        && !values.isEmpty()) {
      return oneOf(in.getLeftExpression(), values, in.isNot() != negated);
    }
    if (expression instanceof Between between && !between.isUsingSymmetric()) {
      return between(between, between.isNot() != negated);
    }
    if (expression instanceof ComparisonOperator comparison) {
      return comparison(comparison, negated);
    }
    return column(expression)
        .filter(field -> scope.field(field).type() == Field.Type.BOOLEAN)
        .map(field -> new Condition.Between(field, 1, 1, negated));
  }

  private Optional<Integer> column(Expression expression) {
    OptionalInt field = scope.column(expression);
    return field.stream().boxed().findFirst();
  }

  private Optional<Condition> between(Between between, boolean negated) {
    Optional<Integer> field = column(between.getLeftExpression());
    Optional<Long> low = field.flatMap(f -> units(f, between.getBetweenExpressionStart()));
    Optional<Long> high = field.flatMap(f -> units(f, between.getBetweenExpressionEnd()));
    return low.flatMap(
        from -> high.map(to -> new Condition.Between(field.get(), from, to, negated)));
  }

  private Optional<Condition> comparison(ComparisonOperator comparison, boolean negated) {
    boolean fieldFirst = SqlParsing.unwrap(comparison.getLeftExpression()) instanceof Column;
    Expression name = fieldFirst ? comparison.getLeftExpression() : comparison.getRightExpression();
    Expression value =
        fieldFirst ? comparison.getRightExpression() : comparison.getLeftExpression();
    if (SqlParsing.unwrap(value) instanceof NullValue) {
      throw new SqlException("`" + comparison + "` is never true", "Use IS NULL or IS NOT NULL.");
    }
    // A strict inequality is the negation of a loose one, which cannot overflow as value + 1 can.
    return switch (comparison.getStringExpression()) {
      case "=" -> oneOf(name, List.of(value), negated);
      case "<>", "!=" -> oneOf(name, List.of(value), !negated);
      case "<=" -> halfLine(name, value, fieldFirst, negated);
      case ">" -> halfLine(name, value, fieldFirst, !negated);
      case ">=" -> halfLine(name, value, !fieldFirst, negated);
      case "<" -> halfLine(name, value, !fieldFirst, !negated);
      default -> Optional.empty();
    };
  }

  private Optional<Condition> halfLine(
      Expression name, Expression value, boolean atMost, boolean negated) {
    Optional<Integer> field = column(name);
    return field
        .flatMap(f -> units(f, value))
        .map(
            limit ->
                atMost
                    ? new Condition.Between(field.get(), Long.MIN_VALUE, limit, negated)
                    : new Condition.Between(field.get(), limit, Long.MAX_VALUE, negated));
  }

  private Optional<Condition> oneOf(
      Expression name, List<? extends Expression> values, boolean negated) {
    int field = scope.column(name).orElse(-1);
    if (field < 0) {
      return Optional.empty();
    }
    if (scope.field(field).isText()) {
      List<String> texts = values.stream().flatMap(value -> text(field, value).stream()).toList();
      return texts.size() < values.size()
          ? Optional.empty()
          : Optional.of(new Condition.TextIn(field, texts, negated));
    }
    List<Condition> parts =
        values.stream()
            .flatMap(value -> units(field, value).stream())
            .<Condition>map(value -> new Condition.Between(field, value, value, negated))
            .toList();
    return parts.size() < values.size()
        ? Optional.empty()
        : Optional.of(negated ? all(parts) : any(parts));
  }

  private Optional<String> text(int index, Expression value) {
    Field field = scope.field(index);
    boolean unknownName =
        SqlParsing.unwrap(value) instanceof Column c && scope.find(c.toString()) < 0;
    if (unknownName || SqlParsing.number(value).isPresent()) {
      throw new SqlException(
          field.name() + " is text, but is compared with `" + value + "`",
          "Put a constant in single quotes.");
    }
    if (!(SqlParsing.unwrap(value) instanceof StringValue string)) {
      return Optional.empty();
    }
    String text = string.getNotExcapedValue();
    if (!field.values().isEmpty() && !field.values().contains(text)) {
      throw new SqlException(
          field.name() + " is never '" + text + "'",
          SpellingSuggestions.hint(text, field.values()));
    }
    return Optional.of(text);
  }

  /** A constant in a field's units, or empty if the value is anything else. */
  private Optional<Long> units(int index, Expression value) {
    Field field = scope.field(index);
    if (field.isNumeric() && SqlParsing.unwrap(value) instanceof StringValue) {
      throw new SqlException(
          field.name() + " is a number, but is compared with `" + value + "`",
          "Write a number without quotes.");
    }
    if (field.type() == Field.Type.BOOLEAN) {
      return SqlParsing.unwrap(value) instanceof BooleanValue truth
          ? Optional.of(truth.getValue() ? 1L : 0L)
          : Optional.empty();
    }
    return SqlParsing.number(value)
        .filter(number -> !field.isText())
        .map(number -> number.scaleByPowerOfTen(field.scale()))
        .filter(number -> number.compareTo(BigDecimal.valueOf(number.longValue())) == 0)
        .map(BigDecimal::longValue);
  }
}
