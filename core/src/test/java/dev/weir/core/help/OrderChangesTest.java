package dev.weir.core.help;

import static org.assertj.core.api.Assertions.assertThat;

import dev.weir.core.help.HelpOrders.Order;
import dev.weir.core.read.Checkpoint;
import dev.weir.core.slice.Gap;
import dev.weir.core.slice.HelpTask;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class OrderChangesTest {
  private static final long START_MS = 1_000_000;

  private final OrderChanges.Writer planner = new OrderChanges.Writer();
  private final OrderChanges.Reader node = new OrderChanges.Reader();

  @Test
  void theBytesOfAChangeDoNotFollowTheNumberOfTasks() {
    assertThat(bytesOfOneChangeAmong(4000)).isLessThan(bytesOfOneChangeAmong(40) + 8);
  }

  private static int bytesOfOneChangeAmong(int tasks) {
    var writer = new OrderChanges.Writer();
    writer.write(orders(0, 0, tasks), START_MS);
    return writer.write(orders(1, 1, tasks + 1), START_MS + 1).length;
  }

  @Test
  void aNodeGetsEachOrdersOfTwoPlannersThatDisagreeAndWriteByTurns() {
    var other = new OrderChanges.Writer();
    for (int step = 0; step < 100; step++) {
      HelpOrders first = orders(step, step, 50 + 2 * step);
      HelpOrders second = orders(step, step + 1, 50 + step);

      assertThat(node.read(planner.write(first, first.madeMs()))).contains(first);
      assertThat(node.read(other.write(second, second.madeMs()))).contains(second);
    }
  }

  @Test
  void aNodeThatMissedARecordIgnoresChangesUntilTheOrdersAreRepeatedWhole() {
    node.read(planner.write(orders(0, 0, 50), START_MS));
    planner.write(orders(1, 1, 50), START_MS + 1);
    HelpOrders last = orders(2, 2, 50);
    long laterMs = START_MS + OrderChanges.WHOLE_EVERY_MS;

    assertThat(node.read(planner.write(last, START_MS + 2))).isEmpty();
    assertThat(planner.repeat(last, laterMs - 1)).isEmpty();
    assertThat(planner.repeat(orders(3, 3, 50), laterMs)).as("replaced ones").isEmpty();
    assertThat(planner.repeat(last, laterMs).flatMap(node::read)).contains(last);
    assertThat(planner.repeat(last, 2 * laterMs)).isEmpty();
  }

  private static HelpOrders orders(long afterMs, int fromPartition, int toPartition) {
    return new HelpOrders(
        START_MS + afterMs,
        afterMs % 2 == 0,
        afterMs % 3 * START_MS,
        IntStream.range(fromPartition, toPartition)
            .mapToObj(p -> new HelpTask(Checkpoint.startOf(0).gapTo(p, Gap.END), 0, true, 9))
            .map(task -> new Order("helper", task))
            .toList());
  }
}
