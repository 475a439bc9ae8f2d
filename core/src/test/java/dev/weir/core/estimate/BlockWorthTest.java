package dev.weir.core.estimate;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;

import dev.weir.core.wire.In;
import dev.weir.core.wire.Out;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class BlockWorthTest {

  @ParameterizedTest
  @CsvSource({
    "7, 7, 7, 1",
    "90000, 0, 0, 3",
    "90000, 120000.5, 120000.5, 7",
    "90000, 120000.5, 64000.25, 11",
    "9e18, 8e18, 1e18, 22"
  })
  void eachFormIsShortAndReadsBack(double size, double weightedSize, double value, int bytes) {
    Out out = new Out();
    BlockWorth.write(out, size, weightedSize, value);
    In in = new In(out.toBytes());
    BlockWorth worth = new BlockWorth();
    worth.read(in);

    assertThat(worth.at(0.5))
        .isCloseTo(value + 0.5 * (size - weightedSize), withinPercentage(1e-4));
    assertThat(out.size()).isEqualTo(bytes);
    assertThat(in.remaining()).isZero();
  }
}
