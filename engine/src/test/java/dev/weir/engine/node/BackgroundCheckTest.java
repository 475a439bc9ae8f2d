package dev.weir.engine.node;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.weir.engine.WorkerThread;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import org.apache.kafka.common.errors.TimeoutException;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class BackgroundCheckTest {
  private final AtomicInteger attempts = new AtomicInteger();

  @Test
  void aSlowCheckNeitherHoldsUpItsCallerNorIsBegunTwice() {
    var mayEnd = new CompletableFuture<Void>();
    var check =
        new BackgroundCheck(
            () -> {
              attempts.incrementAndGet();
              mayEnd.join();
            });

    assertThat(check.hasPassed()).isFalse();
    assertThat(check.hasPassed()).isFalse();
    mayEnd.complete(null);
    awaitPassing(check);

    assertThat(attempts).hasValue(1);
  }

  @Test
  void oneThatFailsIsMadeAgain() {
    var check =
        new BackgroundCheck(
            () -> {
              if (attempts.incrementAndGet() == 1) {
                throw new TimeoutException();
              }
            });

    assertThatThrownBy(() -> awaitPassing(check)).isInstanceOf(TimeoutException.class);
    awaitPassing(check);

    assertThat(attempts).hasValue(2);
  }

  private static void awaitPassing(BackgroundCheck check) {
    while (!check.hasPassed()) {
      WorkerThread.rest(1);
    }
  }
}
