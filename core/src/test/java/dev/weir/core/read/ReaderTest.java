package dev.weir.core.read;

import static dev.weir.core.Toy.block;
import static dev.weir.core.Toy.marker;
import static dev.weir.core.Toy.window;
import static org.assertj.core.api.Assertions.assertThat;

import dev.weir.core.Toy;
import dev.weir.core.control.LatestSamplePlans;
import dev.weir.core.estimate.Bound;
import dev.weir.core.job.CompiledJob;
import dev.weir.core.merge.PartialSelection;
import dev.weir.core.merge.PriorWindowEvidence;
import dev.weir.core.merge.Result;
import dev.weir.core.merge.ResultBuilder;
import dev.weir.core.merge.WindowSums;
import dev.weir.core.sample.BatchScanner;
import dev.weir.core.sample.OffsetSpan;
import dev.weir.core.sample.Partial;
import dev.weir.core.sample.SamplingRecord;
import dev.weir.core.scan.EventBatch;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.stream.Stream;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class ReaderTest {

  private static final int LIVE = 0;
  private static final int LATE = 1;

  private final List<Partial> partials = new ArrayList<>();
  private final List<Checkpoint> checkpoints = new ArrayList<>();
  private final List<Integer> partialsAtCheckpoint = new ArrayList<>();
  private long spanIds;
  private boolean keepsOrder;
  private long nowMs = window(0);
  private Reader reader = reader(Toy.COMPILED, Checkpoint.startOf(window(0)));

  @Test
  void aReaderFinishesItsLastWindowAndThenFetchesNothing() {
    reader.endAt(window(1));
    read(block(0, 5, window(0)), block(5, 9, window(1)), block(9, 10, window(2)));
    reader.tick(window(5), 1);

    assertExact(0, 0, 5);
    assertThat(partials).allMatch(partial -> partial.windowMs() == window(0));
    assertThat(ready(LIVE, window(5))).isEmpty();
    assertThat(ready(LATE, window(5))).isEmpty();
  }

  @Test
  void aPartialThatNearsTheLogsLimitIsSentAtOnce() {
    reader.limitPartialsTo(2000); // At first, an event in hand counts as a stratum of 256 bytes.
    read(block(0, 9, window(0)));
    assertThat(partials).first().extracting(first -> first.spans().get(0).to()).isEqualTo(4L);

    read(block(9, 10, window(1)));
    assertExact(0, 0, 9);
  }

  @Test
  void aReaderThatFollowsAnotherFetchesNothingBeforeItsFirstWindow() {
    reader = reader(Toy.COMPILED, Checkpoint.startOf(window(1)));
    reader.beginAt(window(1));

    assertThat(ready(LIVE, window(1) - 1)).isEmpty();
    assertThat(ready(LIVE, window(1) + 1000)).hasSize(1);
  }

  @Test
  void aWindowStaysOpenUntilABlockIsStampedAtItsEnd() {
    read(block(0, 5, window(0)), block(5, 9, window(1) - 1));
    nowMs = window(1) + 1000;
    reader.tick(nowMs, 1);
    assertThat(cover(0).isFinished(1)).isFalse();

    read(block(9, 12, window(1)));
    assertExact(0, 0, 9);
  }

  @Test
  void aTimestampThatGoesBackStaysInTheWindowOfItsOffset() {
    read(
        block(0, 5, window(0)),
        block(5, 7, window(1)),
        block(7, 9, window(0) + 1),
        block(9, 10, window(2)));

    assertExact(0, 0, 5);
    assertExact(1, 5, 9);
  }

  @Test
  void blocksBeforeTheFirstWindowBelongToNone() {
    read(block(0, 5, window(0) - 1), block(5, 7, window(0)), block(7, 8, window(1)));

    assertExact(0, 5, 7);
    assertThat(reader.stats().stragglers()).isZero();
  }

  @Test
  void windowsThatATimestampJumpsOverAreExactlyEmpty() {
    read(block(0, 5, window(0)), block(5, 6, window(3)));

    assertExact(1, 5, 5);
    assertExact(2, 5, 5);
    assertThat(cover(3).isFinished(1)).isFalse();
  }

  @ParameterizedTest
  @CsvSource({"false,false", "false,true", "true,false", "true,true"})
  void aLongRunOfEmptyWindowsIsClosedOnlyAsFastAsMergersPublish(boolean exact, boolean byProof) {
    keepsOrder = exact;
    reader = reader(Toy.COMPILED, Checkpoint.startOf(window(0)));
    nowMs = window(5000);
    reader.tick(nowMs, 0);
    PartitionCursor cursor = ready(exact ? LIVE : LATE, nowMs).get(0);
    cursor.located(0, 0, nowMs);

    for (int published : new int[] {0, 20}) {
      long settledMs = published == 0 ? 0 : window(published);
      reader.follow(new LatestSamplePlans(Toy.COMPILED, 1), settledMs);
      reader.schedule(nowMs);
      if (byProof) {
        cursor.provenEnd(0, nowMs);
      } else {
        read(cursor, block(0, 5, nowMs));
      }

      assertThat(cursor.windowMs()).isEqualTo(window(published + 30));
      assertThat(ready(exact ? LIVE : LATE, nowMs)).isEmpty();
    }
  }

  /** The next window's first record is at offset 1,000, and has told the broker otherwise. */
  @ParameterizedTest
  @CsvSource({"1001,9000", "5000,9000", "9000,9000"})
  void aWindowThatAFalseOffsetHadItSkipPastIsWithdrawn(long claimed, long visibleEnd) {
    skipUpTo(claimed, visibleEnd);

    assertUnknown(0);
    assertThat(cover(0).used(1).get(0).isLost()).isFalse();
    assertThat(live().windowMs()).isEqualTo(window(1));
    assertThat(live().isLocated()).isFalse();
  }

  @ParameterizedTest
  @ValueSource(longs = {500, 1000})
  void aReaderThatSkipsEndsItsWindowWhereTheStampsDoWhateverASearchSays(long claimed) {
    skipUpTo(claimed, 9000);

    assertThat(result(0).events()).isEqualTo(1000);
    assertThat(result(0).eventsMissing()).hasValue(0);
  }

  /** Skips all that a search allows, and reads on until the first window is over. */
  private void skipUpTo(long claimed, long visibleEnd) {
    read(block(0, 5, window(0)));
    live().searched(window(0), claimed, visibleEnd, false);
    live().beginCircularSample(live().passable(), 1);
    while (live().windowMs() == window(0)) {
      CircularSample sample = live().circularSample();
      long at = sample == null ? live().position() : sample.next();
      read(block(at, at + 1, window(at < 1000 ? 0 : 1)));
    }
  }

  @Test
  void markersTakeOffsetsAndCloseWindowsButAreNotEvents() {
    read(block(0, 5, window(0)), marker(5, window(0)), marker(6, window(1)));

    assertThat(cover(0).isFinished(1)).isTrue();
    assertThat(result(0).events()).isEqualTo(5);
    assertThat(result(0).eventsMissing()).hasValue(0);
  }

  @Test
  void aWildTimestampClosesWindowsNoFasterThanTheClock() {
    read(block(0, 1, window(1_000_000)));

    assertThat(partials).hasSizeLessThan(10);
    assertThat(ready(LIVE, nowMs)).isEmpty();
    assertThat(ready(LIVE, nowMs + Toy.WINDOW_MS)).hasSize(1);
  }

  @Test
  void anIdleWindowClosesOnlyOnceTheLogIsReadToItsProvenEnd() {
    read(block(0, 5, window(0)));
    proveEnd(6, window(2));
    proveEnd(5, window(1) - 1);
    assertThat(partials).isEmpty();

    proveEnd(5, window(2));
    assertExact(0, 0, 5);
    assertExact(1, 5, 5);
    assertThat(cover(2).isFinished(1)).isFalse();
  }

  @Test
  void eventsStampedInsideAProvenWindowAreReportedAndJoinNoOther() {
    read(block(0, 5, window(0)));
    proveEnd(5, window(1));
    read(block(5, 8, window(1) - 1), block(8, 9, window(1)), block(9, 10, window(2)));

    assertThat(reader.stats().stragglers()).isEqualTo(3);
    assertExact(1, 8, 9);
  }

  @Test
  void aSuccessorStillCountsEventsStampedInsideAProvenWindow() {
    read(block(0, 5, window(0)));
    proveEnd(5, window(1));
    takeOverFrom(checkpoints.size() - 1);
    read(block(5, 8, window(1) - 1), block(8, 9, window(1)));

    assertThat(reader.stats().stragglers()).isEqualTo(3);
  }

  @Test
  void aCursorThatIsHandedOverWhileItSeeksItsWindowFindsNoStragglers() {
    EventBatch[] log = {
      block(0, 5, window(0) - 2), block(5, 8, window(0) - 1), block(8, 9, window(0))
    };
    read(log[0]);
    reader = reader(Toy.COMPILED, reader.release(List.of(0)).get(0));
    read(log);

    assertThat(reader.stats().stragglers()).isZero();
  }

  /** Otherwise a recount could not tell that the log had come back without those events. */
  @Test
  void allThatWasReadIsReportedSoonAfterTheLeaderFallsSilent() {
    nowMs = window(1) - 100;
    reader.tick(nowMs, 1);
    read(block(0, 600, nowMs));
    live().sawEnd(600, nowMs);
    for (; nowMs < window(1) + 800; nowMs += Reader.TICK_MS) {
      reader.schedule(nowMs);
      reader.tick(nowMs, 1);
    }

    assertThat(partials).extracting(partial -> partial.spans().get(0).to()).containsExactly(600L);
  }

  @Test
  void aWindowWhoseStartMayBeDeletedIsNotExact() {
    nowMs = window(5);
    live().located(100, 100, nowMs);
    read(block(100, 105, window(1) + 1), block(105, 108, window(2)), block(108, 109, window(3)));

    assertUnknown(0, 1);
    assertExact(2, 105, 108);
  }

  @Test
  void aLossTaintsEveryWindowThatItCouldTouchAndNoLaterOne() {
    read(block(0, 5, window(0)));
    nowMs = window(5);
    live().lost(50, nowMs);
    read(block(50, 55, window(2) + 1), block(55, 58, window(3)), block(58, 59, window(4)));

    assertUnknown(0, 1, 2);
    assertExact(3, 55, 58);
  }

  @Test
  void aPartitionMovedToAnotherReaderCarriesOnWhereItWas() {
    read(block(0, 5, window(0)));
    Checkpoint next = reader.release(List.of(0)).get(0);
    assertThat(reader.release(List.of(0))).isEmpty();

    reader = reader(Toy.COMPILED, next);
    assertThat(live().position()).isEqualTo(5);
    read(block(5, 9, window(0) + 1), block(9, 12, window(1)));

    assertExact(0, 0, 9);
  }

  @Test
  void aLossIsNotForgottenWhenThePartitionChangesHands() {
    read(block(0, 5, window(0)));
    nowMs = window(5);
    live().lost(50, nowMs);
    reader.release(List.of(0));

    takeOverFrom(checkpoints.size() - 1);
    if (!live().isLocated()) {
      live().located(50, 50, nowMs);
    }
    read(block(50, 55, window(2) + 1), block(55, 58, window(3)), block(58, 59, window(4)));

    assertUnknown(0, 1, 2);
    assertExact(3, 55, 58);
  }

  @Test
  void afterATruncationTheWindowIsFoundAgainAndIsNotExact() {
    read(block(0, 9, window(0)));
    live().truncated(4, nowMs);
    read(block(0, 4, window(0)), block(4, 12, window(1)), block(12, 13, window(2)));

    assertUnknown(0);
    assertThat(result(0).events()).as("at most what the log still holds").isLessThanOrEqualTo(4);
    assertExact(1, 4, 12);
  }

  @Test
  void aSuccessorDoesNotResumeFromAnOffsetThatWasTruncatedAway() {
    read(block(0, 9, window(0)));
    live().truncated(4, nowMs);

    takeOverFrom(checkpoints.size() - 1);
    read(
        block(0, 4, window(0)),
        block(4, 9, window(1)),
        block(9, 12, window(1)),
        block(12, 13, window(2)));

    assertUnknown(0);
    assertExact(1, 4, 12);
  }

  @Test
  void windowsAreNotExactUntilTheFirstBlockAfterACut() {
    read(block(0, 9, window(0)));
    nowMs = window(5);
    live().truncated(4, nowMs);
    read(
        block(0, 4, window(0)),
        block(4, 6, window(2)),
        block(6, 7, window(3)),
        block(7, 8, window(4)));

    assertUnknown(0, 1, 2);
    assertExact(3, 6, 7);
  }

  @Test
  void aSuccessorKnowsTheTopicAndTheEpochOfTheLastRecordRead() {
    live().follows("first", 7, nowMs);
    read(new Odd(block(0, 9, window(0)), true, 6));
    reader.release(List.of(0));
    takeOverFrom(checkpoints.size() - 1);

    assertThat(live().lastEpoch()).isEqualTo(6);
    assertThat(live().follows("first", 8, nowMs)).isTrue();
    assertThat(live().follows("second", 0, nowMs)).isFalse();
    read(block(0, 12, window(0)), block(12, 13, window(1)), block(13, 14, window(2)));

    assertUnknown(0);
    assertExact(1, 12, 13);
  }

  @Test
  void aBlockStampedByItsProducerClosesNoWindowAndIsMissing() {
    read(block(0, 5, window(0)), new Odd(block(5, 6, window(4)), false, 0), block(6, 9, window(0)));
    assertThat(partials).isEmpty();
    read(block(9, 12, window(1)), block(12, 13, window(2)));

    assertUnknown(0);
    assertThat(result(0).events()).isEqualTo(8);
    assertExact(1, 9, 12);
  }

  @Test
  void aBlockStampedByItsProducerMayBeInAnyWindowUpToTheNextStamp() {
    nowMs = window(9);
    read(block(0, 5, window(0)), new Odd(block(5, 6, 0), false, 0), block(6, 9, window(2)));
    read(block(9, 12, window(3)), block(12, 13, window(4)));

    assertUnknown(0, 1, 2);
    assertExact(3, 9, 12);
  }

  @Test
  void aBlockStampedByItsProducerBeforeTheFirstWindowDoesNoHarm() {
    read(new Odd(block(0, 1, window(4)), false, 0), block(1, 3, window(0) - 1));
    read(block(3, 5, window(0)), block(5, 6, window(1)));

    assertExact(0, 3, 5);
  }

  @Test
  void aGapLeftByCompactionIsMissingFromTheWindowsOnBothSides() {
    nowMs = window(9);
    read(
        block(0, 5, window(0)),
        block(8, 9, window(1)),
        block(9, 12, window(2)),
        block(12, 13, window(3)));

    assertUnknown(0, 1);
    assertExact(2, 9, 12);
  }

  @Test
  void aSamplingRecordTellsWhenItsOffsetsHoldOtherEvents() {
    assertThat(samplingRecordOf(block(0, 5, window(0))).checksum())
        .isEqualTo(samplingRecordOf(block(0, 5, window(0))).checksum())
        .isNotEqualTo(samplingRecordOf(block(1, 6, window(0))).checksum());
  }

  private static SamplingRecord samplingRecordOf(EventBatch batch) {
    BatchScanner scanner = new BatchScanner(Toy.scanning(Toy.COMPILED));
    scanner.begin(window(0), 1, new LatestSamplePlans(Toy.COMPILED, 1));
    scanner.read(0, batch, true);
    OffsetSpan span = new OffsetSpan(0, 0, 6, true, true, false);
    return scanner.finish(new Partial.Header(1, 1, window(0), List.of(span))).samplingRecord();
  }

  private record Odd(EventBatch plain, boolean isSound, int leaderEpoch) implements EventBatch {
    @Override
    public long baseOffset() {
      return plain.baseOffset();
    }

    @Override
    public long nextOffset() {
      return plain.nextOffset();
    }

    @Override
    public long timestampMs() {
      return plain.timestampMs();
    }

    @Override
    public int events() {
      return plain.events();
    }

    @Override
    public Events open() {
      return plain.open();
    }
  }

  @Test
  void aBacklogIsLeftToALateCursorWhileTheLiveOneMovesToThePresent() {
    EventBatch[] log = {
      block(0, 5, window(0)),
      block(5, 9, window(1)),
      block(9, 12, window(3)),
      block(12, 13, window(4))
    };
    read(log[0]);
    nowMs = window(3) + 5000;
    reader.tick(nowMs, 1);

    read(log);
    assertExact(3, 9, 12);
    assertThat(checkpoints.get(checkpoints.size() - 1).owedFromMs()).isEqualTo(window(0));

    read(ready(LATE, nowMs).get(0), log);
    assertExact(0, 0, 5);
    assertExact(1, 5, 9);
    assertExact(2, 9, 9);
    assertThat(ready(LATE, nowMs)).isEmpty();
    assertThat(reader.stats().events()).as("each read once").isEqualTo(13);
  }

  @Test
  void aSuccessorCarriesOnWithALateWindowWhereItWas() {
    EventBatch[] log = {block(0, 5, window(0)), block(5, 9, window(0)), block(9, 12, window(1))};
    read(log[0]);
    nowMs = window(1) + 5000;
    reader.tick(nowMs, 1);
    Checkpoint next = reader.release(List.of(0)).get(0);
    reader = reader(Toy.COMPILED, next);

    assertThat(ready(LATE, nowMs)).extracting(PartitionCursor::position).containsExactly(5L);
    read(ready(LATE, nowMs).get(0), log);
    assertExact(0, 0, 9);
  }

  @Test
  void aLongOutageLeavesOneLateCursorForEachPartition() {
    for (; nowMs < window(100); nowMs += 1000) {
      reader.tick(nowMs, 0);
    }

    assertThat(reader.cursorGroups().get(LATE).cursors()).hasSize(1);
  }

  @Test
  void windowsThatArePublishedAlreadyAreNotReadAgain() {
    nowMs = window(9) + 5000;
    reader.follow(new LatestSamplePlans(Toy.COMPILED, 1), window(7));
    reader.tick(nowMs, 1);

    assertThat(ready(LATE, nowMs)).extracting(PartitionCursor::windowMs).containsExactly(window(7));
  }

  @Test
  void aNewerWindowWaitsForAnOlderOneUnlessThatOnesBrokerIsSilent() {
    read(block(0, 5, window(0)));
    live().sawEnd(100, nowMs);
    reader.assign(1, Checkpoint.startOf(window(1)));

    assertThat(ready(LIVE, nowMs)).extracting(PartitionCursor::partition).containsExactly(0);
    assertThat(ready(LIVE, nowMs + 1000)).hasSize(2);
  }

  @Test
  void aLongWindowSendsNoMorePartialsThanAMergerCanHold() {
    long hourMs = 3_600_000;
    reader = reader(Toy.compiled(hourMs), Checkpoint.startOf(window(0)));
    for (long offset = 0; nowMs < window(0) + hourMs; offset += 100, nowMs += 250) {
      read(block(offset, offset + 100, nowMs));
      reader.tick(nowMs, 1);
    }

    assertThat(partials).hasSizeBetween(10, 100);
  }

  /**
   * Readers stall, die and hand over at random. A successor starts from any checkpoint that was
   * ever sent, and the partials that were sent after that one may or may not have been saved.
   */
  @Property(tries = 300)
  void partialsTileEveryWindowWhereverATakeoverStarts(@ForAll long seed) {
    Random random = new Random(seed);
    partials.clear();
    checkpoints.clear();
    partialsAtCheckpoint.clear();
    nowMs = window(0);
    reader = reader(Toy.COMPILED, Checkpoint.startOf(window(0)));
    List<EventBatch> log = new ArrayList<>();
    for (long offset = 0; nowMs < window(6); offset = log.get(log.size() - 1).nextOffset()) {
      nowMs += random.nextInt(20) == 0 ? 12_000 : random.nextInt(1500);
      log.add(block(offset, offset + 1 + random.nextInt(5), nowMs - random.nextInt(2000)));
      if (random.nextInt(8) == 0 && !checkpoints.isEmpty()) {
        changeHands(random);
      }
      reader.tick(nowMs, 1);
      cursors()
          .filter(cursor -> random.nextBoolean())
          .forEach(c -> read(c, log.toArray(EventBatch[]::new)));
    }
    long end = log.get(log.size() - 1).nextOffset();
    log.add(block(end, end + 1, nowMs + Toy.WINDOW_MS));
    cursors().forEach(cursor -> read(cursor, log.toArray(EventBatch[]::new)));

    for (int n = 0; n < 6; n++) {
      assertExact(n, firstOffset(log, window(n)), firstOffset(log, window(n + 1)));
    }
  }

  private void changeHands(Random random) {
    if (random.nextBoolean()) {
      reader.release(List.of(0));
    }
    int committed = Math.max(0, checkpoints.size() - 1 - random.nextInt(4));
    int saved = committed + 1 + random.nextInt(checkpoints.size() - committed);
    partials.subList(partialsAtCheckpoint.get(saved - 1), partials.size()).clear();
    checkpoints.subList(saved, checkpoints.size()).clear();
    partialsAtCheckpoint.subList(saved, partialsAtCheckpoint.size()).clear();
    takeOverFrom(committed);
  }

  private void takeOverFrom(int checkpoint) {
    reader = reader(Toy.COMPILED, checkpoints.get(checkpoint));
  }

  private Reader reader(CompiledJob compiled, Checkpoint from) {
    Reader.Outbox outbox =
        (output, reached) -> {
          partials.add(output.partials().get(0));
          if (reached.containsKey(0)) {
            checkpoints.add(reached.get(0));
            partialsAtCheckpoint.add(partials.size());
          }
        };
    Reader made =
        new Reader(new Reader.Setup(Toy.scanning(compiled), keepsOrder, outbox, () -> ++spanIds));
    made.assign(0, from);
    return made;
  }

  private List<PartitionCursor> ready(int cursorGroup, long atMs) {
    reader.schedule(atMs);
    return reader.cursorGroups().get(cursorGroup).ready();
  }

  private PartitionCursor live() {
    return reader.liveCursors().get(0);
  }

  private void proveEnd(long offset, long clockMs) {
    live().provenEnd(offset, clockMs);
    reader.cursorGroups().get(LIVE).sendDue(nowMs);
  }

  private Stream<PartitionCursor> cursors() {
    return reader.cursorGroups().stream().flatMap(cursorGroup -> cursorGroup.cursors().stream());
  }

  private void read(EventBatch... log) {
    read(live(), log);
  }

  private void read(PartitionCursor cursor, EventBatch... log) {
    if (!cursor.isLocated()) {
      boolean late = cursor.windowMs() > window(0);
      cursor.located(late ? firstOffset(List.of(log), cursor.windowMs()) : 0, 0, nowMs);
    }
    List<EventBatch> unread =
        Stream.of(log).filter(b -> b.nextOffset() > cursor.position()).toList();
    Delivery.to(reader, cursor, unread, nowMs);
  }

  /** The contract's definition of where a window starts; the log's end if it has not. */
  private static long firstOffset(List<EventBatch> log, long timeMs) {
    return log.stream()
        .filter(batch -> batch.timestampMs() >= timeMs)
        .mapToLong(EventBatch::baseOffset)
        .findFirst()
        .orElse(log.get(log.size() - 1).nextOffset());
  }

  private PartialSelection cover(int n) {
    return PartialSelection.of(partials.stream().filter(p -> p.windowMs() == window(n)).toList());
  }

  private Result result(int n) {
    WindowSums sums = new WindowSums(Toy.COMPILED, cover(n), 1, 10);
    return ResultBuilder.result(
        Toy.COMPILED, window(n), 0, sums, PriorWindowEvidence.none(Toy.COMPILED));
  }

  private void assertExact(int n, long from, long to) {
    Result result = result(n);
    assertThat(result.eventsMissing()).as("missing from window %d", n).hasValue(0);
    assertThat(result.events()).as("events of window %d", n).isEqualTo(to - from);
    assertThat(result.answers().get(0).rows())
        .flatExtracting(Result.Row::measures)
        .isEqualTo(from == to ? List.of() : List.of(Bound.exact(Toy.sum(from, to))));
  }

  private void assertUnknown(int... windows) {
    for (int n : windows) {
      assertThat(result(n).eventsMissing()).as("missing from window %d", n).isEmpty();
    }
  }
}
