package dev.weir.engine.merge;

import dev.weir.core.failover.MergerReplica;
import dev.weir.core.failover.ReplicaState;
import dev.weir.core.job.Job;
import dev.weir.core.job.ShardAdvice;
import dev.weir.core.merge.MergeDecision;
import dev.weir.core.merge.Result;
import dev.weir.core.merge.SpoolUnavailableException;
import dev.weir.engine.WindowCloseReport;
import dev.weir.engine.WindowCloseTimeRecorder;
import dev.weir.engine.WorkerThread;
import dev.weir.kafka.RepeatedFailure;
import java.time.Instant;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.errors.AuthorizationException;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Runs a {@link MergerReplica} on Kafka, and tells operators what it does. */
final class MergerReplicaTask implements WorkerThread.Task, MergerReplica.Observer {

  private static final Logger LOG = LoggerFactory.getLogger(MergerReplicaTask.class);

  private static final long REST_AFTER_FAILURE_MS = 10;
  private static final int LATE_BEFORE_ADVICE = 3;

  private final int shard;
  private final Job job;
  private final long windowMs;
  private final KafkaShardLog log;
  private final MergerMetrics metrics;
  private final MergerReplica replica;
  private final RepeatedFailure failures;
  private final RepeatedFailure stalls;
  private final KafkaException silence =
      new KafkaException("a result is overdue. Are Kafka and the readers up?");
  private final WindowCloseTimeRecorder closeTimes;
  private final Runnable leadChanged;

  /** When it first entered each state since its last claim or result. */
  private final Map<ReplicaState, Long> enteredMs = new EnumMap<>(ReplicaState.class);

  private long changedMs;
  private long warnedMs;
  private long warnedOfMemoryMs;
  private int lateInARow;

  MergerReplicaTask(
      MergerReplica.Setup setup,
      List<String> replicas,
      KafkaShardLog log,
      MergerMetrics metrics,
      WindowCloseTimeRecorder closeTimes,
      Runnable leadChanged) {
    this.leadChanged = leadChanged;
    this.closeTimes = closeTimes;
    this.log = log;
    this.metrics = metrics;
    shard = setup.settings().shard();
    job = setup.compiled().job();
    windowMs = job.windowLengthMs();
    changedMs = log.nowMs();
    failures = new RepeatedFailure("Shard " + shard + " cannot be published from here");
    stalls = new RepeatedFailure("Shard " + shard + " is not being published");
    replica = new MergerReplica(setup, replicas, log, this);
  }

  MergerReplica replica() {
    return replica;
  }

  @Override
  public void step() {
    try {
      replica.step();
    } catch (AuthorizationException e) {
      throw e;
    } catch (KafkaException | SpoolUnavailableException e) {
      if (replica.state().leads() || log.nowMs() - warnedMs > windowMs) {
        warnedMs = log.nowMs();
        LOG.warn("Shard {} failed here in state {}: {}", shard, replica.state(), e.toString());
      }
      failures.failed(e);
      replica.failed();
      WorkerThread.rest(REST_AFTER_FAILURE_MS);
    }
    if (replica.isOverdue()) {
      stalls.failed(silence);
    } else {
      stalls.succeeded();
    }
  }

  @Override
  public void changed(ReplicaState from, ReplicaState to) {
    long tookMs = log.nowMs() - changedMs;
    changedMs += tookMs;
    if (from.leads() != to.leads()) {
      leadChanged.run();
    }
    if (to == ReplicaState.CLAIMING) {
      enteredMs.clear();
    }
    enteredMs.putIfAbsent(to, changedMs);
    if (from == ReplicaState.CLAIMING && to == ReplicaState.LEADER) {
      metrics.claims().increment();
      LOG.info("Publishing shard {} from here; claiming it took {} ms", shard, tookMs);
    } else if (to == ReplicaState.ABORTING) {
      LOG.info("Writing a result of shard {} took {} ms, so it is written again", shard, tookMs);
    } else if (from.leads() && !to.leads()) {
      LOG.info("Standing by for shard {}, after {} ms in state {}", shard, tookMs, from);
    } else {
      LOG.debug("Shard {} is in state {}, after {} ms in state {}", shard, to, tookMs, from);
    }
  }

  @Override
  public void published(Result result, MergeDecision decision) {
    failures.succeeded();
    if (log.isLeadIn(result.windowMs())) { // It ended before the job began, and so had no deadline.
      enteredMs.clear();
      return;
    }
    long endMs = result.windowMs() + windowMs;
    long delayMs = log.nowMs() - endMs;
    metrics.published(result, decision, delayMs);
    adviseOnShards(result, decision);
    long claimMs = enteredMs.getOrDefault(ReplicaState.CLAIMING, 0L) - endMs;
    closeTimes.committed(
        endMs,
        new WindowCloseReport.Commit(
            shard,
            log.brokerId(),
            claimMs < 0 ? null : claimMs,
            enteredMs.get(ReplicaState.WRITING) - endMs,
            enteredMs.get(ReplicaState.COMMITTING) - endMs,
            delayMs));
    enteredMs.clear();
  }

  private void adviseOnShards(Result result, MergeDecision decision) {
    lateInARow = decision.late().contains(true) ? lateInARow + 1 : 0;
    if (lateInARow == LATE_BEFORE_ADVICE) {
      long rows = result.answers().stream().mapToLong(answer -> answer.rows().size()).sum();
      ShardAdvice.forLateWindow(rows * job.shardsOr(1), job.shardsOr(1), job.deadlineMs())
          .ifPresent(advice -> LOG.warn("Shard {} keeps being late. {}", shard, advice));
    }
  }

  @Override
  public void publishedAfterAll(Result result, MergeDecision decision) {
    if (!log.isLeadIn(result.windowMs())) {
      metrics.published(result, decision, log.nowMs() - result.windowMs() - windowMs);
    }
  }

  @Override
  public void overloaded() {
    LOG.warn(
        "Shard {} lacks the CPU for its partials, so some are left out and results are flagged"
            + " missing_input. Give the mergers more cores, or raise `shards:` in the job file",
        shard);
  }

  @Override
  public void lacksMemory(long ofWindowMs) {
    if (Math.abs(log.nowMs() - warnedOfMemoryMs) >= windowMs) {
      warnedOfMemoryMs = log.nowMs();
      LOG.warn(
          "Shard {} lacks the memory for some partials of the window that starts at {}, so they"
              + " are left out and its result is flagged missing_input. Give the mergers more heap",
          shard,
          Instant.ofEpochMilli(ofWindowMs));
    }
  }

  @Override
  public void addedAgain(int partials) {
    LOG.info(
        "Shard {} added its window up again, since one of {} partials gave way to a helper's",
        shard,
        partials);
  }

  @Override
  public void corruptPartial(long offset) {
    metrics.corruptPartials().increment();
    LOG.warn("The partial at offset {} of shard {} is corrupt, and is ignored", offset, shard);
  }

  @Override
  public void finish() {
    stalls.succeeded();
    log.close();
  }
}
