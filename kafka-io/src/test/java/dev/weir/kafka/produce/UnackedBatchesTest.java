package dev.weir.kafka.produce;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class UnackedBatchesTest {

  private static final long MUCH_LATER_MS = 1_000;

  private final UnackedBatches<Integer> outbox = new UnackedBatches<>();

  @BeforeEach
  void sendTheFirstAlone() {
    IntStream.range(0, 9).forEach(outbox::add);
    assertThat(takeAll(0)).containsExactly(0);
    assertThat(outbox.succeeded(0)).isTrue();
  }

  @Test
  void keepsNoMoreInFlightThanABrokerRemembers() {
    assertThat(takeAll(0)).containsExactly(1, 2, 3, 4, 5);
    outbox.succeeded(1);
    assertThat(takeAll(0)).containsExactly(6);
  }

  @Test
  void afterAFailureWaitsForEveryAnswerAndGoesBackToTheOldest() {
    takeAll(0);
    outbox.succeeded(1);
    outbox.failed(0);
    assertThat(outbox.succeeded(3)).as("done while an older one is in doubt").isFalse();
    outbox.failed(0);
    assertThat(takeAll(MUCH_LATER_MS)).isEmpty();

    outbox.failed(MUCH_LATER_MS);
    assertThat(takeAll(MUCH_LATER_MS)).as("without a pause").isEmpty();
    assertThat(takeAll(2 * MUCH_LATER_MS)).containsExactly(2, 3, 4, 5, 6);
  }

  private List<Integer> takeAll(long nowMs) {
    return Stream.generate(() -> outbox.take(nowMs))
        .takeWhile(Optional::isPresent)
        .map(Optional::get)
        .toList();
  }
}
