package dev.weir.query.sql;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.weir.core.job.Aggregate;
import dev.weir.core.job.ComposedQuery;
import dev.weir.core.job.Condition;
import dev.weir.core.job.Event;
import dev.weir.core.job.Field;
import dev.weir.core.job.Measure;
import dev.weir.core.job.PostAggregateCondition;
import dev.weir.core.job.PostAggregateExpression;
import dev.weir.core.job.RationalFactor;
import dev.weir.core.job.WindowSpec;
import java.math.BigDecimal;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class SqlQueryTest {

  private static final int SITE = 0;
  private static final int N = 1;
  private static final String WINDOW = " GROUP BY TUMBLE(INTERVAL '10' SECOND)";
  private final SqlTableSchema schema =
      new SqlTableSchema(
          "web.logs",
          List.of(
              Field.text("site").asOptional(),
              Field.integer("n", 0, 100).asOptional(),
              Field.text("cache", "hit", "miss")));

  @ParameterizedTest
  @ValueSource(
      strings = {
        "SELECT site, COUNT(*) c FROM web.logs GROUP BY TUMBLE(INTERVAL '2' MINUTE), site;",
        "SELECT site, COUNT(*) c FROM web.logs\n\n\nGROUP BY TUMBLE(proc_time, INTERVAL '2' MINUTE), site",
        "select count(1) as c from \"web.logs\" group by `site`, tumble(interval '120 seconds')",
        "SELECT TUMBLE_START(log_time, INTERVAL '2' MINUTE) AS t, COUNT(*) AS \"c\" FROM web.logs"
            + " GROUP BY site, TUMBLE(log_time, INTERVAL '2' MINUTE)",
        "SELECT window_start, site, COUNT(*) c"
            + " FROM TABLE(TUMBLE(TABLE web.logs, DESCRIPTOR(log_time), INTERVAL '2' MINUTES))"
            + " GROUP BY window_start, window_end, site"
      })
  void spellingsOfOneQueryMeanTheSame(String sql) {
    Measure count = Measure.of("c", Aggregate.count(Condition.ALWAYS));
    assertThat(SqlQuery.parse(sql, schema))
        .isEqualTo(
            new SqlQuery(
                WindowSpec.tumble(120_000),
                Optional.empty(),
                List.of(SITE),
                Condition.ALWAYS,
                List.of(count),
                Map.of(),
                List.of(new ComposedQuery.Column("c", new PostAggregateExpression.MeasureValue(0))),
                PostAggregateCondition.ALWAYS,
                Optional.empty()));
  }

  @Test
  void aNestedFieldMayBeNamedByItsPath() {
    var nested = new SqlTableSchema("t", List.of(Field.text("city").at(List.of("geo", "city"))));
    String sql = "SELECT %1$s, COUNT(*) c FROM t WHERE UPPER(t.%1$s) <> 'X'" + WINDOW + ", %1$s";

    assertThat(SqlQuery.parse(sql.formatted("geo.city"), nested))
        .isEqualTo(SqlQuery.parse(sql.formatted("city"), nested));
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "%s IS DISTINCT FROM 'US'",
        "'US' IS NOT DISTINCT FROM %s",
        "(CAST(%s AS DATE), DATE '2027-01-02') OVERLAPS (DATE '2027-01-01', DATE '2027-01-03')",
        "%s = 'US'",
        "%s LIKE 'U_'"
      })
  void aSubquerysColumnHidesTheFieldOfItsName(String test) {
    String select = "SELECT COUNT(*) FILTER (WHERE " + test + ") c FROM ";
    String subquery = "(SELECT UPPER(site) AS site FROM web.logs)";

    assertThat(SqlQuery.parse(select.formatted("site") + subquery + WINDOW, schema))
        .isEqualTo(SqlQuery.parse(select.formatted("UPPER(site)") + "web.logs" + WINDOW, schema));
  }

  @Test
  void anAliasMayTakeTheNameOfAGroupedFieldThatIsNotSelected() {
    String sql = "SELECT COALESCE(site, '-') AS site, COUNT(*) c FROM web.logs" + WINDOW + ", site";

    assertThat(SqlQuery.parse(sql, schema).aliases().values())
        .containsExactlyInAnyOrder("site", "EXPR$2");
  }

  @Test
  void anAverageIsASumOverTheCountOfItsValues() {
    Condition filter = new Condition.TextIn(SITE, List.of("a"), false);
    Condition counted = new Condition.All(List.of(filter, new Condition.Present(N, false)));

    assertThat(measure("AVG(n) FILTER (WHERE site = 'a')"))
        .isEqualTo(Measure.ratio("m", new Aggregate(N, filter), Aggregate.count(counted)));
    assertThat(measure("AVG(n)")).isEqualTo(measure("SUM(n) / COUNT(n)"));
  }

  @ParameterizedTest
  @CsvSource({
    "1000 * SUM(n) / COUNT(*), 1000",
    "(SUM(n) / 4) / (COUNT(*) / 1e3), 250",
    "SUM(n) / (2.0 * COUNT(*)), 0.5",
    "CAST(SUM(n) AS DOUBLE) / COUNT(*), 1"
  })
  void constantsGatherIntoOneScale(String expression, BigDecimal scale) {
    Aggregate sum = new Aggregate(N, Condition.ALWAYS);
    assertThat(measure(expression))
        .isEqualTo(
            new Measure(
                "m",
                sum,
                Optional.of(Aggregate.count(Condition.ALWAYS)),
                RationalFactor.of(scale)));
  }

  /** The events are (a, 4), (b, 5), (it's, 6) and (null, null); each has a T or an F. */
  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '~',
      textBlock =
          """
          n = 5                                       | FTFF
          n <> 5                                      | TFTF
          n < 5                                       | TFFF
          n <= 5                                      | TTFF
          n > 5                                       | FFTF
          n >= 5                                      | FTTF
          5 < n                                       | FFTF
          5 >= n                                      | TTFF
          n > -5                                      | TTTF
          n > 9223372036854775807                     | FFFF
          NOT n > 5                                   | TTFF
          n BETWEEN 5 AND 6                           | FTTF
          n NOT BETWEEN 5 AND 6                       | TFFF
          n IN (4, 6)                                 | TFTF
          n NOT IN (4, 6)                             | FTFF
          n IS NULL                                   | FFFT
          NOT (n IS NOT NULL)                         | FFFT
          site = 'it''s'                              | FFTF
          site != 'a'                                 | FTTF
          site NOT IN ('a')                           | FTTF
          site IN ('a', 'b') AND n > 4                | FTFF
          NOT site IN ('a') AND n = 5                 | FTFF
          n = 6 OR n > 3 AND site IN ('a') OR n = 5   | TTTF
          NOT (site = 'a' OR n = 5)                   | FFTF
          NOT (site = 'a' AND n = 5)                  | TTTF
          ((n = 4 OR (n = 5)) AND (NOT (site = 'a'))) | FTFF
          """)
  void conditionsFollowSqlNullsIncluded(String clause, String expected) {
    String sql = "SELECT COUNT(*) FILTER (WHERE %1$s) c FROM web.logs WHERE %1$s".formatted(clause);
    SqlQuery query = SqlQuery.parse(sql + WINDOW, schema);
    StringBuilder actual = new StringBuilder();
    for (Event event : List.of(event("a", 4), event("b", 5), event("it's", 6), new Event(3))) {
      actual.append(query.where().test(event) ? 'T' : 'F');
    }
    assertThat(actual).hasToString(expected);
    assertThat(query.measures().get(0).numerator().filter()).isEqualTo(query.where());
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '~',
      textBlock =
          """
          LAST_VALUE(n) m                              | keeps only sums
          COUNT(DISTINCT site) m                       | Remove DISTINCT
          SUM(DISTINCT n) FILTER (WHERE n > 1) m       | Remove DISTINCT
          DISTINCT COUNT(*) m                          | SELECT DISTINCT is not
          SUM(n) OVER () m                             | cannot bound
          SUM(n) FILTER (WHERE n > 1) OVER () m        | cannot bound
          SUM(n, n) m                                  | cannot bound
          COUNT() m                                    | cannot bound
          *                                            | Replace * with measures
          SUM(SUM(n)) m                                | not inside each other
          SUM(n / 1e0 / n) m                             | CAST(... AS DECIMAL(18, 4))
          SUM(n + m) m                                 | no field 'm' is declared
          SUM(n + RAND()) m                            | no function RAND
          SUM(n + (SELECT 1)) m                        | no subquery
          COUNT(UPER(site)) m                          | Did you mean 'UPPER'?
          COUNT(HOUR(site)) m                          | Check its names and types
          COUNT(HOUR(log_time)) m                      | not a value of the event
          COUNT(REGEXP(site, cache)) m                 | Give it constants
          COUNT(REGEXP(site, '(?=a)')) m               | RE2's syntax
          COUNT(REGEXP_EXTRACT(site, 'a', 1)) m        | no group 1
          COUNT(REPEAT(site, n)) m                     | no function REPEAT
          SUM(site) m                                  | text and cannot be summed
          SUM(bytes) m                                 | The choices are: site, n, cache.
          SUM(n) m, COUNT(*) m                         | a name of its own
          site, COUNT(*) m                             | Add it to GROUP BY
          window_start                                 | measures nothing
          COUNT(* m                                    | syntax error
          COUNT(*) FILTER (WHERE site = 'a) m          | SQL has
          COUNT(*) FILTER (WHERE cache = 'hits') m     | Did you mean 'hit'?
          COUNT(*) FILTER (WHERE cache = "hit") m      | single quotes
          COUNT(*) FILTER (WHERE n = '5') m            | a number without quotes
          COUNT(*) FILTER (WHERE n + 1) m              | not true or false
          COUNT(*) FILTER (WHERE n = NULL) m           | IS NULL
          COUNT(*) FILTER (WHERE n IN (SELECT 1)) m    | no subquery
          """)
  void aSelectListThatCannotBeHonouredIsRefused(String items, String explanation) {
    assertRefused("SELECT " + items + " FROM web.logs" + WINDOW, explanation);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '~',
      textBlock =
          """
          web.logs JOIN b ON n = x %s                  | Join upstream
          web.logs, b %s                               | Join upstream
          other %s                                     | Write FROM "web.logs"
          web.logs TABLESAMPLE SYSTEM (1) %s           | no other table or sample
          web.logs %s LIMIT 5                          | Add ORDER BY
          web.logs %s WITH ROLLUP                      | Remove the rest
          web.logs %s UNION SELECT 1                   | one plain SELECT
          web.logs %s; SELECT 1                        | one plain SELECT
          web.logs %s, 7                               | no column has the number 7
          web.logs %s, m                               | has an aggregate
          web.logs %s, TUMBLE(INTERVAL '1' SECOND)     | exactly one window
          web.logs GROUP BY site                       | exactly one window
          web.logs                                     | exactly one window
          web.logs GROUP BY TUMBLE()                   | has 0 intervals
          web.logs GROUP BY TUMBLE(10)                 | not a window length
          web.logs GROUP BY TUMBLE(INTERVAL '0' HOUR)  | not a window length
          web.logs GROUP BY TUMBLE(INTERVAL '1' MONTH) | not a window length
          web.logs GROUP BY TUMBLE(n, INTERVAL 1 HOUR) | has the type integer
          web.logs GROUP BY HOP(ts, INTERVAL 1 HOUR)   | SLIDE and SIZE
          web.logs GROUP BY SESSION(INTERVAL 1 HOUR)   | a sample has gaps
          """)
  void aClauseThatCannotBeHonouredIsRefused(String rest, String explanation) {
    assertRefused("SELECT COUNT(*) m FROM " + rest.replace("%s", WINDOW), explanation);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "SELECT COUNT(*) c FROM web.logs GROUP BY TUMBLE(event_time, INTERVAL '1' MINUTE)",
        "SELECT COUNT(*) c FROM TABLE(TUMBLE(TABLE web.logs, DESCRIPTOR(event_time),"
            + " INTERVAL '1' MINUTE)) GROUP BY window_start",
        "SELECT TUMBLE_END(event_time, INTERVAL '10' SECOND), COUNT(*) c FROM web.logs" + WINDOW
      })
  void aTimeColumnThatIsNotDeclaredIsRefused(String sql) {
    assertRefused(sql, "`event_time` is not declared");
    assertRefused(sql, "log_time");
  }

  @Test
  void columnsTakeTheirAliasesOrElseFlinksNames() {
    SqlQuery query =
        SqlQuery.parse(
            "SELECT l.site AS host, n / 10, UPPER(site) AS loud, SUM(l.n), cache FROM web.logs AS l"
                + WINDOW
                + ", host, (l.n)/10, 5, n > 3",
            schema);

    assertThat(query.groupBy()).containsExactly(SITE, 3, 2, 4, 5);
    assertThat(query.aliases())
        .isEqualTo(Map.of(SITE, "host", 3, "EXPR$1", 4, "EXPR$5", 5, "loud"));
    assertThat(query.measures()).map(Measure::name).containsExactly("EXPR$3");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          n * n + 1                               | 1 | 10001
          CASE WHEN n > 5 THEN 100 - n ELSE 0 END | 0 | 100
          LEAST(GREATEST(0, n - 30), 50)          | 0 | 50
          n * 0.25                                | 0 | 2500
          GREATEST(n - 30, 0)                     | 0 | 70
          """)
  void theLimitsOfAComputedValueFollowFromThoseOfItsFields(String summed, long min, long max) {
    int field = measure("SUM(" + summed + ")").numerator().field();

    assertThat(schema.fields().get(field))
        .extracting(Field::min, Field::max)
        .containsExactly(min, max);
  }

  private void assertRefused(String sql, String explanation) {
    assertThatThrownBy(() -> SqlQuery.parse(sql, schema))
        .isInstanceOf(SqlException.class)
        .hasMessageContaining(explanation);
  }

  private Measure measure(String expression) {
    String sql = "SELECT " + expression + " AS m FROM web.logs" + WINDOW;
    return SqlQuery.parse(sql, schema).measures().get(0);
  }

  private static Event event(String site, long n) {
    Event event = new Event(3);
    event.setText(SITE, site.getBytes(UTF_8), 0, site.length());
    event.setNumber(N, n);
    return event;
  }
}
