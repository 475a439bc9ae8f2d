package dev.weir.core.merge;

import static dev.weir.core.Toy.window;
import static org.assertj.core.api.Assertions.assertThat;

import dev.weir.core.job.Job;
import dev.weir.core.merge.AdTraffic.Keys;
import dev.weir.core.merge.AdTraffic.Shape;
import org.junit.jupiter.api.Test;

/** A merger's room changes in the middle of a window, as its node gains or loses shards. */
class ResizedMergerTest {
  private static final int PARTITIONS = 4;
  private static final int SMALL = 100;
  private static final int LARGE = 50_000;

  private final AdJob job =
      new AdJob(
          new AdTraffic(Keys.SPREAD, Shape.STEADY, 5000, PARTITIONS, 100_000, 1),
          PARTITIONS,
          Job.Bounds.LEARNED);

  @Test
  void aWindowThatWasCutGetsItsGroupsBackInMoreRoom() {
    Merger.Draft draft = resize(SMALL, LARGE);

    assertThat(draft.decision().room()).isEqualTo(LARGE);
    assertThat(draft.result().answers().get(0).reasons()).isEmpty();
  }

  @Test
  void aWindowThatIsTooLargeForLessRoomIsCutToIt() {
    Merger.Draft draft = resize(LARGE, SMALL);

    assertThat(draft.decision().room()).isEqualTo(SMALL);
    assertThat(draft.result().answers().get(0).reasons()).isNotEmpty();
  }

  @Test
  void aWindowThatSuitsBothRoomsIsNotAddedAgainAndTheNextHasTheNewOne() {
    assertThat(resize(LARGE, LARGE / 2).decision().room()).isEqualTo(LARGE);
    assertThat(job.next(AdJob.Reading.ALL).decision().room()).isEqualTo(LARGE / 2);
  }

  private Merger.Draft resize(int from, int to) {
    job.merger.resize(from, Integer.MAX_VALUE);
    job.read(AdJob.Reading.ALL);
    for (int i = 0; i < job.partials.size() / 2; i++) {
      job.merger.accept(job.partials.get(i), i, window(1) - 1);
    }
    job.merger.resize(to, Integer.MAX_VALUE);
    return job.publish();
  }
}
