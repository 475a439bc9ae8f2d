package dev.weir.engine.late;

import static dev.weir.engine.late.ResultBatchSize.SMALLEST_BYTES;
import static dev.weir.kafka.produce.ReadyBatchWriter.USUAL_BATCH_BYTES;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class ResultBatchSizeTest {

  private static final int ANY_SIZE = Integer.MAX_VALUE;

  private long nowMs;
  private final ResultBatchSize size = new ResultBatchSize(() -> nowMs);

  @Test
  void eachFailureInARowMakesBatchesSmallerDownToAFloor() {
    assertThat(IntStream.range(0, 4).map(attempt -> size.begin()).toArray())
        .containsExactly(ANY_SIZE, USUAL_BATCH_BYTES, SMALLEST_BYTES, SMALLEST_BYTES);
  }

  @Test
  void slowWritesThatSucceedKeepTheirLargeBatches() {
    assertThat(writeWindows(3, 4000)).containsOnly(ANY_SIZE);
  }

  @Test
  void afterAFailureBatchesStaySmallUntilWritesHaveBeenQuickForAMinute() {
    size.begin();

    assertThat(writeWindows(20, 4000)).containsOnly(USUAL_BATCH_BYTES);
    assertThat(writeWindows(6, 100)).containsOnly(USUAL_BATCH_BYTES);
    assertThat(writeWindows(1, 100)).containsOnly(ANY_SIZE);
  }

  /** The limits of writes that begin 10 s apart. */
  private int[] writeWindows(int windows, long writeMs) {
    int[] limits = new int[windows];
    for (int window = 0; window < windows; window++) {
      limits[window] = size.begin();
      nowMs += writeMs;
      size.acknowledged();
      nowMs += 10_000 - writeMs;
    }
    return limits;
  }
}
