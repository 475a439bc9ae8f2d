package dev.weir.gateway.log;

import static org.awaitility.Awaitility.await;

import java.time.Duration;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;

class RetryingThreadTest {

  @Test
  void undyingWorkIsBegunAgainAfterAnyException() {
    AtomicInteger attempts = new AtomicInteger();
    RetryingThread.Work work =
        () -> {
          if (attempts.incrementAndGet() == 1) {
            throw new IllegalArgumentException("fromKey > toKey");
          }
        };
    try (var thread = new RetryingThread("saver", RetryingThread.undying(work))) {
      thread.start();

      await().atMost(Duration.ofMinutes(1)).until(() -> attempts.get() == 2);
    }
  }
}
