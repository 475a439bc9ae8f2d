package dev.weir.engine.merge;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(60)
class ClosingTurnsTest {

  private static final long FOR_EVER_MS = 600_000;

  @Test
  void aShardWaitsForTheCoreThatAnotherHas() throws InterruptedException {
    var turns = new ClosingTurns(1, FOR_EVER_MS);
    List<String> closed = new CopyOnWriteArrayList<>();
    Thread second = new Thread(() -> turns.run(() -> closed.add("second")));

    turns.run(
        () -> {
          second.start();
          while (second.isAlive() && second.getState() != Thread.State.TIMED_WAITING) {
            Thread.onSpinWait();
          }
          closed.add("first");
        });
    second.join();

    assertThat(closed).containsExactly("first", "second");
  }

  @Test
  void aShardThatIsStuckHoldsNoOtherUpForLong() {
    var turns = new ClosingTurns(1, 10);
    List<String> closed = new ArrayList<>();

    turns.run(() -> turns.run(() -> closed.add("other")));

    assertThat(closed).containsExactly("other");
  }

  @Test
  void threeShardsOnTwoCoresCloseTogether() {
    var turns = new ClosingTurns(2, FOR_EVER_MS);
    turns.shareAmong(3);
    List<String> closed = new ArrayList<>();

    turns.run(() -> turns.run(() -> turns.run(() -> closed.add("third"))));

    assertThat(closed).containsExactly("third");
  }

  @Test
  void aShardThatFailsGivesItsTurnBack() {
    var turns = new ClosingTurns(1, FOR_EVER_MS);
    List<String> closed = new ArrayList<>();

    assertThatThrownBy(() -> turns.run(() -> closed.remove(0)))
        .isInstanceOf(IndexOutOfBoundsException.class);
    turns.run(() -> closed.add("next"));

    assertThat(closed).containsExactly("next");
  }
}
