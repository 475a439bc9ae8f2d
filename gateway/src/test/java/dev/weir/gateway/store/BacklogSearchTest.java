package dev.weir.gateway.store;

import static dev.weir.gateway.store.SimulatedJob.DAY;
import static dev.weir.gateway.store.SimulatedJob.HOUR;
import static dev.weir.gateway.store.SimulatedJob.timeOf;
import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class BacklogSearchTest {

  private final SimulatedJob job = new SimulatedJob();
  private final BacklogSearch search =
      new BacklogSearch(job, SimulatedJob.JOB.queries().get(0).name());

  @Test
  void aWindowOfABacklogIsFoundWithoutReadingAllBeforeIt() {
    job.pause(3 * DAY);
    while (job.published() < 3 * DAY) {
      job.publish(HOUR);
      job.pause(1);
    }

    long commitMs = search.commitBefore(timeOf(2 * DAY), job.nowMs()).orElseThrow();

    assertThat(job.first(commitMs, any -> true).orElseThrow().positionMs())
        .isBetween(timeOf(2 * DAY - 3 * HOUR), timeOf(2 * DAY));
  }

  @Test
  void aJobThatHasKeptUpIsNotSearched() {
    job.publish(DAY);

    assertThat(search.commitBefore(timeOf(5 * HOUR), job.nowMs())).isEmpty();
  }
}
