package dev.weir.engine.merge;

import dev.weir.core.job.Job;
import dev.weir.core.merge.PublicationLedger;
import dev.weir.engine.NodeContext;
import java.time.Instant;
import java.util.List;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Works out what a shard has published when its ledger cannot say: the topic is new, or the last
 * record is unreadable. Each result is committed together with its decision, so the decisions topic
 * knows too, though it takes longer to read.
 */
final class LedgerRecovery {

  private static final Logger LOG = LoggerFactory.getLogger(LedgerRecovery.class);

  private static final long FIRST_LOOK_BACK_MS = 600_000;

  private LedgerRecovery() {}

  /**
   * Call only after a claim, when no earlier leader can commit any more. It looks back until it
   * finds a decision, and takes still older windows to be published: better none than two results.
   *
   * @param known the last ledger that could be read
   */
  static PublicationLedger recover(NodeContext context, int shard, PublicationLedger known) {
    Job job = context.layout().job();
    try (DecisionsTopicReader log =
        DecisionsTopicReader.ofShard(context.kafka(), context.topics(), shard)) {
      for (long backMs = FIRST_LOOK_BACK_MS; ; backMs *= 8) {
        long fromMs =
            Math.max(known.settledBeforeMs(), job.windowOf(context.clock().nowMs() - backMs));
        List<Long> found = List.copyOf(log.results(fromMs, Long.MAX_VALUE).keySet());
        PublicationLedger recovered = known.including(fromMs, found, job.windowLengthMs());
        if (!found.isEmpty() && !recovered.equals(known)) {
          LOG.warn(
              "The ledger of shard {} is lost or unreadable. Its decisions show that windows before {} are published",
              shard,
              Instant.ofEpochMilli(recovered.settledBeforeMs()));
        }
        if (!found.isEmpty() || fromMs == known.settledBeforeMs()) {
          return recovered;
        }
      }
    }
  }
}
