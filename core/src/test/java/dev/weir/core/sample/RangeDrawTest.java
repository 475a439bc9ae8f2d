package dev.weir.core.sample;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import java.util.Random;
import java.util.stream.LongStream;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import org.junit.jupiter.api.Test;

class RangeDrawTest {

  private static final double[] KEEPS = {0.3, 0.9, 0.005, 1, 0.5, 0.5, 0.295, 0.5, 0.99, 0.05, 0.7};

  @Test
  void eachBlockIsOpenedWithItsOwnKeepProbability() {
    int runs = 200_000;
    int[] opened = new int[KEEPS.length];
    for (int seed = 0; seed < runs; seed++) {
      RangeDraw draw = RangeDraw.FIRST;
      for (int block = 0; block < KEEPS.length; block++) {
        double rank = Stage.rank(Stage.INTAKE.stream(seed, 0), 100L * block);
        draw = draw.next(KEEPS[block], rank, 100);
        opened[block] += draw.open() ? 1 : 0;
      }
    }

    for (int block = 0; block < KEEPS.length; block++) {
      double deviation = Math.sqrt(runs * KEEPS[block] * (1 - KEEPS[block]));
      assertThat((double) opened[block])
          .as("block %d", block)
          .isCloseTo(runs * KEEPS[block], within(4 * deviation));
    }
  }

  @Property(tries = 100)
  void theBlocksOpenedStayWithinOneOfTheBlocksOwed(@ForAll long seed) {
    Random random = new Random(seed);
    RangeDraw draw = RangeDraw.FIRST;
    double surplus = 0;
    for (int block = 0; block < 1000; block++) {
      double keep = KEEPS[random.nextInt(KEEPS.length)];
      draw = draw.next(keep, 1 - random.nextDouble(), 100);
      surplus += (draw.open() ? 1 : 0) - keep;
      assertThat(surplus).isCloseTo(0, within(1 + 1e-9));
    }
  }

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
