package dev.weir.core.merge;

import static dev.weir.core.Toy.window;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowableOfType;

import dev.weir.core.job.Job;
import dev.weir.core.merge.AdTraffic.Keys;
import dev.weir.core.merge.AdTraffic.Shape;
import dev.weir.core.sample.Partial;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A merger has a fifth of the memory that each window's partials take. */
class SpilledWindowTest {
  private static final int PARTITIONS = 16;
  private static final int WINDOWS = 2;

  /** Enough that a partial is mostly its sums, since its header never leaves the heap. */
  private static final int FEW_CAMPAIGNS = 3000;

  private static final long LATE_MS = window(100) + 5000;

  private final List<Merger.Draft> wanted = new ArrayList<>();
  private final List<Set<Result.Row>> wantedRows = new ArrayList<>();
  private final List<Partial> topic = new ArrayList<>();
  private final Map<Long, List<byte[]>> spooled = new HashMap<>();
  private AdJob job;
  private long maxBytes;
  private int readings;
  private int lostFrom = Integer.MAX_VALUE;
  private int failingReading;

  @ParameterizedTest
  @CsvSource({"true,0", "true,3", "true,1000", "false,0", "false,3", "false,1000"})
  void itsResultsAreThoseOfAMergerWithRoomForAll(boolean waitsForAll, int partialsOnDisk) {
    read(FEW_CAMPAIGNS, AdJob.Reading.ALL);

    assertPublishesAll(merger(waitsForAll, new Spool(partialsOnDisk)));
  }

  @ParameterizedTest
  @ValueSource(ints = {FEW_CAMPAIGNS, 60_000})
  void soAreItsBoundsOverSkippedInputForWhichItReadsEachPartialOnceMore(int campaigns) {
    read(campaigns, (reader, step) -> 0.5);
    maxBytes *= 7; // The notes on each cell's blocks stay in the heap.
    Merger merger = merger(false, new Spool(0));

    assertPublishesAll(merger);
    assertThat(readings).isBetween(2, 2 * topic.size());
  }

  @Test
  void aLongLiveWindowDoesNotMakeItGiveUpTheOneBefore() {
    read(FEW_CAMPAIGNS, AdJob.Reading.ALL);
    Merger merger = merger(false, new Spool(0));

    IntStream.range(1, topic.size()).forEach(i -> merger.accept(topic.get(i), i, LATE_MS));

    assertThat(merger.isFull()).isFalse();
  }

  @Test
  void aLowerLimitCostsNoPartialAndHoldsFromTheNextWindow() {
    read(FEW_CAMPAIGNS, AdJob.Reading.ALL);
    Merger merger = merger(false, new Spool(0));
    int room = wanted.get(0).sums().room();
    merger.resize(room, 10 * maxBytes);
    int half = topic.size() / WINDOWS;
    IntStream.range(0, half - 1).forEach(i -> merger.accept(topic.get(i), i, LATE_MS));

    merger.resize(room, maxBytes);
    assertThat(merger.accept(topic.get(half - 1), half - 1, LATE_MS)).isTrue();
    assertPublishes(merger, 0);

    IntStream.range(half, topic.size()).forEach(i -> merger.accept(topic.get(i), i, LATE_MS));
    assertThat(merger.bytesHeld()).isLessThan(maxBytes * 3 / 2);
    assertPublishes(merger, 1);
  }

  @Test
  void withNowhereToSpillItSaysWhichPartialsItLeavesOut() {
    read(FEW_CAMPAIGNS, AdJob.Reading.ALL);
    Merger merger = merger(false, SumsSpool.NONE);

    assertThat(IntStream.range(0, topic.size() / WINDOWS))
        .extracting(i -> merger.accept(topic.get(i), i, LATE_MS))
        .startsWith(true)
        .endsWith(false);
  }

  @Test
  void allThatTheTopicHasLostIsDiscardedAfterOnePass() {
    read(FEW_CAMPAIGNS, AdJob.Reading.ALL);
    Merger merger = merger(true, new Spool(0));
    int half = topic.size() / WINDOWS;
    IntStream.range(0, half).forEach(i -> merger.accept(topic.get(i), i, LATE_MS));
    lostFrom = half / 2;

    var first =
        catchThrowableOfType(UnreadablePartialException.class, () -> merger.draft(window(0)));

    assertThat(merger.discard(first.partial()))
        .hasSizeGreaterThan(1)
        .containsExactlyInAnyOrderElementsOf(LongStream.range(lostFrom, half).boxed().toList());
    assertThat(merger.draft(window(0)).decision().partials()).hasSize(lostFrom);
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void aFetchThatFailsCostsNoPartial(boolean isAtTheClose) {
    read(FEW_CAMPAIGNS, AdJob.Reading.ALL);
    Merger merger = merger(true, new Spool(0));
    long nowMs = isAtTheClose ? LATE_MS : window(0) + 1;
    failingReading = 2;

    IntStream.range(0, topic.size() / WINDOWS).forEach(i -> merger.accept(topic.get(i), i, nowMs));
    if (isAtTheClose) {
      assertThatThrownBy(() -> merger.draft(window(0)))
          .isInstanceOf(SpoolUnavailableException.class);
    }

    assertThat(readings).isGreaterThanOrEqualTo(failingReading);
    assertPublishes(merger, 0);
  }

  private void read(int campaigns, AdJob.Reading reading) {
    var traffic = new AdTraffic(Keys.SPREAD, Shape.STEADY, campaigns, PARTITIONS, 250_000, 1);
    job = new AdJob(traffic, PARTITIONS, Job.Bounds.LEARNED);
    for (int n = 0; n < WINDOWS; n++) {
      job.read(reading);
      topic.addAll(job.partials);
    }
    IntStream.range(0, topic.size()).forEach(i -> job.merger.accept(topic.get(i), i, LATE_MS));
    for (int n = 0; n < WINDOWS; n++) {
      wanted.add(job.merger.draft(window(n)));
      wantedRows.add(rowsOf(wanted.get(n)));
      job.merger.settle(job.merger.ledgerWith(window(n)), LATE_MS);
    }
    maxBytes = job.partials.stream().mapToLong(Partial::bytes).sum() / 5;
  }

  private Merger merger(boolean waitsForAll, SumsSpool spool) {
    var settings = new Merger.Settings(0, waitsForAll, wanted.get(0).sums().room(), maxBytes);
    var ledger = PublicationLedger.startingAt(window(0));
    var merger = new Merger(job.compiled, settings, ledger, PARTITIONS, 0);
    merger.spillsTo(spool);
    return merger;
  }

  private void assertPublishesAll(Merger merger) {
    for (int n = 0; n < WINDOWS; n++) {
      int from = (int) merger.rewind(LATE_MS).orElse(n == 0 ? 0 : topic.size());
      for (int i = from; i < topic.size(); i++) {
        assertThat(merger.accept(topic.get(i), i, LATE_MS)).isTrue();
      }
      assertThat(merger.bytesHeld()).isLessThan(maxBytes * 3 / 2);
      assertPublishes(merger, n);
    }
  }

  private void assertPublishes(Merger merger, int n) {
    assertThat(merger.due(LATE_MS, LATE_MS)).contains(window(n));
    assertThat(rowsOf(merger.draft(window(n)))).isEqualTo(wantedRows.get(n));

    merger.settle(merger.ledgerWith(window(n)), LATE_MS);
    assertThat(spooled).doesNotContainKey(window(n));
  }

  private static Set<Result.Row> rowsOf(Merger.Draft draft) {
    List<Result.Row> rows = draft.result().answers().get(0).rows();
    Set<Result.Row> distinct = Set.copyOf(rows);
    assertThat(distinct).hasSameSizeAs(rows);
    return distinct;
  }

  private final class Spool implements SumsSpool {
    private final int room;

    Spool(int room) {
      this.room = room;
    }

    @Override
    public Optional<Supplier<Optional<Partial>>> leaveInTopic(long offset) {
      return Optional.of(
          () -> {
            if (++readings == failingReading) {
              throw new SpoolUnavailableException("No fetch", new IllegalStateException());
            }
            return Optional.of(topic.get((int) offset)).filter(any -> offset < lostFrom);
          });
    }

    @Override
    public Optional<Supplier<byte[]>> add(long windowMs, byte[] sums) {
      List<byte[]> file = spooled.computeIfAbsent(windowMs, any -> new ArrayList<>());
      int place = file.size();
      if (place == room) {
        return Optional.empty();
      }
      file.add(sums);
      return Optional.of(() -> spooled.get(windowMs).get(place));
    }

    @Override
    public void release(long windowMs) {
      spooled.remove(windowMs);
    }
  }
}
