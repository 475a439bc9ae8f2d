package dev.weir.engine.scan;

import static dev.weir.core.recount.UnrecountableReason.INPUT_DELETED;
import static dev.weir.core.recount.UnrecountableReason.INPUT_LOST;
import static org.assertj.core.api.Assertions.assertThat;

import dev.weir.core.merge.PartitionWindowOffsets;
import dev.weir.core.recount.CompletenessCheckedRead;
import dev.weir.core.recount.CompletenessCheckedRead.Range;
import java.util.Optional;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class RangeScanTest {

  private static final RangeScan.Sink NOWHERE = range -> (windowMs, batch) -> {};

  private final RangeScan scan =
      RangeScan.of(
          Stream.of(2, 0, 1)
              .map(p -> new Range(p, 1000, 3000, 1000, w -> PartitionWindowOffsets.UNKNOWN))
              .toList());

  @Test
  void rangesAreTakenOnceAndInTheOrderGiven() {
    assertThat(Stream.generate(() -> scan.next(NOWHERE)).limit(5).flatMap(Optional::stream))
        .map(read -> read.range().partition())
        .containsExactly(2, 0, 1);
  }

  @Test
  void theFirstRangeThatIsNotWholeEndsItForEveryThread() {
    CompletenessCheckedRead one = scan.next(NOWHERE).orElseThrow();
    CompletenessCheckedRead other = scan.next(NOWHERE).orElseThrow();

    other.fail(INPUT_DELETED);
    scan.ended(other);
    one.fail(INPUT_LOST);
    scan.ended(one);

    assertThat(scan.next(NOWHERE)).isEmpty();
    assertThat(scan.obstacle()).contains(new RangeScan.Obstacle(INPUT_DELETED, 1000));
  }

  @Test
  void aWholeRangeAndAStopAreNoObstacle() {
    CompletenessCheckedRead read = scan.next(NOWHERE).orElseThrow();
    read.locatedExactly(7);
    read.provenEnd();
    scan.ended(read);
    assertThat(scan.next(NOWHERE)).isPresent();

    scan.stop();

    assertThat(scan.next(NOWHERE)).isEmpty();
    assertThat(scan.obstacle()).isEmpty();
  }
}
