package dev.weir.core.loss;

import static org.assertj.core.api.Assertions.assertThat;

import dev.weir.core.loss.InputEnds.End;
import dev.weir.core.wire.WireWriter;
import java.util.Map;
import org.junit.jupiter.api.Test;

class InputEndsTest {

  private static final End SEEN = new End(3, 70, 1000, 2000, 5);

  @Test
  void anIdleEndIsWatchedForLongerButKeepsTheTimeAtWhichItWasFirstSeen() {
    InputEnds later = of(SEEN).plus(of(new End(3, 70, 9000, 8999, 5)));

    assertThat(InputEnds.parse(later.toBytes())).contains(of(new End(3, 70, 1000, 8999, 5)));
    assertThat(later.reachBeyond(of(SEEN))).isFalse();
  }

  @Test
  void neitherADeposedLeaderNorALowerEndExtendsTheWatch() {
    assertThat(of(SEEN).plus(of(new End(2, 80, 9000, 9000, 5)))).isEqualTo(of(SEEN));
    assertThat(of(SEEN).plus(of(new End(3, 60, 9000, 9000, 5)))).isEqualTo(of(SEEN));
  }

  @Test
  void aRestartWithinOneEpochIsAChangeOfLeaderIfBothBootsAreKnown() {
    assertThat(SEEN.isSucceededBy(new End(3, 90, 9000, 9000, 6))).isTrue();
    assertThat(SEEN.isSucceededBy(new End(3, 90, 9000, 9000, 0))).isFalse();
    assertThat(new End(3, 70, 1000, 2000, 0).isSucceededBy(SEEN)).isFalse();
  }

  @Test
  void theEndsOfABuildThatKeptNoWatchAreRead() {
    WireWriter old = new WireWriter().number(1).text("id").number(1);
    old.number(0).number(3).number(70).number(1000);

    assertThat(InputEnds.parse(old.seal())).contains(of(new End(3, 70, 1000, 0, 0)));
  }

  private static InputEnds of(End end) {
    return new InputEnds("id", Map.of(0, end));
  }

  @Test
  void onlyAnEpochWithNoRecordsBetweenTwoLeadersLeavesRoomForAForcedElection() {
    var saved = new InputEnds("id", Map.of(0, endIn(3).ledBy(0)));
    End old = InputEnds.parse(saved.toBytes()).orElseThrow().byPartition().get(0);

    assertThat(old.leavesRoomForAForcedElection(endIn(4).ledBy(1), epoch -> false)).isFalse();
    assertThat(old.leavesRoomForAForcedElection(endIn(5).ledBy(0), epoch -> false)).isFalse();
    assertThat(old.leavesRoomForAForcedElection(endIn(5).ledBy(1), epoch -> epoch == 4)).isFalse();
    assertThat(old.leavesRoomForAForcedElection(endIn(5).ledBy(1), epoch -> epoch != 4)).isTrue();
    assertThat(old.leavesRoomForAForcedElection(endIn(6).ledBy(0), epoch -> epoch != 4)).isTrue();
  }

  private static End endIn(int epoch) {
    return new End(epoch, 10, 1000, 1000, 0);
  }
}
