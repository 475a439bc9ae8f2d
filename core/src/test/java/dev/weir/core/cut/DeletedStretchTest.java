package dev.weir.core.cut;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

class DeletedStretchTest {
  private static final long START = 100;

  /** The cuts for boundaries that timestamps put at these offsets. */
  private static List<Long> cuts(DeletedStretch stretch, long placed, long... at) {
    return IntStream.range(0, at.length)
        .mapToObj(i -> stretch.cut(at[i], placed, i + 1 < at.length && at[i + 1] == at[i]))
        .toList();
  }

  private static List<Long> afterStopAt(long placed, long... at) {
    var cuts = PartitionCuts.startingWith(new PartitionCuts.Entry(0, placed, 0, false, false));
    return cuts(DeletedStretch.after(cuts, START), placed, at);
  }

  @Test
  void anyNumberOfLateEventsOfOneWindowProveNoLaterWindowEmpty() {
    for (long late : List.of(1L, 6L, 5000L)) {
      long at = START + late;
      assertThat(afterStopAt(10, START, at, at, at, 9000))
          .containsExactly(99L, 99L, 99L, 99L, 9000L);
    }
  }

  @Test
  void inputThatGoesOnWithoutAGapIsBelievedAndSoAreLaterGaps() {
    assertThat(afterStopAt(10, START, 200, 300, 300, 400))
        .containsExactly(99L, 200L, 300L, 300L, 400L);
  }

  @Test
  void nothingIsMovedIfAllThatIsDeletedHadBeenCut() {
    long[] at = {START, 200, 200, 300};
    assertThat(afterStopAt(START, at)).isEqualTo(Arrays.stream(at).boxed().toList());
  }

  @Test
  void aMarkerAtTheLogsStartDoesNotHideALossFromANewJob() {
    assertThat(
            cuts(
                DeletedStretch.ofNewJob(START, false).withMarkersUntil(101), 0, 101, 101, 200, 200))
        .containsExactly(99L, 99L, 200L, 200L);
  }

  @Test
  void aFewOldEventsHideNoLossFromAJobThatStartsInThePastAndCostNoOtherItsFirstWindow() {
    assertThat(cuts(DeletedStretch.ofNewJob(START, true), 0, 105, 105, 200))
        .containsExactly(99L, 99L, 200L);
    assertThat(cuts(DeletedStretch.ofNewJob(START, false), 0, 105)).containsExactly(105L);
  }

  /** The deleted events arrived until the fourth boundary, and the next 200 were late. */
  @Test
  @ExpectedToFail(
      value = "Known issue: INPUT-14, late events of several windows date a loss too early",
      withExceptions = AssertionError.class)
  void lateEventsOfSeveralWindowsProveNoLaterWindowEmpty() {
    assertThat(afterStopAt(10, START, 200, 300, 300, 400)).startsWith(99L, 99L, 99L, 99L);
  }
}
