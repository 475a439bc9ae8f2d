package dev.weir.engine.compose;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;
import static org.assertj.core.api.Assertions.withinPercentage;

import dev.weir.core.compose.ComposedWindow;
import dev.weir.engine.compose.OrderStream.Reading;
import java.util.List;
import org.junit.jupiter.api.Test;

class LateEventCountTest {

  private static final String SQL =
      "SELECT shop, SUM(price) AS spend FROM orders GROUP BY TUMBLE(sold, INTERVAL '2' SECOND), shop";

  /** Gives the error that the window states. */
  private static long assertIsCounted(Reading reading) {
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

    assertThat(last.eventsLate()).isCloseTo(late, within(last.eventsLateError()));
    assertThat(last.eventsLate()).isCloseTo(late, withinPercentage(15));
    assertThat(last.eventsLateError())
        .as("so that it shows some to be late")
        .isLessThan(last.eventsLate());
    return last.eventsLateError();
  }

  @Test
  void eventsLateIsExactIfAllIsRead() {
    assertThat(assertIsCounted(Reading.EXACT)).isZero();
  }

  @Test
  void eventsLateIsWithinItsStatedErrorIfRangesAreSkipped() {
    assertThat(assertIsCounted(Reading.SKIPPING)).isPositive();
  }
}
