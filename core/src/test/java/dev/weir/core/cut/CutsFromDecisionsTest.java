package dev.weir.core.cut;

import static dev.weir.core.Toy.window;
import static org.assertj.core.api.Assertions.assertThat;

import dev.weir.core.Toy;
import dev.weir.core.merge.MergeDecision;
import dev.weir.core.merge.PartitionWindowOffsets;
import dev.weir.core.merge.PastStratumRates;
import dev.weir.core.merge.PriorWindowEvidence;
import java.util.List;
import org.junit.jupiter.api.Test;

class CutsFromDecisionsTest {

  private AcceptedCuts table = Cuts.table();
  private final CutsFromDecisions rebuilt =
      new CutsFromDecisions(
          new CutSchedule(window(0), timeMs -> Toy.WINDOW_MS),
          "topic",
          4,
          cut -> this.table = this.table.plus(cut));

  @Test
  void eachCutIsWhereAClosedResultBesideItWasWhateverTheirOrder() {
    decide(2, "topic", 20, 30, true);
    decide(0, "topic", 3, 10, true);
    decide(1, "topic", 10, 15, false);
    decide(3, "topic", 30, 35, false);
    decide(4, "older topic", 90, 99, true);
    rebuilt.finish();

    assertThat(table.of(0).offsetAt(window(0))).hasValue(3);
    assertThat(table.of(0).offsetAt(window(2))).hasValue(20);
    assertThat(table.of(0).lastMs()).isEqualTo(window(3));
    assertThat(table.lossMs()).isZero();
  }

  @Test
  void theWindowsAroundABoundaryThatNoResultKnewAreLost() {
    decide(0, "topic", 0, 10, true);
    decide(1, "topic", 10, 15, false);
    decide(3, "topic", 30, 40, true);
    rebuilt.finish();

    assertThat(table.of(0).hasLossIn(window(0), window(1))).isFalse();
    assertThat(table.of(0).hasLossIn(window(1), window(2))).isTrue();
    assertThat(table.of(0).hasLossIn(window(2), window(3))).isTrue();
    assertThat(table.of(0).hasLossIn(window(3), window(4))).isFalse();
  }

  private void decide(int window, String inputId, long from, long to, boolean closed) {
    var used =
        new MergeDecision.Used(0, false, new PartitionWindowOffsets(from, to, closed), false);
    rebuilt.add(
        new MergeDecision(
            window(window),
            0,
            MergeDecision.METHOD,
            inputId,
            List.of(used),
            List.of(),
            1,
            new PriorWindowEvidence(false, List.of(), List.of()),
            PastStratumRates.NONE,
            List.of()));
  }
}
