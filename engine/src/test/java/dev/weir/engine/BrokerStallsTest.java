package dev.weir.engine;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Windows end every 5 s, and close 5 s later. */
class BrokerStallsTest {

  private final BrokerStalls stalls = new BrokerStalls();

  private void write(long askedMs, long answeredMs) {
    stalls.asked(1, askedMs);
    stalls.answered(1, answeredMs);
  }

  private List<Integer> flaggedEndsInSeconds(int nowSeconds) {
    return IntStream.iterate(0, end -> end + 5 <= nowSeconds, end -> end + 5)
        .filter(end -> stalls.mayHaveHeldUp(end * 1000L, (end + 5) * 1000L, nowSeconds * 1000L))
        .boxed()
        .toList();
  }

  @Test
  void onlyAStallFromBeforeAWindowsEndUntilItsCloseCounts() {
    write(5020, 5025);
    write(10_020, 12_000);
    write(15_020, 15_025);
    write(20_020, 31_000);

    assertThat(flaggedEndsInSeconds(60)).containsExactly(20, 25);
  }

  @Test
  void aDeadBrokerCountsThroughRetriesAndUntilOthersLead() {
    write(5020, 5025);
    stalls.asked(1, 10_020);
    stalls.asked(1, 14_900);
    assertThat(flaggedEndsInSeconds(15)).containsExactly(10);

    stalls.onlyTheseLead(Set.of(2), 17_000);

    assertThat(flaggedEndsInSeconds(60)).containsExactly(10);
  }

  @Test
  void aNodesOwnStartOrPauseIsNoStall() {
    write(0, 12_000);
    write(52_000, 53_500);

    assertThat(flaggedEndsInSeconds(60)).isEmpty();
  }
}
