package dev.weir.core.failover;

import static org.assertj.core.api.Assertions.assertThat;

import dev.weir.core.Toy;
import dev.weir.core.job.DeadlineSchedule;
import org.junit.jupiter.api.Test;

class FailureDetectorTest {

  private static final DeadlineSchedule SCHEDULE = new DeadlineSchedule(10_000, 2000);
  private static final long CLOSE_MS = 10_000;

  private final FailureDetector detector = new FailureDetector("standby");

  @Test
  void aLeaderThatDiedBeforeTheCloseIsFoundLongBeforeTheCutoff() {
    long sinceCloseMs = 0;
    while (!detector.leaderIsSilent()) {
      sinceCloseMs += Heartbeat.untilNextMs(Toy.COMPILED.job(), CLOSE_MS + sinceCloseMs, CLOSE_MS);
      hear("standby", false, CLOSE_MS + sinceCloseMs);
    }
    assertThat(CLOSE_MS + sinceCloseMs).isLessThan(SCHEDULE.cutoffMs(0) - 700);
  }

  @Test
  void aLeaderThatWaitsForInputIsLeftAloneHoweverLongItWaits() {
    for (long sentMs = CLOSE_MS; sentMs < 3 * CLOSE_MS; sentMs += 100) {
      hear("standby", false, sentMs);
      assertThat(detector.leaderIsSilent()).isFalse();
      hear("leader", true, sentMs);
    }
  }

  @Test
  void aLeaderIsInDoubtOnlyOnceItHasMissedAHeartbeatInWhateverOrderTheyLand() {
    hear("leader", true, CLOSE_MS);
    hear("standby", false, CLOSE_MS);
    hear("standby", false, CLOSE_MS + 100);
    assertThat(detector.leaderIsInDoubt()).isFalse();

    hear("standby", false, CLOSE_MS + 200);
    assertThat(detector.leaderIsInDoubt()).isTrue();
    assertThat(detector.leaderIsSilent()).isFalse();
  }

  @Test
  void aStandbyThatWasPausedItselfDoesNotBlameTheLeader() {
    hear("standby", false, CLOSE_MS + 100);
    hear("standby", false, CLOSE_MS + 9000);
    assertThat(detector.leaderIsSilent()).isFalse();
  }

  @Test
  void anotherStandbyIsNoSignOfALeader() {
    for (long sentMs = CLOSE_MS; sentMs < CLOSE_MS + 1000; sentMs += 100) {
      hear("standby", false, sentMs);
      hear("other", false, sentMs);
    }
    assertThat(detector.leaderIsSilent()).isTrue();
    assertThat(detector.hasRival(CLOSE_MS + 1000)).isFalse();
  }

  @Test
  void oldHeartbeatsThatAreDeliveredAgainSayNothingOfThePresent() {
    detector.hear(new Heartbeat("leader", true, 100), CLOSE_MS, CLOSE_MS + 100);
    for (long sentMs = 100; sentMs < 1000; sentMs += 100) {
      detector.hear(new Heartbeat("standby", false, sentMs), CLOSE_MS, CLOSE_MS + 100);
    }
    assertThat(detector.leaderIsSilent()).isFalse();
    assertThat(detector.hasRival(CLOSE_MS + 100)).isFalse();
    assertThat(detector.readToMs()).isLessThan(CLOSE_MS);
  }

  @Test
  void aReplicaThatIsClaimingIsARivalUntilItFallsSilent() {
    hear("other", true, CLOSE_MS);
    assertThat(detector.hasRival(CLOSE_MS + 100)).isTrue();
    assertThat(detector.hasRival(CLOSE_MS + 1000)).isFalse();
  }

  private void hear(String node, boolean leading, long sentMs) {
    byte[] record = new Heartbeat(node, leading, sentMs).toBytes();
    detector.hear(Heartbeat.parse(record).orElseThrow(), CLOSE_MS, sentMs + 5);
  }
}
