package dev.weir.kafka.log;

import static dev.weir.kafka.log.BrokerClient.FETCH_BYTES;
import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class FetchSizeLimitTest {
  private final FetchSizeLimit limit = new FetchSizeLimit();

  @Test
  void aSlowLinkIsAskedForWhatItCarriesQuicklyUntilItRecovers() {
    limit.arrived(4_000_000, 1500);
    assertThat(limit.bytes()).isEqualTo(400_000);

    limit.arrived(100, 0);
    assertThat(limit.bytes()).as("a short answer proves nothing").isEqualTo(400_000);

    for (int fetch = 0; fetch < 4; fetch++) {
      limit.arrived(limit.bytes(), 10);
    }
    assertThat(limit.bytes()).isEqualTo(FETCH_BYTES);
  }

  @Test
  void aFetchThatIsGivenUpHalfWayIsTriedSmallerAndInTheEndWaitedFor() {
    limit.arrived(0, 5000);
    assertThat(limit.bytes()).isEqualTo(FETCH_BYTES / 16);
    assertThat(limit.canShrink()).isTrue();

    limit.arrived(0, 5000);
    limit.arrived(0, 5000);
    assertThat(limit.canShrink()).isFalse();
  }

  @Test
  void aBrokerThatNeverBeganToAnswerSaysNothingOfTheLink() {
    limit.arrived(0, 0);

    assertThat(limit.bytes()).isEqualTo(FETCH_BYTES);
  }
}
