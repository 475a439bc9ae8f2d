package dev.weir.core.read;

import static dev.weir.core.Toy.block;
import static dev.weir.core.Toy.window;
import static org.assertj.core.api.Assertions.assertThat;

import dev.weir.core.Toy;
import dev.weir.core.sample.BatchScanner;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A reader is far behind just before a close, and each of its turns takes 0.4 s. */
class SlowTurnsTest {

  private static final long CLOSE_MS = window(1);

  private final List<BatchScanner.Output> sent = new ArrayList<>();
  private final Reader reader =
      new Reader(
          new Reader.Setup(
              Toy.scanning(Toy.COMPILED), false, (output, reached) -> sent.add(output), () -> 1));
  private final CursorGroup live = reader.cursorGroups().get(0);
  private PartitionCursor cursor;

  @BeforeEach
  void takeThreeTurns() {
    reader.assign(0, new Checkpoint(window(0), 0, true, window(0)));
    cursor = reader.liveCursors().get(0);
    for (long turn = 0; turn < 3; turn++) {
      long nowMs = CLOSE_MS - 1000 + 400 * turn;
      cursor.sawEnd(5000, nowMs);
      reader.schedule(nowMs);
      assertThat(live.next(cursor, null, 1, nowMs)).isPresent();
      live.take(cursor, block(10 * turn, 10 * turn + 10, window(0)), nowMs);
    }
  }

  @Test
  void itWaitsToHearWhereTheWindowEndsAndThenSamplesAllThatIsLeft() {
    cursor.searched(window(0), 500, 500, false);
    assertThat(live.next(cursor, null, 1, CLOSE_MS + 200)).isEmpty();

    cursor.searched(window(0), 5000, 5010, false);

    assertThat(live.next(cursor, null, 1, CLOSE_MS + 220).orElseThrow().offsets()).isLessThan(10);
    assertThat(cursor.circularSample().rangeTo()).isEqualTo(4999);
  }

  @Test
  void itDoesNotWaitForEverForThatAnswer() {
    cursor.searched(window(0), 500, 500, false);

    assertThat(live.next(cursor, null, 1, CLOSE_MS + 700)).isPresent();
  }

  @Test
  void itsOwnLongScanIsNotTakenForASilentBroker() {
    cursor.setInScan(true);
    reader.tick(CLOSE_MS + 400, 1);
    assertThat(sent).isEmpty();

    cursor.setInScan(false);
    reader.tick(CLOSE_MS + 450, 1);
    assertThat(sent).hasSize(1);
  }
}
