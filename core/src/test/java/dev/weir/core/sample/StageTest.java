package dev.weir.core.sample;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class StageTest {

  @Test
  void stagesAndPartitionsDrawIndependently() {
    long[] streams = {
      Stage.INTAKE.stream(7, 0),
      Stage.DECODE.stream(7, 0),
      Stage.MERGE.stream(7, 0),
      Stage.DECODE.stream(7, 1)
    };

    long keptByAll =
        LongStream.range(0, 160_000)
            .filter(offset -> LongStream.of(streams).allMatch(s -> Stage.rank(s, offset) <= 0.5))
            .count();

    assertThat(keptByAll).isCloseTo(10_000, within(400L));
  }
}
