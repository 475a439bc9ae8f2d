package dev.weir.gateway.http;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.weir.gateway.limit.FairRequestExecutor;
import dev.weir.gateway.limit.FairShareResourceLimiter;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;

class FairnessTest {

  private final List<String> evicted = new ArrayList<>();
  private final FairShareResourceLimiter<String> pool =
      new FairShareResourceLimiter<>(4, evicted::add);

  @Test
  void aFullPoolEvictsTheLeastRecentItemOfWhoeverHoldsTheMost() {
    pool.add("modest", "m1", 1);
    List.of("g1", "g2", "g3", "g1", "g4").forEach(item -> pool.add("greedy", item, 1));
    pool.add("new", "n1", 1);

    assertThat(evicted).containsExactly("g2", "g3");
  }

  @Test
  void anOfferIsRefusedIfItWouldOnlySwapWhoHoldsTheMost() {
    List.of("a1", "a2", "a3", "a4").forEach(item -> pool.offer("a", item));

    assertThat(List.of("b1", "b2", "b3"))
        .map(item -> pool.offer("b", item))
        .containsExactly(true, true, false);
    assertThat(pool.offer("a", "a5")).isFalse();
    assertThat(evicted).containsExactly("a1", "a2");
  }

  @Test
  void aCallerWhoseWorkNeverEndsNeitherDelaysNorDisplacesAnothers() {
    Semaphore endless = new Semaphore(0);
    AtomicInteger refused = new AtomicInteger();
    AtomicInteger answered = new AtomicInteger();
    try (FairRequestExecutor workers = new FairRequestExecutor("workers", 3, 8000)) {
      workers.start();
      for (int i = 0; i < 10_000; i++) {
        workers.submit("greedy", endless::acquireUninterruptibly, refused::incrementAndGet);
      }
      for (int i = 0; i < 100; i++) {
        workers.submit("modest", answered::incrementAndGet, () -> {});
      }

      await().atMost(Duration.ofMinutes(1)).until(() -> answered.get() == 100);
      assertThat(refused.get()).isBetween(1998, 2100);
    } finally {
      endless.release(10_000);
    }
  }

  @Test
  void workThatFailsCostsNeitherAWorkerNorItsCallersTurn() {
    AtomicInteger answered = new AtomicInteger();
    try (FairRequestExecutor workers = new FairRequestExecutor("test", 1, 10)) {
      workers.start();
      workers.submit(
          "caller",
          () -> {
            throw new StackOverflowError();
          },
          () -> {});
      workers.submit("caller", answered::incrementAndGet, () -> {});
      await().until(() -> answered.get() == 1);
    }
  }
}
