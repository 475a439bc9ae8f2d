package dev.weir.tools.verify.truth;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.tuple;

import dev.weir.tools.generate.AckedRange;
import org.junit.jupiter.api.Test;

class RecordedCutsTest {
  private final RecordedCuts cuts = new RecordedCuts();

  @Test
  void theFirstCutOfABoundaryDividesOffsetsAndAcknowledgements() {
    cut(10_000, 5, 0);
    cut(20_000, 5, 100);
    cut(20_000, 150, 120);
    cut(30_000, 5, 100);

    assertThat(cuts.offsetAt(0, 20_000)).hasValue(100);
    assertThat(cuts.offsetAt(0, 40_000)).isEmpty();
    assertThat(cuts.placed(new AckedRange(0, 90, 110, 0, AckedRange.NO_STAMP, 0)))
        .extracting(AckedRange::events, AckedRange::stampMs)
        .containsExactly(tuple(10L, 10_000L), tuple(10L, 30_000L));
  }

  @Test
  void anEndThatWasReadTooLateOrTooSoonIsApproximateWhateverItsCutSays() {
    cut(10_000, 500, 0);
    cut(20_000, 501, 1);
    cut(30_000, -1, 2);

    assertThat(cuts.isApproximate(10_000)).isFalse();
    assertThat(cuts.isApproximate(20_000)).isTrue();
    assertThat(cuts.isApproximate(30_000)).isTrue();
  }

  private void cut(long boundaryMs, long delayMs, long offset) {
    cuts.add(
        """
        {"version":1,"after":%d,"boundary":%d,"taken_at":%d,"by_timestamps":false,"topic_id":"id",
         "partition_count":1,"partitions":[0],"offsets":[%d],"truncated":[]}"""
            .formatted(boundaryMs - 10_000, boundaryMs, boundaryMs + delayMs, offset)
            .getBytes(UTF_8));
  }
}
