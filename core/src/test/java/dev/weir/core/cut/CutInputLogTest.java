package dev.weir.core.cut;

import static dev.weir.core.Toy.WINDOW_MS;
import static dev.weir.core.Toy.window;
import static dev.weir.core.cut.Cuts.read;
import static org.assertj.core.api.Assertions.assertThat;

import dev.weir.core.Toy;
import dev.weir.core.fetch.InputFeed;
import dev.weir.core.fetch.InputLog.Fetched;
import dev.weir.core.fetch.InputLog.Outcome;
import dev.weir.core.fetch.InputLog.Want;
import dev.weir.core.merge.MergeDecision;
import dev.weir.core.merge.PartialSelection;
import dev.weir.core.merge.WindowExtent;
import dev.weir.core.read.Checkpoint;
import dev.weir.core.read.Reader;
import dev.weir.core.sample.EventBatch;
import dev.weir.core.sample.Partial;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalInt;
import java.util.SplittableRandom;
import java.util.function.Consumer;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A real reader on one partition, in which offsets come at a steady rate. */
class CutInputLogTest {
  private static final long STEP_MS = 10;

  private final OnePartition log = new OnePartition();
  private final List<Partial> partials = new ArrayList<>();
  private final Reader reader =
      new Reader(
          new Reader.Setup(
              Toy.scanning(Toy.COMPILED),
              false,
              (output, checkpoints) -> partials.add(output.partials().get(0)),
              new SplittableRandom(1)::nextLong));
  private final InputFeed feed =
      new InputFeed(
          reader,
          new CutInputLog(log, new CutSchedule(window(0), timeMs -> WINDOW_MS)),
          (partition, from, to, why) -> {});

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

    assertThat(used(0).lossy()).isTrue();
    assertThat(used(0).extent()).isEqualTo(WindowExtent.UNKNOWN);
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
  void aWindowThatBeginsWhereTheLogDoesHasLostNothing() {
    log.start = log.end = 50;
    log.cuts = Cuts.table(read(0, 50));
    runUntil(window(1), 1);
    log.cuts = log.cuts.plus(read(1, 1050));
    runUntil(window(1) + 200, 1);

    assertThat(used(0)).isEqualTo(whole(50, 1050));
  }

  private void runUntil(long timeMs, int offsetsEachStep) {
    for (; log.nowMs < timeMs; log.nowMs += STEP_MS) {
      log.end += offsetsEachStep;
      reader.tick(log.nowMs, 0.01);
      feed.ask(log.nowMs);
      List<Runnable> answers = List.copyOf(log.answers);
      log.answers.clear();
      answers.forEach(Runnable::run);
      feed.scan(() -> {});
    }
  }

  private MergeDecision.Used used(int window) {
    return PartialSelection.of(
            partials.stream().filter(partial -> partial.windowMs() == window(window)).toList())
        .used(1)
        .get(0);
  }

  private static MergeDecision.Used whole(long from, long to) {
    return new MergeDecision.Used(0, false, new WindowExtent(from, to, true), false);
  }

  private static final class OnePartition implements OffsetLog {
    final List<Runnable> answers = new ArrayList<>();
    CutTable cuts = Cuts.table(read(0, 0));
    long nowMs = window(0);
    long start;
    long end;

    @Override
    public void fetch(List<Want> wants, Consumer<Map<Integer, Fetched<?>>> handler) {
      Map<Integer, Fetched<?>> fetched = new HashMap<>();
      for (Want want : wants) {
        List<EventBatch> batches =
            want.offset() < end ? List.of(Toy.block(want.offset(), end, 0)) : List.of();
        fetched.put(
            0,
            want.offset() < start
                ? Fetched.failed(Outcome.OUT_OF_RANGE)
                : new Fetched<>(Outcome.READ, batches, end, -1));
      }
      answers.add(() -> handler.accept(fetched));
    }

    @Override
    public void extents(List<Integer> partitions, Consumer<Map<Integer, Extent>> handler) {
      answers.add(() -> handler.accept(Map.of(0, new Extent(start, end))));
    }

    @Override
    public long nowMs() {
      return nowMs;
    }

    @Override
    public CutTable cuts() {
      return cuts;
    }

    @Override
    public OptionalInt leaderOf(int partition) {
      return OptionalInt.of(0);
    }

    @Override
    public boolean mayTrustUnseen(long windowMs) {
      return true;
    }

    @Override
    public boolean mayBeCompacted(long windowMs) {
      return false;
    }

    @Override
    public boolean isOriginal(String topicId) {
      return true;
    }
  }
}
