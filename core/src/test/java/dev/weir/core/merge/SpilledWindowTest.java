package dev.weir.core.merge;

import static dev.weir.core.Toy.window;
import static org.assertj.core.api.Assertions.assertThat;

import dev.weir.core.job.Job;
import dev.weir.core.merge.AdTraffic.Keys;
import dev.weir.core.merge.AdTraffic.Shape;
import dev.weir.core.sample.Partial;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Supplier;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A merger that waits for all has a fifth of the memory that each window's partials take. */
class SpilledWindowTest {
  private static final int PARTITIONS = 16;

  private final AdJob job =
      new AdJob(
          new AdTraffic(Keys.SPREAD, Shape.STEADY, 500, PARTITIONS, 100_000, 1),
          PARTITIONS,
          Job.Bounds.LEARNED);
  private final List<byte[]> spooled = new ArrayList<>();
  private final List<Partial> topic = new ArrayList<>();

  @ParameterizedTest
  @ValueSource(ints = {0, 3, Integer.MAX_VALUE})
  void itsResultsAreThoseOfAMergerWithRoomForAll(int partialsThatFitOnDisk) {
    List<Merger.Draft> wanted = new ArrayList<>();
    for (int n = 0; n < 2; n++) {
      wanted.add(job.next(AdJob.Reading.ALL));
      topic.addAll(job.partials);
    }
    long maxBytes = job.partials.stream().mapToLong(Partial::bytes).sum() / 5;
    var settings = new Merger.Settings(0, true, wanted.get(0).sums().room(), maxBytes);
    var ledger = PublicationLedger.startingAt(window(0));
    var merger = new Merger(job.compiled, settings, ledger, PARTITIONS, 0);
    merger.spillsTo(new Spool(partialsThatFitOnDisk));
    long nowMs = window(100) + 5000;

    for (int n = 0; n < 2; n++) {
      for (int i = (int) merger.rewind(nowMs).orElse(0); i < topic.size(); i++) {
        merger.accept(topic.get(i), i, nowMs);
      }
      assertThat(merger.bytesHeld()).isLessThan(maxBytes * 3 / 2);
      assertThat(merger.due(nowMs, nowMs)).contains(window(n));
      assertThat(merger.draft(window(n)).result().answers().get(0).rows())
          .containsExactlyInAnyOrderElementsOf(wanted.get(n).result().answers().get(0).rows());

      merger.settle(merger.ledgerWith(window(n)), nowMs);
      assertThat(spooled).isEmpty();
    }
  }

  private final class Spool implements SumsSpool {
    private final int room;

    Spool(int room) {
      this.room = room;
    }

    @Override
    public Optional<Supplier<Optional<Partial>>> leaveInTopic(long offset) {
      return Optional.of(() -> Optional.of(topic.get((int) offset)));
    }

    @Override
    public Optional<Supplier<byte[]>> add(byte[] sums) {
      int place = spooled.size();
      if (place == room) {
        return Optional.empty();
      }
      spooled.add(sums);
      return Optional.of(() -> spooled.get(place));
    }

    @Override
    public void clear() {
      spooled.clear();
    }
  }
}
