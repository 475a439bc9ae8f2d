package dev.weir.kafka;

import static org.assertj.core.api.Assertions.assertThat;

import org.apache.kafka.common.KafkaException;
import org.junit.jupiter.api.Test;

class RepeatedFailureTest {
  private long nowMs;
  private final RepeatedFailure failure = new RepeatedFailure("It fails", true, () -> nowMs);

  private void failAt(long... times) {
    for (long timeMs : times) {
      nowMs = timeMs;
      failure.failed(new KafkaException("outer", new KafkaException("the reason")));
    }
  }

  @Test
  void onlyFailuresThatGoOnAreReportedAndOnlyUntilASuccess() {
    failAt(0, 5000);
    assertThat(failure.lasting()).isEmpty();
    failAt(11_000);
    assertThat(RepeatedFailure.obstacles()).contains("It fails: outer: the reason");
    failure.succeeded();
    assertThat(failure.lasting()).isEmpty();
  }

  @Test
  void failuresThatHaveStoppedAreForgotten() {
    failAt(0, 11_000);
    nowMs = 60_000;
    assertThat(failure.lasting()).isEmpty();
    failAt(61_000);
    assertThat(failure.lasting()).isEmpty();
  }
}
