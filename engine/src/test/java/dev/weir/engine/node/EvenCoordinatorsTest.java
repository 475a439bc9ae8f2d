package dev.weir.engine.node;

import static java.util.stream.Collectors.counting;
import static java.util.stream.Collectors.groupingBy;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class EvenCoordinatorsTest {

  @Test
  void twelveBrokersLeadAndFollowTwoShardsEach() {
    for (int seed = 0; seed < 50; seed++) {
      List<List<Integer>> log = dealtAsKafkaDoes(12, seed);

      List<Integer> chosen = EvenCoordinators.choose(log, seed, 24);

      assertThat(chosen).hasSize(24).startsWith(seed);
      assertThat(shardsPerBroker(log, chosen, 0)).hasSize(12).containsOnly(2L);
      assertThat(shardsPerBroker(log, chosen, 1)).hasSize(12).containsOnly(2L);
      assertThat(shardsPerBroker(log, chosen, 2)).allMatch(shards -> shards <= 5);
    }
  }

  @Test
  void theListIsAWholeTurnSoThatLaterShardsAreSpreadToo() {
    List<List<Integer>> log = dealtAsKafkaDoes(6, 1);

    assertThat(shardsPerBroker(log, EvenCoordinators.choose(log, 17, 1), 0))
        .hasSize(6)
        .containsOnly(1L);
  }

  @Test
  void oneLeaderLeavesNothingToChoose() {
    assertThat(EvenCoordinators.choose(List.of(List.of(1, 2), List.of(1, 3)), 0, 8)).isEmpty();
  }

  /** Kafka deals each turn of partitions to brokers in a new order. */
  private static List<List<Integer>> dealtAsKafkaDoes(int brokers, int seed) {
    List<Integer> order = new ArrayList<>(IntStream.range(0, brokers).boxed().toList());
    Random random = new Random(seed);
    List<List<Integer>> log = new ArrayList<>();
    for (int partition = 0; partition < 50; partition++) {
      if (partition % brokers == 0) {
        Collections.shuffle(order, random);
      }
      log.add(
          IntStream.range(partition, partition + 3).mapToObj(i -> order.get(i % brokers)).toList());
    }
    return log;
  }

  private static Collection<Long> shardsPerBroker(
      List<List<Integer>> log, List<Integer> chosen, int place) {
    return chosen.stream()
        .collect(groupingBy(each -> log.get(each).get(place), counting()))
        .values();
  }
}
