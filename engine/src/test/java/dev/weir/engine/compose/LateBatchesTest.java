package dev.weir.engine.compose;

import static org.assertj.core.api.Assertions.assertThat;

import dev.weir.core.compose.ComposedWindow;
import dev.weir.core.estimate.Bound;
import dev.weir.core.merge.Result;
import dev.weir.engine.compose.OrderStream.Reading;
import java.util.HashMap;
import java.util.IntSummaryStatistics;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Each pane has one batch of large profits or refunds, which is often skipped whole. */
class LateBatchesTest {

  private static final int ORDERS = 500;
  private static final int IN_THE_BATCH = 15;
  private static final int EXACT_PANES = 3;
  private static final long WINDOW_MS = 2000;

  private final IntSummaryStatistics held = new IntSummaryStatistics();
  private final SplittableRandom random = new SplittableRandom(1);
  private int batchStart;

  @ParameterizedTest
  @CsvSource({"3000, 5000", "3000, -5000", "0, -5000"})
  void aSignedSumInEventTimeHolds(long lateMs, long profitInTheBatch) {
    for (int seed = 0; seed < 40; seed++) {
      runAJob(seed, lateMs, profitInTheBatch);
    }

    assertThat(held.getCount()).isGreaterThan(1000);
    assertThat(held.getAverage()).isGreaterThan(0.95);
  }

  private void runAJob(int seed, long lateMs, long profitInTheBatch) {
    String sql =
        "SELECT shop, SUM(profit) FROM orders GROUP BY shop, TUMBLE(sold, INTERVAL '2' SECOND)";
    OrderStream stream = new OrderStream(sql, false, 1, ORDERS, seed);
    Map<List<Object>, Long> truth = new HashMap<>();
    long paneMs = stream.job.windowLengthMs();
    stream.rewrite =
        any -> {
          int nth = (stream.orders.size() - 1) % ORDERS;
          batchStart = nth == 0 ? random.nextInt(ORDERS - IN_THE_BATCH) : batchStart;
          boolean inBatch = batchStart <= nth && nth < batchStart + IN_THE_BATCH;
          long nowMs = OrderStream.FIRST_PANE_MS + stream.panes.size() * paneMs;
          long soldMs = inBatch ? nowMs - lateMs : nowMs;
          long profit = inBatch ? profitInTheBatch : random.nextLong(50, 150);
          String shop = "s" + random.nextInt(5);
          truth.merge(List.of(shop, soldMs - soldMs % WINDOW_MS), profit, Long::sum);
          return "k {\"shop\":\"" + shop + "\",\"sold\":" + soldMs + ",\"profit\":" + profit + "}";
        };
    for (ComposedWindow window :
        stream.run(20, pane -> pane < EXACT_PANES ? Reading.EXACT : Reading.SKIPPING)) {
      for (Result.Row row : window.answer().rows()) {
        Bound sum = row.measures().get(0);
        long value = truth.get(List.<Object>of(row.group().get(0), window.result().windowMs()));
        if (!sum.isExact()) {
          held.accept(sum.low() <= value && value <= sum.high() ? 1 : 0);
        }
      }
    }
  }
}
