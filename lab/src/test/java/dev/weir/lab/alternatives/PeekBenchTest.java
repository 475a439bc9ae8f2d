package dev.weir.lab.alternatives;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

class PeekBenchTest {

  @ParameterizedTest
  @EnumSource
  void everyDesignFindsTheTrueCost(PeekBenchEvents.Shape shape) {
    PeekBenchEvents events = PeekBenchEvents.generate(shape, 1200, 7);

    assertThat(new PeekBench.Designs().all().values())
        .isNotEmpty()
        .allSatisfy(design -> assertThat(PeekBench.nsPerEvent(design, events)).isNotNegative());
  }

  @Test
  void aDesignThatIsWrongGetsNoTime() {
    PeekBenchEvents events = PeekBenchEvents.generate(PeekBenchEvents.Shape.REFERENCE, 10, 7);

    assertThatThrownBy(() -> PeekBench.nsPerEvent((buffer, start, end) -> 1, events))
        .hasMessageContaining("found a cost of 10");
  }
}
