package dev.weir.engine.compose;

import static org.assertj.core.api.Assertions.assertThat;

import dev.weir.core.compose.ComposedWindow;
import dev.weir.engine.compose.OrderStream.Reading;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

class LateEventCountTest {

  private static final String SQL =
      "SELECT shop, SUM(price) AS spend FROM orders GROUP BY TUMBLE(sold, INTERVAL '2' SECOND), shop";

  private static void assertIsCounted(Reading reading) {
    OrderStream stream = new OrderStream(SQL, true, 5, 5000, 1);
    List<ComposedWindow> windows = stream.run(16, pane -> reading);
    ComposedWindow last = windows.get(windows.size() - 1);
    long late =
        stream.orders.stream()
            .filter(o -> last.closeMs() - 2000 <= o.paneMs() && o.paneMs() < last.closeMs())
            .filter(
                o ->
                    last.composition().windows().endAfter(o.timeMs())
                        <= o.paneMs() - OrderStream.LATENESS_MS)
            .count();

    assertThat(last.eventsLate()).isEqualTo(late);
  }

  @Test
  void eventsLateIsExactIfAllIsRead() {
    assertIsCounted(Reading.EXACT);
  }

  /** It is printed as a plain number, so a reader takes it for a count. */
  @Test
  @ExpectedToFail(
      value = "Known issue: KNOWN-25, a sampled events_late has no bound",
      withExceptions = AssertionError.class)
  void eventsLateIsExactIfRangesAreSkipped() {
    assertIsCounted(Reading.SKIPPING);
  }
}
