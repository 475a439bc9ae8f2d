package dev.weir.engine.merge;

import dev.weir.core.job.Job;
import dev.weir.core.merge.PublicationLedger;
import dev.weir.engine.JobHistory;
import dev.weir.kafka.KafkaSettings;
import dev.weir.kafka.TopicNames;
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

  private final KafkaSettings kafka;
  private final TopicNames topics;
  private final Job job;
  private final int shard;

  LedgerRecovery(KafkaSettings kafka, TopicNames topics, Job job, int shard) {
    this.kafka = kafka;
    this.topics = topics;
    this.job = job;
    this.shard = shard;
  }

  /**
   * Call only after a claim, when no earlier leader can commit any more. It looks back until it
   * finds a decision, and takes still older windows to be published: better none than two results.
   *
   * @param known the last ledger that could be read
   * @param endMs where the job's next version begins, if there is one
   */
  PublicationLedger recover(PublicationLedger known, long nowMs, long endMs) {
    try (DecisionsTopicReader log = DecisionsTopicReader.ofShard(kafka, topics, shard)) {
      for (long backMs = FIRST_LOOK_BACK_MS; ; backMs *= 8) {
        long fromMs =
            Math.max(known.settledBeforeMs(), job.windowOf(Math.min(nowMs, endMs) - backMs));
        List<Long> found = List.copyOf(log.results(fromMs, endMs).keySet());
        PublicationLedger recovered = known.including(fromMs, found, job.windowLengthMs());
        if (!found.isEmpty() && !recovered.equals(known)) {
          LOG.warn(
              "The ledger of shard {} is lost or unreadable. Its decisions show that windows before {} are published",
              shard,
              Instant.ofEpochMilli(recovered.settledBeforeMs()));
        }
        if (!found.isEmpty() || fromMs == known.settledBeforeMs()) {
          return endMs == JobHistory.OPEN_END ? recovered : recovered.sealedAt(endMs);
        }
      }
    }
  }
}
