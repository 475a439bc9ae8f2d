package dev.weir.core.read;

import static dev.weir.core.Toy.block;
import static dev.weir.core.Toy.marker;
import static dev.weir.core.Toy.window;
import static org.assertj.core.api.Assertions.assertThat;

import dev.weir.core.Toy;
import dev.weir.core.control.LatestSamplePlans;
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
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.lifecycle.BeforeTry;
import org.junit.jupiter.api.Test;

/** A reader follows three growing partitions, and each offset that it fetches takes time. */
class SheddingTest {

  private static final int PARTITIONS = 3;
  private static final int WINDOWS = 3;
  private static final double EVENTS_PER_MS = 30;

  private final List<List<EventBatch>> logs = new ArrayList<>();
  private final List<BatchScanner.Output> outputs = new ArrayList<>();
  private final Map<Long, Long> lastSentMs = new HashMap<>();
  private double nowMs = (double) window(0);
  private long pauseAtMs = Long.MAX_VALUE;
  private long pauseMs;
  private long halfSpeedUntilMs;
  private long slowLinkUntilMs;
  private long fetchedOffsets;
  private long ids;

  /** How long after a window's end a publisher on the reader's core is done; 0 if there is none. */
  private long publishingMs;

  /** When it first fetched for each window. */
  private final Map<Long, Long> begunMs = new HashMap<>();

  private Predicate<EventBatch> decodable = batch -> true;

  /** How many of a batch's events the reader gets through before it must leave it. */
  private int eventsInTime = Integer.MAX_VALUE;

  /** All the tries of a property share one instance. */
  @BeforeTry
  void startAfresh() {
    logs.clear();
    outputs.clear();
    lastSentMs.clear();
    nowMs = (double) window(0);
  }

  @Test
  void aReaderThatIsFastEnoughReadsAndDecodesEverything() {
    play(new Random(1), 0, 1.5);

    assertThat(partials()).allMatch(p -> p.counts().decoded() == p.counts().events());
  }

  @Test
  void aSlowReaderFinishesOnTimeAndSpendsItsTimeOnWhatItKeeps() {
    play(new Random(1), 0, 0.2);

    long offsets = IntStream.range(0, PARTITIONS).mapToLong(p -> firstOffset(p, WINDOWS)).sum();
    assertThat((double) eventsRead() / (double) offsets).isBetween(0.16, 0.22);
    assertThat(fetchedOffsets).isLessThan(offsets / 4);
    assertOnTime();
  }

  /** Recounts wait for as long as any reader thread of their node says that it is sampling. */
  @Test
  void aReaderThatLosesItsLastPartitionInABurstNoLongerSaysThatItSamples() {
    Reader reader = play(new Random(1), 0, 0.2);
    assertThat(reader.stats().decodesAll()).isFalse();

    reader.release(reader.partitions());
    reader.tick((long) nowMs + 5000, 0);

    assertThat(reader.stats().decodesAll()).isTrue();
    assertThat(reader.stats().skips()).isFalse();
  }

  @Test
  void aPauseEarlyInAWindowCostsNoSampleIfThereIsTimeToCatchUp() {
    pauseAtMs = window(1) + 2000;
    pauseMs = 2000;
    play(new Random(1), 0, 2);

    assertThat(partials()).allMatch(partial -> partial.ranges().isEmpty());
  }

  @Test
  void aSlowStartToAWindowCostsNoSampleIfThereIsTimeToCatchUp() {
    halfSpeedUntilMs = window(0) + 1500;
    play(new Random(1), 0, 1.35);

    assertThat(partials()).allMatch(partial -> partial.ranges().isEmpty());
    assertOnTime();
  }

  @Test
  void aReaderThatHadToSkipStopsOnceItsLinkIsFastAgain() {
    slowLinkUntilMs = window(1) + 2000;
    play(new Random(1), 0, 1.3);

    assertThat(partials()).anyMatch(partial -> !partial.ranges().isEmpty());
    assertThat(partials())
        .filteredOn(partial -> partial.windowMs() == window(2))
        .allMatch(partial -> partial.ranges().isEmpty());
  }

  @Test
  void aPauseUpToTheCloseIsMadeUpForBySkipping() {
    pauseAtMs = window(2) - 3000;
    pauseMs = 3300;
    play(new Random(1), 0, 2);

    assertThat(partials()).anyMatch(partial -> !partial.ranges().isEmpty());
    assertOnTime();
  }

  @Test
  void aReaderThatSkipsLetsAPublisherOnItsCoreFinishBeforeItBeginsTheNextWindow() {
    publishingMs = 800;
    play(new Random(1), 0, 0.5);

    assertThat(begunMs.get(window(2)) - window(2)).isBetween(800L, 850L);
    assertOnTime();
  }

  @Test
  void aReaderThatSkipsNothingDoesNotWaitForThePublisher() {
    publishingMs = 800;
    play(new Random(1), 0, 1.5);

    assertThat(begunMs.get(window(2)) - window(2)).isLessThan(100L);
  }

  @Property(tries = 30)
  void everyWindowHasExactlyItsOwnOffsets(@ForAll long seed) {
    Random random = new Random(seed);
    play(random, 0, Math.pow(0.5, random.nextInt(5)));

    for (int n = 0; n < WINDOWS; n++) {
      long windowMs = window(n);
      List<Partial> all = partials().stream().filter(p -> p.windowMs() == windowMs).toList();
      assertThat(PartialSelection.of(all).isFinished(PARTITIONS)).isTrue();
      assertThat(PartialSelection.of(all).partials()).hasSameSizeAs(all);
      long events = 0;
      for (int partition = 0; partition < PARTITIONS; partition++) {
        events += firstOffset(partition, n + 1) - firstOffset(partition, n);
      }
      assertThat(all.stream().mapToLong(p -> p.counts().events()).sum()).isEqualTo(events);
      assertThat(all).flatExtracting(Partial::spans).noneMatch(OffsetSpan::lossy);
    }
  }

  /** Replay is given every batch, markers included, and so sees what the reader never did. */
  @Property(tries = 30)
  void replayMakesTheSamePartials(@ForAll long seed) {
    Random random = new Random(seed);
    play(random, 0.2, Math.pow(0.5, 1 + random.nextInt(4)));

    assertThat(partials()).anyMatch(partial -> !partial.ranges().isEmpty());
    for (BatchScanner.Output output : outputs) {
      BatchScanner.Output again =
          SamplingRecord.parse(output.samplingRecord().toBytes())
              .orElseThrow()
              .replay(
                  new BatchScanner(Toy.scanning(Toy.COMPILED)),
                  (partition, from, to, each) -> blocks(partition, from, to).forEach(each));
      assertThat(again.samplingRecord().toBytes()).isEqualTo(output.samplingRecord().toBytes());
      assertThat(again.partials().get(0).toBytes()).isEqualTo(output.partials().get(0).toBytes());
    }
  }

  @Property(tries = 15)
  void soItDoesIfBatchesAreLeftPartWay(@ForAll long seed) {
    eventsInTime = 30;
    replayMakesTheSamePartials(seed);
  }

  @Property(tries = 30)
  void batchesThatCannotBeDecodedYetAreCountedAsMissingAndHoldNothingUp(@ForAll long seed) {
    Random random = new Random(seed);
    int oneIn = 1 << random.nextInt(7);
    Predicate<EventBatch> waits =
        batch -> batch.timestampMs() < window(2) && batch.timestampMs() % oneIn == 0;
    decodable = waits.negate();
    play(random, 0, 2 * Math.pow(0.5, random.nextInt(5)));

    long missing = 0;
    for (int n = 0; n < WINDOWS; n++) {
      long windowMs = window(n);
      List<Partial> all = partials().stream().filter(p -> p.windowMs() == windowMs).toList();
      PartialSelection cover = PartialSelection.of(all);
      WindowSums sums = new WindowSums(Toy.COMPILED, cover, PARTITIONS, 10);
      Result result =
          ResultBuilder.result(
              Toy.COMPILED, windowMs, 0, sums, PriorWindowEvidence.none(Toy.COMPILED));
      for (int p = 0; p < PARTITIONS; p++) {
        assertThat(sums.partitionEvents()[p]).isEqualTo(firstOffset(p, n + 1) - firstOffset(p, n));
      }
      assertThat(cover.partials()).hasSameSizeAs(all);
      assertThat(result.events()).isEqualTo(LongStream.of(sums.partitionEvents()).sum());
      assertThat(cover.isFinished(PARTITIONS) || n < 2).as("later windows are whole").isTrue();
      missing += result.eventsMissing().orElseThrow();
    }
    assertThat(missing).isPositive();
    for (BatchScanner.Output output : outputs) {
      SamplingRecord.Log log =
          (partition, from, to, each) -> {
            assertThat(blocks(partition, from, to)).noneMatch(waits);
            blocks(partition, from, to).forEach(each);
          };
      var again = output.samplingRecord().replay(new BatchScanner(Toy.scanning(Toy.COMPILED)), log);
      assertThat(again.partials().get(0).toBytes()).isEqualTo(output.partials().get(0).toBytes());
    }
  }

  @Test
  void anEndThatMayRestOnAProducersStampClosesNothing() {
    Reader reader = reader();
    PartitionCursor cursor = reader.liveCursors().get(0);
    Delivery.to(reader, cursor, List.of(block(0, 10, window(0))), window(0));
    cursor.searched(window(0), 50_000, 100_000, false);
    cursor.beginCircularSample(cursor.passable(), 1);
    long start = cursor.circularSample().next();
    Delivery.to(reader, cursor, List.of(block(start, start + 1, window(0))), window(0));

    assertThat(cursor.position()).isEqualTo(49_999);
    assertThat(cursor.windowMs()).isEqualTo(window(0));
    assertThat(cursor.passable()).as("it fetches the rest, and sees for itself").isZero();
  }

  @Test
  void nothingIsSkippedUntilANewLeaderHasConfirmedThePosition() {
    Reader reader = reader();
    PartitionCursor cursor = reader.liveCursors().get(0);
    Delivery.to(reader, cursor, List.of(block(0, 10, window(0))), window(0));
    cursor.follows("input", 2, window(0));
    cursor.searched(window(0), 50_000, 50_000, true);
    assertThat(cursor.passable()).isZero();

    Delivery.to(reader, cursor, List.of(block(10, 20, window(0))), window(0));
    assertThat(cursor.passable()).isEqualTo(49_980);
  }

  /**
   * Reads until every window is closed.
   *
   * @param speed the reader's speed, as a multiple of the input's rate
   */
  private Reader play(Random random, double markerShare, double speed) {
    IntStream.range(0, PARTITIONS).forEach(partition -> logs.add(log(random, markerShare)));
    Reader reader = reader();
    CursorGroup live = reader.cursorGroups().get(0);
    LatestSamplePlans noPlans = new LatestSamplePlans(Toy.COMPILED, 1);
    double busyMs = 0;
    for (double tickedMs = nowMs; nowMs < window(WINDOWS) + 1500; nowMs += 1) {
      if (publishingMs > 0) {
        reader.shareCoreWithPublisher(true);
        reader.follow(noPlans, Toy.COMPILED.job().windowOf((long) nowMs - publishingMs));
      }
      reader.schedule((long) nowMs);
      for (PartitionCursor cursor : live.ready()) {
        begunMs.putIfAbsent(cursor.windowMs(), (long) nowMs);
        double tookMs = (double) fetch(reader, live, cursor) / (speed * EVENTS_PER_MS);
        tookMs *= nowMs < halfSpeedUntilMs ? 2 : 1;
        busyMs += tookMs;
        nowMs += tookMs * (nowMs < slowLinkUntilMs ? 1.7 : 1);
        if (nowMs >= pauseAtMs) {
          nowMs += pauseMs;
          pauseAtMs = Long.MAX_VALUE;
        }
        if (nowMs - tickedMs >= Reader.TICK_MS) {
          reader.tick((long) nowMs, busyMs / (nowMs - tickedMs));
          tickedMs = nowMs;
          busyMs = 0;
        }
      }
    }
    return reader;
  }

  private List<EventBatch> log(Random random, double markerShare) {
    List<EventBatch> log = new ArrayList<>();
    long offset = 0;
    for (long ms = window(0); ms < window(WINDOWS) + 2000; ms += random.nextInt(5)) {
      boolean isMarker = random.nextDouble() < markerShare;
      log.add(
          isMarker
              ? marker(offset, ms)
              : Toy.slowBlock(offset, offset + 1 + random.nextInt(39), ms, eventsInTime));
      offset = log.get(log.size() - 1).nextOffset();
    }
    return log;
  }

  /** Gives a cursor its turn, and says how many offsets were fetched. */
  private long fetch(Reader reader, CursorGroup live, PartitionCursor cursor) {
    int partition = cursor.partition();
    long visibleEnd = offsetAt(partition, (long) nowMs);
    cursor.sawEnd(visibleEnd, (long) nowMs);
    long until = Math.min(visibleEnd, offsetAt(partition, cursor.windowEndMs()));
    cursor.searched(cursor.windowMs(), until, visibleEnd, true);
    List<EventBatch> blocks =
        live.next(cursor, null, 1, (long) nowMs)
            .map(f -> blocks(partition, f.offset(), Math.min(visibleEnd, f.offset() + f.offsets())))
            .orElse(List.of());
    Delivery.to(reader, cursor, blocks, (long) nowMs);
    long offsets = blocks.stream().mapToLong(b -> b.nextOffset() - b.baseOffset()).sum();
    fetchedOffsets += offsets;
    return offsets;
  }

  private Reader reader() {
    Reader.Outbox outbox =
        (output, checkpoints) -> {
          outputs.add(output);
          lastSentMs.put(output.samplingRecord().header().windowMs(), (long) nowMs);
        };
    Reader reader =
        new Reader(
            new Reader.Setup(
                Toy.scanning(Toy.COMPILED),
                false,
                outbox,
                () -> ++ids,
                (source, batch, windowMs) -> decodable.test(batch)));
    for (int partition = 0; partition < PARTITIONS; partition++) {
      reader.assign(partition, new Checkpoint(window(0), 0, true, window(0)));
    }
    return reader;
  }

  private void assertOnTime() {
    for (int n = 0; n < WINDOWS; n++) {
      assertThat(lastSentMs.get(window(n)) - window(n + 1)).isBetween(0L, 900L);
    }
  }

  private List<Partial> partials() {
    return outputs.stream()
        .map(output -> output.partials().get(0))
        .filter(partial -> partial.windowMs() < window(WINDOWS))
        .toList();
  }

  private long eventsRead() {
    return partials().stream()
        .mapToLong(p -> p.counts().events() - p.counts().unopened().events())
        .sum();
  }

  private List<EventBatch> blocks(int partition, long from, long to) {
    List<EventBatch> log = logs.get(partition);
    int first = firstWhere(log, block -> block.nextOffset() > from);
    return log.subList(first, Math.max(first, firstWhere(log, b -> b.baseOffset() >= to)));
  }

  private long firstOffset(int partition, int window) {
    return offsetAt(partition, window(window));
  }

  private long offsetAt(int partition, long timeMs) {
    List<EventBatch> log = logs.get(partition);
    int index = firstWhere(log, block -> block.timestampMs() >= timeMs);
    return index < log.size() ? log.get(index).baseOffset() : log.get(index - 1).nextOffset();
  }

  private static int firstWhere(List<EventBatch> log, Predicate<EventBatch> holds) {
    int low = 0;
    for (int high = log.size(); low < high; ) {
      int middle = (low + high) >>> 1;
      if (holds.test(log.get(middle))) {
        high = middle;
      } else {
        low = middle + 1;
      }
    }
    return low;
  }
}
