package dev.weir.core.read;

import dev.weir.core.control.Plans;
import dev.weir.core.sample.Allocation;
import dev.weir.core.sample.Scanner;
import dev.weir.core.sample.Stage;
import java.util.ArrayDeque;

/** Lends scanners to a reader's open windows, and counts what they all read. */
final class Scanners {

  /** Two windows are open at a close. A scanner that is used again still has its strata's names. */
  private static final int MOST_SPARE = 2;

  final Throughput throughput = new Throughput();

  private final Scanner.Setup setup;
  private final ArrayDeque<Scanner> spare = new ArrayDeque<>();

  Allocation allocation;
  int room = 1 << 16;

  // Running totals of events.
  long read;
  long skipped;
  long decoded;
  long stragglers;

  Scanners(Scanner.Setup setup) {
    this.setup = setup;
    allocation = new Plans(setup.layout(), setup.shards());
  }

  Scanner borrow(long windowMs) {
    Scanner scanner = spare.isEmpty() ? new Scanner(setup) : spare.pop();
    begin(scanner, windowMs);
    return scanner;
  }

  void begin(Scanner scanner, long windowMs) {
    // Through the field, so that a plan which arrives during the partial is used at once.
    scanner.begin(windowMs, room, (r, s, h, c, k) -> allocation.size(r, s, h, c, k));
  }

  void giveBack(Scanner scanner) {
    spare.push(scanner);
    if (spare.size() > MOST_SPARE) {
      spare.removeLast();
    }
  }

  /** The seeded random number that places the arc of the range which starts at an offset. */
  double rankOf(int partition, long offset) {
    return Stage.rank(Stage.INTAKE.stream(setup.seed(), partition), offset);
  }
}
