package dev.weir.core.arrival;

import static dev.weir.core.Toy.WINDOW_MS;
import static dev.weir.core.Toy.window;
import static dev.weir.core.arrival.Cuts.read;
import static org.assertj.core.api.Assertions.assertThat;

import dev.weir.core.Toy;
import dev.weir.core.fetch.InputFeed;
import dev.weir.core.fetch.InputLog.Connection;
import dev.weir.core.fetch.InputLog.Fetched;
import dev.weir.core.fetch.InputLog.Leader;
import dev.weir.core.fetch.InputLog.Outcome;
import dev.weir.core.fetch.InputLog.Want;
import dev.weir.core.merge.MergeDecision;
import dev.weir.core.merge.PartialSelection;
import dev.weir.core.merge.PartitionWindowOffsets;
import dev.weir.core.read.Checkpoint;
import dev.weir.core.read.Reader;
import dev.weir.core.recount.CompletenessCheckedRead;
import dev.weir.core.recount.UnrecountableReason;
import dev.weir.core.sample.Partial;
import dev.weir.core.scan.EventBatch;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.function.Consumer;
import java.util.function.LongFunction;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A real reader on one partition, in which offsets come at a steady rate. */
class CutInputLogTest {
  private static final long STEP_MS = 10;

  private final OnePartition log = new OnePartition();
  private final List<Partial> partials = new ArrayList<>();
  private final List<InputFeed.Loss> losses = new ArrayList<>();
  private final Reader reader =
      new Reader(
          new Reader.Setup(
              Toy.scanning(Toy.COMPILED),
              false,
              (output, checkpoints) -> partials.add(output.partials().get(0)),
              new SplittableRandom(1)::nextLong,
              (source, batch, windowMs) -> (log.nowMs += log.scanMs) > 0));
  private final NodeSightings sightings = new NodeSightings();
  private final CutInputLog cutLog =
      new CutInputLog(log, new CutSchedule(window(0), timeMs -> WINDOW_MS), sightings);
  private final InputFeed feed =
      new InputFeed(reader, cutLog, (partition, from, to, why) -> losses.add(why));

  private double busyShare = 0.01;

  @BeforeEach
  void begin() {
    reader.room(10);
    reader.assign(0, Checkpoint.startOf(window(0)));
  }

  @Test
  void aWindowIsReadBeforeItsCutAndEndsExactlyThere() {
    runUntil(window(1), 1);
    assertThat(reader.stats().events()).isBetween(950L, 990L);

    runUntil(window(1) + 300, 1);
    log.cuts = log.cuts.plus(read(1, 1003));
    runUntil(window(2), 1);
    log.cuts = log.cuts.plus(read(2, 2000));
    runUntil(window(2) + 100, 1);

    assertThat(used(0)).isEqualTo(whole(0, 1003));
    assertThat(used(1)).isEqualTo(whole(1003, 2000));
  }

  @Test
  void anIdleWindowIsClosedByItsCutAndByNothingElse() {
    runUntil(window(1) + 600, 0);
    assertThat(used(0).extent().closed()).isFalse();

    log.cuts = log.cuts.plus(read(1, 0));
    runUntil(window(1) + 800, 0);
    assertThat(used(0)).isEqualTo(whole(0, 0));
  }

  @Test
  void aReaderThatRanPastTheCutWithdrawsTheWindow() {
    runUntil(window(1), 1);
    log.cuts = log.cuts.plus(read(1, 900));
    runUntil(window(1) + 1000, 1);
    log.cuts = log.cuts.plus(read(2, 1100));
    runUntil(window(2) + 200, 0);

    assertThat(used(0).lossy()).as("the log is whole").isFalse();
    assertThat(used(0).extent()).isEqualTo(PartitionWindowOffsets.UNKNOWN);
    assertThat(used(1)).isEqualTo(whole(900, 1100));
  }

  @Test
  void aReadersNodeKnowsAllThatItMayHaveReportedAndCutsAMissedBoundaryFirst() {
    runUntil(window(1) + 1200, 1);

    assertThat(sightings.before(0, window(1)).orElseThrow())
        .isBetween(used(0).extent().to(), 1000L);
    Map<Integer, Long> missedMs = Map.of(0, window(1), 1, window(1));
    assertThat(sightings.mayCut(missedMs, p -> false, log.nowMs)).containsExactly(0);
    assertThat(sightings.mayCut(missedMs, p -> p == 1, log.nowMs)).containsExactlyInAnyOrder(0, 1);
    assertThat(sightings.mayCut(missedMs, p -> false, log.nowMs + 1500))
        .containsExactlyInAnyOrder(0, 1);
  }

  @Test
  void aReaderThatIsPastTheCutLosesNothingThoughItKnowsNoEpoch() {
    log.end = 1000;
    log.nowMs = window(1);
    log.cuts = log.cuts.plus(read(1, 900));
    reader.assign(0, new Checkpoint(window(0), 950, false, window(0)));
    runUntil(window(1) + 1000, 0);

    assertThat(used(0).lossy()).isFalse();
  }

  @Test
  void aWindowWhoseFirstOffsetsWereDeletedIsLossy() {
    log.start = 5;
    log.end = 50;
    runUntil(window(1), 1);
    log.cuts = log.cuts.plus(read(1, log.end));
    runUntil(window(1) + 200, 1);

    assertThat(used(0).lossy()).isTrue();
  }

  @Test
  void cutsBeforeTheLogsStartProveNoWindowEmptyWhileTheNextCutIsOverdue() {
    log.start = log.end = 1;
    log.nowMs = window(3) + 100;
    var beforeStart = List.of(new WindowBoundaryCut.End(0, 0, 0, false));
    log.cuts = log.cuts.plus(Cuts.of(1, true, "topic", 1, beforeStart));
    log.cuts = log.cuts.plus(Cuts.of(2, true, "topic", 1, beforeStart));
    runUntil(window(3) + 600, 0);
    log.cuts = log.cuts.plus(read(3, 1));
    runUntil(window(3) + 1600, 0);

    assertThat(used(1).lossy()).isTrue();
  }

  @Test
  void aBacklogWhoseCutsAreForgottenIsLeftToRecountsAndNotTakenForLost() {
    log.end = 5000;
    log.nowMs = window(5);
    log.cuts = Cuts.table(read(3, 3000), read(4, 4000), read(5, 5000));
    reader.assign(0, new Checkpoint(window(0), 500, false, window(0)));
    runUntil(window(5) + 5000, 0);

    for (int window = 0; window < 3; window++) {
      assertThat(used(window))
          .isEqualTo(new MergeDecision.Used(0, false, PartitionWindowOffsets.UNKNOWN, false));
    }
    assertThat(used(3).lossy()).isFalse();
    assertThat(used(4)).isEqualTo(whole(4000, 5000));
  }

  @Test
  void aBacklogWhoseCutsAreForgottenWaitsForThemAndIsReadWhole() {
    log.end = 5000;
    log.nowMs = window(5);
    log.batchOffsets = 100;
    log.cuts = Cuts.table(read(3, 3000), read(4, 4000), read(5, 5000));
    log.older = windowMs -> Optional.empty();
    runUntil(window(5) + 2000, 0);
    AcceptedCuts first = Cuts.table(read(0, 0), read(1, 700), read(2, 700));
    AcceptedCuts second = Cuts.table(read(2, 700), read(3, 3000));
    log.older = windowMs -> Optional.of(windowMs < window(2) ? first : second);
    runUntil(window(5) + 5000, 0);

    assertThat(List.of(used(0), used(1), used(2), used(3)))
        .containsExactly(whole(0, 700), whole(700, 700), whole(700, 3000), whole(3000, 4000));
    assertThat(losses).isEmpty();
  }

  @Test
  void aWindowThatBeginsWhereTheLogDoesHasLostNothing() {
    log.start = log.end = 50;
    log.cuts = Cuts.table(read(0, 50));
    runUntil(window(1), 1);
    log.cuts = log.cuts.plus(read(1, 1050));
    runUntil(window(1) + 200, 1);

    assertThat(used(0)).isEqualTo(whole(50, 1050));
  }

  @Test
  void offsetsThatCompactionRemovedAreALossAndLeaveNoExactRecount() {
    log.end = log.compactedUntil = 50;
    runUntil(window(1), 1);
    log.cuts = log.cuts.plus(read(1, log.end));
    runUntil(window(1) + 200, 1);

    assertThat(used(0).lossy()).isTrue();
    assertThat(recountObstacle()).contains(UnrecountableReason.INPUT_LOST);
  }

  /** A lone broker of Kafka 3.9 comes back from a crash in the leader epoch that it had. */
  @Test
  void aBatchThatLiesAcrossTheLastCutShowsThatTheTailWasReplaced() {
    log.end = 50;
    runUntil(window(1), 0);
    log.cuts = log.cuts.plus(read(1, log.end));
    runUntil(window(1) + 200, 0);
    log.lastBatchFrom = 20;
    log.end = 100;
    runUntil(window(2), 0);
    log.cuts = log.cuts.plus(read(2, log.end));
    runUntil(window(2) + 200, 0);

    assertThat(used(1).lossy()).isTrue();
  }

  @Test
  void aMirrorsBatchMayLieAcrossTheCutThatALoadFound() {
    var found = new WindowBoundaryCut.End(0, 50, EventBatch.UNKNOWN_EPOCH, false);
    log.cuts = Cuts.table(Cuts.of(0, false, "topic", 1, List.of(found)));
    log.lastBatchFrom = 20;
    log.end = 100;
    runUntil(window(1), 0);
    log.cuts = log.cuts.plus(read(1, log.end));
    runUntil(window(1) + 200, 0);

    assertThat(used(0)).isEqualTo(whole(50, 100));
  }

  @Test
  void theClockIsHeededAfterEachBatchOfAFewLongEvents() {
    log.end = 100;
    log.batchOffsets = 1;
    log.scanMs = 600;
    for (int step = 0; step < 10 && reader.stats().opened() == 0; step++) {
      runUntil(log.nowMs + STEP_MS, 0);
    }

    assertThat(reader.stats().opened()).isBetween(1L, 2L);
  }

  @Test
  void skippingOverAChangeOfLeaderLosesNothing() {
    log.mostFetched = 20;
    busyShare = 1;
    runUntil(window(0) + 6000, 200);
    log.elect(log.end);
    runUntil(window(1), 200);
    log.cuts = log.cuts.plus(log.cutAt(1));
    runUntil(window(1) + 3000, 200);

    assertThat(log.fetchedOffsets).isLessThan(log.end / 2);
    assertThat(losses).isEmpty();
    assertThat(used(0)).isEqualTo(whole(0, 200_000));
  }

  @Test
  void aNewLeaderThatLacksWhatWasReadIsALoss() {
    runUntil(window(0) + 3000, 1);
    log.elect(100);
    runUntil(window(1), 1);
    log.cuts = log.cuts.plus(log.cutAt(1));
    runUntil(window(1) + 500, 1);

    assertThat(losses).contains(InputFeed.Loss.TRUNCATED);
    assertThat(used(0).lossy()).isTrue();
  }

  private void runUntil(long timeMs, int offsetsEachStep) {
    for (; log.nowMs < timeMs; log.nowMs += STEP_MS) {
      log.end += offsetsEachStep;
      reader.tick(log.nowMs, busyShare);
      feed.ask(log.nowMs);
      List<Runnable> answers = List.copyOf(log.answers);
      log.answers.clear();
      answers.forEach(Runnable::run);
      feed.scan(() -> {});
    }
  }

  /** Of the first window, whose result is taken to have begun after what was compacted. */
  private Optional<UnrecountableReason> recountObstacle() {
    var known = new PartitionWindowOffsets(log.compactedUntil, log.cuts.of(0).lastOffset(), true);
    var range = new CompletenessCheckedRead.Range(0, window(0), window(1), WINDOW_MS, w -> known);
    CompletenessCheckedRead read = new CompletenessCheckedRead(range, (windowMs, batch) -> {});
    read.locatedExactly(0);
    log.mostFetched = Integer.MAX_VALUE;
    cutLog.fetch(
        new Connection(0, 0),
        List.of(new Want(0, 0, 0, Optional.empty())),
        answers ->
            answers.get(0).batches().stream().takeWhile(b -> !read.isDone()).forEach(read::take));
    log.answers.get(log.answers.size() - 1).run();
    return read.obstacle();
  }

  private MergeDecision.Used used(int window) {
    return PartialSelection.of(
            partials.stream().filter(partial -> partial.windowMs() == window(window)).toList())
        .used(1)
        .get(0);
  }

  private static MergeDecision.Used whole(long from, long to) {
    return new MergeDecision.Used(0, false, new PartitionWindowOffsets(from, to, true), false);
  }

  private static final class OnePartition implements UntimedInputLog {
    final List<Runnable> answers = new ArrayList<>();
    AcceptedCuts cuts = Cuts.table(read(0, 0));
    LongFunction<Optional<AcceptedCuts>> older = windowMs -> Optional.of(cuts);
    long nowMs = window(0);
    long start;
    long end;
    long mostFetched = 1000;
    long batchOffsets = Integer.MAX_VALUE;
    long compactedUntil;
    long lastBatchFrom = Long.MAX_VALUE;

    /** How long the reader takes over each batch. */
    long scanMs;

    long fetchedOffsets;
    int epoch;
    int heardEpoch;
    long firstEpochEnd = Long.MAX_VALUE;

    /** The second leader has the first one's offsets up to the given one. */
    void elect(long keptTo) {
      epoch = 1;
      firstEpochEnd = end = keptTo;
    }

    WindowBoundaryCut cutAt(int window) {
      return Cuts.of(
          window, false, "topic", 1, List.of(new WindowBoundaryCut.End(0, end, epoch, false)));
    }

    @Override
    public void fetch(
        Connection connection, List<Want> wants, Consumer<Map<Integer, Fetched<?>>> handler) {
      Map<Integer, Fetched<?>> fetched = new HashMap<>();
      wants.forEach(want -> fetched.put(0, answer(want)));
      answers.add(() -> handler.accept(fetched));
    }

    private Fetched<?> answer(Want want) {
      long from = want.offset();
      if (want.leaderEpoch() != epoch) {
        refresh();
        return Fetched.failed(Outcome.RETRY);
      } else if (from < start) {
        return Fetched.failed(Outcome.OUT_OF_RANGE);
      } else if (want.lastEpoch().orElse(epoch) == 0 && from > firstEpochEnd) {
        return new Fetched<>(Outcome.DIVERGED, List.of(), firstEpochEnd, -1);
      } else if (from >= end) {
        return new Fetched<>(Outcome.READ, List.of(), end, -1);
      }
      boolean isFirst = from < firstEpochEnd;
      long to = Math.min(from + mostFetched, isFirst ? Math.min(firstEpochEnd, end) : end);
      fetchedOffsets += to - from;
      List<EventBatch> batches = new ArrayList<>();
      long first = Math.max(Math.min(from, lastBatchFrom), compactedUntil);
      for (long at = first; at < to; ) {
        // A log never ends inside a batch, unless it has lost that end since.
        long cut = at < lastBatchFrom ? cuts.of(0).stretchOf(at).to() : to;
        long next = Math.min(Math.min(to, cut), at + batchOffsets);
        batches.add(Toy.blockOfEpoch(at, next, isFirst ? 0 : 1));
        at = next;
      }
      return new Fetched<>(Outcome.READ, batches, end, -1);
    }

    @Override
    public void extents(List<Integer> partitions, Consumer<Map<Integer, Extent>> handler) {
      answers.add(() -> handler.accept(Map.of(0, new Extent(start, end, epoch))));
    }

    @Override
    public long nowMs() {
      return nowMs;
    }

    @Override
    public AcceptedCuts cuts() {
      return cuts;
    }

    @Override
    public Optional<AcceptedCuts> cutsBetween(int partition, long fromMs, long toMs) {
      boolean isForgotten = cuts.of(0).reaches(fromMs) && cuts.of(0).offsetAt(fromMs).isEmpty();
      return isForgotten ? older.apply(fromMs) : Optional.of(cuts);
    }

    @Override
    public Optional<Leader> leaderOf(int partition) {
      return Optional.of(new Leader(0, heardEpoch, List.of(0), "topic"));
    }

    @Override
    public void refresh() {
      heardEpoch = epoch;
    }

    @Override
    public boolean mayTrustUnseen(long windowMs) {
      return true;
    }

    @Override
    public boolean isOriginal(String topicId) {
      return true;
    }
  }
}
