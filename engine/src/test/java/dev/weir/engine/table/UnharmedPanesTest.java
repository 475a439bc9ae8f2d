package dev.weir.engine.table;

import static org.assertj.core.api.Assertions.assertThat;

import dev.weir.engine.table.HistoryAudit.Span;
import java.util.List;
import org.junit.jupiter.api.Test;

class UnharmedPanesTest {

  private static List<Span> around(long harmedFromMs, long harmedToMs) {
    return UnharmedPanes.search(
        new Span(0, 1_000_000),
        timeMs -> timeMs - timeMs % 10,
        panes -> panes.toMs() <= harmedFromMs || harmedToMs <= panes.fromMs());
  }

  @Test
  void oneHarmedPaneCostsNoOther() {
    assertThat(around(123_450, 123_460))
        .containsExactly(new Span(0, 123_450), new Span(123_460, 1_000_000));
  }

  @Test
  void panesWhoseInputHasExpiredCostNoLaterOne() {
    assertThat(around(0, 777_770)).containsExactly(new Span(777_770, 1_000_000));
    assertThat(around(0, 1_000_000)).isEmpty();
  }
}
