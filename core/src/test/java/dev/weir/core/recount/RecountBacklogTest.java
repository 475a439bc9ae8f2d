package dev.weir.core.recount;

import static dev.weir.core.Toy.window;
import static dev.weir.core.recount.RecountUrgency.OPEN;
import static dev.weir.core.recount.RecountUrgency.ORDINARY;
import static dev.weir.core.recount.RecountUrgency.THIN;
import static dev.weir.core.recount.RecountUrgency.VERY_THIN;
import static org.assertj.core.api.Assertions.assertThat;

import dev.weir.core.Toy;
import dev.weir.core.job.Job;
import dev.weir.core.recount.RecountBacklog.Need;
import java.util.Arrays;
import java.util.function.LongFunction;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class RecountBacklogTest {

  private static final Job JOB = Toy.COMPILED.job();

  private RecountBacklog backlog = new RecountBacklog(w -> JOB, 2, window(0), "recounts");

  @Test
  void openWindowsGoFirstThenDegradedThenSampledAndTheOldestAmongEquals() {
    saw(0, Need.SAMPLED, Need.NONE);
    saw(1, Need.NONE, Need.NONE);
    saw(2, Need.DEGRADED, Need.SAMPLED);
    saw(4, Need.OPEN, Need.OPEN);
    saw(3, Need.SAMPLED, Need.OPEN);

    assertThat(backlog.next(9)).containsExactly(window(3), window(4), window(2), window(0));
    assertThat(backlog.oldestWaitingMs()).hasValue(window(0));
  }

  @Test
  void afterOpenWindowsTheThinnestGoFirstAndTheOldestAmongThoseThatAreAboutAsThin() {
    int[] readOf1000 = {1000, 600, 400, 120, 50, 90, 20};
    for (int window = 0; window < readOf1000.length; window++) {
      backlog.sawSkipped(window(window), 1000, 1000 - readOf1000[window]);
      saw(window, window == 6 ? Need.OPEN : Need.DEGRADED, Need.SAMPLED);
    }
    saw(7, Need.OPEN, Need.OPEN);
    backlog.sawSkipped(window(8), 1000, 999); // Its results have not all come.
    var order = IntStream.of(6, 7, 4, 3, 5, 2, 0, 1).mapToObj(Toy::window).toList();

    assertThat(backlog.next(9)).isEqualTo(order);
    assertThat(order.stream().map(backlog::urgency))
        .containsExactly(OPEN, OPEN, VERY_THIN, VERY_THIN, VERY_THIN, THIN, ORDINARY, ORDINARY);

    byte[] thin = backlog.thinWindows().toBytes();
    backlog.settle(window(4), 40);
    restart();
    backlog.restore(ThinWindows.parse(thin).orElseThrow());
    assertThat(backlog.next(4)).containsExactly(window(6), window(7), window(3), window(5));
    assertThat(backlog.urgency(window(4))).isEqualTo(ORDINARY);
  }

  @Test
  void aWindowWaitsForEveryShardsResultEvenAcrossARestart() {
    backlog.saw(window(0), 1, Need.OPEN, 5);
    backlog.saw(window(0), 1, Need.OPEN, 9);
    assertThat(backlog.next(9)).isEmpty();
    restart();
    backlog.saw(window(0), 0, Need.NONE, 3);

    assertThat(backlog.waiting(Need.OPEN)).isEqualTo(1);
    assertThat(backlog.resultOffset(1)).isEqualTo(9);
  }

  @Test
  void afterShardsAreRaisedEachWindowWaitsForAsManyAsItsVersionHas() {
    saw(0, Need.SAMPLED, Need.NONE);
    backlog.sawPane(window(1), 1, Need.SAMPLED, 7);
    LongFunction<Job> raised = ms -> JOB.onShards(ms < window(2) ? 2 : 3);
    backlog = RecountBacklog.parse(raised, 3, "recounts", backlog.toBytes()).orElseThrow();
    backlog.sawPane(window(1), 0, Need.NONE, 1);
    saw(2, Need.SAMPLED, Need.NONE);
    backlog = RecountBacklog.parse(raised, 3, "recounts", backlog.toBytes()).orElseThrow();
    assertThat(backlog.next(9)).containsExactly(window(0), window(1));

    backlog.saw(window(2), 2, Need.NONE, 1);

    assertThat(backlog.next(9)).containsExactly(window(0), window(1), window(2));
    assertThat(backlog.paneOffset(1)).isEqualTo(7);
  }

  @Test
  void panesThatWereDeletedUnreadAreRecounted() {
    saw(0, Need.NONE, Need.NONE);
    backlog.sawPane(window(1), 0, Need.NONE, 1);
    for (int shard = 0; shard < 2; shard++) {
      backlog.sawPane(window(3), shard, Need.NONE, 1);
      backlog.passPanes(shard, window(0), window(3), window(4));
    }
    assertThat(backlog.next(9)).containsExactly(window(1), window(2));
    assertThat(backlog.hasPassed(window(0), window(3))).isTrue();
    assertThat(backlog.hasPassed(window(0), window(5))).isFalse();

    backlog.sawPane(window(4), 0, Need.NONE, 2);
    restart();
    backlog.passPanes(0, window(0), window(5), window(6));
    backlog.sawPane(window(4), 1, Need.NONE, 2);
    assertThat(backlog.next(9)).containsExactly(window(1), window(2));
  }

  @Test
  void anExactWindowThatIsReopenedGoesFirstEvenAfterARestart() {
    saw(0, Need.SAMPLED, Need.SAMPLED);
    saw(1, Need.NONE, Need.NONE);
    backlog.reopen(window(1));
    restart();
    assertThat(backlog.next(9)).containsExactly(window(1), window(0));

    backlog.settle(window(1), 40);
    assertThat(backlog.next(9)).containsExactly(window(0));
  }

  @Test
  void aReopenedWindowIsSavedWhereAnOlderBuildWillNotRecountItAgain() {
    saw(0, Need.OPEN, Need.OPEN);
    backlog.settle(window(0), 40);
    byte[] settled = backlog.toBytes();
    backlog.reopen(window(0));

    assertThat(backlog.toBytes())
        .startsWith(Arrays.copyOf(settled, settled.length - Integer.BYTES));
  }

  @Test
  void aRecountedWindowNeverComesBackHoweverOftenItsResultIsRead() {
    saw(0, Need.SAMPLED, Need.SAMPLED);
    saw(1, Need.OPEN, Need.OPEN);
    backlog.settle(window(1), 40);
    restart();
    saw(1, Need.OPEN, Need.OPEN);

    assertThat(backlog.next(9)).containsExactly(window(0));
    assertThat(backlog.recountsOffset()).isEqualTo(40);
  }

  @Test
  void aBacklogSaysNothingOfARecountsTopicThatWasCreatedSince() {
    saw(0, Need.OPEN, Need.OPEN);
    backlog.settle(window(0), 40);

    assertThat(RecountBacklog.parse(w -> JOB, 2, "another", backlog.toBytes())).isEmpty();
  }

  private void saw(int window, Need inShard0, Need inShard1) {
    backlog.saw(window(window), 0, inShard0, 1);
    backlog.saw(window(window), 1, inShard1, 1);
  }

  private void restart() {
    backlog = RecountBacklog.parse(w -> JOB, 2, "recounts", backlog.toBytes()).orElseThrow();
  }

  @Test
  void aLateSchemaIsAwaitedAmongThousandsOfJunkIds() {
    assertThat(SchemaMiss.of(0, IntStream.rangeClosed(1, 5000).boxed().toList()))
        .contains(new SchemaMiss(0, 5000));
  }

  @Test
  void aLateSchemaIsAwaitedAmongAnyNumberOfJunkIds() {
    assertThat(SchemaMiss.of(0, IntStream.rangeClosed(1, 10_001).boxed().toList()))
        .endsWith(new SchemaMiss(0, 10_000, SchemaMiss.Kind.UNKNOWN_FROM));
  }
}
