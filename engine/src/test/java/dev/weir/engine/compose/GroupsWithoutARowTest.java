package dev.weir.engine.compose;

import static org.assertj.core.api.Assertions.assertThat;

import dev.weir.core.compose.ComposedWindow;
import dev.weir.core.estimate.Bound;
import dev.weir.core.merge.Result;
import dev.weir.engine.compose.OrderStream.Reading;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** What has no row, since its name is too long or a table is full, is still allowed for. */
class GroupsWithoutARowTest {

  private static final String HOP = "HOP(log_time, INTERVAL '2' SECOND, INTERVAL '20' SECOND)";

  private static String order(String shop, String item, int profit) {
    return "%s {\"shop\":\"%s\",\"item\":\"%s\",\"sold\":0,\"price\":1,\"profit\":%d}"
        .formatted(shop, shop, item, profit);
  }

  /** Of a pane's 100 orders, 60 are for an item with a long name. The rest share another. */
  private static OrderStream withALongName(String sql) {
    OrderStream stream = new OrderStream(sql, true, 1, 100, 1);
    AtomicInteger orders = new AtomicInteger();
    stream.rewrite = any -> order("s", orders.getAndIncrement() % 5 < 3 ? "x".repeat(300) : "i", 1);
    return stream;
  }

  @ParameterizedTest
  @CsvSource({
    "ORDER BY n DESC LIMIT 1, true",
    "HAVING COUNT(*) > 500, true",
    "HAVING COUNT(*) > 700, false"
  })
  void aWindowIsFlaggedIfAGroupWithALongNameMayQualify(String selection, boolean mayQualify) {
    String sql = "SELECT shop, item, COUNT(*) AS n FROM orders GROUP BY shop, item, %s %s";

    ComposedWindow window =
        withALongName(sql.formatted(HOP, selection)).run(10, pane -> Reading.EXACT).get(0);

    assertThat(window.answer().reasons().contains(Result.Reason.ACCURACY)).isEqualTo(mayQualify);
    assertThat(window.uncertain().cardinality()).isEqualTo(window.answer().rows().size());
  }

  @Test
  void aLongNameLeavesTheOtherGroupsExactEvenInPanesWhereTheyAreAbsent() {
    OrderStream stream =
        new OrderStream(
            "SELECT shop, item, COUNT(*) FROM orders GROUP BY shop, item, " + HOP, true, 1, 50, 1);
    stream.rewrite = any -> order("s", stream.panes.size() == 5 ? "i" : "x".repeat(300), 1);

    List<Result.Row> rows = stream.run(10, pane -> Reading.EXACT).get(0).answer().rows();

    assertThat(rows).map(Result.Row::measures).containsExactly(List.of(Bound.exact(50)));
  }

  @ParameterizedTest
  @ValueSource(strings = {"price", "profit"})
  void aPlainAverageIsFlaggedIfItLacksAGroupWithALongName(String field) {
    OrderStream stream =
        withALongName(
            "SELECT shop, item, AVG(%s) FROM orders GROUP BY shop, item, TUMBLE(INTERVAL '2' SECOND)"
                .formatted(field));

    assertThat(stream.results(OrderStream.FIRST_PANE_MS, Reading.EXACT))
        .anyMatch(result -> result.answers().get(0).reasons().contains(Result.Reason.ACCURACY));
  }

  @Test
  void theRowsOfAQueryWithManyColumnsTakeNoMoreThanTheRoomOfItsTable() {
    String columns =
        IntStream.range(0, 60).mapToObj(i -> "COUNT(*) + " + i).collect(Collectors.joining(", "));
    String sql = "SELECT shop, %s FROM orders GROUP BY shop, HOP(log_time, %s, %s)";
    String length = "INTERVAL '2' SECOND";
    OrderStream stream = new OrderStream(sql.formatted(columns, length, length), true, 1, 500, 1);
    stream.composerBytes = 100_000;
    stream.rewrite = any -> order("s" + stream.orders.size(), "i", 0);

    Result.Answer answer = stream.run(1, pane -> Reading.EXACT).get(0).answer();

    int bytesPerBound = 3 * Double.BYTES;
    assertThat(answer.rows().size() * 60 * bytesPerBound).isBetween(50_000, 100_000);
    assertThat(answer.reasons())
        .containsExactly(Result.Reason.ACCURACY, Result.Reason.TOO_MANY_GROUPS);
  }

  @Test
  void noBoundTellsWhatTheDroppedGroupsOfAWindowHad() {
    Result.Answer answer = afterDroppingGroups(3, "");
    Result.Answer other = afterDroppingGroups(7, "");

    assertThat(answer.unlisted()).isEqualTo(other.unlisted());
    assertThat(answer.rows().get(0)).isEqualTo(other.rows().get(0));
    assertThat(answer.rows().get(0).measures().get(0).high()).isGreaterThan(9 * 100 * 50 + 100 * 3);
  }

  @Test
  void norWhatAStratumHadThatGotNoRow() {
    assertThat(besideALongShopName(3)).isEqualTo(besideALongShopName(7));
  }

  private static List<Result.Answer> besideALongShopName(int itsProfit) {
    String sql = "SELECT shop, SUM(profit) FROM orders GROUP BY shop, TUMBLE(INTERVAL '2' SECOND)";
    OrderStream stream = new OrderStream(sql, true, 1, 100, 1);
    stream.rewrite =
        any ->
            stream.orders.size() % 2 == 0
                ? order("mine", "i", 50)
                : order("x".repeat(2000), "i", itsProfit);
    return stream.results(OrderStream.FIRST_PANE_MS, Reading.EXACT).stream()
        .map(result -> result.answers().get(0))
        .toList();
  }

  @Test
  void aRankingOfAllGroupsStillGoesByWhatTheDroppedOnesHad() {
    Result.Answer answer = afterDroppingGroups(3, " ORDER BY gain DESC LIMIT 1");

    assertThat(answer.rows().get(0).measures().get(0).high()).isLessThan(9 * 100 * 50 + 100 * 3);
  }

  /** One shop has all the orders, but for a pane in which there are too many others. */
  private static Result.Answer afterDroppingGroups(int theirProfit, String selection) {
    String sql = "SELECT shop, SUM(profit) AS gain FROM orders GROUP BY shop, " + HOP + selection;
    OrderStream stream = new OrderStream(sql, true, 1, 100, 1);
    stream.composerBytes = 30_000;
    stream.rewrite =
        any ->
            stream.panes.size() != 5
                ? order("mine", "i", 50)
                : order("s" + stream.orders.size(), "i", theirProfit);
    return stream.run(10, pane -> Reading.EXACT).get(0).answer();
  }

  @ParameterizedTest
  @ValueSource(ints = {30, 0, -30})
  void aSumWhoseOnlyValueWasDroppedIsNotExactlyNull(int profit) {
    String sql =
        "SELECT shop, SUM(profit) FILTER (WHERE item = 'paid') FROM orders GROUP BY shop, ";
    OrderStream stream = new OrderStream(sql + HOP, true, 1, 100, 1);
    stream.composerBytes = 10_000;
    stream.rewrite =
        any -> {
          int number = stream.orders.size();
          return stream.panes.size() != 5
              ? order("zoe", "free", 0)
              : number % 100 == 99 ? order("zoe", "paid", profit) : order("s" + number, "free", 0);
        };

    List<Result.Row> rows = stream.run(10, pane -> Reading.EXACT).get(0).answer().rows();

    assertThat(rows)
        .filteredOn(row -> row.group().contains("zoe"))
        .map(row -> row.measures().get(0))
        .singleElement()
        .matches(sum -> sum.low() <= profit && profit <= sum.high() && !sum.isExact());
  }

  @Test
  void inEventTimeAGroupThatKeepsOneSlotAllowsForItsEvictedOnes() {
    String sql =
        "SELECT shop, COUNT(*) FROM orders GROUP BY shop, TUMBLE(sold, INTERVAL '2' SECOND)";
    OrderStream stream = new OrderStream(sql, false, 1, 10_000, 1);
    long paneMs = stream.job.windowLengthMs();
    long windowMs = OrderStream.FIRST_PANE_MS + 4000;
    AtomicInteger mine = new AtomicInteger();
    stream.giveMergers(50);
    stream.rewrite =
        any -> {
          long nowMs = OrderStream.FIRST_PANE_MS + stream.panes.size() * paneMs;
          int nth = stream.orders.size() % 10_000;
          boolean isCrowded = nowMs == windowMs + 2000;
          String shop = isCrowded && nth > 1000 ? "s" + nth / 2 : "mine";
          long soldMs = isCrowded && nth == 500 ? windowMs : nowMs;
          mine.addAndGet(windowMs <= soldMs && soldMs < windowMs + 2000 ? 1 : 0);
          return order(shop, "i", 0).replace("\"sold\":0", "\"sold\":" + soldMs);
        };

    assertThat(stream.run((int) (12_000 / paneMs), pane -> Reading.EXACT))
        .filteredOn(window -> window.result().windowMs() == windowMs)
        .map(window -> window.answer().rows().get(0).measures().get(0))
        .singleElement()
        .matches(count -> count.low() < mine.get() && mine.get() <= count.high());
  }
}
