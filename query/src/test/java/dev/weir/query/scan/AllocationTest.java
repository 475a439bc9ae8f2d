package dev.weir.query.scan;

import static org.assertj.core.api.Assertions.assertThat;

import com.sun.management.ThreadMXBean;
import dev.weir.core.control.Plans;
import dev.weir.core.job.Layout;
import dev.weir.core.sample.Block;
import dev.weir.core.sample.Budget;
import dev.weir.core.sample.Scanner;
import dev.weir.query.scan.Sale.Form;
import java.lang.management.ManagementFactory;
import java.util.List;
import java.util.Random;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** The smallest object takes 16 bytes, so a byte for each event would mean one in sixteen. */
class AllocationTest {

  private static final ThreadMXBean THREADS =
      ManagementFactory.getPlatformMXBean(ThreadMXBean.class);
  private static final Layout LAYOUT = Sales.layoutWithoutBreakdown();
  private static final int EVENTS = 4000;

  private final Random random = new Random(1);
  private final Scanner scanner = new Pipeline(LAYOUT, random).newScanner(0);

  @ParameterizedTest
  @EnumSource(Form.class)
  void noEventOfAKnownStratumAllocates(Form form) {
    scanner.begin(0, 0, Pipeline.AMPLE, new Plans(LAYOUT, 1));

    for (Budget budget : List.of(Budget.EXACT, new Budget(1, 0.01), new Budget(0.999, 0.01))) {
      scanner.offer(block(3, form), budget);
      assertThat(bytesToScan(block(3, form), budget)).as("%s", budget).isLessThan(EVENTS);
    }
  }

  @ParameterizedTest
  @EnumSource(names = {"KEYED", "UNKEYED"})
  void aFloodOfNewStrataAllocatesNothingOnceTheRoomIsFull(Form form) {
    scanner.begin(0, 0, 100, new Plans(LAYOUT, 1));
    scanner.offer(block(1_000_000, form), Budget.ON_TARGET);

    assertThat(bytesToScan(block(1_000_000, form), Budget.ON_TARGET)).isLessThan(EVENTS);
  }

  private Block block(int shops, Form form) {
    return new SaleBlock(
        0, Stream.generate(() -> Sale.random(random, shops, form)).limit(EVENTS).toList());
  }

  private long bytesToScan(Block block, Budget budget) {
    long before = THREADS.getCurrentThreadAllocatedBytes();
    boolean opened = scanner.offer(block, budget);
    long bytes = THREADS.getCurrentThreadAllocatedBytes() - before;
    assertThat(opened).isTrue();
    return bytes;
  }
}
