package dev.weir.cli.export;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Each result takes ten offsets: eight rows, its window and its commit. */
class TornWindowsTest {

  private static final String RECORD =
      "{\"kind\":%s,\"query\":\"q\",\"window_start\":0,\"window_end\":1,\"shard\":0}";

  private long logStart;

  @ParameterizedTest
  @CsvSource({"0, 10, 10, false", "0, 13, 13, true", "15, 13, 15, true", "15, 10, 15, false"})
  void aWindowIsTornIfTheLogBeginsAmongItsRows(long saved, long start, long first, boolean isTorn) {
    logStart = start;
    TornWindows windows = new TornWindows(saved, () -> logStart);

    assertThat(readResultFrom(first, windows)).isEqualTo(isTorn);
    assertThat(readResultFrom(20, windows)).isFalse();
  }

  @Test
  void soIsOneWhoseRowsAreDeletedAheadOfARunningExport() {
    TornWindows windows = new TornWindows(0, () -> logStart);
    assertThat(readResultFrom(0, windows)).isFalse();

    logStart = 23;

    assertThat(readResultFrom(23, windows)).isTrue();
  }

  private static boolean readResultFrom(long first, TornWindows windows) {
    long offset = first;
    for (; offset % 10 < 8; offset++) {
      assertThat(read(offset, "\"row\",\"group\":{},\"measures\":{}", windows)).isFalse();
    }
    return read(offset, "\"window\",\"shards\":1,\"rows\":8", windows);
  }

  private static boolean read(long offset, String kind, TornWindows windows) {
    windows.reach(offset);
    return windows.isEndedBy(RECORD.formatted(kind).getBytes(UTF_8));
  }
}
