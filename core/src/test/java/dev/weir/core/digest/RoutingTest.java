package dev.weir.core.digest;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class RoutingTest {

  @Test
  void aReaderLooksWhereverATapMaySend() {
    for (int width : new int[] {1, 3, 20}) {
      Routing routing = new Routing(width);
      for (int partition = 0; partition < 30; partition++) {
        assertThat(routing.of(partition))
            .contains(routing.of(partition, 100), routing.of(partition, 100_000))
            .allMatch(route -> route < width);
      }
    }
  }

  @Test
  void onlySmallDigestsShareARoute() {
    Routing routing = new Routing(20);

    assertThat(IntStream.range(0, 20).map(p -> routing.of(p, 100)).distinct()).hasSize(3);
    assertThat(IntStream.range(0, 20).map(p -> routing.of(p, 100_000)).distinct()).hasSize(20);
  }
}
