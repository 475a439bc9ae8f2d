package dev.weir.core.read;

import dev.weir.core.sample.Block;
import dev.weir.core.sample.Partial;
import dev.weir.core.sample.Scanner;
import java.util.List;

/**
 * Runs a few of a new reader's blocks through sampling and skipping, and throws the result away.
 * The JIT compiler leaves out branches that were never taken, so without this the first overload
 * would begin by discarding the compiled scan, just when there is no CPU to compile it again.
 */
final class Rehearsal {

  private static final int EVENTS = 400_000;
  private static final int ONE_EVENT_IN = 16;
  private static final int EVENTS_IN_A_PARTIAL = 20_000;
  private static final int ROOM = 1024;

  /** Small, so that events are soon shed. */
  private static final float CAPACITY = 2;

  private Scanner scanner;
  private long seen;
  private long rehearsed;

  Rehearsal(Scanner.Setup real) {
    Scanner.Rejects ignored = (partition, offset, reason) -> {};
    scanner = new Scanner(new Scanner.Setup(real.layout(), real.decoder(), 0, 1, ignored));
    begin();
  }

  private void begin() {
    scanner.begin(
        rehearsed,
        ROOM,
        (reservoir, stratum, shard, channel, keyed) ->
            reservoir.resize(CAPACITY, Float.POSITIVE_INFINITY));
  }

  /** Is shown every block that is read in full. */
  void offer(Block block) {
    seen += block.events();
    if (scanner == null || seen < ONE_EVENT_IN * (rehearsed + block.events())) {
      return;
    }
    rehearsed += block.events();
    long offsets = block.nextOffset() - block.baseOffset();
    scanner.readInRange(0, block, false);
    scanner.endRange(0, block.baseOffset(), offsets, offsets);
    scanner.endBlock();
    if (scanner.eventsRead() > EVENTS_IN_A_PARTIAL) {
      scanner.finish(new Partial.Header(0, 0, 0, List.of()));
      begin();
    }
    scanner = rehearsed < EVENTS ? scanner : null;
  }
}
