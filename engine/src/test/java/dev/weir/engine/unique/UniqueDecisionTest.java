package dev.weir.engine.unique;

import static org.assertj.core.api.Assertions.assertThat;

import dev.weir.core.wire.WireWriter;
import dev.weir.engine.unique.LanePositions.Position;
import dev.weir.engine.unique.SecondReadings.Run;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.Test;

class UniqueDecisionTest {
  private static final Lane WINS = new Lane(1, List.of());
  private static final Lane CLICKS = new Lane(2, List.of("campaigns"));
  private static final SecondReadings OWED = SecondReadings.NONE.plus(new Run(10, 30, 10, false));

  @Test
  void aDecisionOfOneLaneSavesWhereEveryLaneIs() {
    var positions =
        LanePositions.START
            .with(CLICKS, new Position(40, OWED))
            .with(WINS, new Position(70, OWED.plus(new Run(30, 40, 10, true))));
    var outcome = new UniqueDecision.Outcome(true, Optional.empty(), true, 9, 2, 0);
    var decision = new UniqueDecision(60, 70, List.of(outcome), Optional.of(WINS), positions);

    assertThat(UniqueDecision.parse(decision.toBytes())).contains(decision);
  }

  @Test
  void everyLaneGoesOnFromADecisionOfAllQueriesAsEarlierReleasesWroteIt() {
    var out = new WireWriter().number(1).number(60).number(70);
    out.number(1).flag(false).text(null).flag(true).number(9).number(2).number(0);
    out.number(1).number(10).number(30).number(10).flag(false);

    UniqueDecision stored = UniqueDecision.parse(out.seal()).orElseThrow();
    LanePositions moved = stored.positions().with(WINS, new Position(80, SecondReadings.NONE));

    assertThat(stored.lane()).isEmpty();
    assertThat(stored.outcomes().get(0).duplicates()).isEqualTo(2);
    assertThat(stored.positions().of(WINS)).isEqualTo(new Position(70, OWED));
    assertThat(moved.of(CLICKS)).isEqualTo(new Position(70, OWED));
    assertThat(stored.positions().isLaterThan(LanePositions.START)).isTrue();
    assertThat(moved.isLaterThan(stored.positions())).isTrue();
  }
}
