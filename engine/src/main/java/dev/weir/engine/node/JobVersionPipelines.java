package dev.weir.engine.node;

import dev.weir.core.job.DeadlineSchedule;
import dev.weir.core.job.Job;
import dev.weir.core.loss.InputGaps;
import dev.weir.core.read.Reader;
import dev.weir.engine.InputFindings.SlowLane;
import dev.weir.engine.LogClock;
import dev.weir.engine.Metric;
import dev.weir.engine.NodeContext;
import dev.weir.engine.ReaderCpuBudget;
import dev.weir.engine.WorkerThread;
import dev.weir.engine.cluster.GroupMembership;
import dev.weir.engine.compose.ComposerThreads;
import dev.weir.engine.failover.WriterIds;
import dev.weir.engine.job.JobHistory;
import dev.weir.engine.job.JobManifest;
import dev.weir.engine.merge.MergerReplicas;
import dev.weir.engine.merge.ShardLedgers;
import dev.weir.engine.recount.RecountThreads;
import dev.weir.engine.unique.UniquePublisher;
import java.math.BigInteger;
import java.time.Instant;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Function;
import java.util.function.ToLongFunction;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.apache.kafka.common.KafkaException;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Runs one {@link JobVersionPipeline} for each version of the job that still owes results. A
 * pipeline starts as soon as its version is announced, so that it is ready at the boundary, and
 * stops once its last window is published. Only timeliness depends on this class, since it is the
 * seal in a version's ledgers that ends that version.
 */
final class JobVersionPipelines implements WorkerThread.Task, UniquePublisher.Host, AutoCloseable {

  private static final Logger LOG = LoggerFactory.getLogger(JobVersionPipelines.class);

  private static final long STEP_MS = 200;

  /**
   * The most pipelines that run at once. Later versions wait, should changes come faster than
   * windows are published.
   */
  private static final int MOST_AT_ONCE = 4;

  /**
   * How often to read the ledgers for whether a version is finished. Sample plans say so sooner,
   * but may be lost.
   */
  private static final long LEDGER_LOOK_MS = 5000;

  /** The longest that a stopping node waits for a result once its window has ended. */
  private static final long RESULT_PATIENCE_MS = 1500;

  private final NodeContext node;
  private final ReaderCpuBudget cpu;
  private final GroupMembership.Offer offer;
  private final CompletableFuture<Void> available = new CompletableFuture<>();
  private final Set<Integer> seenFinished = ConcurrentHashMap.newKeySet();
  private final RecountThreads recounts;
  private final ComposerThreads composers;

  /** Null until the job has had a query that drops copies. */
  private WorkerThread unique;

  private volatile UniquePublisher uniquePublisher;

  /** Oldest first, and never empty. */
  private volatile List<JobVersionPipeline> running = List.of();

  private final Map<Total, Long> retiredTotals = new EnumMap<>(Total.class);
  private long lookedMs;

  /** Far from Kafka each takes seconds for every shard, and the next version may be due. */
  private final Map<JobVersionPipeline, BackgroundCheck> lastCommitChecks = new HashMap<>();

  /** A count that each pipeline keeps, and that the node adds up over all that it has run. */
  enum Total {
    EVENTS(pipeline -> ofReaders(pipeline, Reader.Stats::events)),
    OPENED(pipeline -> ofReaders(pipeline, Reader.Stats::opened)),
    DECODED(pipeline -> ofReaders(pipeline, Reader.Stats::decoded)),
    STRAGGLERS(pipeline -> ofReaders(pipeline, Reader.Stats::stragglers)),
    RESCUES(pipeline -> pipeline.readerThreads().rescues()),
    OFFSETS_LENT(pipeline -> pipeline.readerThreads().offsetsLent()),
    ASSIGNMENTS(pipeline -> pipeline.membership().assignments());

    @SuppressWarnings("ImmutableEnumChecker") // The functions have no state.
    private final ToLongFunction<JobVersionPipeline> count;

    Total(ToLongFunction<JobVersionPipeline> count) {
      this.count = count;
    }

    private static long ofReaders(JobVersionPipeline pipeline, ToLongFunction<Reader.Stats> count) {
      return pipeline.readerThreads().stats().stream().mapToLong(count).sum();
    }
  }

  /** Starts those that are due now. */
  JobVersionPipelines(NodeContext node, ReaderCpuBudget cpu, GroupMembership.Offer offer) {
    this.node = node;
    this.cpu = cpu;
    this.offer = offer;
    recounts = new RecountThreads(node, offer.merges(), offer.reads(), cpu, this::current);
    composers =
        new ComposerThreads(
            node,
            recounts,
            this::mergesShardZero,
            this::publishesShardZero,
            () -> current().replicas().watchesLeaderUntilMs());
    Metric.UNIQUE_BEHIND_SECONDS.gauge(
        node.meters(), () -> uniquePublisher == null ? 0 : uniquePublisher.behindSeconds());
    Metric.UNIQUE_PACE.gauge(
        node.meters(), () -> slowLanes().stream().mapToDouble(SlowLane::share).min().orElse(1));
    reconcile();
  }

  /** For any thread. */
  List<SlowLane> slowLanes() {
    return uniquePublisher == null ? List.of() : uniquePublisher.slowLanes();
  }

  /** The pipeline of the version that holds now, or else of the nearest. For any thread. */
  JobVersionPipeline current() {
    List<JobVersionPipeline> all = running;
    long nowMs = node.clock().nowMs();
    return all.stream()
        .filter(pipeline -> nowMs < pipeline.context().endMs())
        .findFirst()
        .orElse(all.get(all.size() - 1));
  }

  @Override
  public boolean mergesShardZero() {
    return running.stream().anyMatch(each -> each.replicas().shards().contains(0));
  }

  @Override
  public boolean publishesShardZero() {
    return current().replicas().publishing().contains(0);
  }

  @Override
  public Optional<InputGaps> inputGaps(long sources) {
    return current().replicas().inputGaps(sources);
  }

  @Override
  public boolean hasComparedSince(long timeNs, long sources) {
    return current().replicas().hasComparedSince(timeNs, sources);
  }

  @Override
  public long settledBeforeMs(JobManifest version) {
    return running.stream()
        .filter(pipeline -> pipeline.context().manifest().jobVersion() == version.jobVersion())
        .mapToLong(JobVersionPipeline::settledBeforeMs)
        .findAny()
        .orElseGet(() -> isFinished(version) ? JobHistory.OPEN_END : 0);
  }

  /** The record that says so may have been lost. */
  private boolean isFinished(JobManifest version) {
    return seenFinished.contains(version.jobVersion())
        || !node.history().get().unfinished().contains(version);
  }

  /** For any thread. */
  List<JobVersionPipeline> running() {
    return running;
  }

  /** Some of its shards, under all versions. For any thread. */
  Set<Integer> shards(Function<MergerReplicas, List<Integer>> which) {
    return running.stream()
        .flatMap(pipeline -> which.apply(pipeline.replicas()).stream())
        .collect(Collectors.toSet());
  }

  /** For any thread. */
  synchronized long total(Total total) {
    return retiredTotals.getOrDefault(total, 0L) + running.stream().mapToLong(total.count).sum();
  }

  /** Completes once the node does its share of the work, which a new one waits for until warm. */
  CompletableFuture<Void> available() {
    return available;
  }

  @Override
  public void step() {
    WorkerThread.rest(STEP_MS);
    try {
      running.stream().filter(this::hasJustFinished).forEach(this::announceFinished);
    } catch (KafkaException e) {
      LOG.debug("It cannot be told whether a version is finished", e);
    }
    reconcile();
  }

  private void reconcile() {
    JobHistory history = node.history().get();
    List<JobManifest> wanted =
        history.unfinished().stream()
            .filter(version -> !seenFinished.contains(version.jobVersion()))
            .limit(MOST_AT_ONCE)
            .toList();
    long paneMs =
        wanted.stream()
            .map(version -> BigInteger.valueOf(history.job(version).windowLengthMs()))
            .reduce(BigInteger.ZERO, BigInteger::gcd)
            .longValue();
    node.clock().readEvery(paneMs);
    node.clock().follow(history.inputTopics());

    for (JobManifest version : wanted) {
      if (running.stream().noneMatch(each -> each.context().manifest().equals(version))) {
        start(version);
      }
    }
    running.stream()
        .filter(each -> !wanted.contains(each.context().manifest()))
        .forEach(this::retire);
    if (history.versions().stream()
        .anyMatch(each -> history.outline(each).recounts() != Job.Recounts.OFF)) {
      recounts.start();
    } else if (!history.latest().byArrival()) {
      recounts.startCoordinator();
    }
    if (offer.merges()) {
      composers.startAsNeeded(history);
      if (unique == null
          && history.versions().stream()
              .anyMatch(each -> !history.outline(each).deferredQueries().isEmpty())) {
        int threads = Math.max(2, recounts.mostReaders()); // One works while another waits.
        uniquePublisher = new UniquePublisher(node, this, recounts::inSpareCpu, threads);
        unique = node.start("unique", uniquePublisher);
      }
    }
    if (current().isAvailable()) {
      available.complete(null);
    }
  }

  private void start(JobManifest version) {
    if (version.jobVersion() > 1) {
      LOG.info(
          "Running version {} of the job, which holds from {}",
          version.jobVersion(),
          Instant.ofEpochMilli(version.firstWindowMs()));
    }
    boolean isWarm = running.stream().anyMatch(pipeline -> pipeline.warmUp().isWarm());
    JobVersionPipeline started = new JobVersionPipeline(node, version, cpu, offer, isWarm);
    running = Stream.concat(running.stream(), Stream.of(started)).toList();
  }

  private boolean hasJustFinished(JobVersionPipeline pipeline) {
    NodeContext context = pipeline.context();
    long endMs = context.endMs();
    long nowMs = node.clock().nowMs();

    if (pipeline.settledBeforeMs() >= endMs) {
      return true;
    }
    if (nowMs - LEDGER_LOOK_MS < Math.max(endMs, lookedMs)) {
      return false;
    }
    lookedMs = nowMs;
    return ShardLedgers.latest(context.kafka(), context.topics(), context.manifest())
            .values()
            .stream()
            .filter(ledger -> ledger.settledBeforeMs() >= endMs)
            .count()
        == context.manifest().shards();
  }

  @SuppressWarnings(
      "FutureReturnValueIgnored") // If it is lost, the next node finds out for itself.
  private void announceFinished(JobVersionPipeline pipeline) {
    JobManifest version = pipeline.context().manifest();
    if (offer.merges()) {
      BackgroundCheck lastCommits =
          lastCommitChecks.computeIfAbsent(
              pipeline, ended -> new BackgroundCheck(() -> completeLastCommits(ended.context())));
      if (!lastCommits.hasPassed()) {
        return;
      }
      node.producer().send(JobHistory.finishedRecord(node.topics(), version.jobVersion()));
    }
    seenFinished.add(version.jobVersion());
  }

  /**
   * A power cut may have left a commit in the ledger alone, and nobody looks at a finished version
   * again. Nor would anybody abort the receipt of a publisher that died. It throws unless each is
   * whole.
   */
  private static void completeLastCommits(NodeContext context) {
    for (int shard = 0; shard < context.manifest().shards(); shard++) {
      WriterIds.ofMergers(
              context.kafka(), context.admin(), context.topics(), context.manifest(), shard)
          .endLastTransaction();
    }
  }

  private void retire(JobVersionPipeline pipeline) {
    LOG.info("Version {} of the job is finished", pipeline.context().manifest().jobVersion());
    synchronized (this) {
      running = running.stream().filter(other -> other != pipeline).toList();
      for (Total total : Total.values()) {
        retiredTotals.merge(total, total.count.applyAsLong(pipeline), Long::sum);
      }
    }
    lastCommitChecks.remove(pipeline);
    pipeline.close();
  }

  /** Near a close, a node that is told to stop first waits for that window's result. */
  void seeCloseOut() {
    LogClock clock = node.clock();
    for (JobVersionPipeline pipeline : running) {
      NodeContext context = pipeline.context();
      Job job = context.compiled().job();
      long endMs = job.windowOf(clock.nowMs() + new DeadlineSchedule(job).settlingInMs());
      long untilMs = endMs + Math.min(RESULT_PATIENCE_MS, job.deadlineMs());
      while (endMs > context.manifest().firstWindowMs()
          && clock.nowMs() < untilMs
          && pipeline.settledBeforeMs() < endMs
          && !node.failure().isDone()) {
        WorkerThread.rest(10);
      }
    }
  }

  @Override
  public void finish() {}

  /** Call once its thread has stopped. */
  @Override
  public void close() {
    if (unique != null) {
      unique.close();
    }
    recounts.close();
    composers.close();
    running.forEach(JobVersionPipeline::close);
  }
}
