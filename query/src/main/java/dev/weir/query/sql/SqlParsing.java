package dev.weir.query.sql;

import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.Collections;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.Set;
import net.sf.jsqlparser.expression.AnalyticExpression;
import net.sf.jsqlparser.expression.AnalyticType;
import net.sf.jsqlparser.expression.DoubleValue;
import net.sf.jsqlparser.expression.Expression;
import net.sf.jsqlparser.expression.ExpressionVisitorAdapter;
import net.sf.jsqlparser.expression.Function;
import net.sf.jsqlparser.expression.LongValue;
import net.sf.jsqlparser.expression.OverlapsCondition;
import net.sf.jsqlparser.expression.SignedExpression;
import net.sf.jsqlparser.expression.operators.relational.IsDistinctExpression;
import net.sf.jsqlparser.expression.operators.relational.ParenthesedExpressionList;
import net.sf.jsqlparser.parser.CCJSqlParser;
import net.sf.jsqlparser.parser.ParseException;
import net.sf.jsqlparser.parser.Token;
import net.sf.jsqlparser.parser.TokenMgrException;
import net.sf.jsqlparser.schema.Column;
import net.sf.jsqlparser.statement.Statements;
import net.sf.jsqlparser.statement.select.PlainSelect;
import net.sf.jsqlparser.statement.select.Select;
import net.sf.jsqlparser.util.deparser.ExpressionDeParser;

/** Text to JSqlParser's tree, and past the parts of that tree that carry no meaning. */
final class SqlParsing {

  /** Each view can double an expression's length, so a few dozen could fill any memory. */
  private static final int LONGEST_EXPRESSION = 100_000;

  /** Says what a column stands for. */
  interface ColumnMeaning {
    Expression of(Column column);
  }

  private SqlParsing() {}

  static PlainSelect parse(String sql) {
    Statements statements;
    try {
      statements = statements(FlinkSyntaxRewriter.respell(sql));
    } catch (ParseException e) {
      FlinkSyntaxRewriter.explainFailure(sql);
      Token token = e.currentToken == null ? null : e.currentToken.next;
      String where =
          token == null || token.image.isEmpty()
              ? "its end"
              : "'%s' (line %d, column %d)"
                  .formatted(token.image, token.beginLine, token.beginColumn);
      throw new SqlException(
          "the SQL has a syntax error at or after " + where,
          "Check commas and brackets, and put a name that is an SQL keyword in double quotes.");
    } catch (TokenMgrException e) {
      throw new SqlException(
          "the SQL has an unclosed quote or a stray character", "Close or remove it.");
    } catch (IndexOutOfBoundsException e) { // The parser's own fault, as on SUM(()) OVER ().
      throw new SqlException("the SQL has a syntax error", "Look for empty brackets.");
    }
    if (statements.size() != 1 || !(statements.get(0) instanceof PlainSelect select)) {
      throw notOneSelect();
    }
    return select;
  }

  static SqlException notOneSelect() {
    return new SqlException(
        "a query is one plain SELECT, with no UNION, INSERT or CREATE",
        "Give each SELECT a name under `queries`. To add up several `sources`, write SELECT ... FROM"
            + " (SELECT ... UNION ALL SELECT ...) GROUP BY ...");
  }

  static Expression expression(String text) {
    if (text.length() > LONGEST_EXPRESSION) {
      throw new SqlException("an expression is too long once its views are merged", "Simplify it.");
    }
    return parse("SELECT " + text).getSelectItem(0).getExpression();
  }

  /**
   * An expression in which each column is replaced by what it stands for. It is refused if the
   * library would print a column without asking, which would then mean the field of that name.
   */
  static Expression replaceColumns(Expression expression, ColumnMeaning meaning) {
    if (unwrap(expression) instanceof Column column) {
      return meaning.of(column);
    }
    Set<Column> unvisited = columnsIn(expression);
    String replaced =
        deparse(
            expression,
            column -> {
              unvisited.remove(column);
              return meaning.of(column);
            });
    for (Column column : unvisited) {
      if (!unwrap(meaning.of(column)).toString().equals(column.toString())) {
        throw new SqlException(
            "`" + expression + "` cannot use a subquery's column " + column,
            "Write out what that column stands for.");
      }
    }
    return replaced.equals(deparse(expression, column -> column))
        ? expression
        : expression(replaced);
  }

  static Set<Column> columnsIn(Expression expression) {
    Set<Column> columns = Collections.newSetFromMap(new IdentityHashMap<>());
    expression.accept(
        new ExpressionVisitorAdapter<Void>() {
          @Override
          public <S> Void visit(Column column, S context) {
            columns.add(column);
            return null;
          }
        },
        null);
    return columns;
  }

  private static String deparse(Expression expression, ColumnMeaning meaning) {
    StringBuilder text = new StringBuilder();
    ExpressionDeParser writer =
        new ExpressionDeParser(null, text) {
          @Override
          public <S> StringBuilder visit(Column column, S context) {
            Expression meant = unwrap(meaning.of(column));
            boolean whole =
                meant instanceof Column
                    || meant instanceof Function
                    || meant instanceof AnalyticExpression;
            return text.append(whole ? meant : "(" + meant + ")");
          }

          /** The library prints these operands without visiting them. */
          @Override
          public <S> StringBuilder visit(IsDistinctExpression test, S context) {
            test.getLeftExpression().accept(this, context);
            text.append(test.getStringExpression());
            test.getRightExpression().accept(this, context);
            return text;
          }

          @Override
          public <S> StringBuilder visit(OverlapsCondition test, S context) {
            test.getLeft().accept(this, context);
            text.append(" OVERLAPS ");
            test.getRight().accept(this, context);
            return text;
          }

          @Override
          public <S> StringBuilder visit(Select subquery, S context) {
            throw new SqlException(
                "an expression sees one event or one group, so it can have no subquery",
                "Use a lookup table, or rank the groups with ROW_NUMBER().");
          }
        };
    expression.accept(writer, null);
    return text.toString();
  }

  static boolean isOverCall(Expression expression) {
    return unwrap(expression) instanceof AnalyticExpression call
        && call.getType() == AnalyticType.OVER;
  }

  /** The calls within an expression that have an OVER clause. */
  static List<Expression> overCalls(Expression expression) {
    List<Expression> calls = new ArrayList<>();
    expression.accept(
        new ExpressionVisitorAdapter<Void>() {
          @Override
          public <S> Void visit(AnalyticExpression call, S context) {
            if (isOverCall(call)) {
              calls.add(call);
            }
            return null;
          }
        },
        null);
    return calls;
  }

  static String nameOf(Function call) {
    return call.getName().toUpperCase(Locale.ROOT);
  }

  static List<Expression> arguments(Function call) {
    return call.getParameters() == null ? List.of() : List.copyOf(call.getParameters());
  }

  /** Not CCJSqlParserUtil.parse, which starts a thread and can leave it running. */
  private static Statements statements(String sql) throws ParseException {
    try {
      return new CCJSqlParser(sql).withAllowComplexParsing(false).Statements();
    } catch (ParseException e) {
      // The slower grammar allows a condition in more places, such as after THEN.
      return new CCJSqlParser(sql).withAllowComplexParsing(true).Statements();
    }
  }

  static Expression unwrap(Expression expression) {
    return expression instanceof ParenthesedExpressionList<?> list && list.size() == 1
        ? unwrap(list.get(0))
        : expression;
  }

  static String unquote(String name) {
    return name.replaceAll("[\"`]", "");
  }

  /** The value of a numeric literal, or empty for any other expression. */
  static Optional<BigDecimal> number(Expression wrapped) {
    Expression expression = unwrap(wrapped);
    if (expression instanceof SignedExpression signed && signed.getSign() != '~') {
      return number(signed.getExpression()).map(n -> signed.getSign() == '-' ? n.negate() : n);
    }
    if (expression instanceof LongValue integer) {
      return Optional.of(new BigDecimal(integer.getStringValue()));
    }
    return expression instanceof DoubleValue real && Double.isFinite(real.getValue())
        ? Optional.of(new BigDecimal(real.toString()))
        : Optional.empty();
  }
}
