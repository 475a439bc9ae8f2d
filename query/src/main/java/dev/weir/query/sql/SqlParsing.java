package dev.weir.query.sql;

import java.math.BigDecimal;
import java.util.Optional;
import net.sf.jsqlparser.expression.DoubleValue;
import net.sf.jsqlparser.expression.Expression;
import net.sf.jsqlparser.expression.LongValue;
import net.sf.jsqlparser.expression.SignedExpression;
import net.sf.jsqlparser.expression.operators.relational.ParenthesedExpressionList;
import net.sf.jsqlparser.parser.CCJSqlParser;
import net.sf.jsqlparser.parser.ParseException;
import net.sf.jsqlparser.parser.Token;
import net.sf.jsqlparser.parser.TokenMgrException;
import net.sf.jsqlparser.statement.Statements;
import net.sf.jsqlparser.statement.select.PlainSelect;

/** Text to JSqlParser's tree, and past the parts of that tree that carry no meaning. */
final class SqlParsing {

  private SqlParsing() {}

  static PlainSelect parse(String sql) {
    Statements statements;
    try {
      statements = statements(LookupJoin.withoutVersionClauses(sql));
    } catch (ParseException e) {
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
    }
    if (statements.size() != 1 || !(statements.get(0) instanceof PlainSelect select)) {
      throw new SqlException(
          "a query is one plain SELECT, with no UNION", "Give each SELECT a name under `queries`.");
    }
    return select;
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
