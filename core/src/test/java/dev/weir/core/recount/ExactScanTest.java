package dev.weir.core.recount;

import static dev.weir.core.Toy.block;
import static dev.weir.core.Toy.marker;
import static dev.weir.core.Toy.window;
import static org.assertj.core.api.Assertions.assertThat;

import dev.weir.core.Toy;
import dev.weir.core.estimate.Bound;
import dev.weir.core.merge.Cover;
import dev.weir.core.merge.Extent;
import dev.weir.core.merge.Result;
import dev.weir.core.sample.Block;
import dev.weir.core.sample.Partial;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Window 1 is recounted. Each event's value is its offset. */
class ExactScanTest {

  private static final long BEFORE = window(1) - 1;
  private static final long INSIDE = window(1);
  private static final long AFTER = window(2);

  private final List<Partial> partials = new ArrayList<>();

  @Test
  void aBlockOnEitherSideProvesBothEnds() {
    ExactScan scan = located(10, 0, true);
    take(scan, block(5, 10, BEFORE), block(10, 20, INSIDE), marker(20, INSIDE));
    assertThat(scan.isDone()).isFalse();
    take(scan, block(21, 30, AFTER - 1), block(30, 40, AFTER));

    assertExact(scan, Toy.sum(10, 20) + Toy.sum(21, 30));
  }

  @Test
  void anIdlePartitionClosesOnlyOnProof() {
    ExactScan scan = located(0, 0, true);
    take(scan, block(0, 10, INSIDE));
    assertThat(scan.isDone()).isFalse();
    scan.provenEnd();

    assertExact(scan, Toy.sum(0, 10));
  }

  @Test
  void whatLiveReadersProvedNeedsNoBlockOutsideTheWindow() {
    ExactScan scan = scan(new Extent(10, 20, true));
    take(scan, block(10, 20, INSIDE));

    assertExact(scan, Toy.sum(10, 20));
  }

  @Test
  void aWindowThatIsKnownToBeEmptyNeedsNoReadingEvenIfAllElseHasExpired() {
    ExactScan scan = scan(new Extent(10, 10, true));

    assertThat(scan.isDone()).isTrue();
    assertThat(Cover.of(partials).isFinished(1)).isTrue();
  }

  @Test
  void aWindowThatBeginsAtTheStartOfWhatRetentionLeftMayHaveBeenLonger() {
    assertThat(located(10, 10, true).obstacle()).contains(Obstacle.INPUT_DELETED);
  }

  @Test
  void theStartOfATopicThatWasCreatedAgainProvesNothing() {
    assertLost(located(0, 0, false), block(0, 10, INSIDE));
    assertLost(located(0, 0, false), block(0, 10, AFTER));
  }

  @Test
  void aLogThatIsShorterThanReadersSawItHasLostInput() {
    assertLost(scan(new Extent(10, 30, true)), block(10, 20, INSIDE), block(20, 40, AFTER));
    assertLost(scan(new Extent(10, 30, false)), block(10, 20, INSIDE), block(20, 40, AFTER));
    ExactScan idle = scan(new Extent(10, 30, true));
    take(idle, block(10, 20, INSIDE));
    idle.provenEnd();
    assertLost(idle);
  }

  @Test
  void blocksThatDoNotFitTheKnownEndsAreFromAnotherLog() {
    assertLost(scan(new Extent(10, 30, true)), block(5, 30, INSIDE));
    assertLost(scan(new Extent(10, 30, true)), block(10, 35, INSIDE));
  }

  @Test
  void aGapIsLostInputAtEitherEndOrWithin() {
    assertLost(located(12, 0, true), block(12, 20, INSIDE));
    assertLost(scan(new Extent(10, 30, true)), block(10, 15, INSIDE), block(20, 30, INSIDE));
    assertLost(located(0, 0, true), block(0, 15, INSIDE), block(20, 30, AFTER));
  }

  @Test
  void aProducersStampNeitherOpensNorClosesAWindow() {
    assertLost(located(10, 0, true), new Unsound(block(5, 10, BEFORE)), block(10, 20, INSIDE));
    assertLost(located(0, 0, true), block(0, 10, INSIDE), new Unsound(block(10, 20, AFTER)));
  }

  @Test
  void anOldRecordStampedInTheFutureMisleadsTheSearchButNotTheScan() {
    ExactScan scan = located(0, 0, true);
    take(scan, new Unsound(block(0, 1, AFTER)), block(1, 10, BEFORE));
    take(scan, block(10, 20, INSIDE), block(20, 21, AFTER));

    assertExact(scan, Toy.sum(10, 20));
  }

  private record Unsound(Block block) implements Block {
    @Override
    public long baseOffset() {
      return block.baseOffset();
    }

    @Override
    public long nextOffset() {
      return block.nextOffset();
    }

    @Override
    public long timestampMs() {
      return block.timestampMs();
    }

    @Override
    public int events() {
      return block.events();
    }

    @Override
    public Events open() {
      return block.open();
    }

    @Override
    public boolean isSound() {
      return false;
    }
  }

  private ExactScan scan(Extent known) {
    var range = new ExactScan.Range(0, window(1), window(2), known);
    return new ExactScan(Toy.scanning(Toy.LAYOUT), range, 7, partials::addAll);
  }

  private ExactScan located(long offset, long logStart, boolean originalTopic) {
    ExactScan scan = scan(Extent.UNKNOWN);
    scan.located(offset, logStart, originalTopic);
    return scan;
  }

  private static void take(ExactScan scan, Block... blocks) {
    for (Block block : blocks) {
      assertThat(scan.isDone()).isFalse();
      scan.take(block);
    }
  }

  private static void assertLost(ExactScan scan, Block... blocks) {
    take(scan, blocks);
    assertThat(scan.obstacle()).contains(Obstacle.INPUT_LOST);
  }

  private void assertExact(ExactScan scan, double sum) {
    assertThat(scan.isDone()).isTrue();
    assertThat(scan.obstacle()).isEmpty();
    assertThat(Cover.of(partials).isFinished(1)).isTrue();
    Result.Answer answer = ExactJob.result(Toy.LAYOUT, window(1), 0, partials, 10).answers().get(0);
    assertThat(ExactJob.isExact(answer)).isTrue();
    assertThat(answer.rows().get(0).measures()).containsExactly(Bound.exact(sum));
  }
}
