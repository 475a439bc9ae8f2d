package dev.weir.cli.watch;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class WindowSummarizerTest {

  private final WindowSummarizer summaries = new WindowSummarizer();

  @Test
  void aWindowIsSummedUpOnlyWhenEveryShardHasArrived() {
    summaries.add(row(0, "a", 100, 99, 100.5));
    assertThat(summaries.add(window(0, 0, 1, 10_300))).isEmpty();
    assertThat(summaries.add(window(10_000, 1, 0, 20_100))).isEmpty();

    WindowSummary summary = summaries.add(window(0, 1, 0, 10_200)).orElseThrow();

    assertThat(summary)
        .isEqualTo(
            new WindowSummary(
                "q", 0, 10_000, 1000, 250, 0, 1, 0, 0, 0.01, 0.01, List.of(), false, false, 300));
    assertThat(summary.line()).contains("1,000", "25%", "+/-1.00%", "0.30 s", "estimated");
  }

  @Test
  void aWindowWhoseFirstRowsWereMissedIsNotSummedUp() {
    summaries.add(row(0, "a", 5, 5, 5));
    summaries.add(window(0, 0, 2, 10_100));

    assertThat(summaries.add(window(0, 1, 0, 10_100))).isEmpty();
  }

  @Test
  void anOpenBoundIsNeverShownAsExact() {
    RawResultRecord open = row(0, "a", 5, 5, null);
    summaries.add(open);
    summaries.add(window(0, 0, 1, 10_100));

    assertThat(summaries.add(window(0, 1, 0, 10_100)).orElseThrow().line())
        .contains("open")
        .doesNotContain("exact");
    assertThat(open.line()).endsWith("spend 5 [5, open]");
  }

  @Test
  void aGroupsNameCannotSteerTheTerminal() {
    assertThat(row(0, "\\u001b[2Jx", 1, 1, 1).line()).contains("?[2Jx");
  }

  @Test
  void rowsAreFilteredByTheirGroup() {
    assertThat(row(0, "a", 1, 1, 1).matches(Map.of("campaign", "a"))).isTrue();
    assertThat(row(0, "b", 1, 1, 1).matches(Map.of("campaign", "a"))).isFalse();
  }

  @Test
  void aNumberIsMatchedHoweverItIsWritten() {
    RawResultRecord row =
        result(
            """
            {"kind":"row","query":"q","window_start":0,"shard":0,
             "group":{"p":12.50,"big":12345678.90,"n":7,"text":"7"}}""",
            0);

    assertThat(row.matches(Map.of("p", "12.50", "big", "12345678.9", "n", "7.0"))).isTrue();
    assertThat(row.matches(Map.of("p", "12.51"))).isFalse();
    assertThat(row.matches(Map.of("p", "twelve"))).isFalse();
    assertThat(row.matches(Map.of("text", "7.0"))).isFalse();
  }

  private static RawResultRecord row(
      long start, String group, Number estimate, Number low, Number high) {
    return result(
        """
        {"kind":"row","query":"q","window_start":%s,"window_end":%s,"shard":0,"reasons":[],
         "group":{"campaign":"%s"},"measures":{"spend":{"estimate":%s,"low":%s,"high":%s}}}"""
            .formatted(start, start + 10_000, group, estimate, low, high),
        0);
  }

  private static RawResultRecord window(long start, int shard, int rows, long appendedMs) {
    return result(
        """
        {"kind":"window","query":"q","window_start":%s,"window_end":%s,"shard":%s,"shards":2,
         "rows":%s,"events":%s,"events_decoded":125,"reasons":[]}"""
            .formatted(start, start + 10_000, shard, rows, shard == 0 ? 1000 : 0),
        appendedMs);
  }

  private static RawResultRecord result(String json, long appendedMs) {
    return RawResultRecord.parse(json.getBytes(StandardCharsets.UTF_8), appendedMs).orElseThrow();
  }
}
