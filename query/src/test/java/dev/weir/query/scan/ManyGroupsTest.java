package dev.weir.query.scan;

import static dev.weir.query.scan.SalesAudit.assertHonest;
import static org.assertj.core.api.Assertions.assertThat;

import dev.weir.core.estimate.Bound;
import dev.weir.core.job.CompiledJob;
import dev.weir.core.merge.Result;
import dev.weir.core.merge.WindowRoom;
import dev.weir.core.sample.SamplingRecord;
import dev.weir.query.JobFile;
import dev.weir.query.scan.Sale.Form;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.function.IntPredicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Windows in which three large shops come among thousands of small ones. */
class ManyGroupsTest {
  private static final CompiledJob COMPILED = Sales.compiledWithoutBreakdown();
  private static final List<String> LARGE = List.of("shöp0", "shöp1", "shöp2");
  private static final int READER_ROOM = 1 << 20;

  /** A shard's head is then 1,500 strata at first, and its tail has room for twice as many. */
  private static final int ROOM = 3000;

  private static final String WITH_EXTREMES =
      Sales.JOB.formatted(16)
          + """
            extremes:
              sql: >
                SELECT shop, MAX(price) AS dearest, MIN(tip) AS meanest, SUM(price) / 7.0 AS daily
                FROM sales GROUP BY TUMBLE(INTERVAL '10' SECOND), shop
          """;

  private final Random random = new Random(1);

  @Test
  void rowsFromPlainSumsAreThoseThatAnEstimatorForEachStratumGives() {
    List<Sale> sales = sales(12_000, Form.values());
    var plain = new CompiledJob(JobFile.parse(WITH_EXTREMES));
    var withCells =
        new CompiledJob(JobFile.parse(WITH_EXTREMES + Sales.BREAKDOWN.replace("%%", "%")));

    List<Result> got = pipeline(plain, ROOM).window(sales, () -> Budget.EXACT);
    List<Result> wanted = pipeline(withCells, 10 * ROOM).window(sales, () -> Budget.EXACT);

    assertThat(withCells.hasPlainSums()).isFalse();
    for (int query = 0; query < 3; query++) {
      assertThat(rows(got, query)).hasSizeGreaterThan(2000).isEqualTo(rows(wanted, query));
    }
  }

  /** After the loss of the last partial, even the number of missing events is unknown. */
  @ParameterizedTest
  @ValueSource(ints = {3, -1})
  void theTailAllowsForMissingInputAsTheHeadDoes(int lost) {
    assertTailIsAsHead(WITH_EXTREMES, sales(12_000, Form.values()), partial -> partial == lost);
  }

  @Test
  void namesOfAnyLengthKeepTheirOwnRowsInTheTail() {
    List<Sale> sales = new ArrayList<>();
    for (Sale sale : sales(12_000, Form.KEYED, Form.UNKEYED)) {
      // They grow through the window, and differ only at their ends.
      int length = Math.floorMod(sale.shop().hashCode(), 1 + sales.size() / 250);
      sales.add(with(sale, "x".repeat(length) + sale.shop(), sale.price()));
    }
    assertTailIsAsHead(WITH_EXTREMES, sales, partial -> false);
  }

  /** A heap dump showed each name six times or more, in a job of one query. */
  @Test
  void longNamesLeaveRoomForAllTheirCopies() {
    List<Sale> sales =
        sales(20_000, Form.UNKEYED).stream()
            .map(sale -> with(sale, "x".repeat(300) + sale.shop(), sale.price()))
            .toList();

    List<Result> results = pipeline(COMPILED, ROOM).window(sales, () -> Budget.EXACT);

    assertHonest(results, sales, bound -> true);
    long copies = 3L * (1 + COMPILED.outputs().size());
    assertThat(results)
        .allSatisfy(
            result ->
                assertThat(300 * copies * result.answers().get(0).rows().size())
                    .isBetween(1L, (long) ROOM * WindowRoom.BYTES_PER_UNIT));
  }

  @Test
  void aSumInTheTailMayOutgrowALong() {
    long price = 1L << 62;
    String job = Sales.JOB.formatted(16).replace("max: 1000}", "max: " + price + "}");
    List<Sale> sales =
        sales(30_000, Form.KEYED).stream().map(sale -> with(sale, sale.shop(), price)).toList();

    var run = pipeline(new CompiledJob(JobFile.parse(job)), 4 * ROOM);
    Collection<Result.Row> rows = rows(run.window(sales, () -> Budget.EXACT), 0).values();

    assertThat(rows).hasSameSizeAs(Sales.truth("totals", sales).keySet());
    for (Result.Row row : rows) {
      double truth = price * row.measures().get(0).estimate();
      Bound revenue = row.measures().get(1);
      assertThat(revenue.estimate())
          .isEqualTo(truth)
          .isStrictlyBetween(revenue.low(), revenue.high());
    }
  }

  private static Sale with(Sale sale, String shop, long price) {
    return new Sale(
        shop, sale.tier(), sale.refund(), price, sale.tip(), sale.device(), sale.form());
  }

  /** With a breakdown beside them, all of the same queries' strata are in the head. */
  private static void assertTailIsAsHead(String job, List<Sale> sales, IntPredicate lost) {
    List<List<Result>> both = new ArrayList<>();
    for (String text : List.of(job, job + Sales.BREAKDOWN.replace("%%", "%"))) {
      var run = new Pipeline(new CompiledJob(JobFile.parse(text)), new Random(2)).losing(lost);
      run.withRoom(READER_ROOM, both.isEmpty() ? 2 * ROOM : 10 * ROOM);
      both.add(run.window(sales, () -> Budget.EXACT));
    }
    for (int query = 0; query < 3; query++) {
      var got = rows(both.get(0), query);
      var wanted = rows(both.get(1), query);
      assertThat(got).hasSizeGreaterThan(2000).hasSameSizeAs(wanted);
      got.forEach((group, row) -> assertThat(ends(row)).isEqualTo(ends(wanted.get(group))));
    }
  }

  /** The head knows more of what unread input is worth, so estimates may differ. */
  private static List<Object> ends(Result.Row row) {
    return List.of(
        row.basis(),
        row.reasons(),
        row.measures().stream().map(bound -> List.of(bound.low(), bound.high())).toList());
  }

  @ParameterizedTest
  @ValueSource(ints = {60, 700})
  void pastItsRoomAMergerKeepsTheLargestGroupsExactAndSaysWhatItLeftOut(int room) {
    List<Sale> sales = sales(20_000, Form.KEYED, Form.UNKEYED);

    List<Result> results = pipeline(COMPILED, room).window(sales, () -> Budget.EXACT);

    assertHonest(results, sales, bound -> true);
    assertThat(results)
        .allMatch(each -> each.answers().get(0).reasons().contains(Result.Reason.TOO_MANY_GROUPS));
    assertThat(rows(results, 0).values())
        .allMatch(
            row ->
                (row.basis() == Result.Basis.EXACT)
                    != row.reasons().contains(Result.Reason.TOO_MANY_GROUPS))
        .anyMatch(row -> row.basis() != Result.Basis.EXACT)
        .filteredOn(row -> LARGE.contains(row.group().get(0)))
        .hasSize(9)
        .allMatch(row -> row.reasons().isEmpty());
  }

  @Test
  @ExpectedToFail(
      value = "Known issue: J-65 one evicted group is allowed what all of them had together",
      withExceptions = AssertionError.class)
  void aGroupWithoutARowIsAllowedFarLessThanThousandsOfEvictedOnes() {
    List<Result> results =
        pipeline(COMPILED, 60).window(sales(20_000, Form.KEYED), () -> Budget.EXACT);

    assertThat(results.get(0).answers().get(0).unlisted().values())
        .anyMatch(most -> most.each() < most.together());
  }

  @Test
  void anExtremeIsNeverExactAndWrongAfterAnEviction() {
    List<Sale> sales = sales(20_000, Form.KEYED);
    var compiled = new CompiledJob(JobFile.parse(WITH_EXTREMES));
    var truths = rows(pipeline(compiled, 10 * ROOM).window(sales, () -> Budget.EXACT), 2);

    var rows = rows(pipeline(compiled, 700).window(sales, () -> Budget.EXACT), 2);

    assertThat(rows.values())
        .hasSizeBetween(500, truths.size() - 1)
        .allSatisfy(
            row -> {
              Bound dearest = row.measures().get(0);
              assertThat(truths.get(row.group()).measures().get(0).estimate())
                  .isBetween(dearest.low(), dearest.high());
            });
  }

  @ParameterizedTest
  @CsvSource({"0.3, 3000", "0.9, 3000", "0.5, 700"})
  void theBoundsOfSmallGroupsHoldWhenOffsetsAreSkipped(double keep, int room) {
    List<Sale> sales = sales(40_000, Form.KEYED);
    Map<List<String>, List<Double>> truths = Sales.truth("totals", sales);

    var rows = rows(pipeline(COMPILED, room).window(sales, () -> new Budget(keep, 1)), 0).values();

    for (int measure : List.of(0, 1)) {
      long held =
          rows.stream()
              .filter(
                  row -> {
                    double truth = truths.get(row.group()).get(measure);
                    Bound bound = row.measures().get(measure);
                    return bound.low() <= truth && truth <= bound.high();
                  })
              .count();
      assertThat((double) held).isGreaterThan(0.95 * rows.size());
    }
    assertThat(rows)
        .hasSizeGreaterThan(2000)
        .filteredOn(row -> !LARGE.contains(row.group().get(0)))
        .allMatch(row -> row.measures().get(0).high() < 200);
  }

  @Test
  void partialsReplayWhicheverStrataHadCellsFromEarlierWindows() {
    Pipeline run = pipeline(new CompiledJob(JobFile.parse(WITH_EXTREMES)), ROOM);
    List<Budget> budgets = List.of(Budget.EXACT, new Budget(1, 0.1), new Budget(0.5, 1));
    for (int readerRoom : List.of(READER_ROOM, 100, READER_ROOM)) {
      run.withRoom(readerRoom, ROOM)
          .window(sales(3000, Form.values()), () -> budgets.get(random.nextInt(3)));
      run.window(sales(3000, Form.KEYED), () -> Budget.EXACT);
    }

    for (Pipeline.Scanned original : run.scanned()) {
      byte[] saved = original.output().samplingRecord().toBytes();
      SamplingRecord.Log log =
          (partition, from, to, each) ->
              original.blocks().get(partition).stream()
                  .filter(batch -> batch.baseOffset() < to && batch.nextOffset() > from)
                  .forEach(each);
      var again = SamplingRecord.parse(saved).orElseThrow().replay(run.newScanner(), log);
      assertThat(again.samplingRecord().toBytes()).isEqualTo(saved);
    }
  }

  private Pipeline pipeline(CompiledJob compiled, int room) {
    return new Pipeline(compiled, random).withRoom(READER_ROOM, room);
  }

  private List<Sale> sales(int ofSmallShops, Form... forms) {
    List<Sale> sales = new ArrayList<>();
    Stream.generate(() -> Sale.random(random, 8000, forms)).limit(ofSmallShops).forEach(sales::add);
    Stream.generate(() -> Sale.random(random, 3, forms)).limit(12_000).forEach(sales::add);
    Collections.shuffle(sales, random);
    return sales;
  }

  private static Map<List<String>, Result.Row> rows(List<Result> results, int query) {
    return results.stream()
        .flatMap(result -> result.answers().get(query).rows().stream())
        .collect(Collectors.toMap(Result.Row::group, row -> row));
  }
}
