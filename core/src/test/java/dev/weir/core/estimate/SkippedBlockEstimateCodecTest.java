package dev.weir.core.estimate;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;

import dev.weir.core.wire.WireReader;
import dev.weir.core.wire.WireWriter;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class SkippedBlockEstimateCodecTest {

  @ParameterizedTest
  @CsvSource({"7, 0", "0, 90000", "120000.5, -30000.5", "1e18, 1e18"})
  void readsBackAtAnyRatio(double value, double undecodedSize) {
    WireWriter out = new WireWriter();
    SkippedBlockEstimateCodec.write(out, value, undecodedSize);
    WireReader in = new WireReader(out.toBytes());
    SkippedBlockEstimateCodec worth = new SkippedBlockEstimateCodec();
    worth.read(in);

    assertThat(worth.at(1)).isCloseTo(value + undecodedSize, withinPercentage(0.004));
    assertThat(worth.at(0.9)).isCloseTo(value + 0.9 * undecodedSize, withinPercentage(0.05));
    assertThat(out.size()).isLessThanOrEqualTo(5);
    assertThat(in.remaining()).isZero();
  }
}
