package dev.weir.query.scan;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.weir.core.estimate.Bound;
import dev.weir.core.job.CompiledJob;
import dev.weir.core.merge.PartialSelection;
import dev.weir.core.merge.PriorWindowEvidence;
import dev.weir.core.merge.Result;
import dev.weir.core.merge.Result.Basis;
import dev.weir.core.merge.Result.Reason;
import dev.weir.core.merge.ResultBuilder;
import dev.weir.core.merge.WindowSums;
import dev.weir.core.recount.RecountAssembler;
import dev.weir.core.recount.RecountResultBuilder;
import dev.weir.core.sample.Partial;
import dev.weir.query.JobFile;
import dev.weir.query.scan.Sale.Form;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Random;
import java.util.Set;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.DoubleStream;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Percentiles and distinct counts in plain windows, from bytes to results. */
class SketchesTest {

  private static final String MEASURES =
      "PERCENTILE(price, 0.5), PERCENTILE(price, 0.95) / 10.0,"
          + " PERCENTILE(tip - 50, 0.25) FILTER (WHERE kind = 'refund'),"
          + " APPROX_COUNT_DISTINCT(price), APPROX_COUNT_DISTINCT(device)";

  private static final String JOB =
      """
      topic: sales
      key: shop|tier|kind
      %2$s
      fields:
        shop: {type: text}
        tier: {type: integer}
        kind: {type: text, values: [sale, refund]}
        price: {type: integer, min: 0, max: 2000000}
        tip: {type: integer, min: 0, max: 100, optional: true}
        device: {type: text, optional: true}
      queries:
        by_shop:
          sql: SELECT %1$s FROM sales GROUP BY TUMBLE(INTERVAL '10' SECOND), shop
        by_device:
          target: 1%%
          sql: SELECT %1$s FROM sales GROUP BY TUMBLE(INTERVAL '10' SECOND), device, shop, tier
      """;

  private static final CompiledJob USUAL = compiled("");

  private final Random random = new Random(1);

  @ParameterizedTest
  @ValueSource(ints = {1, 3, 30, 1500})
  void withEveryEventReadEachGroupIsSketchedAndOnTarget(int events) {
    List<Sale> sales = sales(events, 5);
    List<Result> results = new Pipeline(USUAL, random).window(sales, () -> new Budget(1, 0.001));

    for (int query = 0; query < 2; query++) {
      assertThat(rows(results, query).keySet()).isEqualTo(truth(query, sales).keySet());
      assertThat(rows(results, query).values()).allMatch(row -> row.basis() == Basis.SKETCHED);
      assertThat(missedShare(results, query, sales)).isZero();
    }
    assertThat(rows(results, 0).values()).noneMatch(row -> row.reasons().contains(Reason.ACCURACY));
  }

  @Test
  void noByteDependsOnTheOrderOfEventsOrOnHowTheyAreSplit() {
    List<Sale> sales = new ArrayList<>(manyPrices(40_000, 3));
    List<Result> first = new Pipeline(USUAL, random).window(sales, () -> Budget.EXACT);
    Collections.shuffle(sales, random);
    List<Result> second = new Pipeline(USUAL, random).window(sales, () -> Budget.ON_TARGET);

    assertThat(rows(second, 0)).hasSize(3).isEqualTo(rows(first, 0));
    assertThat(rows(second, 1)).isEqualTo(rows(first, 1));
    assertThat(rows(first, 0).values())
        .flatExtracting(Result.Row::measures)
        .allMatch(bound -> bound.sketch().bytes().length <= 4200 && bound.isWithin(0.027));
  }

  @Test
  void aRowThatMissesItsTargetOnlyByItsSketchNeedsNoRecount() {
    List<Result> results =
        new Pipeline(USUAL, random).window(manyPrices(20_000, 1), () -> Budget.EXACT);

    assertThat(rows(results, 1).values())
        .singleElement()
        .matches(row -> row.reasons().equals(Set.of(Reason.ACCURACY)));
    assertThat(results).flatExtracting(Result::answers).allMatch(RecountResultBuilder::isExact);
  }

  @ParameterizedTest
  @ValueSource(strings = {"", "bounds: worst-case", "labels_per_stratum: 1\nrows_per_stratum: 2"})
  void underAnyBudgetAndInAnyRoomBoundsHoldAndPartialsReplay(String settings) {
    Pipeline run = new Pipeline(compiled(settings), random);
    double missed = 0;
    int windows = 60;
    for (int window = 0; window < windows; window++) {
      List<Sale> sales = sales(1 << random.nextInt(12), 1 + random.nextInt(6));
      Budget budget = random.nextBoolean() ? Budget.EXACT : new Budget(0.3, 0.05);
      List<Result> results = run.withRoom(room(), room()).window(sales, () -> budget);
      missed += missedShare(results, 0, sales) + missedShare(results, 1, sales);
    }

    assertThat(missed / (2 * windows))
        .isLessThanOrEqualTo(settings.contains("worst") ? 0.002 : 0.05);
    run.scanned().forEach(run::assertReplays);
  }

  @Test
  void missingInputOfUnknownSizeOpensEveryBound() {
    Pipeline pipeline = new Pipeline(USUAL, random);
    pipeline.window(manyPrices(5000, 1), () -> Budget.EXACT);
    List<Partial> firstOnly =
        pipeline.scanned().get(0).output().partials().stream().filter(p -> p.strata() > 0).toList();
    WindowSums sums = new WindowSums(USUAL, PartialSelection.of(firstOnly), 2, Pipeline.AMPLE);

    Result result = ResultBuilder.result(USUAL, 0, 0, sums, PriorWindowEvidence.none(USUAL));

    Result.Row row = result.answers().get(0).rows().get(0);
    assertThat(row.basis()).isEqualTo(Basis.EXTRAPOLATED);
    assertThat(row.measures().get(0)).extracting(Bound::low, Bound::high).containsExactly(0.0, 2e6);
    assertThat(row.measures().get(3).high()).isInfinite();
  }

  @Test
  void aFullMergerKeepsTheLargestGroupsSketchesAndARecountHasThemAll() {
    List<Sale> sales = new ArrayList<>(manyPrices(30_000, 100));
    sales.addAll(manyPrices(10_000, 1));
    Collections.shuffle(sales, random);
    int room = 80;
    Pipeline cramped = new Pipeline(USUAL, random).withRoom(Pipeline.AMPLE, room);
    List<Result> results = cramped.window(sales, () -> Budget.EXACT);
    var expected = rows(new Pipeline(USUAL, random).window(sales, () -> Budget.EXACT), 0);

    assertThat(rows(results, 0).get(List.of("s0")).measures())
        .isEqualTo(expected.get(List.of("s0")).measures());
    assertThat(rows(results, 0).values())
        .filteredOn(row -> !row.measures().equals(expected.get(row.group()).measures()))
        .isNotEmpty()
        .allMatch(
            row -> row.basis() == Basis.SAMPLED && row.reasons().contains(Reason.TOO_MANY_GROUPS));
    assertThat(missedShare(results, 0, sales)).isLessThan(0.02);

    Map<List<String>, Result.Row> recounted = new HashMap<>();
    for (Result result : results) {
      RecountAssembler.Partials partials =
          receiver -> {
            cramped
                .scanned()
                .forEach(each -> receiver.accept(each.output().partials().get(result.shard())));
            return true;
          };
      Predicate<Result.Answer> keep =
          share -> {
            share.rows().forEach(row -> recounted.put(row.group(), row));
            return true;
          };
      assertThat(
              new RecountAssembler(USUAL, 0, result.shard(), room, partials).forEachShare(0, keep))
          .isTrue();
    }
    assertThat(recounted).isEqualTo(expected);
  }

  @Test
  void aGroupWithTooLongALabelLeavesAQueryOfSketchesAloneDueARecount() {
    List<Sale> sales =
        Stream.of("tv", "x".repeat(300))
            .map(device -> new Sale("s", 0, false, 5, 1, device, Form.KEYED))
            .toList();

    List<Result> results = new Pipeline(USUAL, random).window(sales, () -> Budget.EXACT);

    assertThat(results)
        .map(result -> result.answers().get(1))
        .filteredOn(answer -> !RecountResultBuilder.isExact(answer))
        .singleElement()
        .matches(answer -> answer.unlisted().get(Result.Unlisted.EVENTS).together() == 1);
    assertThat(rows(results, 0).get(List.of("s")).measures().get(4).estimate()).isEqualTo(2);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          PERCENTILE(price)                                   | Write PERCENTILE(x, 0.99)
          PERCENTILE()                                        | Write PERCENTILE(x, 0.99)
          PERCENTILE(price, 99)                               | from 0 to 1
          PERCENTILE(price, -0.1)                             | from 0 to 1
          PERCENTILE(price, tip)                              | is a constant
          PERCENTILE(price, ARRAY[0.5, 0.9])                  | once for each percentile
          PERCENTILE(price, 0.5, tip)                         | Write PERCENTILE(x, 0.99)
          PERCENTILE(price, 0.5, tip) FILTER (WHERE tip > 1)  | Write PERCENTILE(x, 0.99)
          PERCENTILE(DISTINCT price, 0.5)                     | Write PERCENTILE(x, 0.99)
          PERCENTILE(shop, 0.5)                               | takes a number
          PERCENTILE(SUM(price), 0.5)                         | not inside each other
          MEDIAN(price)                                       | Write PERCENTILE(x, 0.99)
          APPROX_PERCENTILE(price, 0.5)                       | Write PERCENTILE(x, 0.99)
          PERCENTILE_CONT(0.5) WITHIN GROUP (ORDER BY price)  | Write PERCENTILE(x, 0.99)
          APPROX_COUNT_DISTINCT(*)                            | one value
          APPROX_COUNT_DISTINCT(shop, tier)                   | CONCAT
          COUNT(DISTINCT shop)                                | APPROX_COUNT_DISTINCT
          """)
  void aWrongCallIsToldWhatToWrite(String call, String advice) {
    assertThatThrownBy(() -> JobFile.parse(JOB.formatted(call, ""))).hasMessageContaining(advice);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "percentile((price), (1))",
        "approx_count_distinct((price)) * 10",
        "PERCENTILE(CAST(price AS DOUBLE) / 2, 0.5) * 3",
        "PERCENTILE(price * 1.5, .5)",
        "10 * APPROX_COUNT_DISTINCT(CONCAT('-', shop, CAST(price AS STRING))) FILTER (WHERE price > 0)"
      })
  void otherSpellingsAreRead(String thirty) {
    var job = new CompiledJob(JobFile.parse(JOB.formatted(thirty, "")));
    List<Sale> sales =
        Stream.of(10, 20, 30)
            .map(price -> new Sale("s", 0, false, price, 1, "tv", Form.KEYED))
            .toList();

    var rows = rows(new Pipeline(job, random).window(sales, () -> Budget.EXACT), 0);

    assertThat(rows.get(List.of("s")).measures().get(0))
        .matches(b -> b.low() <= 30 && 30 <= b.high() && b.isWithin(0.01));
  }

  private static CompiledJob compiled(String settings) {
    return new CompiledJob(JobFile.parse(JOB.formatted(MEASURES, settings)));
  }

  private int room() {
    return random.nextInt(3) == 0 ? 1 + random.nextInt(20) : Pipeline.AMPLE;
  }

  private List<Sale> sales(int events, int shops) {
    return Stream.generate(() -> Sale.random(random, shops, Form.values())).limit(events).toList();
  }

  private List<Sale> manyPrices(int events, int shops) {
    return IntStream.range(0, events)
        .mapToObj(
            n ->
                new Sale(
                    "s" + n % shops, 0, true, random.nextInt(2_000_000), n % 100, "tv", Form.KEYED))
        .toList();
  }

  /** It fails if a bound that claims to be exact is wrong. */
  private static double missedShare(List<Result> results, int query, List<Sale> sales) {
    Map<List<String>, double[]> truths = truth(query, sales);
    int bounds = 0;
    int misses = 0;
    for (Result.Row row : rows(results, query).values()) {
      double[] truth = truths.get(row.group());
      for (int i = 0; i < truth.length; i++, bounds++) {
        Bound bound = row.measures().get(i);
        boolean holds =
            Double.isNaN(truth[i])
                ? Double.isNaN(bound.estimate())
                : bound.low() <= truth[i] + 1e-9 && truth[i] - 1e-9 <= bound.high();
        assertThat(holds || !bound.isExact()).as("%s is %s", bound, truth[i]).isTrue();
        misses += holds ? 0 : 1;
      }
    }
    return (double) misses / Math.max(1, bounds);
  }

  private static Map<List<String>, double[]> truth(int query, List<Sale> sales) {
    return sales.stream()
        .flatMap(Sale::counted)
        .collect(
            Collectors.groupingBy(
                s ->
                    query == 0
                        ? List.of(s.shop())
                        : Arrays.asList(s.device(), s.shop(), "" + s.tier()),
                Collectors.collectingAndThen(Collectors.toList(), SketchesTest::measures)));
  }

  private static double[] measures(List<Sale> sales) {
    Supplier<DoubleStream> prices =
        () -> sales.stream().filter(s -> !s.isInvalid()).mapToDouble(s -> (double) s.price());
    return new double[] {
      percentile(prices.get(), 0.5),
      percentile(prices.get(), 0.95) / 10,
      percentile(
          sales.stream().filter(s -> s.refund() && s.tip() != null).mapToDouble(s -> s.tip() - 50),
          0.25),
      (double) prices.get().distinct().count(),
      (double) sales.stream().map(Sale::device).filter(Objects::nonNull).distinct().count()
    };
  }

  private static double percentile(DoubleStream values, double fraction) {
    double[] sorted = values.sorted().toArray();
    double at = fraction * (sorted.length - 1);
    return sorted.length == 0
        ? Double.NaN
        : sorted[(int) at] + (at % 1) * (sorted[(int) Math.ceil(at)] - sorted[(int) at]);
  }

  private static Map<List<String>, Result.Row> rows(List<Result> results, int query) {
    return results.stream()
        .flatMap(result -> result.answers().get(query).rows().stream())
        .collect(Collectors.toMap(row -> new ArrayList<>(row.group()), row -> row));
  }
}
