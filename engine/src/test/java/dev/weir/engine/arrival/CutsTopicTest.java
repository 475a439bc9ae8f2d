package dev.weir.engine.arrival;

import static org.assertj.core.api.Assertions.assertThat;

import dev.weir.core.cut.AcceptedCuts;
import dev.weir.core.cut.WindowBoundaryCut;
import dev.weir.engine.InputSourceContext;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

class CutsTopicTest {

  private static final long WINDOW_MS = 10_000;
  private static final long DAY_MS = 86_400_000;

  /** One busy partition, with its part of what 400 may hold. */
  @Test
  void aBillWithTheDefaultHeapAlwaysReachesBackADayAtFullSize() {
    assertABillReachesBack(DAY_MS);
  }

  @Test
  @ExpectedToFail(
      value = "Known issue: KNOWN-27, a bill by arrival holds all cuts since its start",
      withExceptions = AssertionError.class)
  void aBillReachesBackForAsLongAsCutsAreKept() {
    assertABillReachesBack(6 * DAY_MS);
  }

  private static void assertABillReachesBack(long ageMs) {
    int entries = CutsTopic.mostEntries(1L << 30, InputSourceContext.BILLS_SHARE);
    AcceptedCuts cuts = AcceptedCuts.empty(entries / 400);

    for (long nowMs = WINDOW_MS; nowMs < 3 * ageMs; nowMs += WINDOW_MS) {
      var end = new WindowBoundaryCut.End(0, nowMs, 0, false);
      cuts =
          cuts.plus(
              new WindowBoundaryCut(
                  nowMs - WINDOW_MS, nowMs, nowMs, false, "node", "id", 1, List.of(end)));
      if (nowMs > ageMs) {
        assertThat(cuts.of(0).offsetAt(nowMs - ageMs)).isPresent();
      }
    }
  }
}
