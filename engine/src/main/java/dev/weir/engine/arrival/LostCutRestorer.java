package dev.weir.engine.arrival;

import dev.weir.core.cut.AcceptedCuts;
import dev.weir.core.cut.CutsFromDecisions;
import dev.weir.core.cut.WindowBoundaryCut;
import dev.weir.engine.InputSourceContext;
import dev.weir.engine.merge.DecisionsTopicReader;
import dev.weir.kafka.KafkaFutures;
import dev.weir.kafka.log.TopicLeaders;
import java.time.Instant;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.Future;
import org.apache.kafka.common.errors.TimeoutException;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Fills an empty cuts topic with {@link CutsFromDecisions}, before anything else is cut. */
final class LostCutRestorer {
  private static final Logger LOG = LoggerFactory.getLogger(LostCutRestorer.class);
  private static final long PATIENCE_MS = 60_000;
  private static final int BYTES_PER_BOUNDARY = 100;
  private static final int MOST_UNCONFIRMED = 100;

  private final InputSourceContext setup;
  private final CutsTopic cuts;
  private final Queue<Future<?>> unconfirmed = new ArrayDeque<>();
  private long lastMs;

  LostCutRestorer(InputSourceContext setup, CutsTopic cuts) {
    this.setup = setup;
    this.cuts = cuts;
  }

  /**
   * It also finishes what another process has begun. A new job has no decisions, and so no work.
   */
  void restoreIfLost(TopicLeaders input) {
    AcceptedCuts found = cuts.accepted();
    if (!found.partitions().isEmpty() && !found.lastWriter().equals(CutsFromDecisions.WRITER)) {
      return;
    }
    long bytesEach = BYTES_PER_BOUNDARY + (long) Long.BYTES * input.partitions();
    int boundaries = Math.toIntExact(setup.bytesForCuts() / 2 / bytesEach);
    var rebuilt =
        new CutsFromDecisions(cuts.schedule(), input.topicId(), boundaries, this::propose);
    long firstMs = setup.first().firstWindowMs();
    if (firstMs <= setup.clock().nowMs()) {
      setup.firstTopicId().ifPresent(id -> rebuilt.noteInput(id, firstMs));
    }
    var topics = setup.topics();
    try (var decisions = DecisionsTopicReader.ofShard(setup.kafka(), topics, 0)) {
      decisions.forEachResult(decision -> setup.ownPart(decision).ifPresent(rebuilt::add));
    }
    rebuilt.finish();
    unconfirmed.forEach(KafkaFutures::await);
    if (lastMs > 0) {
      if (!hasLast(cuts.await(this::hasLast, PATIENCE_MS))) {
        throw new TimeoutException("The restored cuts cannot be read back");
      }
      LOG.warn(
          "Topic {} had lost its cuts. Those up to {} are restored from the results' offsets",
          topics.cuts(),
          Instant.ofEpochMilli(lastMs));
    }
  }

  private boolean hasLast(AcceptedCuts accepted) {
    return accepted.unborn().reaches(lastMs);
  }

  private void propose(WindowBoundaryCut cut) {
    lastMs = Math.max(lastMs, cut.boundaryMs());
    unconfirmed.add(cuts.propose(cut));
    if (unconfirmed.size() > MOST_UNCONFIRMED) {
      KafkaFutures.await(unconfirmed.remove());
    }
  }
}
