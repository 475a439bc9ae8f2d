package dev.weir.core.failover;

import static dev.weir.core.Toy.window;
import static org.assertj.core.api.Assertions.assertThat;

import dev.weir.core.Toy;
import dev.weir.core.job.DeadlineSchedule;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class LeaderShareTest {

  private static final DeadlineSchedule SCHEDULE = new DeadlineSchedule(Toy.COMPILED.job());
  private static final long QUIET_MS = window(1) + 4000;
  private static final long CAUGHT_UP = window(1) + 1000;

  private final LeaderShare preferred = new LeaderShare("b", 1, SCHEDULE);

  @Test
  void eachShardButTheFirstIsWantedByOneOfItsReplicasInWhateverOrderTheyAreNamed() {
    assertThat(wantedBy("a", List.of("b", "a"))).containsExactly(3, 5, 6);
    assertThat(wantedBy("b", List.of("a", "b"))).containsExactly(1, 2, 4, 7);
  }

  @Test
  void itClaimsOnlyWhenItHasCaughtUpAndNoCloseIsNear() {
    List<String> nodes = List.of("a", "b");

    assertThat(preferred.isTurn(nodes, window(1) - 1, QUIET_MS)).isFalse();
    assertThat(preferred.isTurn(nodes, CAUGHT_UP, window(1) + 1900)).isFalse();
    assertThat(preferred.isTurn(nodes, CAUGHT_UP, window(2) - 3000)).isFalse();
    assertThat(preferred.isTurn(nodes, CAUGHT_UP, QUIET_MS)).isTrue();
  }

  @Test
  void itClaimsOnceForEachPartner() {
    assertThat(preferred.isTurn(List.of("a", "b"), CAUGHT_UP, QUIET_MS)).isTrue();
    assertThat(preferred.isTurn(List.of("b", "a"), CAUGHT_UP, QUIET_MS)).isFalse();
    assertThat(preferred.isTurn(List.of("a2", "b"), CAUGHT_UP, QUIET_MS)).isTrue();
  }

  private static IntStream wantedBy(String node, List<String> replicas) {
    return IntStream.range(0, 8)
        .filter(n -> new LeaderShare(node, n, SCHEDULE).isTurn(replicas, CAUGHT_UP, QUIET_MS));
  }
}
