package dev.weir.engine.unique;

import static dev.weir.engine.unique.RowPacer.FIRST_ROWS;
import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class RowPacerTest {
  private static final long CLOSE_MS = 9000;
  private static final long ROUND_TRIP_MS = 50;

  private long nowMs;
  private long queuedRows;
  private int waits;

  /** Gives the rows that were admitted, once the link has taken them. */
  private long write(long rows, long rowsPerSecond) {
    Runnable drain =
        () -> {
          nowMs += ROUND_TRIP_MS + 1000 * queuedRows / rowsPerSecond;
          queuedRows = 0;
          waits++;
        };
    var pacer = new RowPacer(() -> nowMs, CLOSE_MS, drain);
    long sent = 0;
    while (sent < rows && pacer.admits((int) Math.min(FIRST_ROWS, rows - sent))) {
      queuedRows += Math.min(FIRST_ROWS, rows - sent);
      sent += Math.min(FIRST_ROWS, rows - sent);
    }
    assertThat(pacer.isCutShort()).isEqualTo(sent < rows);
    if (queuedRows > 0) {
      drain.run();
    }
    return sent;
  }

  @ParameterizedTest
  @ValueSource(longs = {300, 1000, 2500, 50_000})
  void aWriteThatCannotFitIsOverBeforeTheClose(long rowsPerSecond) {
    assertThat(write(1_000_000, rowsPerSecond)).isLessThan(1_000_000);
    assertThat(nowMs).isLessThan(CLOSE_MS);
  }

  @Test
  void aMillionRowsCostAFastLinkAFewRoundTrips() {
    assertThat(write(1_000_000, 1_000_000)).isEqualTo(1_000_000);
    assertThat(waits).isLessThanOrEqualTo(6);
  }

  @Test
  void aSmallResultGoesAtOnceEvenAfterTheClose() {
    nowMs = CLOSE_MS + 1;

    assertThat(write(FIRST_ROWS, 1)).isEqualTo(FIRST_ROWS);
    assertThat(waits).isOne();
  }
}
