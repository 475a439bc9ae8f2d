package dev.weir.gateway;

import static dev.weir.gateway.Log.bound;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.abort;

import java.io.BufferedReader;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

class PacingBotTest {

  @Test
  @Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
  void theExampleBotPacesOnTheUpperBound() throws Exception {
    Log log = new Log(1);
    try (Served served = Served.open(log)) {
      served.add(log.window(0, 0).row("c1", "east", 400).row("c2", "east", 9000).commit());
      Process bot = start(served.gateway.url(), "c1", "1000");
      try (BufferedReader says = bot.inputReader(StandardCharsets.UTF_8)) {
        assertThat(says.readLine()).isEqualTo("BID at most 400 of 1000 spent");

        served.add(log.window(2, 0).row("c1", "east", 100).commit());
        assertThat(says.readLine())
            .as("with window 1 missing, and taken to be as busy as window 0")
            .isEqualTo("BID assuming at most 900 of 1000 spent");

        served.add(
            log.window(1, 0).row("c1", "west", bound(300, 50, 550), 1, 0, "accuracy").commit());
        assertThat(says.readLine())
            .as("although the estimate is only 800")
            .isEqualTo("STOP at most 1050 of 1000 spent");
      } finally {
        bot.destroyForcibly();
      }
    }
  }

  private static Process start(String url, String campaign, String budget) {
    try {
      return new ProcessBuilder("python3", "../examples/pacing_bot.py", url, campaign, budget)
          .redirectErrorStream(true)
          .start();
    } catch (IOException e) {
      return abort("The example bot needs python3, which is not installed.");
    }
  }
}
