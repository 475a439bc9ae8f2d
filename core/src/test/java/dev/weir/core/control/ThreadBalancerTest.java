package dev.weir.core.control;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class ThreadBalancerTest {

  private static final double EVENT_NS = 300;

  private final ThreadBalancer balance = new ThreadBalancer();

  @Test
  void hotPartitionsThatShareAReaderThreadAreSpreadOutAndThenStay() {
    List<Map<Integer, Double>> readerThreads =
        Stream.<Map<Integer, Double>>generate(HashMap::new).limit(4).toList();
    for (int partition = 0; partition < 20; partition++) {
      readerThreads.get(partition % 4).put(partition, partition % 4 == 0 ? 300_000.0 : 50_000);
    }

    for (int second = 0; second < 8; second++) {
      for (ThreadBalancer.Move move : balance.moves(readerThreads, EVENT_NS)) {
        Map<Integer, Double> from =
            readerThreads.stream()
                .filter(l -> l.containsKey(move.partition()))
                .findAny()
                .orElseThrow();
        readerThreads.get(move.to()).put(move.partition(), from.remove(move.partition()));
      }
    }

    assertThat(readerThreads)
        .allMatch(
            readerThread -> readerThread.values().stream().mapToDouble(d -> d).sum() <= 600_000);
    assertThat(balance.moves(readerThreads, EVENT_NS)).isEmpty();
  }

  @Test
  void aPartitionThatWouldOnlyOverloadAnotherReaderThreadStays() {
    assertThat(balance.moves(List.of(Map.of(0, 2e6), Map.of(1, 1e5)), EVENT_NS)).isEmpty();
  }

  @Test
  void readerThreadsWithNextToNothingToDoAreLeftAlone() {
    assertThat(balance.moves(List.of(Map.of(0, 1e3, 1, 1e3), Map.of()), EVENT_NS)).isEmpty();
  }
}
