package dev.weir.engine.compose;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatNoException;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.weir.core.compose.ComposedWindow;
import dev.weir.core.job.Aggregate;
import dev.weir.core.job.CompiledJob;
import dev.weir.core.job.Condition;
import dev.weir.core.job.Job;
import dev.weir.core.job.LateAge;
import dev.weir.core.job.RecordLimits;
import dev.weir.core.job.WindowSpec;
import dev.weir.core.recount.BillShortfalls;
import dev.weir.core.recount.ExactTotals;
import dev.weir.core.recount.LackingEvents;
import dev.weir.core.recount.Shortfall;
import dev.weir.core.recount.ShortfallCause;
import dev.weir.core.sample.UnusedByGroup;
import dev.weir.query.decode.Decoders;
import java.math.BigDecimal;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.LongUnaryOperator;
import java.util.function.UnaryOperator;
import java.util.regex.Pattern;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A bill counts the events that it leaves out, and is refused if they are too many. */
class BillShortfallsTest {

  private static final String TUMBLE = "TUMBLE(sold, INTERVAL '4' SECOND)";
  private static final long FROM_MS = OrderStream.FIRST_PANE_MS + 16_000;
  private static final long TO_MS = FROM_MS + 16_000;

  private static OrderStream stream(String windows, UnaryOperator<String> rewrite) {
    String sql =
        "SELECT shop, SUM(price) AS revenue FROM orders GROUP BY %s, shop".formatted(windows);
    OrderStream stream = new OrderStream(sql, true, 5, 500, 1);
    stream.rewrite = rewrite;
    stream.run(30, pane -> OrderStream.Reading.EXACT);
    return stream;
  }

  private static UnaryOperator<String> retimed(LongUnaryOperator change) {
    return order ->
        Pattern.compile("(?<=\"sold\":)\\d+")
            .matcher(order)
            .replaceAll(time -> Long.toString(change.applyAsLong(Long.parseLong(time.group()))));
  }

  @Test
  void eachGroupIsHeldToTheLaterRecordsThatNobodyRead() {
    String sql = "SELECT shop, COUNT(*) AS n FROM orders GROUP BY %s, shop".formatted(TUMBLE);
    Job job = OrderStream.job(sql, true);
    var totals = new ExactTotals(new CompiledJob(job), job.query("q").stated(), Decoders.of(job));
    var limits = RecordLimits.of(job, job.query("q"));
    var count = List.of(Aggregate.count(Condition.ALWAYS));
    totals.addSums(List.of("large"), count, new double[] {1e6}, Map.of(), limits);
    totals.countEvents(1_000_000, 0, new LackingEvents(1_000_000, 0, 0), any -> null);
    totals.note(Shortfall.ofUnseenInput(20, "later input was never read"));
    new BillShortfalls(List.of(totals)).requireWithin(0.001, List.of());

    totals.addSums(List.of("small"), count, new double[] {20}, Map.of(), limits);
    var shortfalls = new BillShortfalls(List.of(totals));

    assertThatThrownBy(() -> shortfalls.requireWithin(0.001, List.of()))
        .hasMessageContaining("may lack more than that of their own events: 20 of [small].")
        .hasMessageContaining("run 'weir accept --late-input'");
    assertThat(shortfalls.all().get(0).explanation())
        .as("what a bill says once it is printed")
        .isEqualTo("Up to 20 events may be left out, since later input was never read.");
    shortfalls.requireWithin(0.001, List.of(ShortfallCause.LATE_INPUT));
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        TUMBLE,
        "HOP(sold, INTERVAL '2' SECOND, INTERVAL '8' SECOND)",
        "CUMULATE(sold, INTERVAL '2' SECOND, INTERVAL '8' SECOND)"
      })
  void itCountsEachEventThatCameAfterOneOfItsWindowsHadClosed(String windows) {
    OrderStream stream = stream(windows, UnaryOperator.identity());
    WindowSpec spec = stream.composition().windows();
    long late =
        stream.orders.stream()
            .filter(
                order ->
                    LongStream.iterate(
                            FROM_MS, end -> end < TO_MS + 8000, end -> end + spec.slideMs())
                        .filter(end -> FROM_MS <= spec.startOf(end) && spec.startOf(end) < TO_MS)
                        .filter(end -> spec.startOf(end) <= order.timeMs() && order.timeMs() < end)
                        .anyMatch(end -> order.paneMs() >= end + OrderStream.LATENESS_MS))
            .count();

    assertThat(late).isPositive();
    assertThat(stream.shortfalls(FROM_MS, TO_MS).all())
        .filteredOn(each -> each.explanation().contains("came too late"))
        .extracting(Shortfall::events)
        .containsExactly(late);
  }

  @Test
  void aWindowSaysWhichTimesItsLateEventsHad() {
    String sql = "SELECT shop, COUNT(*) FROM orders GROUP BY shop, " + TUMBLE;
    OrderStream stream = new OrderStream(sql, true, 5, 100, 1);
    List<ComposedWindow> windows = stream.run(60, pane -> OrderStream.Reading.EXACT);

    for (ComposedWindow window : windows.subList(1, windows.size())) {
      LateAge.Times times = window.lateTimes().orElseThrow();
      assertThat(stream.orders)
          .filteredOn(o -> o.paneMs() == window.endMs() && o.timeMs() < window.endMs() - 4000)
          .hasSize((int) window.eventsLate())
          .allMatch(order -> times.fromMs() <= order.timeMs() && order.timeMs() < times.toMs());
    }
    assertThat(windows)
        .anyMatch(window -> window.lateTimes().orElseThrow().fromMs() == window.endMs() - 64_000);
  }

  @Test
  void aWindowSaysWhoseTheInvalidEventsBesideItWere() {
    OrderStream stream =
        new OrderStream(
            "SELECT shop, COUNT(*) FROM orders GROUP BY shop, " + TUMBLE, true, 5, 100, 1);
    stream.rewrite =
        order -> stream.panes.size() == 3 ? "rare {\"shop\":\"rare\",\"sold\":[]}" : order;

    List<ComposedWindow> windows = stream.run(8, pane -> OrderStream.Reading.EXACT);

    var ofRare = Map.of(List.of("rare"), new UnusedByGroup.Counts(100, 0, 0));
    assertThat(windows)
        .map(window -> window.invalidNearby().before().listed())
        .containsOnlyOnce(ofRare);
    assertThat(windows)
        .map(window -> window.invalidNearby().after().listed())
        .containsOnlyOnce(ofRare);
  }

  @Test
  void itIsRefusedPastTheToleranceUnlessThatCauseIsAccepted() {
    BillShortfalls bill = stream(TUMBLE, UnaryOperator.identity()).shortfalls(FROM_MS, TO_MS);

    assertThatThrownBy(() -> bill.requireWithin(0.001, List.of(ShortfallCause.INVALID_INPUT)))
        .hasMessageContainingAll("tolerance of 0.1%", "came too late", "--accept late_input.");
    assertThatNoException()
        .isThrownBy(() -> bill.requireWithin(0, List.of(ShortfallCause.LATE_INPUT)));
    assertThatNoException().isThrownBy(() -> bill.requireWithin(0.2, List.of()));
  }

  @Test
  void aTimeThatMayBeWrongCountsWhereItsEventArrivedAndItsLikelyCauseIsNamed() {
    Map<String, LongUnaryOperator> mistakes =
        Map.of(
            "unit: s", ms -> ms / 1000,
            "unit and zone", ms -> ms + 3_600_000,
            "over 15 minutes", ms -> ms - 3_600_000,
            "none was on time", ms -> ms - 600_000);
    mistakes.forEach(
        (advice, mistake) ->
            assertThat(stream(TUMBLE, retimed(mistake)).shortfalls(FROM_MS, TO_MS).all())
                .as(advice)
                .anyMatch(each -> each.events() > 1900 && each.explanation().contains(advice)));
  }

  /** One order in 2,000 is the shop rare's, and none of those has a price. */
  private static BillShortfalls withOneShopUnpriced(String where) {
    String sql =
        "SELECT shop, SUM(price) AS revenue FROM orders %s GROUP BY shop, HOP(log_time, INTERVAL '2' SECOND, INTERVAL '8' SECOND)";
    OrderStream stream = new OrderStream(sql.formatted(where), true, 5, 500, 1);
    AtomicInteger orders = new AtomicInteger();
    stream.rewrite =
        order -> orders.incrementAndGet() % 2000 == 0 ? "rare {\"shop\":\"rare\"}" : order;
    stream.run(30, pane -> OrderStream.Reading.EXACT);
    return stream.shortfalls(FROM_MS, TO_MS);
  }

  @Test
  void aSmallGroupThatLostEveryEventIsNamedAndRefusesTheBill() {
    BillShortfalls bill = withOneShopUnpriced("");

    assertThat(bill.all().get(0).explanation()).contains("They include 7 of [rare].");
    assertThatThrownBy(() -> bill.requireWithin(0.001, List.of())).hasMessageContaining("[rare]");
  }

  @Test
  void eventsThatAQueryDoesNotSelectHideNoneOfItsInvalidOnes() {
    BillShortfalls its = withOneShopUnpriced("WHERE shop = 'rare'");
    BillShortfalls anothers = withOneShopUnpriced("WHERE shop = 's1'");
    BillShortfalls ruledOut = withOneShopUnpriced("WHERE shop = 's1' AND price > 0");

    assertThatThrownBy(() -> its.requireWithin(0.001, List.of()))
        .hasMessageContaining("--accept invalid_input.");
    assertThatNoException().isThrownBy(() -> anothers.requireWithin(0.001, List.of()));
    assertThatNoException().isThrownBy(() -> ruledOut.requireWithin(0.001, List.of()));
  }

  @Test
  void aShortBillInEventTimeWeighsItsInvalidEventsAgainstAllThatItRead() {
    AtomicInteger orders = new AtomicInteger();
    BillShortfalls bill =
        stream(TUMBLE, order -> orders.incrementAndGet() % 1000 == 0 ? "s1 junk" : order)
            .shortfalls(FROM_MS, FROM_MS + 4000);

    assertThatNoException()
        .isThrownBy(() -> bill.requireWithin(0.0012, List.of(ShortfallCause.LATE_INPUT)));
  }

  @ParameterizedTest
  @ValueSource(strings = {"s1 junk", " junk"})
  void invalidEventsAreCountedOnceAndRefuseOnlyPastTheTolerance(String junk) {
    AtomicInteger orders = new AtomicInteger();
    BillShortfalls bill =
        stream(
                "HOP(log_time, INTERVAL '2' SECOND, INTERVAL '8' SECOND)",
                order -> orders.incrementAndGet() % 1000 == 0 ? junk : order)
            .shortfalls(FROM_MS, TO_MS);

    assertThat(bill.all())
        .singleElement()
        .extracting(Shortfall::explanation)
        .asString()
        .startsWith("15 of the 15000");
    if (junk.startsWith("s1")) { // Its key makes all of it one group's.
      assertThatThrownBy(() -> bill.requireWithin(0.001, List.of())).hasMessageContaining("[s1]");
    } else {
      assertThatNoException().isThrownBy(() -> bill.requireWithin(0.001, List.of()));
    }
    assertThatThrownBy(() -> bill.requireWithin(0.0009, List.of()))
        .hasMessageContaining("--accept invalid_input.");
  }

  @Test
  void aBillListsTheGroupsWhoseTruePercentilePassesHaving() {
    String sql =
        "SELECT shop, COUNT(*) FROM orders GROUP BY shop, TUMBLE(INTERVAL '2' SECOND) HAVING PERCENTILE(profit, 0.5) = 50500";
    OrderStream stream = new OrderStream(sql, true, 1, 5000, 1);
    stream.rewrite =
        any ->
            "s {\"shop\":\"s\",\"profit\":%d}"
                .formatted(50_500 + (stream.orders.size() % 5 - 2) * stream.orders.size());
    stream.run(1, pane -> OrderStream.Reading.EXACT);

    assertThat(
            stream
                .recount(OrderStream.FIRST_PANE_MS, OrderStream.FIRST_PANE_MS + 2000)
                .get(0)
                .rows())
        .hasSize(1);
  }

  /** A quiet window of 1,000 orders after a busy time. Ten orders of one pane are invalid. */
  private static BillShortfalls quietWindow(int pane, String invalid) {
    var stream =
        new OrderStream("SELECT SUM(price) FROM orders GROUP BY " + TUMBLE, false, 1, 20_000, 1);
    stream.rewrite =
        any -> {
          int at = stream.panes.size();
          int number = (stream.orders.size() - 1) % 20_000;
          if (at == pane && number < 10) {
            return invalid;
          }
          // The rest of that window's pane is early for the next window.
          long timeMs = OrderStream.FIRST_PANE_MS + 4000L * (at == 1 && number >= 1000 ? 2 : at);
          return sold(timeMs, 1);
        };
    stream.run(3, any -> OrderStream.Reading.EXACT);
    return stream.shortfalls(OrderStream.FIRST_PANE_MS + 4000, OrderStream.FIRST_PANE_MS + 8000);
  }

  private static String sold(long timeMs, int price) {
    return " {\"sold\":%d,\"price\":%d}".formatted(timeMs, price);
  }

  @Test
  void otherWindowsEventsHideNoneOfABillsInvalidOnes() {
    String unpriced = sold(OrderStream.FIRST_PANE_MS + 4000, -1);

    assertThat(
            List.of(
                quietWindow(0, unpriced),
                quietWindow(1, unpriced),
                quietWindow(2, unpriced),
                quietWindow(1, " junk")))
        .allSatisfy(
            bill ->
                assertThatThrownBy(() -> bill.requireWithin(0.001, List.of()))
                    .hasMessageContaining("--accept invalid_input."));
  }

  @Test
  void otherWindowsInvalidEventsRefuseNoBill() {
    assertThat(quietWindow(2, sold(OrderStream.FIRST_PANE_MS + 8000, -1)).all()).isEmpty();
  }

  @Test
  void aBurstOfJunkAmongOtherWindowsEventsMayBeABillsOwn() {
    assertThatThrownBy(() -> quietWindow(2, " junk").requireWithin(0.001, List.of()))
        .hasMessageContaining("invalid_input");
  }

  @Test
  void aBillRanksGroupsByTheirTrueDistinctCounts() {
    String sql =
        "SELECT shop, APPROX_COUNT_DISTINCT(profit) AS n FROM orders GROUP BY shop, TUMBLE(INTERVAL '2' SECOND) ORDER BY n DESC LIMIT 1";
    OrderStream stream = new OrderStream(sql, false, 1, 80_000, 1);
    stream.rewrite =
        any -> {
          int number = stream.orders.size();
          return " {\"shop\":\"s%d\",\"profit\":%d}"
              .formatted(number == 1 ? 5 : number % 8, number);
        };
    stream.run(1, pane -> OrderStream.Reading.EXACT);

    assertThat(
            stream
                .recount(OrderStream.FIRST_PANE_MS, OrderStream.FIRST_PANE_MS + 2000)
                .get(0)
                .rows())
        .isEqualTo(Map.of(List.of("s5"), List.of(BigDecimal.valueOf(10_001))));
  }
}
