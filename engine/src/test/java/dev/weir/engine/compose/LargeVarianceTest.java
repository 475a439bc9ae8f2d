package dev.weir.engine.compose;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;

import dev.weir.core.compose.ComposedWindow;
import dev.weir.core.estimate.Bound;
import dev.weir.engine.compose.OrderStream.Reading;
import java.math.BigDecimal;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A value whose square has more than 64 bits, or more than the 32 of its type. */
class LargeVarianceTest {

  private static final String SQL =
      "SELECT shop, STDDEV_POP(%s) FROM orders GROUP BY shop, TUMBLE(INTERVAL '10' SECOND)";

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          profit * 4000000000                | 4000000000
          profit * 1000000000000000          | 1000000000000000
          CAST(profit * 3000.0001 AS DECIMAL(18, 4)) | 3000.0001
          CAST(profit AS INT) * 1000         | 1000
          """)
  void itsDeviationIsRightInTheResultAndTheBill(String value, double factor) {
    OrderStream stream = new OrderStream(SQL.formatted(value), true, 1, 200, 1);
    ComposedWindow window = stream.run(1, pane -> Reading.EXACT).get(0);
    double mean =
        stream.orders.stream().mapToDouble(OrderStream.Order::profit).average().orElseThrow();
    double variance =
        stream.orders.stream()
            .mapToDouble(o -> Math.pow(o.profit() - mean, 2))
            .average()
            .orElseThrow();
    double truth = factor * Math.sqrt(variance);

    assertThat(window.answer().reasons()).isEmpty();
    assertThat(window.answer().rows().get(0).measures().get(0).estimate())
        .isCloseTo(truth, withinPercentage(1e-6));
    BigDecimal billed =
        stream
            .recount(OrderStream.FIRST_PANE_MS, window.endMs())
            .get(0)
            .rows()
            .values()
            .iterator()
            .next()
            .get(0);
    assertThat(billed.doubleValue()).isCloseTo(truth, withinPercentage(1e-6));
  }

  @Test
  void smallValuesThatMightHaveBeenLargeKeepAnOrdinaryBoundWhenOffsetsAreSkipped() {
    OrderStream stream =
        new OrderStream(SQL.formatted("profit + 0 * CHAR_LENGTH(item) + 1"), true, 1, 20_000, 1);

    Bound bound =
        stream.run(3, pane -> Reading.SKIPPING).get(2).answer().rows().get(0).measures().get(0);

    assertThat(bound.high()).isLessThan(2 * bound.estimate());
  }
}
