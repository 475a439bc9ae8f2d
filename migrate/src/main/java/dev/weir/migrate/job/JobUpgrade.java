package dev.weir.migrate.job;

import dev.weir.core.compose.ChangeBoundary;
import dev.weir.core.job.ComposedQuery;
import dev.weir.core.job.Job;
import dev.weir.core.job.SetupException;
import dev.weir.core.merge.PublicationLedger;
import dev.weir.engine.WorkerThread;
import dev.weir.engine.job.CompiledJobVersions;
import dev.weir.engine.job.EarlierFormats;
import dev.weir.engine.job.JobHistory;
import dev.weir.engine.job.JobManifest;
import dev.weir.engine.merge.ShardLedgers;
import dev.weir.engine.node.JobChanger;
import dev.weir.engine.result.ShardWindowRecord;
import dev.weir.kafka.JobVersionHeader;
import dev.weir.kafka.KafkaFutures;
import dev.weir.kafka.KafkaSettings;
import dev.weir.kafka.TopicNames;
import dev.weir.kafka.follow.RecordSink;
import dev.weir.kafka.follow.TopicReader;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.errors.TimeoutException;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Gives a job of an earlier format a version in the newest, with the same file, from its first
 * window after all that are published. That is one transaction, so a kill leaves all or nothing.
 *
 * <p>A node of an earlier release exits when it reads that version, and until then the seal in its
 * ledgers holds it. This build's nodes read again whatever that release had not published. See
 * journal/decisions/one-format-runs.md.
 */
public final class JobUpgrade {

  private static final Logger LOG = LoggerFactory.getLogger(JobUpgrade.class);

  private static final long FIRST_REST_MS = 500;
  private static final long LAST_REST_MS = 16_000;

  private final KafkaSettings kafka;
  private final Admin admin;
  private final JobHistory known;
  private final TopicNames topics;
  private final JobChanger changer;

  public JobUpgrade(KafkaSettings kafka, Admin admin, JobHistory known, LongSupplier clock) {
    this.kafka = kafka;
    this.admin = admin;
    this.known = known;
    topics = new TopicNames(known.outline(known.latest()).namespace());
    changer = new JobChanger(kafka, admin, topics, clock);
  }

  /** See {@link EarlierFormats#upgrade}. */
  public JobHistory run(Consumer<JobChanger.Step> onStep) {
    for (long restMs = FIRST_REST_MS; ; restMs *= 2) {
      try {
        return attempt(onStep);
      } catch (KafkaException e) {
        if (restMs > LAST_REST_MS) { // Even a node that lacks a right can wait for one that has it.
          throw new TimeoutException(e.getMessage(), e);
        }
        // Nodes that start together fence each other, until one attempt fits between the others.
        WorkerThread.rest(ThreadLocalRandom.current().nextLong(restMs));
      }
    }
  }

  private JobHistory attempt(Consumer<JobChanger.Step> onStep) {
    JobHistory history = known.latest().isOfEarlierFormat() ? read() : known;
    if (history.latest().isOfEarlierFormat()) {
      addVersion(history, onStep);
      history = read();
    }
    if (history.latest().isOfEarlierFormat()) {
      throw new TimeoutException("The new version cannot be read yet.");
    }
    fenceFormerWriters(history);
    return history;
  }

  private JobHistory read() {
    return JobHistory.read(kafka, topics)
        .orElseThrow(() -> new TimeoutException("Topic " + topics.job() + " has no job."));
  }

  private void addVersion(JobHistory history, Consumer<JobChanger.Step> onStep) {
    history.unfinished().forEach(version -> requireResumable(version, history.job(version)));
    JobManifest last = history.latest();
    var traits = EarlierFormats.get().traitsAfter(last);
    Job next = last.next(last.jobFile(), 0, JobManifest.FORMAT, false).keeping(traits).job();
    JobManifest added =
        changer.add(
            history,
            notBeforeMs ->
                last.next(
                        last.jobFile(),
                        boundaryMs(history, next, notBeforeMs),
                        JobManifest.FORMAT,
                        last.pinned())
                    .keeping(traits),
            () -> {},
            onStep);
    LOG.info(
        "The job is upgraded to format {}, as version {} from {}. Nodes of earlier releases stop",
        added.format(),
        added.jobVersion(),
        Instant.ofEpochMilli(added.firstWindowMs()));
  }

  /** Open windows carry over, unless a bug that is mended gave their query other sums. */
  private static long boundaryMs(JobHistory history, Job next, long notBeforeMs) {
    JobManifest first = history.first();
    long earliestMs =
        Math.max(
            notBeforeMs, first.firstWindowMs() + ComposedQuery.leadInMs(history.outline(first)));
    var boundary = new ChangeBoundary(new CompiledJobVersions(() -> history), next);
    try {
      return boundary.firstWithoutOverlapMs(earliestMs);
    } catch (SetupException tooFarOff) {
      return boundary.firstOfPanesMs(earliestMs);
    }
  }

  private void requireResumable(JobManifest version, Job job) {
    if (version.format() <= 1 && job.composes()) {
      throw new SetupException(
          ("The job '%s' was begun by a version of Weir that did not add its long windows up from"
                  + " panes, as this one would. Keep that version, or give this one its own namespace.")
              .formatted(job.namespace()));
    }
    if (version.format() <= 2 && hasUnlistedResults(version, job)) {
      throw new SetupException(
          ("The job '%s' has results that its ledger has lost. Run the release that"
                  + " wrote them until it has published a window, and then upgrade.")
              .formatted(job.namespace()));
    }
  }

  /** From format 3 on, results carry a copy of the ledger, by which it is mended. */
  private boolean hasUnlistedResults(JobManifest version, Job job) {
    var results = new HashMap<Integer, List<Long>>();
    try (var reader = new TopicReader(kafka)) {
      for (int shard = 0; shard < version.shards(); shard++) {
        List<Long> startsMs = results.computeIfAbsent(shard, any -> new ArrayList<>());
        reader.readSince(
            new TopicPartition(topics.results(), shard),
            ledgerOf(version, shard).settledBeforeMs(),
            RecordSink.of(
                record ->
                    ShardWindowRecord.parse(record.value())
                        .filter(
                            window ->
                                JobVersionHeader.of(record) == version.jobVersion()
                                    && window.isOfPlainQuery(job))
                        .ifPresent(window -> startsMs.add(window.startMs()))));
      }
    }
    // The ledger is read again, since old nodes may be publishing.
    return results.entrySet().stream()
        .anyMatch(
            shard -> !shard.getValue().stream().allMatch(ledgerOf(version, shard.getKey())::has));
  }

  private PublicationLedger ledgerOf(JobManifest version, int shard) {
    return ShardLedgers.latest(kafka, topics.ofVersion(version.jobVersion()), version)
        .getOrDefault(shard, PublicationLedger.startingAt(version.firstWindowMs()));
  }

  /**
   * A claim under this build's ids does not fence them, and the last node may have died before
   * this.
   */
  private void fenceFormerWriters(JobHistory history) {
    List<String> ids =
        history.versions().stream()
            .flatMap(
                version ->
                    EarlierFormats.get().formerWriters(version, history.outline(version)).stream())
            .distinct()
            .toList();
    KafkaFutures.await(admin.fenceProducers(ids).all());
  }
}
