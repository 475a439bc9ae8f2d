package dev.weir.core.failover;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class EvenLeadersTest {

  @Test
  void nodesWithSixReplicasEachLeadThreeShardsEachHoweverTheyArePaired() {
    Random random = new Random(1);
    for (int run = 0; run < 200; run++) {
      List<String> seats =
          new ArrayList<>(IntStream.range(0, 48).mapToObj(n -> "n" + n % 8).toList());
      Collections.shuffle(seats, random);
      var replicas = IntStream.range(0, 24).mapToObj(n -> seats.subList(2 * n, 2 * n + 2)).toList();

      List<String> leaders = EvenLeaders.among(replicas);

      assertThat(leaders).allMatch(node -> Collections.frequency(leaders, node) == 3);
      assertThat(IntStream.range(0, 24)).allMatch(n -> replicas.get(n).contains(leaders.get(n)));
    }
  }

  @Test
  void twoNodesThatShareTwoShardsLeadOneEach() {
    Random random = new Random(1);
    for (int run = 0; run < 200; run++) {
      List<List<String>> replicas =
          new ArrayList<>(
              IntStream.range(0, 16)
                  .mapToObj(n -> List.of("n" + n % 8, "n" + (n + 1) % 8))
                  .toList());
      Collections.shuffle(replicas, random);

      List<String> leaders = EvenLeaders.among(replicas);

      assertThat(IntStream.range(0, 16).mapToObj(n -> leaders.get(n) + replicas.get(n)))
          .doesNotHaveDuplicates();
    }
  }

  @Test
  void theOrderOfReplicasChangesNothingAndAShardWithoutAnyHasNoLeader() {
    assertThat(EvenLeaders.among(List.of(List.of("b", "a"), List.of(), List.of("a", "b"))))
        .isEqualTo(EvenLeaders.among(List.of(List.of("a", "b"), List.of(), List.of("b", "a"))))
        .containsExactly("a", "", "b");
  }
}
