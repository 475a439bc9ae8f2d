package dev.weir.engine.compose;

import static dev.weir.engine.compose.OrderStream.FIRST_PANE_MS;
import static dev.weir.engine.compose.OrderStream.SHARDS;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.weir.core.compose.ComposedWindow;
import dev.weir.core.compose.Composer;
import dev.weir.core.compose.JobVersions;
import dev.weir.core.compose.PaneResult;
import dev.weir.core.estimate.Bound;
import dev.weir.core.merge.Result;
import dev.weir.core.merge.Result.Basis;
import dev.weir.core.merge.Result.Reason;
import dev.weir.core.recount.RecountResultBuilder;
import dev.weir.engine.block.ResultBlock;
import dev.weir.engine.compose.OrderStream.Order;
import dev.weir.engine.compose.OrderStream.Reading;
import dev.weir.engine.merge.ResultParts;
import dev.weir.engine.result.ShardWindowRecord;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Percentiles and distinct counts in windows that are composed of panes. */
class ComposedSketchesTest {

  private static final String HOP =
      "HOP(TABLE orders, DESCRIPTOR(log_time), INTERVAL '2' SECOND, INTERVAL '6' SECOND)";

  private static final String SQL =
      "SELECT PERCENTILE(price, 0.9) AS dear, APPROX_COUNT_DISTINCT(price) AS prices,"
          + " PERCENTILE(profit, 0.75) - PERCENTILE(profit, 0.25) AS spread, SUM(profit) AS net"
          + " FROM TABLE(%s) GROUP BY window_start, window_end, %s";

  @ParameterizedTest
  @CsvSource({
    "HOP, log_time, shop",
    "HOP, sold, shop",
    "CUMULATE, log_time, shop",
    "CUMULATE, sold, item",
    "TUMBLE, sold, shop",
    "HOP, log_time, item"
  })
  void boundsHoldHoweverPanesAreRead(String function, String time, String group) {
    String sizes =
        (function.equals("TUMBLE") ? "" : "INTERVAL '2' SECOND, ") + "INTERVAL '6' SECOND";
    String sql =
        SQL.formatted(
            "%s(TABLE orders, DESCRIPTOR(%s), %s)".formatted(function, time, sizes), group);
    for (Reading reading : Reading.values()) {
      var stream = new OrderStream(sql, true, 30, 1000, reading.name().length());
      List<ComposedWindow> windows =
          stream.run(16, pane -> pane % 3 == 0 ? Reading.EXACT : reading);

      assertThat(missedShare(stream, windows)).as("%s", reading).isLessThan(0.05);
      if (reading == Reading.EXACT || reading == Reading.SAMPLED) {
        assertThat(windows).allMatch(window -> window.unrecountable().isEmpty());
        assertThat(rowsOf(windows))
            .allMatch(row -> row.basis() == Basis.SKETCHED && row.measures().get(0).isWithin(0.01));
      }
    }
  }

  @Test
  void aTopNByAPercentileHasTheTrueLeaderAndIsNotRecounted() {
    var stream =
        new OrderStream(
            SQL.formatted(
                HOP, "shop HAVING APPROX_COUNT_DISTINCT(price) > 5 ORDER BY dear DESC LIMIT 1"),
            true,
            30,
            2000,
            1);

    for (ComposedWindow window : stream.run(8, pane -> Reading.EXACT)) {
      String leader =
          Collections.max(
                  truth(stream, window).entrySet(),
                  Comparator.comparingDouble(each -> each.getValue()[0]))
              .getKey();
      assertThat(window.answer().rows())
          .hasSizeLessThan(5)
          .anyMatch(row -> row.group().get(0).equals(leader));
      assertThat(RecountResultBuilder.isExact(window.answer())).isTrue();
    }
  }

  @Test
  void sketchesAreChargedForTheirRoomAndASnapshotChangesNothing() {
    var stream = new OrderStream(SQL.formatted(HOP, "shop"), true, 200, 20_000, 1);
    stream.composerBytes = 600 << 10;
    List<ComposedWindow> expected =
        stream.run(8, pane -> pane == 6 ? Reading.SKIPPING : Reading.EXACT);

    Composer composer =
        new Composer(
            JobVersions.of(stream.compiled, FIRST_PANE_MS),
            SHARDS,
            stream.composerBytes,
            ComposerThreads.ALL_CORES);
    List<ComposedWindow> restored = new ArrayList<>();
    for (List<PaneResult> pane : stream.panes) {
      composer = composer.withRoom(stream.composerBytes + 1).withRoom(stream.composerBytes);
      restored.addAll(composer.add(pane));
    }

    assertThat(restored.equals(expected)).as("the same windows").isTrue();
    assertThat(expected)
        .allMatch(window -> window.answer().reasons().contains(Reason.TOO_MANY_GROUPS));
    assertThat(expected.get(0).answer().rows())
        .anyMatch(row -> row.group().get(0).equals("s0") && row.basis() == Basis.SKETCHED);
    assertThat(missedShare(stream, expected)).isLessThan(0.05);
  }

  @Test
  void blocksCarryEachSketchAndJsonRowsDoNot() {
    var stream = new OrderStream(SQL.formatted(HOP, "shop"), true, 2000, 60_000, 1);
    ComposedWindow window = stream.run(3, pane -> Reading.EXACT).get(0);

    List<byte[]> parts =
        ResultParts.composed(stream.job, window, false).rows().orElseThrow().toArrow();

    List<ResultBlock> blocks =
        parts.stream().flatMap(part -> ResultBlock.parse(ByteBuffer.wrap(part)).stream()).toList();
    assertThat(blocks).hasSizeGreaterThan(1);
    assertThat(parts)
        .allMatch(
            part ->
                part.length < 900_000
                    && ResultBlock.queryWithEstimates(ByteBuffer.wrap(part)).isEmpty());
    assertThat(blocks.stream().flatMap(block -> block.published().columns().stream()).toList())
        .isEqualTo(window.answer().rows())
        .allMatch(
            row ->
                row.measures().get(1).sketch() != null && row.measures().get(2).sketch() == null);
    assertThat(new String(blocks.get(0).jsonRows().get(0), UTF_8))
        .contains("\"basis\":\"sketched\"")
        .doesNotContain("\"sketch\"");
  }

  @Test
  void aWindowRecordSaysHowManyEventsTheGroupsWithoutARowMayHave() {
    var stream = new OrderStream(SQL.formatted(HOP, "shop"), true, 30, 1000, 1);

    List<ShardWindowRecord> records =
        stream.run(4, pane -> pane < 3 ? Reading.EXACT : Reading.END_UNREAD).stream()
            .map(window -> ResultParts.composed(stream.job, window, false).window())
            .flatMap(part -> ShardWindowRecord.parse(part).stream())
            .toList();

    assertThat(records)
        .map(each -> each.unlistedEvents().high())
        .containsExactly(0.0, SHARDS * 100.0);
    assertThat(records.get(1).unlisted()).containsOnlyKeys("net");
  }

  @ParameterizedTest
  @CsvSource({"0.9, SKETCHED", "0.8, EXTRAPOLATED"})
  void openWindowsOutliveAChangeOfJobUnlessItAsksForAnotherPercentile(
      String fraction, Basis basis) {
    String sql = SQL.formatted(HOP, "shop");
    var before = new OrderStream(sql, true, 30, 1000, 1);
    var after =
        new OrderStream(sql.replace("0.9) AS dear", fraction + ") AS high"), true, 30, 1000, 1);
    before.run(3, pane -> Reading.EXACT);
    after.run(4, pane -> Reading.EXACT);
    long changeMs = FIRST_PANE_MS + 3 * before.job.windowLengthMs();
    JobVersions versions =
        timeMs ->
            timeMs < changeMs
                ? new JobVersions.Version(FIRST_PANE_MS, changeMs, before.compiled)
                : new JobVersions.Version(changeMs, Long.MAX_VALUE, after.compiled);
    Composer composer = new Composer(versions, SHARDS);
    before.panes.forEach(composer::add);

    List<ComposedWindow> across = composer.add(after.panes.get(3));

    assertThat(rowsOf(across)).isNotEmpty().allMatch(row -> row.basis() == basis);
    assertThat(missedShare(after, across)).isLessThan(0.02);
  }

  private static List<Result.Row> rowsOf(List<ComposedWindow> windows) {
    return windows.stream().flatMap(window -> window.answer().rows().stream()).toList();
  }

  /** It fails if a bound that claims to be exact is wrong. */
  private static double missedShare(OrderStream stream, List<ComposedWindow> windows) {
    int bounds = 0;
    int misses = 0;
    for (ComposedWindow window : windows) {
      Map<String, double[]> truths = truth(stream, window);
      for (Result.Row row : window.answer().rows()) {
        // A group that was only expected among unread events may have had none.
        double[] truth = truths.getOrDefault(row.group().get(0), new double[0]);
        for (int i = 0; i < truth.length; i++, bounds++) {
          Bound bound = row.measures().get(i);
          boolean holds = bound.low() <= truth[i] + 1e-9 && truth[i] - 1e-9 <= bound.high();
          assertThat(holds || !bound.isExact()).as("%s is %s", bound, truth[i]).isTrue();
          misses += holds ? 0 : 1;
        }
      }
    }
    assertThat(bounds).isPositive();
    return (double) misses / bounds;
  }

  private static Map<String, double[]> truth(OrderStream stream, ComposedWindow window) {
    boolean byShop = stream.composition().stated().groupBy().equals(List.of(0));
    return stream.ordersOf(window).stream()
        .collect(
            Collectors.groupingBy(
                order -> byShop ? order.shop() : order.item(),
                Collectors.collectingAndThen(Collectors.toList(), ComposedSketchesTest::measures)));
  }

  private static double[] measures(List<Order> orders) {
    long[] prices = orders.stream().mapToLong(Order::price).sorted().toArray();
    long[] profits = orders.stream().mapToLong(Order::profit).sorted().toArray();
    return new double[] {
      percentile(prices, 0.9) / 100,
      (double) LongStream.of(prices).distinct().count(),
      percentile(profits, 0.75) - percentile(profits, 0.25)
    };
  }

  private static double percentile(long[] sorted, double fraction) {
    double at = fraction * (sorted.length - 1);
    return (double) sorted[(int) at]
        + (at % 1) * (double) (sorted[(int) Math.ceil(at)] - sorted[(int) at]);
  }
}
