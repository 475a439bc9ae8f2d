package dev.weir.query.sql;

import dev.weir.core.job.Condition;
import dev.weir.core.job.Measure;
import dev.weir.core.job.PostAggregateCondition;
import dev.weir.core.job.PostAggregateCondition.Relation;
import dev.weir.core.job.PostAggregateExpression;
import dev.weir.core.job.PostAggregateExpression.Operator;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import net.sf.jsqlparser.expression.BinaryExpression;
import net.sf.jsqlparser.expression.CaseExpression;
import net.sf.jsqlparser.expression.CastExpression;
import net.sf.jsqlparser.expression.Expression;
import net.sf.jsqlparser.expression.Function;
import net.sf.jsqlparser.expression.NotExpression;
import net.sf.jsqlparser.expression.NullValue;
import net.sf.jsqlparser.expression.SignedExpression;
import net.sf.jsqlparser.expression.WhenClause;
import net.sf.jsqlparser.expression.operators.arithmetic.Division;
import net.sf.jsqlparser.expression.operators.conditional.AndExpression;
import net.sf.jsqlparser.expression.operators.conditional.OrExpression;
import net.sf.jsqlparser.expression.operators.relational.Between;
import net.sf.jsqlparser.expression.operators.relational.ComparisonOperator;
import net.sf.jsqlparser.expression.operators.relational.EqualsTo;
import net.sf.jsqlparser.expression.operators.relational.ExpressionList;
import net.sf.jsqlparser.expression.operators.relational.InExpression;
import net.sf.jsqlparser.expression.operators.relational.IsNullExpression;
import net.sf.jsqlparser.schema.Column;

/**
 * Translates what is computed from a group's aggregates: selected columns, HAVING and sort keys. It
 * collects the measures that those read. The largest parts that are measures are kept whole, since
 * a measure has a tighter bound than arithmetic on the bounds of its parts.
 */
final class PostAggregateTranslator {

  private static final Map<String, Operator> OPERATORS =
      Map.of(
          "+", Operator.ADD, "-", Operator.SUBTRACT, "*", Operator.MULTIPLY, "/", Operator.DIVIDE);

  private final FieldResolver scope;
  private final Condition where;
  private final GroupByFields grouping;
  private final MeasureTranslator translator;
  private final List<Measure> measures = new ArrayList<>();

  PostAggregateTranslator(FieldResolver scope, Condition where, GroupByFields grouping) {
    this.scope = scope;
    this.where = where;
    this.grouping = grouping;
    translator = new MeasureTranslator(scope, where);
  }

  /** The measures that the expressions so far read. */
  List<Measure> measures() {
    return List.copyOf(measures);
  }

  /** A selected column. If it is a measure, that measure takes its name. */
  PostAggregateExpression column(String name, Expression expression) {
    if (SqlParsing.isOverCall(expression)) {
      return new PostAggregateExpression.Rank();
    }
    return translator.of(name, expression).map(this::add).orElseGet(() -> value(expression));
  }

  /** A sort key, which unlike other values may be text. */
  PostAggregateExpression sortValue(Expression expression) {
    return FieldResolver.hasAggregate(expression)
        ? value(expression)
        : new PostAggregateExpression.GroupValue(groupField(expression));
  }

  int groupField(Expression expression) {
    int field = scope.fieldOf(expression, where);
    if (!grouping.fields().contains(field)) {
      throw new SqlException(
          "`" + expression + "` is not grouped", "Add it to GROUP BY, or aggregate it.");
    }
    return field;
  }

  private PostAggregateExpression value(Expression wrapped) {
    Expression expression = SqlParsing.unwrap(wrapped);
    Optional<BigDecimal> constant = SqlParsing.number(expression);
    if (constant.isPresent()) {
      return new PostAggregateExpression.Constant(constant.get());
    }
    if (expression instanceof NullValue) {
      return new PostAggregateExpression.Null();
    }
    if (expression instanceof Column || isGroupedExpression(expression)) {
      int field = groupField(expression);
      if (!scope.field(field).isNumeric()) {
        throw unsupported(expression);
      }
      return new PostAggregateExpression.GroupValue(field);
    }
    return translator
        .of("#" + measures.size(), expression)
        .map(this::reuseOrAdd)
        .orElseGet(() -> computed(expression));
  }

  private boolean isGroupedExpression(Expression expression) {
    return grouping.fields().stream()
        .anyMatch(f -> scope.field(f).name().equals(expression.toString()));
  }

  private PostAggregateExpression reuseOrAdd(Measure wanted) {
    for (int i = 0; i < measures.size(); i++) {
      Measure known = measures.get(i);
      if (known.numerator().equals(wanted.numerator())
          && known.denominator().equals(wanted.denominator())
          && known.factor().equals(wanted.factor())) {
        return new PostAggregateExpression.MeasureValue(i);
      }
    }
    return add(wanted);
  }

  private PostAggregateExpression add(Measure measure) {
    measures.add(measure);
    return new PostAggregateExpression.MeasureValue(measures.size() - 1);
  }

  private PostAggregateExpression computed(Expression expression) {
    if (expression instanceof BinaryExpression pair
        && OPERATORS.containsKey(pair.getStringExpression())) {
      PostAggregateExpression exact =
          new PostAggregateExpression.Arithmetic(
              OPERATORS.get(pair.getStringExpression()),
              value(pair.getLeftExpression()),
              value(pair.getRightExpression()));
      return dividesIntegers(pair)
          ? FunctionsOfAggregates.call("TRUNCATE", List.of(exact)).orElseThrow()
          : exact;
    }
    if (expression instanceof SignedExpression signed && signed.getSign() != '~') {
      PostAggregateExpression operand = value(signed.getExpression());
      return signed.getSign() == '-' ? FunctionsOfAggregates.negated(operand) : operand;
    }
    if (expression instanceof CaseExpression choice) {
      return choice(choice);
    }
    Optional<PostAggregateExpression> result =
        new VarianceRewriter(scope).inSums(expression).map(this::value);
    if (expression instanceof CastExpression cast) {
      result =
          FunctionsOfAggregates.cast(
              value(cast.getLeftExpression()), cast.getColDataType().toString());
    } else if (result.isEmpty() && expression instanceof Function call) {
      result = function(SqlParsing.nameOf(call), SqlParsing.arguments(call));
    }
    return result.orElseThrow(() -> unsupported(expression));
  }

  /** That drops the remainder, as it does where the quotient is itself grouped or selected. */
  private boolean dividesIntegers(BinaryExpression pair) {
    return pair instanceof Division quotient
        && (SqlParsing.columnsIn(pair).isEmpty()
            ? scope.truncatedQuotient(quotient).isPresent()
            : scope.isInteger(pair));
  }

  private Optional<PostAggregateExpression> function(String name, List<Expression> arguments) {
    if (name.equals("IF") && arguments.size() == 3) {
      PostAggregateCondition test = condition(arguments.get(0), false);
      return Optional.of(
          new PostAggregateExpression.Case(test, value(arguments.get(1)), value(arguments.get(2))));
    }
    return FunctionsOfAggregates.NAMES.contains(name) && !arguments.isEmpty()
        ? FunctionsOfAggregates.call(name, arguments.stream().map(this::value).toList())
        : Optional.empty();
  }

  private PostAggregateExpression choice(CaseExpression choice) {
    Expression otherwise = choice.getElseExpression();
    PostAggregateExpression result =
        otherwise == null ? new PostAggregateExpression.Null() : value(otherwise);
    for (int i = choice.getWhenClauses().size() - 1; i >= 0; i--) {
      WhenClause branch = choice.getWhenClauses().get(i);
      Expression test =
          choice.getSwitchExpression() == null
              ? branch.getWhenExpression()
              : new EqualsTo(choice.getSwitchExpression(), branch.getWhenExpression());
      result =
          new PostAggregateExpression.Case(
              condition(test, false), value(branch.getThenExpression()), result);
    }
    return result;
  }

  /** The condition that a row passes all of some tests. */
  PostAggregateCondition all(List<Expression> tests) {
    return new PostAggregateCondition.All(
        tests.stream().map(test -> condition(test, false)).toList());
  }

  /** As in {@link ConditionTranslator}, each NOT is pushed down to the leaves. */
  private PostAggregateCondition condition(Expression wrapped, boolean negated) {
    Expression test = SqlParsing.unwrap(wrapped);
    if (!FieldResolver.hasAggregate(test)) {
      return onGroup(test, negated);
    }
    if (test instanceof NotExpression not) {
      return condition(not.getExpression(), !negated);
    }
    if (test instanceof AndExpression || test instanceof OrExpression) {
      BinaryExpression pair = (BinaryExpression) test;
      PostAggregateCondition left = condition(pair.getLeftExpression(), negated);
      PostAggregateCondition right = condition(pair.getRightExpression(), negated);
      return joined((pair instanceof AndExpression) != negated, List.of(left, right));
    }
    if (test instanceof IsNullExpression isNull) {
      boolean wantsValue = (isNull.isNot() || isNull.isUseNotNull()) != negated;
      return new PostAggregateCondition.Present(value(isNull.getLeftExpression()), !wantsValue);
    }
    if (test instanceof Between between && !between.isUsingSymmetric()) {
      boolean outside = between.isNot() != negated;
      Expression tested = between.getLeftExpression();
      PostAggregateCondition low =
          compare(tested, ">=", between.getBetweenExpressionStart(), outside);
      PostAggregateCondition high =
          compare(tested, "<=", between.getBetweenExpressionEnd(), outside);
      return joined(!outside, List.of(low, high));
    }
    if (test instanceof InExpression in
        && in.getRightExpression() instanceof ExpressionList<?> of) {
      boolean none = in.isNot() != negated;
      return joined(
          none, of.stream().map(v -> compare(in.getLeftExpression(), "=", v, none)).toList());
    }
    if (test instanceof ComparisonOperator pair) {
      String operator = pair.getStringExpression();
      return compare(pair.getLeftExpression(), operator, pair.getRightExpression(), negated);
    }
    throw new SqlException(
        "`" + test + "` is not a test of numbers", "Compare an aggregate with a number.");
  }

  private static PostAggregateCondition joined(boolean all, List<PostAggregateCondition> parts) {
    return all ? new PostAggregateCondition.All(parts) : new PostAggregateCondition.Any(parts);
  }

  private PostAggregateCondition compare(
      Expression left, String operator, Expression right, boolean not) {
    PostAggregateExpression one = value(left);
    PostAggregateExpression other = value(right);
    return switch (operator) {
      case "=" -> equal(one, other, not);
      case "<>", "!=" -> equal(one, other, !not);
      case "<" -> less(one, other, not);
      case ">=" -> less(one, other, !not);
      case ">" -> less(other, one, not);
      case "<=" -> less(other, one, !not);
      default -> throw new SqlException(operator + " is no comparison", "Use = <> < <= > or >=.");
    };
  }

  private static PostAggregateCondition equal(
      PostAggregateExpression one, PostAggregateExpression other, boolean negated) {
    return new PostAggregateCondition.Comparison(
        one, negated ? Relation.NOT_EQUAL : Relation.EQUAL, other);
  }

  private static PostAggregateCondition less(
      PostAggregateExpression one, PostAggregateExpression other, boolean negated) {
    return negated
        ? new PostAggregateCondition.Comparison(other, Relation.LESS_OR_EQUAL, one)
        : new PostAggregateCondition.Comparison(one, Relation.LESS, other);
  }

  private PostAggregateCondition onGroup(Expression test, boolean negated) {
    Expression clause = negated ? SqlParsing.expression("NOT (" + test + ")") : test;
    Condition condition = new ConditionTranslator(scope).of(clause, where);
    if (!condition.fields().allMatch(grouping.fields()::contains)) {
      throw new SqlException(
          "`"
              + test
              + "` has no aggregate, and does more than compare a grouped field with constants",
          "Move it to WHERE.");
    }
    return new PostAggregateCondition.OnGroup(condition);
  }

  private static SqlException unsupported(Expression expression) {
    return new SqlException(
        "Weir cannot bound `" + expression + "`",
        "A measure is a number, made of aggregates with + - * /, CASE, IF, CAST and "
            + String.join(", ", FunctionsOfAggregates.NAMES)
            + ". Move anything else inside the aggregate, or apply it to the results.");
  }
}
