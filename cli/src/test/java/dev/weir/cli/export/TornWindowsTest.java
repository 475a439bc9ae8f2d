package dev.weir.cli.export;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Each result takes ten offsets: eight rows, its window and its commit. */
class TornWindowsTest {

  private static final String RECORD =
      "{\"kind\":%s,\"query\":\"q\",\"window_start\":0,\"window_end\":1,\"shard\":0}";

  private static final String ROW = "\"row\",\"group\":{},\"measures\":{}";

  private long logStart;

  @ParameterizedTest
  @CsvSource({"0, 10, 10, false", "0, 13, 13, true", "15, 13, 15, true", "15, 10, 15, false"})
  void aWindowIsTornIfTheLogBeginsAmongItsRows(long saved, long start, long first, boolean isTorn) {
    logStart = start;
    TornWindows windows = new TornWindows(SourcePosition.START.at(saved), () -> logStart);

    assertThat(readResultFrom(first, windows)).isEqualTo(isTorn);
    assertThat(readResultFrom(20, windows)).isFalse();
  }

  @Test
  void soIsOneWhoseRowsAreDeletedAheadOfARunningExport() {
    TornWindows windows = new TornWindows(SourcePosition.START, () -> logStart);
    assertThat(readResultFrom(0, windows)).isFalse();

    logStart = 23;

    assertThat(readResultFrom(23, windows)).isTrue();
  }

  /** A loss before offset 10 took no row of the window that begins there. */
  @ParameterizedTest
  @CsvSource({"13, 15, true", "13, 18, true", "10, 15, false", "10, 18, false"})
  void aLossIsRememberedAcrossARestart(long afterLoss, long stop, boolean isTorn) {
    TornWindows before = new TornWindows(SourcePosition.START, () -> 0);
    before.lost();
    for (long offset = afterLoss; offset < stop; offset++) {
      read(offset, ROW, before);
    }
    byte[] header = SourcePosition.toHeader(Map.of(7L, before.position()));
    SourcePosition saved = SourcePosition.inHeader(header, Map.of("results", 7L)).get("results");
    assertThat(SourcePosition.of(before.position().toGroupOffset(123))).isEqualTo(saved);

    TornWindows after = new TornWindows(saved, () -> 0);

    assertThat(readResultFrom(saved.offset(), after)).isEqualTo(isTorn);
    assertThat(readResultFrom(20, after)).isFalse();
  }

  private static boolean readResultFrom(long first, TornWindows windows) {
    long offset = first;
    for (; offset % 10 < 8; offset++) {
      assertThat(read(offset, ROW, windows)).isFalse();
    }
    return read(offset, "\"window\",\"shards\":1,\"rows\":8", windows);
  }

  private static boolean read(long offset, String kind, TornWindows windows) {
    windows.reach(offset);
    return windows.isEndedBy(RECORD.formatted(kind).getBytes(UTF_8), true);
  }
}
