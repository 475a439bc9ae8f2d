package dev.weir.engine.arrival;

import dev.weir.core.cut.AcceptedCuts;
import dev.weir.core.cut.CutSchedule;
import dev.weir.core.cut.WindowBoundaryCut;
import dev.weir.engine.InputSourceContext;
import dev.weir.engine.LogClock;
import dev.weir.engine.WorkerThread;
import dev.weir.engine.arrival.InputOffsetLookups.Description;
import dev.weir.kafka.log.CurrentLeaderEpochPoller;
import dev.weir.kafka.log.EpochEndLookups;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ThreadLocalRandom;
import java.util.stream.IntStream;
import org.apache.kafka.clients.admin.ListOffsetsResult.ListOffsetsResultInfo;
import org.apache.kafka.clients.admin.OffsetSpec;

/**
 * Reads the partitions' end offsets at each boundary, and proposes them as its cut. Every node does
 * so, and needs no election: the one that won last time goes at once, and the others a moment later
 * and only for partitions that are still uncut.
 */
final class BoundaryCutter implements WorkerThread.Task {
  private static final long DESCRIBE_EVERY_MS = 1000;

  /** The topic is described this long before a boundary, so that new partitions are cut too. */
  private static final long DESCRIBE_AHEAD_MS = 100;

  /** After this long, the ends that have come are proposed without waiting for a slow leader. */
  private static final long GATHER_MS = 50;

  private final String node;

  private final CutSchedule schedule;
  private final LogClock clock;
  private final InputOffsetLookups offsets;
  private final CutsTopic cuts;
  private final EndsAwaitingCut awaiting;
  private final CurrentLeaderEpochPoller leaders;
  private final EpochEndLookups epochEnds;
  private final TruncationCheck truncation;

  private long boundaryMs;

  BoundaryCutter(
      InputSourceContext setup,
      InputOffsetLookups offsets,
      CutsTopic cuts,
      EndsAwaitingCut awaiting) {
    node = setup.node();
    clock = setup.clock();
    this.offsets = offsets;
    this.cuts = cuts;
    this.awaiting = awaiting;
    leaders = new CurrentLeaderEpochPoller(setup.kafka(), offsets.topic(), offsets::heardOfLeader);
    epochEnds = new EpochEndLookups(leaders.brokers());
    truncation = new TruncationCheck(epochEnds::endOf);
    schedule = cuts.schedule();
    boundaryMs = schedule.boundaryBy(clock.nowMs());
  }

  @Override
  public void step() {

    long leftMs = boundaryMs - clock.nowMs();
    if (leftMs > DESCRIBE_AHEAD_MS) {
      leaders.watch(Math.min(DESCRIBE_EVERY_MS, leftMs - DESCRIBE_AHEAD_MS));
      offsets.describe();
    } else if (leftMs > 0) {
      leaders.watch(leftMs);
    } else {
      if (clock.nowMs() < schedule.missedMs(boundaryMs)) {
        awaitTurn();
        cut();
      }
      boundaryMs = schedule.boundaryAfter(clock.nowMs());
    }
  }

  private void awaitTurn() {
    if (!cuts.accepted().lastWriter().equals(node)) {
      long waitMs = (schedule.missedMs(boundaryMs) - boundaryMs) / 5;
      long dueMs = boundaryMs + waitMs + ThreadLocalRandom.current().nextLong(waitMs + 1);
      cuts.await(accepted -> accepted.reaches(boundaryMs), dueMs - clock.nowMs());
    }
  }

  /**
   * The accepted cuts are read before the ends are, so an end that lies before a partition's last
   * cut proves a loss.
   */
  private void cut() {
    Description topic = offsets.description();
    AcceptedCuts accepted = cuts.accepted().ofTopic(topic.topicId());
    List<Integer> uncut =
        IntStream.range(0, topic.partitions())
            .filter(partition -> schedule.nextBoundaryMs(accepted.of(partition)) == boundaryMs)
            .boxed()
            .toList();
    Map<Integer, CompletableFuture<ListOffsetsResultInfo>> asked =
        offsets.ask(uncut, OffsetSpec.latest());
    readEndsOfThoseBehind(topic, accepted);
    epochEnds.clear();
    while (!asked.isEmpty()) {
      long gatheredMs = clock.nowMs() + GATHER_MS;
      while (clock.nowMs() < gatheredMs && !asked.values().stream().allMatch(f -> f.isDone())) {
        WorkerThread.rest(1);
      }
      List<WindowBoundaryCut.End> ends = takeAnswers(asked, accepted);
      long nowMs = clock.nowMs();
      if (nowMs > schedule.missedMs(boundaryMs)) {
        return;
      } else if (!ends.isEmpty()) {
        long afterMs = schedule.boundaryBefore(boundaryMs);
        int count = topic.partitions();
        var unused =
            cuts.propose(
                new WindowBoundaryCut(
                    afterMs, boundaryMs, nowMs, false, node, topic.topicId(), count, ends));
      }
      leaders.brokers().poll(1);
    }
  }

  private void readEndsOfThoseBehind(Description topic, AcceptedCuts accepted) {
    long atMs = boundaryMs;
    List<Integer> behind =
        topic.leaders().keySet().stream()
            .filter(partition -> schedule.nextBoundaryMs(accepted.of(partition)) < atMs)
            .toList();
    for (var asked : offsets.ask(behind, OffsetSpec.latest()).entrySet()) {
      var unused =
          asked
              .getValue()
              .thenAccept(
                  end -> {
                    if (clock.nowMs() <= schedule.missedMs(atMs)) {
                      awaiting.add(topic.topicId(), atMs, asked.getKey(), end.offset());
                    }
                  });
    }
  }

  /** A partition stays among those asked until its end has come and has been checked. */
  private List<WindowBoundaryCut.End> takeAnswers(
      Map<Integer, CompletableFuture<ListOffsetsResultInfo>> asked, AcceptedCuts accepted) {
    List<WindowBoundaryCut.End> ends = new ArrayList<>();
    asked.forEach(
        (partition, answer) -> {
          if (answer.isDone() && !answer.isCompletedExceptionally()) {
            truncation.endOf(partition, answer.join(), accepted.of(partition)).ifPresent(ends::add);
          }
        });
    ends.forEach(end -> asked.remove(end.partition()));
    asked.values().removeIf(CompletableFuture::isCompletedExceptionally);
    return ends;
  }

  @Override
  public void finish() {
    leaders.close();
  }
}
