package dev.weir.core.loss;

import static org.assertj.core.api.Assertions.assertThat;

import dev.weir.core.loss.LeaderChange.Seam;
import dev.weir.core.loss.LeaderChange.Witness;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class LeaderChangeTest {

  private static final long WATCHED_MS = 100_000;
  private static final long FOUND_MS = 900_000;
  private static final Witness NOBODY = new Witness(false, false, false);
  private static final LeaderChange UNWATCHED =
      new LeaderChange(WATCHED_MS, FOUND_MS, false, false, NOBODY);

  @ParameterizedTest(name = "{0}")
  @CsvSource(
      textBlock =
          """
          # what happened,                              unclean, flushed, awake, in sync, stayed, clean
          one broker of several restarts,                 false, false, true,  true,  true,  true
          the same where unclean elections are allowed,   true,  false, true,  true,  true,  true
          a broker leads as soon as it is back in sync,   false, false, true,  false, true,  true
          one restarts while the node is paused,          false, false, false, true,  true,  true
          an unclean election may have been slept through, true, false, false, true,  true,  false
          all restart and do not flush,                   false, false, true,  true,  false, false
          all restart and flush,                          false, true,  true,  true,  false, true
          a restore may have been slept through,          false, true,  false, true,  false, false
          a replica that was out of sync is elected,      true,  true,  true,  false, false, false
          """)
  void isCleanOnlyIfTheEventsMustHaveSurvived(
      String what,
      boolean allowsUnclean,
      boolean isFlushed,
      boolean wasAwake,
      boolean wasInSync,
      boolean stayedUp,
      boolean isClean) {
    var witness = new Witness(wasAwake, wasInSync, stayedUp);

    assertThat(new LeaderChange(WATCHED_MS, FOUND_MS, allowsUnclean, isFlushed, witness).isClean())
        .as(what)
        .isEqualTo(isClean);
  }

  @Test
  void withoutStampsAllTheUnwatchedTimeIsInDoubt() {
    assertThat(UNWATCHED.doubts(List.of(Seam.UNDATED)))
        .containsExactly(new InputDoubt(WATCHED_MS, FOUND_MS));
  }

  @Test
  void stampsNarrowEachDoubtAndNeverWidenIt() {
    assertThat(
            UNWATCHED.doubts(
                List.of(seam(0, 200_000), seam(300_000, 310_000), seam(800_000, 950_000))))
        .containsExactly(
            new InputDoubt(WATCHED_MS, 200_000),
            new InputDoubt(300_000, 310_000),
            new InputDoubt(800_000, FOUND_MS));
  }

  @Test
  void stampsThatCannotBeRightNarrowNothing() {
    assertThat(UNWATCHED.doubts(List.of(seam(FOUND_MS + 1, WATCHED_MS - 1))))
        .containsExactly(new InputDoubt(WATCHED_MS, FOUND_MS));
  }

  @Test
  void aHandoverThatIsQuickerThanAnyRestartNeedsNoWitnessUnlessItMayBeUnclean() {
    List<Seam> quick = List.of(seam(300_000, 300_400));

    assertThat(UNWATCHED.doubts(quick)).isEmpty();
    assertThat(new LeaderChange(WATCHED_MS, FOUND_MS, true, false, NOBODY).doubts(quick))
        .containsExactly(new InputDoubt(300_000, 300_400));
  }

  private static Seam seam(long beforeMs, long afterMs) {
    return new Seam(Optional.of(beforeMs), Optional.of(afterMs));
  }
}
