package dev.weir.engine.merge;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.LinkedBlockingQueue;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

class PlanSenderTest {

  @Test
  @Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
  void nobodyWaitsForAnAbsentPlanTopicAndTheLatestPlanGoesOnceItIsBack() {
    CompletableFuture<Void> topicIsBack = new CompletableFuture<>();
    CompletableFuture<Byte> lastSent = new CompletableFuture<>();
    try (PlanSender plans =
        new PlanSender(
            plan -> {
              topicIsBack.join();
              if (plan[0] == 9) {
                lastSent.complete(plan[0]);
              }
              return topicIsBack;
            },
            0)) {
      for (byte number = 0; number <= 9; number++) {
        plans.announce(new byte[] {number});
      }
      topicIsBack.complete(null);

      assertThat(lastSent.join()).isEqualTo((byte) 9);
    }
  }

  @Test
  @Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
  void whileOnePlanIsUnsavedOnlyTheLatestWaitsAndNoneIsSentTwice() throws InterruptedException {
    CompletableFuture<Void> saved = new CompletableFuture<>();
    BlockingQueue<Byte> sent = new LinkedBlockingQueue<>();
    try (PlanSender plans =
        new PlanSender(
            plan -> {
              sent.add(plan[0]);
              return saved;
            },
            0)) {
      plans.announce(new byte[] {0});
      assertThat(sent.take()).isZero();
      for (byte number = 1; number <= 9; number++) {
        plans.announce(new byte[] {number});
      }
      saved.complete(null);

      assertThat(sent.take()).isEqualTo((byte) 9);
    }
    assertThat(sent).isEmpty();
  }
}
