package dev.weir.gateway;

import static dev.weir.gateway.Served.PACING;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import java.time.Duration;
import java.util.Random;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The largest of many estimates are those that erred the most. */
class TopTotalsTest {

  private static final double SPEND = 1_000_000;
  private static final double ERROR = 50_000;

  private final Log log = new Log(1);
  private final Served served = new Served(Served.options(null, null));

  @AfterEach
  void stop() {
    served.close();
  }

  /** So many campaigns as the last are ranked by their estimates alone, to save memory. */
  @ParameterizedTest
  @ValueSource(ints = {400, 9000})
  void luckyTotalsStillHoldAndAClearLeaderIsNoWider(int campaigns) throws Exception {
    served.serve(log.store(16 << 20), Duration.ofMinutes(1));
    Random random = new Random(1);
    Log.Draft window = log.window(0, 0);
    for (int n = 0; n < campaigns; n++) {
      double estimate = Math.rint((n == 0 ? 2 : 1) * SPEND + ERROR * random.nextGaussian());
      window.row(
          "c" + n, "r", Log.bound(estimate, estimate - 2 * ERROR, estimate + 2 * ERROR), 100, 1);
    }
    served.add(window.commit());

    JsonNode rows = served.get(PACING + "totals?last=1h&by=campaign_id&top=10").json().get("rows");

    assertThat(rows).hasSize(10);
    JsonNode leader = rows.get(0).at("/measures/spend");
    assertThat(leader.get("estimate").asDouble() - leader.get("low").asDouble())
        .isEqualTo(2 * ERROR);
    for (int rank = 1; rank < rows.size(); rank++) {
      assertThat(rows.get(rank).at("/measures/spend/low").asDouble()).isBetween(0.7 * SPEND, SPEND);
    }
  }
}
