package dev.weir.query.scan;

import static dev.weir.query.scan.SalesAudit.assertHonest;
import static org.assertj.core.api.Assertions.assertThat;

import dev.weir.core.estimate.Bound;
import dev.weir.core.job.CompiledJob;
import dev.weir.core.job.Query;
import dev.weir.core.merge.Result;
import dev.weir.core.sample.BatchScanner;
import dev.weir.core.sample.Partial;
import dev.weir.core.sample.SamplingRecord;
import dev.weir.query.scan.Sale.Form;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;

/** What holds with certainty, whatever the draw. How often bounds hold is studied in the lab. */
class AnswersTest {

  private static final CompiledJob COMPILED = Sales.compiled(1000);

  private final Random random = new Random(1);
  private final Pipeline pipeline = new Pipeline(COMPILED, random);

  @ParameterizedTest
  @EnumSource(Form.class)
  void withNothingShedEveryQueryIsAnsweredExactly(Form form) {
    for (int events : new int[] {1, 0, 2, 30, 1500}) {
      List<Sale> sales = sales(events, 5, form, form, Form.KEYED);
      List<Result> results = pipeline.window(sales, () -> Budget.EXACT);

      long invalid = sales.stream().filter(Sale::isInvalid).count();
      assertThat(results.stream().mapToLong(Result::eventsInvalid).sum()).isEqualTo(invalid);
      assertThat(results)
          .allMatch(each -> each.events() == events && each.eventsDecoded() == events);
      for (Query query : COMPILED.job().queries()) {
        Map<List<String>, List<Bound>> expected = new HashMap<>();
        Sales.truth(query.name(), sales)
            .forEach(
                (group, values) -> expected.put(group, values.stream().map(Bound::exact).toList()));
        assertThat(rows(results, query)).as(query.name()).isEqualTo(expected);
      }
      assertThat(results)
          .flatExtracting(Result::answers)
          .allSatisfy(
              answer -> {
                assertThat(answer.unlisted().values()).containsOnly(new Result.Unlisted(0, 0));
                assertThat(answer.reasons())
                    .isEqualTo(invalid == 0 ? Set.of() : Set.of(Result.Reason.INVALID_INPUT));
              });
    }
  }

  @Test
  void keyedCountsStayExactWhileDecodesAreShed() {
    List<Sale> sales = sales(5000, 2, Form.KEYED, Form.KEY_DISAGREES, Form.INVALID_KEYED);
    List<Result> results = pipeline.window(sales, () -> new Budget(1, 0.02));

    assertThat(results.get(0).eventsDecoded()).isLessThan(2500);
    Map<List<String>, List<Bound>> rows = rows(results, COMPILED.job().queries().get(0));
    Sales.truth("totals", sales)
        .forEach(
            (group, truth) -> {
              assertThat(rows.get(group).get(0)).as("count").isEqualTo(Bound.exact(truth.get(0)));
              assertThat(rows.get(group).get(1).isExact()).as("sum is exact").isFalse();
              assertThat(rows.get(group).get(3))
                  .as("ratio of counts")
                  .isEqualTo(Bound.exact(truth.get(3)));
            });
  }

  @Test
  void invalidInputIsRememberedWhileSamplingCouldHideIt() {
    pipeline.window(sales(100, 1, Form.INVALID_KEYED), () -> Budget.EXACT);

    assertThat(reasons(pipeline.window(sales(2000, 1, Form.KEYED), () -> new Budget(1, 0.01))))
        .contains(Result.Reason.INVALID_INPUT);
    assertThat(reasons(pipeline.window(sales(100, 1, Form.KEYED), () -> Budget.EXACT))).isEmpty();
  }

  @ParameterizedTest
  @CsvSource({"10,10000", "10000,4", "1,1"})
  void strataThatFindNoRoomWidenEveryBoundThatTheyCouldTouch(int inReader, int inMerger) {
    List<Sale> sales = sales(1500, 10, Form.values());
    List<Result> results = pipeline.withRoom(inReader, inMerger).window(sales, () -> Budget.EXACT);

    assertThat(reasons(results)).contains(Result.Reason.ACCURACY);
    assertHonest(results, sales, bound -> true);
    assertThat(pipeline.scanned())
        .flatExtracting(each -> each.output().partials())
        .allMatch(partial -> partial.strata() <= inReader + 1);
  }

  @ParameterizedTest
  @CsvSource({"1000,10,20", "10,250,20", "1000,250,20", "1000,10,3000", "10,250,3000"})
  void longNamesOfControlCharactersTakeNoMoreMemoryThanTheRoomAllows(
      int shopLength, int deviceLength, int shops) {
    int room = 1000;
    List<Sale> sales = new ArrayList<>();
    for (int n = 0; n < 12_000; n++) {
      String shop = n % shops + "\u0001".repeat(shopLength);
      String device = n + "\\u0001".repeat(deviceLength);
      sales.add(new Sale(shop, 0, false, 900, 60, device, Form.KEYED));
    }

    for (Result result : pipeline.withRoom(1 << 20, room).window(sales, () -> Budget.EXACT)) {
      long jsonBytes =
          result.answers().stream()
              .flatMap(answer -> answer.rows().stream())
              .flatMap(row -> row.group().stream())
              .mapToLong(name -> 6L * name.length())
              .sum();
      assertThat(jsonBytes).isBetween(1L, 2000L * room);
    }
  }

  @Test
  void aMergerHoldsNoMoreRowsThanItsRoomAllows() {
    int room = 30;
    List<Sale> sales =
        IntStream.range(0, 20_000)
            .mapToObj(n -> new Sale("s" + n % room, 0, false, 9, 60, "d" + n, Form.KEYED))
            .toList();
    List<Result> results =
        pipeline.withRoom(Pipeline.AMPLE, room).window(sales, () -> Budget.EXACT);

    Collection<List<Bound>> rows = rows(results, COMPILED.job().queries().get(2)).values();
    assertThat(rows).hasSizeBetween(room, results.size() * 4 * room);
    assertThat(
            results.stream()
                .mapToDouble(r -> r.answers().get(2).unlisted().get("events").together())
                .sum())
        .isGreaterThanOrEqualTo(sales.size() - rows.size());
    assertHonest(results, sales, Bound::isExact);
  }

  @Test
  void aBreakdownByFewValuesIsExactHoweverManyEventsThereAre() {
    List<Sale> sales =
        IntStream.range(0, 20_000)
            .mapToObj(n -> new Sale("shop", 0, false, n % 1000, 60, "d" + n % 2, Form.KEYED))
            .toList();
    List<Result> results =
        new Pipeline(Sales.compiled(16), random).window(sales, () -> Budget.EXACT);

    assertThat(rows(results, COMPILED.job().queries().get(2)).values())
        .hasSize(2)
        .allMatch(bounds -> bounds.stream().allMatch(Bound::isExact));
    assertHonest(results, sales, bound -> true);
  }

  @Test
  void noOneUnlistedPartCanBeMuchOfWhatASampleLeftOut() {
    List<Sale> sales =
        IntStream.range(0, 20_000)
            .mapToObj(n -> new Sale("shop", 0, false, 9, 60, "d" + n % 4000, Form.KEYED))
            .toList();

    assertThat(pipeline.window(sales, () -> Budget.EXACT))
        .map(result -> result.answers().get(2).unlisted().get("events"))
        .filteredOn(most -> most.together() > 0)
        .singleElement()
        .satisfies(most -> assertThat(most.each()).isBetween(5.0, most.together() / 20));
  }

  @Test
  void namesTooLongToKeepAreUnlistedAndNotLost() {
    List<Sale> sales = new ArrayList<>(sales(200, 2, Form.KEYED));
    for (Form form : List.of(Form.KEYED, Form.UNKEYED)) {
      sales.add(new Sale("s".repeat(5000), 0, false, 900, 60, "tv", form));
      sales.add(new Sale("m".repeat(900), 0, false, 900, 60, "d".repeat(5000), form));
    }
    List<Result> results = pipeline.window(sales, () -> Budget.EXACT);

    assertHonest(results, sales, bound -> true);
    assertThat(rows(results, COMPILED.job().queries().get(0)))
        .containsKey(List.of("m".repeat(900), "0"));
  }

  @Test
  void aLabelTooLongToKeepIsUnlistedInItsOwnShardOnly() {
    List<Sale> sales = List.of(new Sale("shop", 0, false, 900, 60, "d".repeat(5000), Form.KEYED));

    assertThat(pipeline.window(sales, () -> Budget.EXACT))
        .extracting(result -> result.answers().get(2))
        .filteredOn(answer -> answer.unlisted().get("events").together() > 0)
        .singleElement()
        .satisfies(answer -> assertThat(answer.rows()).isEmpty());
  }

  @Property(tries = 60)
  void underAnyBudgetWhatIsCalledExactIsRightAndUnlistedGroupsAreCovered(@ForAll long seed) {
    Random chaos = new Random(seed);
    Pipeline run = new Pipeline(Sales.compiled(16), chaos);
    for (int window = 0; window < 3; window++) {
      List<Sale> sales = randomWindow(chaos);
      List<Result> results = run.window(sales, budgets(chaos));

      assertThat(results).allMatch(result -> result.events() == sales.size());
      assertHonest(results, sales, Bound::isExact);
    }
  }

  @Property(tries = 60)
  void aNewScannerMakesEachPartialAgainFromItsSamplingRecordAlone(@ForAll long seed) {
    Random chaos = new Random(seed);
    Pipeline run = new Pipeline(Sales.compiled(16), chaos);
    for (int window = 0; window < 3; window++) {
      run.withRoom(chaos.nextBoolean() ? Pipeline.AMPLE : 1 + chaos.nextInt(40), Pipeline.AMPLE);
      run.window(randomWindow(chaos), budgets(chaos));
    }

    for (Pipeline.Scanned original : run.scanned()) {
      SamplingRecord samplingRecord =
          SamplingRecord.parse(original.output().samplingRecord().toBytes()).orElseThrow();
      SamplingRecord.Log log =
          (partition, from, to, each) ->
              original.blocks().get(partition).stream()
                  .filter(block -> block.baseOffset() < to && block.nextOffset() > from)
                  .forEach(each);

      assertThat(bytes(samplingRecord.replay(run.newScanner(), log)))
          .isEqualTo(bytes(original.output()));
    }
  }

  private static List<ByteBuffer> bytes(BatchScanner.Output output) {
    return Stream.concat(
            Stream.of(output.samplingRecord().toBytes()),
            output.partials().stream().map(Partial::toBytes))
        .map(ByteBuffer::wrap)
        .toList();
  }

  /** From a few events to a thousand, in one shop or in a flood of them. */
  private static List<Sale> randomWindow(Random random) {
    int shops = random.nextInt(4) == 0 ? 300 : 1 + random.nextInt(3);
    return Stream.generate(() -> Sale.random(random, shops, Form.values()))
        .limit(1L << random.nextInt(11))
        .toList();
  }

  /** Changes from block to block, down to some rung of the ladder. */
  private static Supplier<Budget> budgets(Random random) {
    List<Budget> ladder =
        List.of(
            Budget.EXACT,
            Budget.ON_TARGET,
            new Budget(1, 0.02),
            new Budget(1, 0.001),
            new Budget(0.7, 0.05),
            new Budget(0.01, 1));
    int rungs = 2 + random.nextInt(ladder.size() - 1);
    return () -> ladder.get(random.nextInt(rungs));
  }

  private List<Sale> sales(int events, int shops, Form... forms) {
    return Stream.generate(() -> Sale.random(random, shops, forms)).limit(events).toList();
  }

  /** Fails if two shards list the same group. */
  private static Map<List<String>, List<Bound>> rows(List<Result> results, Query query) {
    return results.stream()
        .flatMap(result -> result.answers().stream())
        .filter(answer -> answer.query().name().equals(query.name()))
        .flatMap(answer -> answer.rows().stream())
        .collect(Collectors.toMap(Result.Row::group, Result.Row::measures));
  }

  private static List<Result.Reason> reasons(List<Result> results) {
    return results.stream()
        .flatMap(r -> r.answers().stream())
        .flatMap(a -> a.reasons().stream())
        .toList();
  }
}
