package dev.weir.lab.faults;

import static org.assertj.core.api.Assertions.assertThat;

import dev.weir.tools.generate.AckedRange;
import java.util.Set;
import org.junit.jupiter.api.Test;

class GeneratorLoadSourceTest {

  @Test
  void inputIsKeptFromTheFirstOffsetWhoseAcknowledgementHasNotBeenHeard() {
    Set<AckedRange> checked =
        Set.of(acked(0, 0, 10), acked(0, 10, 15), acked(0, 20, 30), acked(1, 15, 20));

    assertThat(GeneratorLoadSource.firstGap(checked, 0)).isEqualTo(15);
    assertThat(GeneratorLoadSource.firstGap(checked, 1)).isZero();
  }

  private static AckedRange acked(int partition, long start, long end) {
    return new AckedRange(partition, start, end, 0, 0, 0);
  }
}
