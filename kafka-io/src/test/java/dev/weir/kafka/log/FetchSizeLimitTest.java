package dev.weir.kafka.log;

import static dev.weir.kafka.log.BrokerClient.FETCH_BYTES;
import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class FetchSizeLimitTest {
  private final FetchSizeLimit limit = new FetchSizeLimit();

  @Test
  void aSlowLinkIsAskedForWhatItCarriesInHalfASecondUntilItIsQuickAgain() {
    limit.took(8000, 4_000_000);
    assertThat(limit.bytes()).isEqualTo(250_000);

    for (int fetch = 0; fetch < 5; fetch++) {
      limit.took(10, limit.bytes());
    }
    assertThat(limit.bytes()).isEqualTo(FETCH_BYTES);
  }

  @Test
  void aFetchThatTimedOutIsTriedSmaller() {
    limit.took(5000, 0);

    assertThat(limit.bytes()).isEqualTo(FETCH_BYTES / 4);
  }

  @Test
  void aQuickAnswerWithLittleInItDoesNotShowThatTheLinkHasRecovered() {
    limit.took(8000, 4_000_000);
    limit.took(1, 100);

    assertThat(limit.bytes()).isEqualTo(250_000);
  }
}
