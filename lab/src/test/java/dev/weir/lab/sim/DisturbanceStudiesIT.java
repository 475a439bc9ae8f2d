package dev.weir.lab.sim;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/**
 * The two studies that have goals of width, in small forms and on several seeds. Width is judged
 * apart from their other demands, since it is no promise.
 */
class DisturbanceStudiesIT {

  private static final String TOO_WIDE = "TOO WIDE";

  private static List<StudyRun> rescues;
  private static List<StudyRun> stragglers;

  @BeforeAll
  static void runTheStudies() {
    rescues =
        Stream.of(1, 2, 3, 4)
            .parallel()
            .map(seed -> StudyRun.of("rescue --faults 8 --seed " + seed))
            .toList();
    stragglers =
        Stream.of(
                "--seed 1",
                "--seed 2 --parts disturbances",
                "--seed 3 --parts disturbances",
                "--seed 5 --parts disturbances")
            .parallel()
            .map(options -> StudyRun.of("stragglers --disturbances 12 " + options))
            .toList();
  }

  @Test
  void aNodeThatFailsNearACloseInABurstCostsNoAnswer() {
    rescues.forEach(DisturbanceStudiesIT::assertAtWorstTooWide);
  }

  @Test
  void aDisturbedNodeOrASlowBrokerCostsOnlyItsShareAndMoreCpuIsNeverWorse() {
    stragglers.forEach(DisturbanceStudiesIT::assertAtWorstTooWide);
  }

  @Test
  void theGoalsOfWidthAreMetOnTheFirstSeed() {
    assertThat(List.of(rescues.get(0), stragglers.get(0)))
        .allSatisfy(run -> assertThat(run.exit()).as("%s", run).isZero());
  }

  @Test
  void aDisturbanceWidensBoundsByAtMostAHalf() {
    assertThat(Stream.concat(rescues.stream(), stragglers.stream()))
        .flatMap(run -> run.linesThatBegin(TOO_WIDE))
        .isEmpty();
  }

  @Test
  @ExpectedToFail(
      value = "Known issue: KNOWN-11, delay and loss on a link near a close leave input unread",
      withExceptions = AssertionError.class)
  void aLinkThatDelaysAndLosesPacketsNearACloseLeavesNoInputMissing() {
    assertAtWorstTooWide(
        StudyRun.of("stragglers --disturbances 6 --seed 9 --parts disturbances --keys hashed"));
  }

  private static void assertAtWorstTooWide(StudyRun run) {
    assertThat(run.linesThatBegin("FAILED")).as("%s", run).isEmpty();
    assertThat(run.exit()).as("%s", run).isEqualTo(run.linesThatBegin(TOO_WIDE).isEmpty() ? 0 : 1);
  }
}
