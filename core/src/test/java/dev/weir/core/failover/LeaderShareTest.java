package dev.weir.core.failover;

import static dev.weir.core.Toy.window;
import static org.assertj.core.api.Assertions.assertThat;

import dev.weir.core.Toy;
import dev.weir.core.job.DeadlineSchedule;
import java.util.List;
import org.junit.jupiter.api.Test;

class LeaderShareTest {

  private static final DeadlineSchedule SCHEDULE = new DeadlineSchedule(Toy.COMPILED.job());
  private static final long QUIET_MS = window(1) + 4000;
  private static final long CAUGHT_UP = window(1) + 1000;

  private final LeaderShare preferred = share(1, true);

  @Test
  void onlyThePreferredReplicaClaimsAndNeverTheFirstShard() {
    assertThat(share(1, true).isTurn(List.of("a", "b"), CAUGHT_UP, window(2), QUIET_MS)).isTrue();
    assertThat(share(1, false).isTurn(List.of("a", "b"), CAUGHT_UP, window(2), QUIET_MS)).isFalse();
    assertThat(share(0, true).isTurn(List.of("a", "b"), CAUGHT_UP, window(2), QUIET_MS)).isFalse();
  }

  @Test
  void itClaimsOnlyWhenItHasCaughtUpAndNoCloseIsNear() {
    List<String> nodes = List.of("a", "b");

    assertThat(preferred.isTurn(nodes, window(1) - 1, window(2), QUIET_MS)).isFalse();
    assertThat(preferred.isTurn(nodes, CAUGHT_UP, window(2), window(1) + 1900)).isFalse();
    assertThat(preferred.isTurn(nodes, CAUGHT_UP, window(2), window(2) - 3000)).isFalse();
    assertThat(preferred.isTurn(nodes, CAUGHT_UP, window(2), QUIET_MS)).isTrue();
  }

  @Test
  void itLetsALateResultBeWrittenUnlessThatTakesHalfAWindow() {
    List<String> nodes = List.of("a", "b");

    assertThat(preferred.isTurn(nodes, CAUGHT_UP, window(1), window(1) + 2100)).isFalse();
    assertThat(preferred.isTurn(nodes, CAUGHT_UP, window(1), window(1) + 5000)).isTrue();
  }

  @Test
  void itClaimsOnceForEachPartner() {
    assertThat(preferred.isTurn(List.of("a", "b"), CAUGHT_UP, window(2), QUIET_MS)).isTrue();
    assertThat(preferred.isTurn(List.of("b", "a"), CAUGHT_UP, window(2), QUIET_MS)).isFalse();
    assertThat(preferred.isTurn(List.of("a2", "b"), CAUGHT_UP, window(2), QUIET_MS)).isTrue();
  }

  @Test
  void itTakesTheShardBackIfItHasPublishedSince() {
    assertThat(preferred.isTurn(List.of("a", "b"), CAUGHT_UP, window(2), QUIET_MS)).isTrue();
    preferred.published(window(1), QUIET_MS);
    assertThat(preferred.isTurn(List.of("a", "b"), CAUGHT_UP, window(2), QUIET_MS)).isTrue();
  }

  private static LeaderShare share(int shard, boolean isPreferred) {
    var share = new LeaderShare(shard, SCHEDULE);
    share.prefer(isPreferred);
    return share;
  }
}
