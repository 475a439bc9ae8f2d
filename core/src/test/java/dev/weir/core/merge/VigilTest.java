package dev.weir.core.merge;

import static org.assertj.core.api.Assertions.assertThat;

import dev.weir.core.job.Schedule;
import org.junit.jupiter.api.Test;

class VigilTest {

  private static final Schedule SCHEDULE = new Schedule(10_000, 2000);
  private static final long CLOSE_MS = 10_000;

  private final Vigil vigil = new Vigil("standby");

  @Test
  void aPublisherThatDiedBeforeTheCloseIsFoundLongBeforeTheCutoff() {
    long sinceCloseMs = 0;
    while (!vigil.publisherIsSilent()) {
      sinceCloseMs += Pulse.untilNextMs(sinceCloseMs, SCHEDULE.deadlineMs());
      hear("standby", false, CLOSE_MS + sinceCloseMs);
    }
    assertThat(CLOSE_MS + sinceCloseMs).isLessThan(SCHEDULE.cutoffMs(0) - 700);
  }

  @Test
  void aPublisherThatWaitsForInputIsLeftAloneHoweverLongItWaits() {
    for (long sentMs = CLOSE_MS; sentMs < 3 * CLOSE_MS; sentMs += 100) {
      hear("standby", false, sentMs);
      assertThat(vigil.publisherIsSilent()).isFalse();
      hear("publisher", true, sentMs);
    }
  }

  @Test
  void aStandbyThatWasPausedItselfDoesNotBlameThePublisher() {
    hear("standby", false, CLOSE_MS + 100);
    hear("standby", false, CLOSE_MS + 9000);
    assertThat(vigil.publisherIsSilent()).isFalse();
  }

  @Test
  void anotherStandbyIsNoSignOfAPublisher() {
    for (long sentMs = CLOSE_MS; sentMs < CLOSE_MS + 1000; sentMs += 100) {
      hear("standby", false, sentMs);
      hear("other", false, sentMs);
    }
    assertThat(vigil.publisherIsSilent()).isTrue();
    assertThat(vigil.hasRival(CLOSE_MS + 1000)).isFalse();
  }

  @Test
  void oldPulsesThatAreDeliveredAgainSayNothingOfThePresent() {
    vigil.hear(new Pulse("publisher", true, 100), CLOSE_MS, CLOSE_MS + 100);
    for (long sentMs = 100; sentMs < 1000; sentMs += 100) {
      vigil.hear(new Pulse("standby", false, sentMs), CLOSE_MS, CLOSE_MS + 100);
    }
    assertThat(vigil.publisherIsSilent()).isFalse();
    assertThat(vigil.hasRival(CLOSE_MS + 100)).isFalse();
    assertThat(vigil.readToMs()).isLessThan(CLOSE_MS);
  }

  @Test
  void aSeatThatIsClaimingIsARivalUntilItFallsSilent() {
    hear("other", true, CLOSE_MS);
    assertThat(vigil.hasRival(CLOSE_MS + 100)).isTrue();
    assertThat(vigil.hasRival(CLOSE_MS + 1000)).isFalse();
  }

  private void hear(String node, boolean publishing, long sentMs) {
    byte[] record = new Pulse(node, publishing, sentMs).toBytes();
    vigil.hear(Pulse.parse(record).orElseThrow(), CLOSE_MS, sentMs + 5);
  }
}
