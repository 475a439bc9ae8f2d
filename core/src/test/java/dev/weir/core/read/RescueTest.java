package dev.weir.core.read;

import static dev.weir.core.Toy.block;
import static dev.weir.core.Toy.window;
import static org.assertj.core.api.Assertions.assertThat;

import dev.weir.core.Toy;
import dev.weir.core.control.Controller;
import dev.weir.core.control.Ruling;
import dev.weir.core.control.Usage;
import dev.weir.core.estimate.Bound;
import dev.weir.core.merge.Answering;
import dev.weir.core.merge.Doubts;
import dev.weir.core.merge.Result;
import dev.weir.core.merge.Tiling;
import dev.weir.core.merge.WindowSums;
import dev.weir.core.sample.Block;
import dev.weir.core.sample.Budget;
import dev.weir.core.sample.Partial;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import org.junit.jupiter.api.Test;

/** One partition's first window has the offsets 0 to 30. Its owner reports the first ten. */
class RescueTest {

  private static final long CLOSE_MS = window(1);
  private static final Block FIRST = block(0, 10, window(0));
  private static final Block SECOND = block(10, 20, window(0) + 1);
  private static final Block THIRD = block(20, 30, window(0) + 2);
  private static final Block NEXT_WINDOW = block(30, 40, window(1));

  private final List<Partial> partials = new ArrayList<>();
  private final List<Checkpoint> checkpoints = new ArrayList<>();
  private long spanIds;
  private final Reader owner = reader();
  private final Reader rescuer = reader();
  private final Cursor own = start(owner, 0, window(0));

  @Test
  void aRescueTilesWithWhatTheOwnerReportedAndWithWhatItReportsLater() {
    report(FIRST);
    Cursor rescue = rescue(checkpoints.get(0));
    report(SECOND);
    rescuer.deliver(rescue, List.of(SECOND, THIRD, NEXT_WINDOW), CLOSE_MS);
    assertWhole();

    report(THIRD, NEXT_WINDOW);
    assertWhole();
  }

  @Test
  void aRescueMovesNoCheckpointAndStopsAtItsWindowsEnd() {
    report(FIRST);
    rescuer.deliver(rescue(checkpoints.get(0)), List.of(SECOND, THIRD, NEXT_WINDOW), CLOSE_MS);

    assertThat(checkpoints).hasSize(1);
    assertThat(partials).allMatch(partial -> partial.span().windowMs() == window(0));
    assertThat(rescuer.rescues().isUnderWay()).isFalse();
  }

  @Test
  void theRescuersNextWindowWaitsUntilTheRescueIsDoneOrStuck() {
    start(rescuer, 1, window(1));
    rescue(Checkpoint.startOf(window(0)));

    assertThat(rescuer.liveToRead(CLOSE_MS + 100)).isEmpty();
    assertThat(rescuer.liveToRead(CLOSE_MS + 500)).hasSize(1);
  }

  @Test
  void aRescuerFinishesItsOwnPartOfTheWindowFirstButNotForEver() {
    start(rescuer, 1, window(0)).sawEnd(1000, CLOSE_MS);
    Cursor rescue = rescue(Checkpoint.startOf(window(0)));

    assertThat(rescuer.rescuesToRead(CLOSE_MS + 100)).isEmpty();
    assertThat(rescuer.rescuesToRead(CLOSE_MS + 700)).containsExactly(rescue);
  }

  @Test
  void aRescueIsDroppedOnceNoPlanHasItOrItsCutoffHasCome() {
    Cursor withdrawn = rescue(Checkpoint.startOf(window(0)));
    rescuer.rescues().take(Map.of(), Set.of(), 1, 0, CLOSE_MS);
    assertThat(rescuer.owns(withdrawn)).isFalse();

    Cursor overdue = rescue(Checkpoint.startOf(window(0)));
    rescuer.tick(CLOSE_MS + 1300, 1);
    assertThat(rescuer.owns(overdue)).isFalse();
  }

  @Test
  void whatACursorHasNotReadNearTheCutoffIsCountedOnce() {
    owner.deliver(own, List.of(FIRST), CLOSE_MS);
    own.sawEnd(40, CLOSE_MS);
    assertThat(owner.toCount(CLOSE_MS + 500)).isEmpty();
    assertThat(owner.toCount(CLOSE_MS + 1000)).containsExactly(own);

    assertThat(owner.gaps().count(own, Optional.empty(), 30, CLOSE_MS + 1000)).isEmpty();
    assertThat(owner.toCount(CLOSE_MS + 1100)).isEmpty();
    assertMissing(20, Toy.sum(0, 10));

    report(SECOND, THIRD, NEXT_WINDOW);
    assertWhole();
  }

  @Test
  void aRescueIsCountedAsSoonAsTheLogHasAnsweredIt() {
    report(FIRST);
    Cursor rescue = rescue(checkpoints.get(0));
    rescue.sawEnd(40, CLOSE_MS);

    assertThat(rescuer.toCount(CLOSE_MS)).containsExactly(rescue);
  }

  @Test
  void behindAnOpenTransactionOnlyItsOwnEventsAreMissing() {
    own.sawEnd(0, CLOSE_MS);
    assertThat(owner.gaps().count(own, Optional.of(0L), 30, CLOSE_MS + 1000)).hasValue(0L);
    assertMissing(30, 0);

    owner.gaps().readPast(own, List.of(SECOND, THIRD), CLOSE_MS + 1000);
    assertMissing(10, Toy.sum(10, 30));
  }

  @Test
  void aCursorThatKnowsOfLostInputCountsNothing() {
    own.sawEnd(40, CLOSE_MS);
    own.lost(15, CLOSE_MS);

    assertThat(owner.toCount(CLOSE_MS + 1000)).isEmpty();
  }

  private Reader reader() {
    Controller exact =
        new Controller() {
          @Override
          public void tick(Load load, Usage usage) {}

          @Override
          public Ruling ruling() {
            return Ruling.of(Budget.EXACT, true);
          }
        };
    Reader.Outbox outbox =
        (output, checkpoint) -> {
          partials.add(output.partials().get(0));
          checkpoint.ifPresent(checkpoints::add);
        };
    return new Reader(
        new Reader.Setup(Toy.scanning(Toy.LAYOUT), exact, false, outbox, () -> ++spanIds, () -> 0));
  }

  private static Cursor start(Reader reader, int partition, long windowMs) {
    reader.assign(partition, new Checkpoint(windowMs, 0, true, windowMs));
    return reader.liveCursors().get(0);
  }

  private Cursor rescue(Checkpoint from) {
    rescuer.rescues().take(Map.of(0, from), Set.of(0), 1, 0, CLOSE_MS);
    return rescuer.rescues().unfinished().get(0);
  }

  private void report(Block... blocks) {
    owner.deliver(own, List.of(blocks), CLOSE_MS);
    own.flush();
  }

  private Result result() {
    Tiling tiling =
        Tiling.of(partials.stream().filter(p -> p.span().windowMs() == window(0)).toList());
    WindowSums sums = new WindowSums(Toy.LAYOUT, List.of(tiling), 10);
    return Answering.result(Toy.LAYOUT, window(0), 0, sums, Doubts.none(Toy.LAYOUT));
  }

  private List<Bound> sums() {
    return result().answers().get(0).rows().stream().map(row -> row.measures().get(0)).toList();
  }

  private void assertWhole() {
    assertThat(result().eventsMissing()).hasValue(0);
    assertThat(sums()).containsExactly(Bound.exact(Toy.sum(0, 30)));
  }

  private void assertMissing(long events, double seen) {
    assertThat(result().events()).isEqualTo(30);
    assertThat(result().eventsMissing()).hasValue(events);
    assertThat(sums())
        .hasSize(seen > 0 ? 1 : 0)
        .allMatch(sum -> sum.low() == seen && sum.high() == seen + events * Toy.CAP);
  }
}
