package dev.weir.core.merge;

import static dev.weir.core.Toy.window;
import static org.assertj.core.api.Assertions.assertThat;

import dev.weir.core.Toy;
import dev.weir.core.control.LatestSamplePlans;
import dev.weir.core.job.DeadlineSchedule;
import dev.weir.core.sample.BatchScanner;
import dev.weir.core.sample.OffsetSpan;
import dev.weir.core.sample.Partial;
import dev.weir.core.slice.LogMark;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A helper has begun to read a window's one sample again, and never finishes. */
class AwaitedFullReadingTest {
  private final PendingWindows windows =
      new PendingWindows(Toy.COMPILED, PublicationLedger.startingAt(window(0)), 2);
  private final DueWindows due =
      new DueWindows(
          new DeadlineSchedule(Toy.COMPILED.job()),
          false,
          windows,
          new PartialMemory(new Merger.Settings(0, false, 1000, 1 << 20), window(0)),
          new AwaitedPartials(),
          window(-5));

  @Test
  void aShardWithSlowClosesStopsWaitingWhileTheSampleCanStillBeOnTime() {
    firstCloseTakes(500, true, false);

    assertSecondIsDueAfter(800);
  }

  @Test
  void aCloseThatSkippedIsNotTakenToBeSlowerStill() {
    firstCloseTakes(800, true, true);

    assertSecondIsDueAfter(1000);
  }

  @Test
  void oneWithQuickClosesWaitsUntilJustBeforeTheCutoff() {
    firstCloseTakes(250, true, false);

    assertSecondIsDueAfter(1200);
  }

  @Test
  void soDoesOneWithFewGroups() {
    firstCloseTakes(500, false, false);

    assertSecondIsDueAfter(1200);
  }

  private void firstCloseTakes(long closeMs, boolean isLong, boolean skips) {
    add(skips ? sample(window(0)) : Toy.partial(1, window(0), whole(0, 10)));
    add(Toy.partial(2, window(0), whole(1, 40)));
    assertThat(due.next(window(1), window(1), isLong)).contains(window(0));
    due.committed(window(0), isLong, window(1) + closeMs);
    windows.byStart.remove(window(0));
    windows.ledger = PublicationLedger.startingAt(window(1));
  }

  private void assertSecondIsDueAfter(long ms) {
    var begun =
        new OffsetSpan(
            0, 0, 4, true, false, false, OffsetSpan.Doubt.NONE, LogMark.UNKNOWN, false, true);
    add(sample(window(1)));
    add(Toy.partial(2, window(1), whole(1, 40)));
    add(Toy.partial(3, window(1), begun));

    assertThat(due.next(window(2) + ms - 1, window(2), true)).isEmpty();
    assertThat(due.next(window(2) + ms, window(2), true)).contains(window(1));
  }

  private void add(Partial partial) {
    windows.get(partial.windowMs()).add(partial, 0, partial.windowMs());
  }

  private static OffsetSpan whole(int partition, long offsets) {
    return new OffsetSpan(partition, 0, offsets, true, true, false);
  }

  private static Partial sample(long windowMs) {
    BatchScanner scanner = new BatchScanner(Toy.scanning(Toy.COMPILED));
    scanner.begin(windowMs, 1, new LatestSamplePlans(Toy.COMPILED, 1));
    scanner.readInRange(0, Toy.block(6, 10, windowMs), true);
    scanner.endRange(0, 0, 4, 6);
    var header = new Partial.Header(1, 1, windowMs, List.of(whole(0, 10)));
    return scanner.finish(header).partials().get(0);
  }
}
