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
    var turns = new ClosingTurns(1, FOR_EVER_MS, () -> false);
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
    var turns = new ClosingTurns(1, 10, () -> false);
    List<String> closed = new ArrayList<>();

    turns.run(() -> turns.run(() -> closed.add("other")));

    assertThat(closed).containsExactly("other");
  }

  @Test
  void threeShardsOnTwoCoresCloseTogether() {
    var turns = new ClosingTurns(2, FOR_EVER_MS, () -> false);
    turns.shareAmong(3);
    List<String> closed = new ArrayList<>();

    turns.run(() -> turns.run(() -> turns.run(() -> closed.add("third"))));

    assertThat(closed).containsExactly("third");
  }

  @Test
  void theyAreOverOnlyOnceTheLastShardHasOnlyToWaitForItsBroker() {
    boolean[] isAnyToCome = {true};
    var turns = new ClosingTurns(2, FOR_EVER_MS, () -> isAnyToCome[0]);
    List<Boolean> areOver = new ArrayList<>(List.of(turns.areOver()));

    turns.run(
        () -> {
          isAnyToCome[0] = false;
          areOver.add(turns.areOver());
          turns.leave();
          areOver.add(turns.areOver());
        });

    assertThat(areOver).containsExactly(false, false, true);
  }

  @Test
  void aShardThatFailsGivesItsTurnBack() {
    var turns = new ClosingTurns(1, FOR_EVER_MS, () -> false);
    List<String> closed = new ArrayList<>();

    assertThatThrownBy(() -> turns.run(() -> closed.remove(0)))
        .isInstanceOf(IndexOutOfBoundsException.class);
    turns.run(() -> closed.add("next"));

    assertThat(closed).containsExactly("next");
  }
}
