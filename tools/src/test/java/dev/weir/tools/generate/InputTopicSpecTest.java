package dev.weir.tools.generate;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class InputTopicSpecTest {

  @Test
  void aHotPartitionHasItsLeaderToItself() {
    assertThat(InputTopicSpec.balanced(new long[] {1, 9, 2, 3}, List.of(7, 8), 2))
        .isEqualTo(Map.of(0, List.of(8, 7), 1, List.of(7, 8), 2, List.of(8, 7), 3, List.of(8, 7)));
  }
}
