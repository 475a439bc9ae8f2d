package dev.weir.engine.arrival;

import dev.weir.core.arrival.AcceptedCuts;
import dev.weir.core.arrival.CutSchedule;
import dev.weir.core.arrival.WindowBoundaryCut;
import dev.weir.core.arrival.edge.CutDoubt;
import dev.weir.engine.InputSourceContext;
import dev.weir.engine.LogClock;
import dev.weir.engine.WorkerThread;
import dev.weir.engine.arrival.BoundaryEndReader.Reading;
import dev.weir.kafka.log.TopicLeaders;
import dev.weir.kafka.probe.LeaderOffsetsProbe;
import dev.weir.kafka.probe.TopicLeadersProbe;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import org.apache.kafka.common.IsolationLevel;

/**
 * Reads the partitions' end offsets at each boundary, and proposes them as its cut. Every node does
 * so, and needs no election: the one that won last time goes at once, and the others a moment later
 * and only for partitions that are still uncut.
 *
 * <p>A cut rests on a proof of the partitions and their leaders that was asked for near its
 * boundary. An older one would pass over a new partition, or believe a leader that has been
 * deposed.
 */
final class BoundaryCutter implements WorkerThread.Task {
  private static final long DESCRIBE_EVERY_MS = 1000;

  /** A proof that is too slow for its boundary still tells of new leaders and partitions. */
  private static final Duration PROOF_TIME = TopicLeadersProbe.USUAL_PATIENCE;

  /** The topic is described this long before a boundary, so that new partitions are cut too. */
  private static final long DESCRIBE_AHEAD_MS = 100;

  /** After this long, the ends that have come are proposed without waiting for a slow leader. */
  private static final long GATHER_MS = 50;

  private final String node;

  private final CutSchedule schedule;
  private final LogClock clock;
  private final LeaderOffsetsProbe leaders;
  private final CutsTopic cuts;
  private final EndsAwaitingCut awaiting;

  /** Those that were asked for near the boundary. */
  private final List<CompletableFuture<TopicLeaders>> proofs = new ArrayList<>();

  private long boundaryMs;
  private BoundaryEndReader reader;

  BoundaryCutter(
      InputSourceContext setup,
      LeaderOffsetsProbe leaders,
      CutsTopic cuts,
      EndsAwaitingCut awaiting) {
    node = setup.node();
    clock = setup.clock();
    this.leaders = leaders;
    this.cuts = cuts;
    this.awaiting = awaiting;
    schedule = cuts.schedule();
    prepareFor(schedule.boundaryBy(clock.nowMs()));
  }

  private void prepareFor(long nextMs) {
    boundaryMs = nextMs;
    proofs.clear();
    reader =
        new BoundaryEndReader(
            some -> leaders.ends(some, IsolationLevel.READ_COMMITTED),
            some -> leaders.ends(some, IsolationLevel.READ_UNCOMMITTED));
  }

  @Override
  public void step() {
    long nowMs = clock.nowMs();
    long leftMs = boundaryMs - nowMs;
    long untilLookMs = schedule.lookAheadMs(boundaryMs) - nowMs;
    if (untilLookMs > 0) {
      prepareFor(boundaryMs); // An earlier look is too early if the clock has been set back.
      var unused = leaders.prove(PROOF_TIME);
      WorkerThread.rest(Math.min(DESCRIBE_EVERY_MS, untilLookMs));
      return;
    }
    if (proofs.isEmpty()) {
      proofs.add(leaders.prove(PROOF_TIME));
    }
    if (leftMs > 0) {
      reader.lookAhead(leaders.lastProven().led());
    }
    if (leftMs > DESCRIBE_AHEAD_MS) {
      WorkerThread.rest(leftMs - DESCRIBE_AHEAD_MS);
      proofs.add(leaders.prove(PROOF_TIME));
    } else if (leftMs > 0) {
      WorkerThread.rest(leftMs);
    } else {
      if (clock.nowMs() < schedule.missedMs(boundaryMs)) {
        awaitTurn();
        if (awaitProof()) {
          cut();
        }
      }
      prepareFor(schedule.boundaryAfter(clock.nowMs()));
    }
  }

  private boolean awaitProof() {
    while (proofs.stream()
        .noneMatch(proof -> proof.isDone() && !proof.isCompletedExceptionally())) {
      if (clock.nowMs() > schedule.missedMs(boundaryMs)) {
        return false;
      }
      WorkerThread.rest(1);
    }
    return true;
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
    TopicLeaders topic = leaders.lastProven();
    AcceptedCuts accepted = cuts.accepted().ofTopic(topic.topicId());
    IntPredicate isBehind = p -> schedule.nextBoundaryMs(accepted.of(p)) < boundaryMs;
    reader.begin(
        IntStream.range(0, topic.partitions())
            .filter(p -> schedule.nextBoundaryMs(accepted.of(p)) <= boundaryMs)
            .filter(p -> !isBehind.test(p) || topic.leaderOf(p).isPresent())
            .boxed()
            .toList());
    var truncation = new TruncationCheck(new EpochEndLookups(leaders));
    Map<Integer, Reading> unchecked = new HashMap<>();
    while (!reader.isDone() || !unchecked.isEmpty()) {
      Map<Integer, Reading> read = gather();
      long nowMs = clock.nowMs();
      if (nowMs > schedule.missedMs(boundaryMs)) {
        return;
      }
      read.forEach(
          (partition, reading) -> {
            if (isBehind.test(partition)) {
              awaiting.add(topic.topicId(), boundaryMs, partition, reading.logEnd());
            } else {
              unchecked.put(partition, reading);
            }
          });
      List<WindowBoundaryCut.End> ends = takeChecked(truncation, unchecked, accepted);
      if (!ends.isEmpty()) {
        long afterMs = schedule.boundaryBefore(boundaryMs);
        int count = topic.partitions();
        var unused =
            cuts.propose(
                new WindowBoundaryCut(
                        afterMs, boundaryMs, nowMs, false, node, topic.topicId(), count, ends)
                    .byClock(clock.isDisputed()));
      }
      WorkerThread.rest(1);
    }
  }

  private Map<Integer, Reading> gather() {
    long gatheredMs = clock.nowMs() + GATHER_MS;
    Map<Integer, Reading> read = new HashMap<>(reader.poll());
    while (clock.nowMs() < gatheredMs && !reader.isDone()) {
      WorkerThread.rest(1);
      read.putAll(reader.poll());
    }
    return read;
  }

  /** A reading stays unchecked until a new leader has said whether the log was truncated. */
  private static List<WindowBoundaryCut.End> takeChecked(
      TruncationCheck truncation, Map<Integer, Reading> unchecked, AcceptedCuts accepted) {
    List<WindowBoundaryCut.End> ends = new ArrayList<>();
    unchecked.forEach(
        (partition, reading) ->
            truncation
                .endOf(partition, reading.stable(), accepted.of(partition))
                .map(end -> end.withDoubt(new CutDoubt(0, reading.logEnd() - end.offset())))
                .ifPresent(ends::add));
    ends.forEach(end -> unchecked.remove(end.partition()));
    return ends;
  }

  @Override
  public void finish() {}
}
