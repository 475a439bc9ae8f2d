package dev.weir.core.recount;

import static org.assertj.core.api.Assertions.assertThat;

import dev.weir.core.merge.PartitionWindowOffsets;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import org.junit.jupiter.api.Test;

class NodeRecountQueueTest {

  private static final Map<Integer, PartitionWindowOffsets> BOTH =
      Map.of(0, PartitionWindowOffsets.UNKNOWN, 1, new PartitionWindowOffsets(3, 9, true));
  private static final List<RecountRequest> REQUESTS =
      RecountRequest.parse(
              RecountRequest.toBytes(
                  List.of(new RecountRequest(1, 20, BOTH), new RecountRequest(2, 10, BOTH))))
          .orElseThrow();

  private final NodeRecountQueue work = new NodeRecountQueue(new Random(1), p -> false);

  @Test
  void aNodeTakesItsOwnPartitionsInTheOrderAskedAndEachOnce() {
    work.heard(REQUESTS, 0);

    assertThat(work.take(Set.of(1), 0)).contains(new NodeRecountQueue.Task(1, 20, 1, BOTH.get(1)));
    assertThat(work.take(Set.of(1), 0)).contains(new NodeRecountQueue.Task(2, 10, 1, BOTH.get(1)));
    assertThat(work.take(Set.of(1), 0)).isEmpty();
  }

  @Test
  void anotherZoneIsHelpedLastAndOnlyAfterHalfAMinute() {
    var zoned = new NodeRecountQueue(new Random(1), partition -> partition == 1);
    zoned.heard(REQUESTS, 0);
    zoned.heard(REQUESTS, 6000);
    assertThat(zoned.take(Set.of(), 6000).orElseThrow().partition()).isZero();
    assertThat(zoned.take(Set.of(), 6000)).isEmpty();

    zoned.heard(REQUESTS, 31_000);
    assertThat(zoned.take(Set.of(0), 31_000))
        .contains(new NodeRecountQueue.Task(2, 10, 0, BOTH.get(0)));
    assertThat(zoned.take(Set.of(0), 31_000))
        .contains(new NodeRecountQueue.Task(1, 20, 1, BOTH.get(1)));
  }

  @Test
  void aSampledWindowIsOutrankedOnlyWhileAnOpenOneIsWanted() {
    work.heard(REQUESTS.subList(1, 2), 0);
    NodeRecountQueue.Task sampled = work.take(Set.of(0), 0).orElseThrow();
    assertThat(work.isOutranked(sampled)).isFalse();

    work.heard(List.of(REQUESTS.get(0).as(RecountUrgency.THIN), REQUESTS.get(1)), 0);
    assertThat(work.isOutranked(sampled)).isTrue();

    work.heard(List.of(REQUESTS.get(0).as(RecountUrgency.OPEN), REQUESTS.get(1)), 0);

    assertThat(work.isOutranked(sampled)).isTrue();
    assertThat(work.isOutranked(work.take(Set.of(0), 0).orElseThrow())).isFalse();
  }

  @Test
  void itHelpsWithTheMostUrgentWindowOnceThatHasWaited() {
    work.heard(REQUESTS, 0);
    assertThat(work.take(Set.of(), 0)).isEmpty();
    work.heard(REQUESTS, 6000);

    assertThat(work.take(Set.of(), 6000).orElseThrow().windowMs()).isEqualTo(20);
  }

  @Test
  void aTaskThatIsStillWantedLongAfterItEndedIsDoneAgain() {
    work.heard(REQUESTS.subList(0, 1), 0);
    NodeRecountQueue.Task task = work.take(Set.of(0), 0).orElseThrow();
    work.ended(task, 100);
    assertThat(work.take(Set.of(0), 200)).isEmpty();
    work.heard(REQUESTS.subList(0, 1), 6000);

    assertThat(work.take(Set.of(0), 6000)).contains(task);
  }

  @Test
  void nothingIsBegunWithoutACoordinatorOrKeptUpWithoutARequest() {
    work.heard(REQUESTS, 0);
    NodeRecountQueue.Task task = work.take(Set.of(0), 0).orElseThrow();
    assertThat(work.take(Set.of(1), 6000)).isEmpty();
    work.heard(REQUESTS.subList(1, 2), 6000);

    assertThat(work.isWanted(task)).isFalse();
  }
}
