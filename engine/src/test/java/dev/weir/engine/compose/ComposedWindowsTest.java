package dev.weir.engine.compose;

import static dev.weir.engine.compose.OrderStream.FIRST_PANE_MS;
import static dev.weir.engine.compose.OrderStream.LATENESS_MS;
import static dev.weir.engine.compose.OrderStream.SHARDS;
import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.groupingBy;
import static org.assertj.core.api.Assertions.assertThat;

import dev.weir.core.compose.ComposedWindow;
import dev.weir.core.compose.ComposedWindowBill;
import dev.weir.core.compose.Composer;
import dev.weir.core.compose.PaneResult;
import dev.weir.core.estimate.Bound;
import dev.weir.core.merge.Result;
import dev.weir.engine.compose.OrderStream.Order;
import dev.weir.engine.compose.OrderStream.Reading;
import dev.weir.engine.merge.ResultJson;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.function.DoubleBinaryOperator;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.MethodSource;

/** Compares composed windows with what the events themselves add up to. */
class ComposedWindowsTest {

  private static final String COLUMNS =
      "SUM(price), COUNT(*), AVG(price), SUM(profit), SUM(price) - 2 * COUNT(*), MAX(price)";

  private static final String HOP = "HOP(log_time, INTERVAL '2' SECOND, INTERVAL '20' SECOND)";

  private static final List<String> WINDOWS =
      List.of(
          HOP,
          "HOP(log_time, INTERVAL '4' SECOND, INTERVAL '10' SECOND)",
          "CUMULATE(log_time, INTERVAL '2' SECOND, INTERVAL '12' SECOND)",
          "TUMBLE(sold, INTERVAL '6' SECOND)",
          "HOP(sold, INTERVAL '2' SECOND, INTERVAL '8' SECOND)",
          "CUMULATE(sold, INTERVAL '2' SECOND, INTERVAL '12' SECOND)");

  private static String select(String window) {
    return "SELECT shop, " + COLUMNS + " FROM orders GROUP BY shop, " + window;
  }

  private static double[] truth(List<Order> orders) {
    long cents = orders.stream().mapToLong(Order::price).sum();
    int count = orders.size();
    return new double[] {
      cents / 100.0,
      count,
      cents / (100.0 * count),
      (double) orders.stream().mapToLong(Order::profit).sum(),
      (cents - 200L * count) / 100.0,
      orders.stream().mapToLong(Order::price).max().orElseThrow() / 100.0
    };
  }

  private static Map<String, List<Order>> byShop(OrderStream stream, ComposedWindow window) {
    return stream.ordersOf(window).stream().collect(groupingBy(Order::shop));
  }

  static Stream<Arguments> everyWindow() {
    return WINDOWS.stream().flatMap(w -> Stream.of(Arguments.of(w, false), Arguments.of(w, true)));
  }

  @ParameterizedTest
  @MethodSource("everyWindow")
  void exactPanesGiveExactWindowsToTheLastDigit(String window, boolean keyed) {
    OrderStream stream = new OrderStream(select(window), keyed, 24, 200, 1);

    List<ComposedWindow> windows = stream.run(40, pane -> Reading.EXACT);

    assertThat(windows).hasSizeGreaterThan(8);
    long slideMs = stream.composition().windows().slideMs();
    for (int i = 0; i < windows.size(); i++) {
      ComposedWindow each = windows.get(i);
      Map<String, List<Order>> shops = byShop(stream, each);
      assertThat(each.endMs()).isEqualTo(windows.get(0).endMs() + i * slideMs);
      assertThat(each.answer().reasons()).isEmpty();
      assertThat(each.answer().rows()).hasSameSizeAs(shops.keySet());
      for (Result.Row row : each.answer().rows()) {
        double[] truth = truth(shops.get(row.group().get(0)));
        assertThat(row.measures())
            .isEqualTo(
                IntStream.range(0, truth.length).mapToObj(m -> Bound.exact(truth[m])).toList());
      }
    }
  }

  static Stream<Arguments> arithmetic() {
    return Stream.of(
        column("-1 * SUM(profit)", (sum, count) -> -sum),
        column("SUM(profit) * COUNT(*)", (sum, count) -> sum * count),
        column("1 / COUNT(*)", (sum, count) -> 1 / count),
        column("AVG(profit) / COUNT(*)", (sum, count) -> sum / (count * count)),
        column("COUNT(*) / SUM(profit - 50)", (sum, count) -> count / (sum - 50 * count)),
        column("ROUND(AVG(profit), 2)", (sum, count) -> Math.round(100 * sum / count) / 100.0),
        column("SUM(profit) / 0", (sum, count) -> Double.NaN),
        column("CAST(SUM(profit) AS INT)", (sum, count) -> sum));
  }

  private static Arguments column(String sql, DoubleBinaryOperator ofSumAndCount) {
    return Arguments.of(sql, ofSumAndCount);
  }

  @ParameterizedTest(name = "{0}")
  @MethodSource("arithmetic")
  void arithmeticOnExactAggregatesIsExact(String column, DoubleBinaryOperator ofSumAndCount) {
    OrderStream stream =
        new OrderStream("SELECT " + column + " FROM orders GROUP BY " + HOP, false, 1, 200, 10);

    ComposedWindow window = stream.run(10, pane -> Reading.EXACT).get(0);

    double[] truth = truth(stream.ordersOf(window));
    assertThat(window.answer().rows().get(0).measures())
        .containsExactly(Bound.exact(ofSumAndCount.applyAsDouble(truth[3], truth[1])));
  }

  @Test
  void eachEventThatMissedAWindowOrHadAWildTimeIsReportedOnce() {
    OrderStream stream = new OrderStream(select(WINDOWS.get(4)), false, 24, 200, 2);

    long reportedToMs = FIRST_PANE_MS;

    for (ComposedWindow window : stream.run(30, pane -> Reading.EXACT)) {
      long fromMs = reportedToMs;
      reportedToMs = window.closeMs();
      List<Order> arrived =
          stream.orders.stream()
              .filter(o -> fromMs <= o.paneMs() && o.paneMs() < window.closeMs())
              .toList();
      assertThat(window.eventsLate())
          .isPositive()
          .isEqualTo(
              arrived.stream()
                  .filter(o -> o.timeMs() / 2000 * 2000 + 2000 + LATENESS_MS <= o.paneMs())
                  .count());
      assertThat(window.eventsWild()).isEqualTo(arrived.stream().filter(stream::isWild).count());
    }
  }

  static Stream<Arguments> everyReading() {
    return Stream.of(Reading.SAMPLED, Reading.SKIPPING, Reading.END_UNREAD)
        .flatMap(
            reading ->
                Stream.of(0, 3, 4, 5)
                    .map(WINDOWS::get)
                    .flatMap(w -> Stream.of(false, true).map(k -> Arguments.of(w, k, reading))));
  }

  @ParameterizedTest
  @MethodSource("everyReading")
  void boundsHoldAndAreFinite(String window, boolean keyed, Reading reading) {
    OrderStream stream =
        new OrderStream(select(window), keyed, reading == Reading.SAMPLED ? 3 : 24, 2000, 3);
    int panes = reading == Reading.SAMPLED ? 40 : 30; // Only a few large shops are sampled.
    int[] held = new int[6];
    int rows = 0;
    List<Double> arms = new ArrayList<>();

    for (ComposedWindow each : stream.run(panes, pane -> pane % 4 == 0 ? Reading.EXACT : reading)) {
      Map<String, List<Order>> shops = byShop(stream, each);
      for (Result.Row row : each.answer().rows()) {
        double[] truth = truth(shops.remove(row.group().get(0)));
        rows++;
        arms.add(row.measures().get(0).arm() / truth[0]);
        for (int m = 0; m < truth.length; m++) {
          Bound bound = row.measures().get(m);
          boolean holds = bound.low() <= truth[m] && truth[m] <= bound.high();
          held[m] += holds ? 1 : 0;
          assertThat(holds || !bound.isExact()).isTrue();
        }
      }
      double rowless = shops.values().stream().mapToDouble(orders -> truth(orders)[0]).sum();
      assertThat(each.answer().unlisted().get("EXPR$1").together()).isGreaterThanOrEqualTo(rowless);
    }

    assertThat(IntStream.of(held).min().orElseThrow()).isGreaterThan(rows * 95 / 100);
    assertThat(held[5]).isEqualTo(rows);
    assertThat(median(arms)).isPositive().isFinite();
  }

  /** Above, the peek gives each sampled sum exactly. A breakdown's sums rest on the draw. */
  @Test
  void aSampledBreakdownErrsAndItsBoundsHold() {
    OrderStream stream =
        new OrderStream(
            "SELECT shop, item, " + COLUMNS + " FROM orders GROUP BY shop, item, " + HOP,
            true,
            3,
            2000,
            3);
    int[] held = new int[6];
    int rows = 0;

    for (ComposedWindow each : stream.run(120, pane -> Reading.SAMPLED)) {
      Map<List<String>, List<Order>> groups =
          stream.ordersOf(each).stream().collect(groupingBy(o -> List.of(o.shop(), o.item())));
      for (Result.Row row : each.answer().rows()) {
        double[] truth = truth(groups.get(row.group()));
        if (Math.abs(row.measures().get(0).estimate() - truth[0]) > 0.01) {
          rows++;
          for (int m = 0; m < truth.length; m++) {
            Bound bound = row.measures().get(m);
            held[m] += bound.low() <= truth[m] && truth[m] <= bound.high() ? 1 : 0;
          }
        }
      }
    }

    assertThat(rows).isGreaterThan(500);
    assertThat(IntStream.of(held).min().orElseThrow()).isGreaterThan(rows * 95 / 100);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {
        "COUNT(*)   | HAVING COUNT(*) < 20        | true",
        "COUNT(*)   | HAVING AVG(price) > 9000    | true",
        "COUNT(*)   | ORDER BY x LIMIT 1          | true",
        "AVG(price) | ''                          | true",
        "COUNT(*)   | HAVING COUNT(*) > 100000    | false",
        "COUNT(*)   | ORDER BY x DESC LIMIT 1     | false"
      })
  void aSampledBreakdownIsFlaggedIfAGroupThatItNeverSawMayQualify(
      String column, String selection, boolean mayQualify) {
    String sql = "SELECT shop, item, %s AS x FROM orders GROUP BY shop, item, %s %s";
    OrderStream stream = new OrderStream(sql.formatted(column, HOP, selection), true, 1, 2000, 3);

    Result.Answer answer = stream.run(20, pane -> Reading.SAMPLED).get(10).answer();

    assertThat(answer.rows()).allMatch(row -> row.reasons().isEmpty());
    assertThat(answer.reasons().contains(Result.Reason.ACCURACY)).isEqualTo(mayQualify);
  }

  private static double median(List<Double> values) {
    return values.stream().sorted().toList().get(values.size() / 2);
  }

  @ParameterizedTest
  @EnumSource(names = {"SAMPLED", "SKIPPING"})
  void aWindowOfTenPanesIsLessThanHalfAsWideAsTheirBoundsAddedUp(Reading reading) {
    OrderStream stream = new OrderStream(select(HOP), false, 1, 2000, 4);

    Result.Row row = stream.run(20, pane -> reading).get(10).answer().rows().get(0);

    double addedUp =
        stream.panes.subList(10, 20).stream()
            .flatMap(List::stream)
            .flatMap(pane -> pane.result().answers().get(0).rows().stream())
            .mapToDouble(ofPane -> ofPane.measures().get(1).arm() / 100)
            .sum();
    assertThat(row.measures().get(0).arm()).isPositive().isLessThan(addedUp / 2);
  }

  @Test
  void anAverageIsMuchNarrowerThanTheQuotientOfItsSumsBounds() {
    OrderStream stream = new OrderStream(select(HOP), false, 6, 4000, 4);

    for (Result.Row row : stream.run(20, pane -> Reading.SKIPPING).get(10).answer().rows()) {
      Bound quotient = row.measures().get(0).over(row.measures().get(1));
      assertThat(row.measures().get(2).arm()).isLessThan(0.6 * quotient.arm());
    }
  }

  @Test
  void missingInputFlagsJustTheWindowsThatDrawOnItAndKeepsThemOffTarget() {
    OrderStream stream = new OrderStream(select(HOP), false, 24, 1000, 5);
    long missingMs = FIRST_PANE_MS + 15 * 2000;

    for (ComposedWindow window :
        stream.run(30, p -> p == 15 ? Reading.END_UNREAD : Reading.EXACT)) {
      boolean drawsOnIt = window.result().windowMs() <= missingMs && missingMs < window.endMs();
      assertThat(window.answer().reasons().contains(Result.Reason.MISSING_INPUT))
          .isEqualTo(drawsOnIt);
      assertThat(window.result().eventsMissing()).hasValue(drawsOnIt ? 100 : 0);
      assertThat(window.answer().rows())
          .allMatch(row -> row.measures().get(0).isWithin(0.3) != drawsOnIt);
    }
  }

  @Test
  void anEmptyBreakdownIsFlaggedIfRangesWereSkipped() {
    String sql =
        "SELECT shop, item, COUNT(*) FROM orders WHERE shop = 'rare' GROUP BY shop, item, ";
    OrderStream stream = new OrderStream(sql + HOP, true, 24, 1000, 5);

    Result.Answer answer = stream.run(20, pane -> Reading.SKIPPING).get(10).answer();

    assertThat(answer.rows()).isEmpty();
    assertThat(answer.reasons()).containsExactly(Result.Reason.ACCURACY);
  }

  @Test
  void aWindowThatBeganBeforeTheJobIsFlaggedAndHasNoUpperBound() {
    String day = "CUMULATE(log_time, INTERVAL '1' MINUTE, INTERVAL '1' DAY)";
    OrderStream stream = new OrderStream(select(day), false, 24, 100, 6);

    ComposedWindow window = stream.run(10, pane -> Reading.EXACT).get(0);

    assertThat(window.result().windowMs()).isLessThan(FIRST_PANE_MS);
    assertThat(window.result().eventsMissing()).isEmpty();
    assertThat(json(stream, window))
        .allMatch(record -> record.contains("missing_input") && record.contains("\"high\":null"));
  }

  @ParameterizedTest
  @EnumSource(names = {"EXACT", "SKIPPING"})
  void rowsThatMayOrMayNotQualifyAreGivenAndMarked(Reading reading) {
    String sql =
        "SELECT * FROM (SELECT shop, n, ROW_NUMBER() OVER (PARTITION BY window_start, window_end"
            + " ORDER BY n DESC) AS place FROM (SELECT window_start, window_end, shop, COUNT(*) AS n"
            + " FROM TABLE(HOP(TABLE orders, DESCRIPTOR(log_time), INTERVAL '2' SECOND, INTERVAL '6'"
            + " SECOND)) GROUP BY window_start, window_end, shop HAVING COUNT(*) < 1000))"
            + " WHERE place <= 6";
    OrderStream stream = new OrderStream(sql, false, 24, 2000, 7);
    int wrong = 0;
    int certain = 0;
    int uncertain = 0;

    for (ComposedWindow window : stream.run(60, pane -> reading)) {
      List<String> top =
          byShop(stream, window).entrySet().stream()
              .filter(shop -> shop.getValue().size() < 1000)
              .sorted(
                  Comparator.comparing((Map.Entry<String, List<Order>> s) -> -s.getValue().size())
                      .thenComparing(Map.Entry::getKey))
              .limit(6)
              .map(Map.Entry::getKey)
              .toList();
      List<String> given = window.answer().rows().stream().map(r -> r.group().get(0)).toList();
      wrong += (int) top.stream().filter(shop -> !given.contains(shop)).count();
      for (int row = 0; row < given.size(); row++) {
        boolean isMarked = json(stream, window).get(row).endsWith("\"uncertain\":true}");
        wrong += isMarked || top.contains(given.get(row)) ? 0 : 1;
        certain += isMarked ? 0 : 1;
        uncertain += isMarked ? 1 : 0;
      }
      assertThat(given).doesNotContain("s0");
      assertThat(reading == Reading.SKIPPING || given.equals(top)).isTrue();
    }

    assertThat(wrong).isLessThanOrEqualTo(reading == Reading.EXACT ? 0 : 3);
    assertThat(certain).isPositive();
    assertThat(uncertain > 0).isEqualTo(reading == Reading.SKIPPING);
  }

  @ParameterizedTest
  @MethodSource("everyWindow")
  void beginningAtAWindowsFirstPaneGivesTheSameDigits(String window, boolean keyed) {
    OrderStream stream = new OrderStream(select(window), keyed, 24, 500, 8);
    List<ComposedWindow> windows = stream.run(30, pane -> List.of(Reading.values()).get(pane % 4));
    ComposedWindow last = windows.get(windows.size() - 1);

    Composer again = new Composer(stream.compiled, SHARDS, FIRST_PANE_MS);
    again.skipTo(stream.job.windowOf(stream.composition().openMs(last.endMs())));
    List<ComposedWindow> replayed = new ArrayList<>();
    for (List<PaneResult> pane : stream.panes) {
      if (pane.get(0).result().windowMs() == again.nextPaneMs()) {
        replayed.addAll(again.add(pane));
      }
    }

    assertThat(json(stream, replayed.get(replayed.size() - 1))).isEqualTo(json(stream, last));
  }

  @ParameterizedTest
  @MethodSource("everyWindow")
  void aRecountGivesEachWindowThatStartsInItsRangeExactly(String window, boolean keyed) {
    OrderStream stream =
        new OrderStream(select(window) + " HAVING COUNT(*) > 9", keyed, 24, 200, 9);
    long fromMs = FIRST_PANE_MS + 23_000;
    long toMs = fromMs + 14_000;
    List<ComposedWindow> windows =
        stream.run(40, pane -> Reading.EXACT).stream()
            .filter(each -> fromMs <= each.result().windowMs() && each.result().windowMs() < toMs)
            .toList();

    List<ComposedWindowBill.Period> periods = stream.recount(fromMs, toMs);

    assertThat(periods).isNotEmpty().hasSameSizeAs(windows);
    for (int i = 0; i < periods.size(); i++) {
      assertThat(periods.get(i).toMs()).isEqualTo(windows.get(i).endMs());
      assertThat(periods.get(i).rows()).hasSameSizeAs(windows.get(i).answer().rows());
      for (Result.Row row : windows.get(i).answer().rows()) {
        assertThat(periods.get(i).rows().get(row.group()))
            .map(BigDecimal::doubleValue)
            .isEqualTo(row.measures().stream().map(Bound::estimate).toList());
      }
    }
  }

  private static List<String> json(OrderStream stream, ComposedWindow window) {
    return ResultJson.composed(stream.job, window, false).stream()
        .map(record -> new String(record, UTF_8))
        .toList();
  }
}
