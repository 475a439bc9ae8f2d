package dev.weir.core.merge;

import static dev.weir.core.Toy.window;
import static org.assertj.core.api.Assertions.assertThat;

import dev.weir.core.Toy;
import dev.weir.core.job.DeadlineSchedule;
import dev.weir.core.sample.OffsetSpan;
import java.util.Map;
import java.util.Optional;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Of two partitions, the second has lost its leader, and so has not been read to its end. */
class AwaitedElectionTest {
  private static final DeadlineSchedule SCHEDULE = new DeadlineSchedule(Toy.COMPILED.job());
  private static final long CUTOFF_MS = SCHEDULE.cutoffMs(window(0));

  private final Merger merger =
      new Merger(
          Toy.COMPILED,
          new Merger.Settings(0, false, 16, 1 << 20),
          PublicationLedger.startingAt(window(0)),
          2,
          window(-5));

  private long offset;

  @BeforeEach
  void oneIsRead() {
    read(0, 0);
  }

  @Test
  void theWindowWaitsForTheNextLeaderAndIsThenWhole() {
    assertThat(due(CUTOFF_MS)).isEmpty();
    assertThat(due(CUTOFF_MS + 2000)).isEmpty();
    merger.hear(window(0), Map.of(1, new LeaderWindowOffsets(0, 10, 0, true)));
    assertThat(due(CUTOFF_MS + 2100)).as("while its reader catches up").isEmpty();

    read(0, 1);

    assertThat(due(CUTOFF_MS + 2200)).contains(window(0));
    assertThat(merger.draft(window(0)).result().eventsMissing()).hasValue(0);
  }

  @Test
  void anAnswerThatComesJustAfterTheCutoffLetsItBePublishedOnTime() {
    assertThat(due(CUTOFF_MS)).isEmpty();
    merger.hear(window(0), Map.of(1, new LeaderWindowOffsets(0, 10, 0, true)));

    assertThat(due(CUTOFF_MS + 100)).contains(window(0));
  }

  @Test
  void afterAnElectionThatEndsJustBeforeTheDeadlineItStillWaitsToBeWhole() {
    assertThat(due(CUTOFF_MS)).isEmpty();
    assertThat(due(CUTOFF_MS + 300)).isEmpty();
    merger.hear(window(0), Map.of(1, new LeaderWindowOffsets(0, 10, 0, true)));
    assertThat(due(CUTOFF_MS + 320)).isEmpty();

    read(0, 1);

    assertThat(due(CUTOFF_MS + 400)).contains(window(0));
  }

  @Test
  void anOutageThatLastsDelaysOnlyItsFirstWindow() {
    assertThat(due(CUTOFF_MS)).isEmpty();
    assertThat(due(CUTOFF_MS + 5000)).contains(window(0));
    merger.settle(merger.ledgerWith(window(0)), CUTOFF_MS + 5000);

    for (int window = 1; window < 4; window++) {
      read(window, 0);
      long cutoffMs = SCHEDULE.cutoffMs(window(window));
      assertThat(due(cutoffMs)).contains(window(window));
      merger.settle(merger.ledgerWith(window(window)), cutoffMs);
    }
  }

  @Test
  void withReplicasTheWindowsOfAStockElectionAllWaitAndAreWhole() {
    merger.inputIsReplicated(true);
    long nextCutoffMs = SCHEDULE.cutoffMs(window(1));
    assertThat(due(CUTOFF_MS)).isEmpty();
    assertThat(due(CUTOFF_MS + 8000)).isEmpty();
    read(1, 0);
    assertThat(due(nextCutoffMs)).isEmpty();
    assertThat(due(nextCutoffMs + 2000)).isEmpty();

    for (int window = 0; window < 2; window++) {
      read(window, 1);
      assertThat(due(nextCutoffMs + 2000)).contains(window(window));
      assertThat(merger.draft(window(window)).result().eventsMissing()).hasValue(0);
      merger.settle(merger.ledgerWith(window(window)), nextCutoffMs + 2000);
    }
  }

  @Test
  void withReplicasAnOutageThatOutlastsAnyElectionDelaysNoLaterWindow() {
    merger.inputIsReplicated(true);
    assertThat(due(CUTOFF_MS)).isEmpty();
    read(1, 0);
    assertThat(due(SCHEDULE.cutoffMs(window(1)))).isEmpty();

    for (int window = 0; window < 2; window++) {
      assertThat(due(CUTOFF_MS + 15_000)).contains(window(window));
      merger.settle(merger.ledgerWith(window(window)), CUTOFF_MS + 15_000);
    }
    read(2, 0);
    assertThat(due(SCHEDULE.cutoffMs(window(2)))).contains(window(2));
  }

  @Test
  void aMergerThatIsSlowToReadItsOwnTopicDoesNotBlameTheInputsLeader() {
    assertThat(merger.due(CUTOFF_MS + 200, CUTOFF_MS - 200)).contains(window(0));
  }

  private Optional<Long> due(long nowMs) {
    return merger.due(nowMs, nowMs);
  }

  private void read(int window, int partition) {
    var span = new OffsetSpan(partition, 10L * window, 10L * window + 10, true, true, false);
    merger.accept(Toy.partial(offset, window(window), span), offset++, window(window + 1));
    merger.edgesWanted(merger.countsFromMs(window(window)));
  }
}
