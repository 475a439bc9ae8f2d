package dev.weir.engine.node;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.IntStream;
import org.apache.kafka.common.Node;
import org.junit.jupiter.api.Test;

class TopicReplicaPlacementTest {

  @Test
  void partialsAreOnTheLeaderAndItsSuccessor() {
    assertThat(pairIn(null, null, null)).containsExactly(0, 1);
    assertThat(pairIn("a", "b", "c")).containsExactly(0, 1);
    assertThat(pairIn("a", "a", "a")).containsExactly(0, 1);
  }

  @Test
  void theyAreInTwoRacksIfTheLedgerIs() {
    assertThat(pairIn("a", "a", "b")).containsExactly(0, 2);
  }

  private static List<Integer> pairIn(String... racks) {
    return TopicReplicaPlacement.pairOf(
        IntStream.range(0, racks.length).mapToObj(id -> new Node(id, "", 0, racks[id])).toList());
  }
}
