package dev.weir.core.read;

import dev.weir.core.sample.Allocation;
import dev.weir.core.sample.Block;
import dev.weir.core.sample.Budget;
import dev.weir.core.sample.Scanner;
import dev.weir.core.sample.Span;

/**
 * Samples a few blocks a second time while the reader is exact, and throws the result away.
 *
 * <p>Without it the sampling code would first run when a burst arrives, uncompiled and at an
 * unknown cost, which is the worst moment for either.
 */
final class Rehearsal {

  /** Enough for the JIT compiler to finish with every method on the path. */
  private static final long WARM_UP_EVENTS = 300_000;

  private static final int ONE_IN_WHILE_COLD = 4;
  private static final int ONE_IN = 200;
  private static final int EVENTS_PER_PARTIAL = 50_000;
  private static final int ROOM = 2048;
  private static final Budget[] BUDGETS = {new Budget(1, 0.001), new Budget(0.7, 0.01, 500)};

  private final Scanner scanner;
  private final Allocation allocation;
  private long rehearsed;
  private long credit;
  private int runs;

  Rehearsal(Scanner.Setup real, Allocation allocation) {
    this.allocation = allocation;
    Scanner.Rejects ignored = (partition, offset, reason) -> {};
    scanner =
        new Scanner(new Scanner.Setup(real.layout(), real.decoder(), 0, real.shards(), ignored), 0);
    scanner.begin(0, 0, ROOM, allocation);
  }

  boolean isDue(long eventsRead) {
    credit = Math.min(credit + eventsRead, EVENTS_PER_PARTIAL);
    return credit > 0;
  }

  long decoded() {
    return scanner.eventsEverDecoded();
  }

  /** Gives the number of events that it scanned. */
  int run(Block block) {
    if (scanner.events() > EVENTS_PER_PARTIAL) {
      scanner.finish(new Span(0, 0, 0, 0, 0, false, false, false));
      scanner.begin(0, 0, ROOM, allocation);
    }
    rehearsed += block.events();
    credit -= (long) block.events() * (rehearsed < WARM_UP_EVENTS ? ONE_IN_WHILE_COLD : ONE_IN);
    long openedSoFar = scanner.eventsEverOpened();
    scanner.offer(block, BUDGETS[++runs % 8 == 0 ? 1 : 0]);
    return (int) (scanner.eventsEverOpened() - openedSoFar);
  }
}
