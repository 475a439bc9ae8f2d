package dev.weir.core.sample;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class SamplingStageTest {

  @Test
  void stagesAndPartitionsDrawIndependently() {
    long[] streams = {
      SamplingStage.INTAKE.stream(7, 0),
      SamplingStage.DECODE.stream(7, 0),
      SamplingStage.MERGE.stream(7, 0),
      SamplingStage.DECODE.stream(7, 1)
    };

    long keptByAll =
        LongStream.range(0, 160_000)
            .filter(
                offset ->
                    LongStream.of(streams).allMatch(s -> SamplingStage.rank(s, offset) <= 0.5))
            .count();

    assertThat(keptByAll).isCloseTo(10_000, within(400L));
  }
}
