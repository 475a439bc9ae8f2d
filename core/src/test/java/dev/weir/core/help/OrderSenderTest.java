package dev.weir.core.help;

import static org.assertj.core.api.Assertions.assertThat;

import dev.weir.core.Toy;
import dev.weir.core.job.HelpSchedule;
import java.util.List;
import org.junit.jupiter.api.Test;

class OrderSenderTest {
  private static final long NOW_MS = Toy.window(1);
  private static final List<Integer> SECOND_SHARD = List.of(1);

  private final OrderSender sender = new OrderSender(new HelpSchedule(Toy.COMPILED.job()));

  @Test
  void aReplicaOfTheFirstShardSendsAtOnceAndOnlyOnce() {
    sender.made(madeAt(0));

    assertThat(sender.due(List.of(0, 1), HelpOrders.NONE, NOW_MS)).contains(madeAt(0));
    assertThat(sender.due(List.of(0, 1), HelpOrders.NONE, NOW_MS)).isEmpty();
  }

  @Test
  void anotherSendsNothingWhileThoseAreHeardARoundLate() {
    for (long ms = 0; ms < 1000; ms += 100) {
      sender.made(madeAt(ms));
      assertThat(sender.due(SECOND_SHARD, madeAt(ms - 100), NOW_MS + ms)).isEmpty();
    }
    assertThat(sender.due(SECOND_SHARD, madeAt(900), NOW_MS + 1500)).isEmpty();
  }

  @Test
  void itSendsItsLatestOnceTheyHaveMissedTwoRounds() {
    sender.made(madeAt(0));
    assertThat(sender.due(SECOND_SHARD, madeAt(-500), NOW_MS)).isEmpty();
    sender.made(madeAt(200));

    assertThat(sender.due(SECOND_SHARD, madeAt(-500), NOW_MS + 200)).contains(madeAt(200));
  }

  private static HelpOrders madeAt(long ms) {
    return new HelpOrders(NOW_MS + ms, true, List.of());
  }
}
