package dev.weir.query.sql;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.weir.core.job.ComposedQuery;
import dev.weir.core.job.Field;
import dev.weir.core.job.PostAggregateExpression;
import dev.weir.core.job.TopN;
import dev.weir.core.job.WindowSpec;
import java.math.RoundingMode;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** SQL that needs more than one pane's sums: other windows, subqueries, HAVING and top-N. */
class ComposedQueryTest {

  private static final int K = 0;
  private static final int TS = 3;
  private static final String TUMBLE = "TUMBLE(ts, INTERVAL '10' SECOND)";
  private static final String SUMS =
      "(SELECT window_start, window_end AS e, k, j, SUM(x) AS s, COUNT(*) AS n FROM"
          + " TABLE(TUMBLE(TABLE t, DESCRIPTOR(ts), INTERVAL '10' SECOND))"
          + " GROUP BY window_start, window_end, k, j)";
  private static final String NUMBERED =
      "(SELECT *, ROW_NUMBER() OVER (PARTITION BY e ORDER BY s DESC) AS r FROM " + SUMS + ")";

  private final SqlTableSchema schema =
      new SqlTableSchema(
          "t",
          List.of(
              Field.text("k"),
              Field.integer("j", 0, 9),
              Field.integer("x", 0, 100).asOptional(),
              Field.timestamp("ts")));

  @ParameterizedTest
  @ValueSource(
      strings = {
        "t GROUP BY HOP(ts, INTERVAL '1' HOUR, INTERVAL '2' DAYS)",
        "HOP(t, ts, INTERVAL '60 minutes', INTERVAL '48 hours') GROUP BY window_start",
        "TABLE(HOP(TABLE t, DESCRIPTOR(ts), INTERVAL '1' HOUR, INTERVAL '2' DAY(3))) w GROUP BY"
            + " w.window_time",
        "TABLE(HOP(SIZE => INTERVAL '2' DAY, `SLIDE` => INTERVAL '1' HOUR, DATA => TABLE t,"
            + " TIMECOL => DESCRIPTOR(ts))) GROUP BY window_end",
        "(SELECT ts AS at FROM t) v GROUP BY HOP(v.at, INTERVAL '1' HOUR, INTERVAL '2' DAY)"
      })
  void spellingsOfAHoppingWindowMeanTheSame(String from) {
    SqlQuery query = parse("SELECT COUNT(*) FROM " + from);

    assertThat(query.windows()).isEqualTo(WindowSpec.hop(3_600_000, 172_800_000));
    assertThat(query.timeField()).contains(TS);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '~',
      textBlock =
          """
          SELECT SUM(x) m FROM (SELECT x + 1 AS x, ts FROM t WHERE x > 2) WHERE x * 2 < 9 GROUP BY @ | SELECT SUM(x + 1) m FROM t WHERE x > 2 AND (x + 1) * 2 < 9 GROUP BY @
          SELECT SUM(x) FILTER (WHERE j = 1) m FROM (SELECT x j, j x, ts FROM t) GROUP BY @          | SELECT SUM(j) FILTER (WHERE x = 1) m FROM t GROUP BY @
          SELECT COUNT(SUBSTRING(k FROM 2)) m FROM (SELECT UPPER(k) k, ts FROM t) GROUP BY @         | SELECT COUNT(SUBSTRING(UPPER(k) FROM 2)) m FROM t GROUP BY @
          SELECT COUNT(TRIM(BOTH 'a' FROM k)) m FROM (SELECT UPPER(k) k, ts FROM t) GROUP BY @       | SELECT COUNT(TRIM(BOTH 'a' FROM UPPER(k))) m FROM t GROUP BY @
          WITH t AS (SELECT * FROM t WHERE j = 1) SELECT COUNT(*) m FROM t GROUP BY @                | SELECT COUNT(*) m FROM t WHERE j = 1 GROUP BY @
          WITH v AS (SELECT * FROM t), t AS (SELECT * FROM t WHERE j = 1) SELECT COUNT(*) m FROM v GROUP BY @ | SELECT COUNT(*) m FROM t GROUP BY @
          SELECT k AS name, j, s / n AS m FROM # WHERE n > 3                                         | SELECT k name, j, SUM(x) / COUNT(*) m FROM t GROUP BY @, k, j HAVING COUNT(*) > 3
          SELECT SUM(x) x FROM t GROUP BY @, k ORDER BY x DESC LIMIT 2                               | SELECT SUM(x) x FROM t GROUP BY @, k ORDER BY SUM(x) DESC FETCH FIRST 2 ROWS ONLY
          SELECT k, j, s FROM ^ WHERE r < 4                                                          | SELECT k, j, SUM(x) s FROM t GROUP BY @, k, j ORDER BY 3 DESC LIMIT 3
          SELECT k, j, s FROM ^ WHERE 3 >= r AND r BETWEEN 1 AND 5 ORDER BY e, r                     | SELECT k, j, s FROM ^ WHERE r <= 3
          SELECT AVG(x) m FROM t GROUP BY @ HAVING NOT (m < 1 OR m >= 5)                             | SELECT AVG(x) m FROM t GROUP BY @ HAVING NOT NOT (1 <= m AND m < 5)
          """)
  void subqueriesAndAliasesStandForTheirExpressions(String nested, String flat) {
    assertThat(parse(nested)).isEqualTo(parse(flat));
  }

  @Test
  void aTopNMayBePartitionedAndShowItsRanks() {
    SqlQuery query =
        parse(
            "SELECT k, r FROM (SELECT *, ROW_NUMBER() OVER (PARTITION BY k, window_start ORDER BY n"
                + " DESC, j NULLS LAST) r FROM # WHERE s > 0) WHERE r = 1");

    assertThat(query.columns())
        .containsExactly(new ComposedQuery.Column("r", new PostAggregateExpression.Rank()));
    assertThat(query.top())
        .isEqualTo(
            Optional.of(
                new TopN(
                    1,
                    List.of(K),
                    List.of(
                        new TopN.SortKey(new PostAggregateExpression.MeasureValue(1), true, false),
                        new TopN.SortKey(
                            new PostAggregateExpression.GroupValue(1), false, false)))));
  }

  @Test
  void dividingAGroupedIntegerDropsTheRemainderBesideAnAggregateToo() {
    var column = parse("SELECT SUM(x) + j / 2 m FROM t GROUP BY @, j").columns().get(0);

    assertThat(((PostAggregateExpression.Arithmetic) column.value()).right())
        .isInstanceOfSatisfying(
            PostAggregateExpression.Round.class,
            round -> assertThat(round.mode()).isEqualTo(RoundingMode.DOWN));
  }

  @ParameterizedTest
  @ValueSource(strings = {"j / 2.0", "1.5 / j", "j * 1.0 / 2"})
  void dividingWithADecimalKeepsTheFractionBesideAnAggregate(String quotient) {
    var column = parse("SELECT SUM(x) + " + quotient + " m FROM t GROUP BY @, j").columns().get(0);

    assertThat(((PostAggregateExpression.Arithmetic) column.value()).right())
        .isInstanceOf(PostAggregateExpression.Arithmetic.class);
  }

  @Test
  void aQueryThatOnlyChoosesGroupsGivesTheirCounts() {
    assertThat(parse("SELECT k FROM t GROUP BY @, k HAVING SUM(x) > 3").columns())
        .map(ComposedQuery.Column::name)
        .containsExactly("events");
  }

  @Test
  void aRatioWithinArithmeticStaysOneMeasureAndIsNotRepeated() {
    SqlQuery query = parse("SELECT 1 - AVG(x) / 2 m FROM t GROUP BY @ HAVING AVG(x) / 2 > 1");

    assertThat(query.measures()).singleElement().matches(m -> m.denominator().isPresent());
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '~',
      textBlock =
          """
          SELECT s FROM ^ WHERE r = 2                                                  | more than keep the first rows
          SELECT s FROM ^ WHERE r < 1                                                  | more than keep the first rows
          SELECT s FROM ^ WHERE r <= 3 AND n > 1                                       | before the rows are numbered
          SELECT s FROM ^ WHERE r <= 3 ORDER BY n                                      | in one way
          SELECT s, r + 1 FROM ^                                                       | ROW_NUMBER
          SELECT s, ROW_NUMBER() OVER (ORDER BY s) r FROM #                            | within one window
          SELECT s, RANK() OVER (PARTITION BY e ORDER BY s) r FROM #                   | Use ROW_NUMBER()
          SELECT s FROM (SELECT * FROM # ORDER BY s LIMIT 3) WHERE n > 1               | ranked last
          SELECT s FROM # ORDER BY s LIMIT 3 OFFSET 1                                  | Remove the rest
          SELECT s FROM # ORDER BY s LIMIT 1, 3                                        | Remove the rest
          SELECT s FROM # ORDER BY s FETCH FIRST 3 ROWS WITH TIES                      | Remove the rest
          SELECT s FROM # ORDER BY e DESC                                              | oldest first
          SELECT x FROM #                                                              | no column x
          SELECT MAX(s) FROM #                                                         | aggregates once
          SELECT s FROM # WHERE k LIKE 'a%'                                            | Move it to WHERE
          SELECT s FROM # WHERE s > (SELECT 1)                                         | no subquery
          SELECT CASE WHEN s > 1 THEN 'a' END FROM #                                   | A measure is a number
          SELECT LN(s) FROM #                                                          | apply it to the results
          SELECT s, DATE_FORMAT(e, 'HH') FROM #                                        | every result carries it
          SELECT HOUR(TUMBLE_END()), COUNT(*) FROM t GROUP BY @                        | every result carries it
          SELECT SUM(()) OVER () FROM t GROUP BY @                                     | syntax error
          SELECT COUNT(*) + x FROM t GROUP BY @                                        | not grouped
          SELECT COUNT(*) FROM t WINDOW TUMBLING (SIZE 1 HOUR) GROUP BY k              | Weir's is Flink's
          SELECT COUNT(*) FROM t GROUP BY window(ts, '1 hour'), k                      | Weir's is Flink's
          SELECT COUNT(*) FROM t GROUP BY @ EMIT CHANGES                               | one final result
          SELECT COUNT(*) FROM t GROUP BY @, ROLLUP(k)                                 | a query for each
          SELECT COUNT(*) FROM (SELECT * FROM t LIMIT 5) GROUP BY @                    | may be shed
          SELECT HOP_END(ts, INTERVAL '5' SECOND, INTERVAL '10' SECOND) FROM t GROUP BY @ | another window
          SELECT COUNT(*) FROM t GROUP BY HOP(ts, INTERVAL '2' HOUR, INTERVAL '1' HOUR)   | The order is SLIDE, SIZE
          SELECT COUNT(*) FROM TUMBLE(t, ts, INTERVAL '1' HOUR) GROUP BY k             | GROUP BY window_start
          SELECT COUNT(*) FROM TUMBLE(t, ts, STEP => INTERVAL '1' HOUR)                | unknown or repeated
          SELECT COUNT(*) FROM CUMULATE(t, ts, INTERVAL '1' HOUR, INTERVAL '1' DAY) GROUP BY window_start | window_end
          SELECT COUNT(*) FROM t WHERE ts > CURRENT_TIMESTAMP - INTERVAL '1' HOUR GROUP BY @ | does not come from the event
          SELECT COUNT(*) FROM t WHERE ts > LOCALTIMESTAMP GROUP BY @                  | does not come from the event
          SELECT COUNT(*) FROM t WHERE CAST(ts AS DATE) = CURRENT_DATE GROUP BY @      | does not come from the event
          SELECT COUNT(*) FROM t WHERE UPPER(k) = UPPER(USER) GROUP BY @               | does not come from the event
          SELECT COUNT(*) FROM TUMBLE(t, ts, INTERVAL '1' HOUR) w TABLESAMPLE SYSTEM (5) GROUP BY window_start | Remove TABLESAMPLE
          WITH RECURSIVE v AS (SELECT * FROM v) SELECT COUNT(*) FROM v GROUP BY @      | no other table
          """)
  void whatCannotBeHonouredIsRefused(String sql, String explanation) {
    assertThatThrownBy(() -> parse(sql))
        .isInstanceOf(SqlException.class)
        .hasMessageContaining(explanation);
  }

  /** In the text, @ is a window, # is a subquery of sums, and ^ is that with its rows numbered. */
  private SqlQuery parse(String sql) {
    return SqlQuery.parse(
        sql.replace("@", TUMBLE).replace("#", SUMS).replace("^", NUMBERED), schema);
  }
}
