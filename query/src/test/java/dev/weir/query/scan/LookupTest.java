package dev.weir.query.scan;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.weir.core.estimate.Bound;
import dev.weir.core.job.CompiledJob;
import dev.weir.core.job.Field;
import dev.weir.core.job.Job;
import dev.weir.core.job.QueryMeaning;
import dev.weir.core.job.SetupException;
import dev.weir.core.merge.Result;
import dev.weir.query.JobFile;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Joins of events with the small tables that a job carries. */
class LookupTest {

  private static final String JOB =
      """
      topic: sales
      fields:
        shop: {type: text, optional: true}
        tier: {type: integer, min: 0, max: 9}
        price: {type: integer, min: 0, max: 1000}
      tables:
        shops:
          columns:
            shop: {type: text}
            city: {type: text}
            tax: {type: decimal, scale: 2, optional: true}
          %s
        cities:
          columns: {name: {type: text}, level: {type: decimal, scale: 1}, zone: {type: text}}
          rows: [[Oslo, 1, north], [Oslo, 2, centre], [Oslo, 2.5, never], [Rome, 1, south]]
      queries:
        only:
          sql: >
            %s GROUP BY TUMBLE(INTERVAL '10' SECOND), %s
      """;
  private static final String ROWS = "rows: [[a, Oslo, 0.25], [b, Oslo, null], [c, Rome, 0.1]]";
  private static final String BY_CITY =
      "SELECT city, SUM(price) FROM sales s JOIN shops t ON s.shop = t.shop";

  private static final List<Text> SALES =
      Stream.of(
              "{'shop':'a','tier':1,'price':100}",
              "{'shop':'a','tier':2,'price':20}",
              "{'shop':'b','tier':1,'price':3}",
              "{'shop':'c','tier':2,'price':50}",
              "{'shop':'unknown','tier':1,'price':7}",
              "{'tier':1,'price':400}")
          .map(Text::new)
          .toList();

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '"',
      textBlock =
          """
          SUM(price) | JOIN shops t ON s.shop = t.shop | city | [Oslo]=123.0 [Rome]=50.0
          SUM(price) | LEFT JOIN shops ON shops.shop = s.shop | city | [Oslo]=123.0 [Rome]=50.0 [null]=407.0
          COUNT(*) | INNER JOIN shops FOR SYSTEM_TIME AS OF s.proc_time AS t ON s.shop = t.shop | t.city | [Oslo]=3.0 [Rome]=1.0
          COUNT(*) | LEFT OUTER JOIN shops FOR SYSTEM_TIME AS OF PROCTIME() t ON s.shop = t.shop WHERE t.shop IS NULL | tier | [1]=2.0
          SUM(price * tax) | JOIN shops t ON s.shop = t.shop | UPPER(city) | [OSLO]=30.0 [ROME]=5.0
          COUNT(tax) | JOIN shops t ON s.shop = t.shop WHERE city LIKE 'O%' | tier | [1]=1.0 [2]=1.0
          SUM(price) FILTER (WHERE city = 'Rome'), city | JOIN shops t ON s.shop = t.shop WHERE tier = 2 | s.shop | [a, Oslo]=NaN [c, Rome]=50.0
          SUM(price) | JOIN shops t ON s.shop = t.shop JOIN cities ON name = city AND tier = level | zone | [centre]=20.0 [north]=103.0
          COUNT(*) | JOIN cities c ON CASE WHEN price > 50 THEN 'Oslo' ELSE 'Rome' END = name AND level = 1 | zone | [north]=2.0 [south]=4.0
          COUNT(*) | JOIN shops t ON s.shop = t.shop WHERE city <> 'FOR SYSTEM_TIME AS OF x' | city | [Oslo]=3.0 [Rome]=1.0
          """)
  void joinsGiveWhatSqlGives(String select, String join, String group, String expected) {
    String sql = "SELECT " + select + " FROM sales s " + join;

    assertThat(answers(JobFile.parse(JOB.formatted(ROWS, sql, group)))).isEqualTo(expected);
  }

  @ParameterizedTest
  @CsvSource({"\u00e9,e\u0301", "e\u0301,\u00e9"})
  void anAccentedKeyMatchesInEitherOfUnicodesSpellings(String inTable, String inEvent) {
    Job job =
        JobFile.parse(JOB.formatted(ROWS.replace("[a,", "[" + inTable + ","), BY_CITY, "city"));

    assertThat(answers(job, List.of(new Text("{'shop':'" + inEvent + "','tier':1,'price':5}"))))
        .isEqualTo("[Oslo]=5.0");
  }

  @Test
  void aQueryMeansSomethingElseWithAnotherKeyButNotWithOtherRows() {
    QueryMeaning byShop = meaning(ROWS, BY_CITY);

    assertThat(meaning(ROWS, BY_CITY.replace("s.shop", "UPPER(s.shop)"))).isNotEqualTo(byShop);
    assertThat(meaning(ROWS.replace("b, Oslo", "b, Bern"), BY_CITY.replace("t.shop", "t.city")))
        .isNotEqualTo(byShop);
    assertThat(meaning(ROWS.replace("Rome", "Bern"), BY_CITY)).isEqualTo(byShop);
  }

  private static QueryMeaning meaning(String rows, String sql) {
    Job job = JobFile.parse(JOB.formatted(rows, sql, "city"));
    return QueryMeaning.of(job, job.queries().get(0));
  }

  @Test
  void aColumnOfAnInnerJoinKeepsItsNameAndCanBeTheStratum() {
    Job job = JobFile.parse(JOB.formatted(ROWS, BY_CITY, "city"));

    assertThat(job.groupFields(job.queries().get(0)))
        .extracting(Field::name)
        .containsExactly("city");
    assertThat(job.isBreakdown(job.queries().get(0))).isFalse();
  }

  @Test
  void unmatchedEventsMakeNoGroupEvenWhenSomeAreShed() {
    Job job = JobFile.parse(JOB.formatted(ROWS, BY_CITY, "city"));
    List<Text> many = Collections.nCopies(500, SALES).stream().flatMap(List::stream).toList();

    assertThat(
            new Pipeline(new CompiledJob(job), new Random(1))
                .window(many, () -> new Budget(1, 0.01)))
        .flatExtracting(result -> result.answers().get(0).rows())
        .extracting(Result.Row::group)
        .containsExactlyInAnyOrder(List.of("Oslo"), List.of("Rome"));
  }

  @Test
  void aCsvFileIsCopiedIntoTheJobSoThatItIsNotNeededAgain(@TempDir Path folder) throws IOException {
    Path csv = folder.resolve("shops.csv");
    Files.writeString(
        csv, "\uFEFFcity,owner,shop,tax\r\n\"Oslo, NO\",x,a,0.25\r\n\r\nRome,y,c,\r\n");
    Path file = folder.resolve("job.yaml");
    Files.writeString(file, JOB.formatted("csv_file: shops.csv", BY_CITY, "city"));

    String text = JobFile.read(file);
    Files.delete(csv);

    assertThat(answers(JobFile.parse(text))).isEqualTo("[Oslo, NO]=120.0 [Rome]=50.0");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          JOIN shop t ON s.shop = t.shop                  | Did you mean 'shops'?
          RIGHT JOIN shops t ON s.shop = t.shop           | is not a lookup
          FULL JOIN shops t ON s.shop = t.shop            | is not a lookup
          JOIN shops t USING (shop)                       | is not a lookup
          , shops t                                       | is not a lookup
          JOIN shops t ON s.shop > t.shop                 | put other tests in WHERE
          JOIN shops t ON tier = t.shop                   | Give them one type
          JOIN shops t ON s.shop = t.city                 | rows 1 and 2 of shops have the same key
          JOIN shops s ON s.shop = s.city                 | two tables are called s
          JOIN shops t ON s.shop = t.shop WHERE shop IS NULL | Say which, as in t.shop
          JOIN shops t ON s.shop = t.shop WHERE t.cty IS NULL | there is no column t.cty
          """)
  void otherJoinsAreRefusedWithTheirReason(String join, String reason) {
    String job = JOB.formatted(ROWS, "SELECT COUNT(*) FROM sales s " + join, "tier");

    assertThatThrownBy(() -> JobFile.parse(job))
        .isInstanceOf(SetupException.class)
        .hasMessageContaining(reason);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          rows: [[a, Oslo, 1], [b, Rome]]  | row 2 has 2 values, but there are 3 columns
          rows: [[a, Oslo, 0.125]]         | in row 1, tax must be a decimal of scale 2
          rows: [[a, null, 1]]             | in row 1, city must be text that is not empty
          rows: [[007, Oslo, 1]]           | in quotes
          csv: "shop,tax\\na,1"            | must name the column city
          csv: "shop,city,tax\\na,b,1,2"   | row 1 has 4 values
          csv_file: shops.csv              | just one of
          """)
  void aTableThatBreaksItsOwnRulesIsRefused(String rows, String reason) {
    assertThatThrownBy(() -> JobFile.parse(JOB.formatted(rows, BY_CITY, "city")))
        .isInstanceOf(SetupException.class)
        .hasMessageContaining(reason);
  }

  @Test
  void aTableTooLargeForOneRecordIsRefused() {
    String job = JOB.formatted("csv: " + "x".repeat(800_000), BY_CITY, "city");

    assertThatThrownBy(() -> JobFile.parse(job)).hasMessageContaining("one Kafka record");
  }

  /** Each group with its first measure, which must be exact. */
  private static String answers(Job job) {
    return answers(job, SALES);
  }

  private static String answers(Job job, List<Text> events) {
    List<String> rows = new ArrayList<>();
    for (Result result :
        new Pipeline(new CompiledJob(job), new Random(1)).window(events, () -> Budget.EXACT)) {
      assertThat(result.eventsInvalid()).isZero();
      for (Result.Row row : result.answers().get(0).rows()) {
        assertThat(row.measures()).allMatch(Bound::isExact);
        rows.add(row.group() + "=" + row.measures().get(0).estimate());
      }
    }
    return rows.stream().sorted().collect(Collectors.joining(" "));
  }
}
