package dev.weir.kafka.log;

import static dev.weir.kafka.log.BrokerClient.FETCH_BYTES;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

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

  /** Responses queue on the link one behind another, and a commit waits behind them all. */
  @Test
  @ExpectedToFail(
      value = "Known issue: AUDIT-10, a node's fetches together fill a slow link's queue",
      withExceptions = AssertionError.class)
  void fourConnectionsOnOneSlowLinkQueueLessThanAFifthOfASecond() {
    long bytesPerMs = 87;
    List<FetchSizeLimit> connections = Stream.generate(FetchSizeLimit::new).limit(4).toList();
    for (int round = 0; round < 20; round++) {
      connections.forEach(each -> each.arrived(each.bytes(), each.bytes() / bytesPerMs));
    }

    assertThat(connections.stream().mapToLong(FetchSizeLimit::bytes).sum() / bytesPerMs)
        .isLessThan(200);
  }

  @Test
  void aBrokerThatNeverBeganToAnswerSaysNothingOfTheLink() {
    limit.arrived(0, 0);

    assertThat(limit.bytes()).isEqualTo(FETCH_BYTES);
  }
}
