package dev.weir.engine.node;

import static dev.weir.kafka.KafkaFutures.await;

import dev.weir.core.compose.ChangeBoundary;
import dev.weir.core.job.InputIds;
import dev.weir.core.job.Job;
import dev.weir.core.job.JobTrait;
import dev.weir.core.job.SetupException;
import dev.weir.engine.LogClock;
import dev.weir.engine.WorkerThread;
import dev.weir.engine.compose.ComposerThreads;
import dev.weir.engine.failover.FencedWriter;
import dev.weir.engine.failover.WriterIds;
import dev.weir.engine.failover.WriterTimeouts;
import dev.weir.engine.job.CompiledJobVersions;
import dev.weir.engine.job.EarlierFormats;
import dev.weir.engine.job.JobHistory;
import dev.weir.engine.job.JobManifest;
import dev.weir.engine.merge.JobVersionSealer;
import dev.weir.engine.read.InputSourceFactory;
import dev.weir.engine.status.NodeStatus;
import dev.weir.kafka.KafkaSettings;
import dev.weir.kafka.TopicNames;
import dev.weir.kafka.TopicSpec;
import dev.weir.kafka.probe.ProvenAdmin;
import dev.weir.query.JobFile;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.LongConsumer;
import java.util.function.LongFunction;
import java.util.function.LongSupplier;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.errors.AuthorizationException;
import org.apache.kafka.common.errors.RetriableException;
import org.apache.kafka.common.errors.TimeoutException;
import org.apache.kafka.common.errors.UnknownTopicOrPartitionException;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Adds a version to a job. One transaction records the version and {@linkplain JobVersionSealer
 * seals} the ledgers of the one before, so either both happen or neither does. Every changer uses
 * one transactional id, so Kafka lets only the last of them commit. One thread owns an instance.
 */
public final class JobChanger {

  private static final Logger LOG = LoggerFactory.getLogger(JobChanger.class);

  /** Nodes get this long to hear of a version, form its group, and claim its shards. */
  private static final long NOTICE_MS = 8000;

  /** Fenced publishers get this long before a close to claim their shards again. */
  private static final long RECLAIM_MS = 4000;

  private static final long LONGEST_JITTER_MS = 1000;
  private static final int MOST_ATTEMPTS = 20;
  private static final int MOST_DOUBLINGS = 4;
  private static final int MOST_STRETCH = 4;

  /** It fits in the part of the default heap that no table may take. */
  private static final long MOST_BYTES_OF_FILES = 256 << 20;

  /** How the old and the new windows of a changed query may meet. */
  public enum Seam {
    /** None is cut short, and tumbling ones do not overlap. */
    EXACT,
    /** None is cut short. */
    OVERLAPPING,
    /** The change is made at once. */
    CUT
  }

  /** The steps of adding a version, in order. Nothing has changed before the last. */
  public enum Step {
    TOPICS_MADE,
    CLAIMED,
    VERSION_WRITTEN,
    SEALED,
    COMMITTED
  }

  private final KafkaSettings kafka;
  private final Admin admin;
  private final LongSupplier clock;
  private final TopicNames topics;
  private Seam seam = Seam.EXACT;
  private int transactions;

  public JobChanger(KafkaSettings kafka, Admin admin, TopicNames topics, LongSupplier clock) {
    this.kafka = kafka;
    this.admin = admin;
    this.topics = topics;
    this.clock = clock;
  }

  /** The topics of a file's job. It asks for the stored versions only if the file is refused. */
  public static TopicNames topicsOf(
      String jobFile, Function<TopicNames, Optional<JobHistory>> stored) {
    return new TopicNames(JobBootstrap.givenJob(jobFile, stored).namespace());
  }

  /**
   * Makes a file the job's latest version, in the newest format. This is the work of {@code weir
   * apply}.
   *
   * @param raisesFormat whether to add a version even if only its format or traits would change
   * @return that version, which is not a new one if there was nothing to change
   */
  public static JobManifest apply(
      KafkaSettings kafka, JobHistory known, String jobFile, boolean raisesFormat, Seam seam) {
    Job job = known.job(known.latest());
    Job wanted = JobBootstrap.givenJob(jobFile, any -> Optional.of(known));
    requireChangeable(known, wanted);
    MovedRegistries.requireSameIds(kafka, known, wanted);
    TopicNames topics = new TopicNames(job.namespace());
    try (Admin admin = ProvenAdmin.of(kafka)) {
      LogClock clock = InputSourceFactory.clock(kafka, admin, job, known.first().byArrival());
      WorkerThread ticking = new WorkerThread("clock", clock, new CompletableFuture<>());
      try {
        JobChanger changer = new JobChanger(kafka, admin, topics, readOnDemand(clock));
        changer.seam = seam;
        return changer.insist(jobFile, raisesFormat);
      } finally {
        ticking.abandon();
      }
    }
  }

  /** A file that changes nothing needs no time. */
  private static LongSupplier readOnDemand(LogClock clock) {
    var isRead = new AtomicBoolean();
    return () -> {
      try {
        if (!isRead.getAndSet(true)) {
          clock.awaitFirstReading();
        }
      } catch (RetriableException e) {
        throw new SetupException(
            e.getMessage()
                + ". Check the brokers and the right to write there. If the topic is gone, start a node, which makes it again.",
            e);
      }
      return clock.nowMs();
    };
  }

  private JobManifest insist(String jobFile, boolean raisesFormat) {
    Predicate<JobHistory> isDone =
        history ->
            !(raisesFormat && canBeRaised(history))
                && history.find(jobFile).equals(Optional.of(history.latest()));
    return insist(() -> attempt(jobFile, true, isDone), WorkerThread::rest);
  }

  /** A text that would be refused as a new file needs its traits. */
  private static boolean canBeRaised(JobHistory history) {
    JobManifest latest = history.latest();
    return latest.isOfEarlierFormat()
        || !(latest.kept().isEmpty() || latest.kept().contains(JobTrait.UNCHECKED));
  }

  static JobManifest insist(Supplier<JobManifest> change, LongConsumer restMs) {
    for (int attempt = 1; ; attempt++) {
      try {
        return change.get();
      } catch (KafkaException e) {
        if (attempt == MOST_ATTEMPTS || e instanceof AuthorizationException) {
          throw new SetupException(
              "The change could not be confirmed: " + e.getMessage() + " Run this again.", e);
        }
        // Rivals fence each other, so their attempts must spread out until one fits between them.
        restMs.accept(
            ThreadLocalRandom.current()
                .nextLong(LONGEST_JITTER_MS << Math.min(attempt - 1, MOST_DOUBLINGS)));
      }
    }
  }

  /** Refuses what no version may change. */
  static void requireChangeable(JobHistory history, Job wanted) {
    JobManifest latest = history.latest();
    Job job = history.job(latest);
    // A node may still have the file of a version from before a source was added.
    requireTopicsKept(
        job,
        wanted,
        history.versions().stream()
            .anyMatch(each -> history.outline(each).topics().equals(wanted.topics())));
    // A node may still have the file of a version from before they were raised.
    if (history.versions().stream().noneMatch(each -> each.shards() == wanted.shards())) {
      requireShards(latest, wanted);
    }
  }

  private static void requireTopicsKept(Job job, Job wanted, boolean isExcused) {
    if (!isExcused && Collections.indexOfSubList(wanted.topics(), job.topics()) != 0) {
      throw new SetupException(
          ("The job '%s' reads topic %s, and a job's input cannot be changed. Give this job its own"
                  + " `namespace:`. More `sources` can be added, after those that it has.")
              .formatted(job.namespace(), String.join(", then ", job.topics())));
    }
  }

  /** A next version, with what must be recorded of any sources that it adds. */
  private JobManifest withNewSources(JobManifest next, JobHistory history, Job nextJob) {
    int known = history.inputTopics().size();
    if (nextJob.topics().size() == known) {
      return next;
    }
    List<InputTopicFacts> all = new ArrayList<>();
    for (String topic : nextJob.topics()) {
      try {
        all.add(InputTopicFacts.of(kafka, admin, topic, InputTopicFacts.settledBy(history, topic)));
      } catch (UnknownTopicOrPartitionException e) {
        throw new SetupException("There is no topic " + topic + ". Create it first.", e);
      }
    }
    List<String> cut = InputTopicFacts.namesByArrival(all);
    boolean fromLogStart = next.arrival() != null && next.arrival().fromLogStart();
    String added = InputTopicFacts.ids(all.subList(known, all.size()));
    return next.withInputs(
            history.partitions().covering(InputTopicFacts.counts(all), next.firstWindowMs()))
        .withInputId(
            InputIds.of(
                List.of(
                    history.latest().inputId() == null ? history.first().inputId() : next.inputId(),
                    added)))
        .withArrival(
            next.byArrival() || cut.isEmpty()
                ? next.arrival()
                : new JobManifest.Arrival(fromLogStart, cut));
  }

  /** Refuses a file that states fewer shards. An earlier version that comes back gets the job's. */
  public static void requireShards(JobHistory known, String jobFile) {
    requireShards(known.latest(), JobBootstrap.givenJob(jobFile, any -> Optional.of(known)));
  }

  private static void requireShards(JobManifest latest, Job wanted) {
    if (wanted.shardsOr(latest.shards()) < latest.shards()) {
      throw new SetupException(
          ("The job '%s' has its groups in %d shards, each a partition of its results. That can only"
                  + " be raised. Leave `shards:` out, or give this job its own `namespace:`.")
              .formatted(wanted.namespace(), latest.shards()));
    }
  }

  /**
   * Tries once to add a version, and gives the latest.
   *
   * @param isDone whether a history needs no change, as when another node was quicker
   * @throws KafkaException if it should be tried again; the version may or may not have been added
   * @throws SetupException if a running node could not follow, a window would be cut, or Kafka
   *     refuses the topics
   */
  JobManifest attempt(String jobFile, boolean pinned, Predicate<JobHistory> isDone) {
    JobHistory history = history();
    if (pinned && isDone.test(history)) {
      // An operator is about to be told that the file holds, with no commit to show it.
      history = JobHistory.readProven(kafka, topics).orElse(history);
    }
    if (isDone.test(history)) {
      return history.latest();
    }
    JobHistory known = history;
    JobManifest last = history.latest();
    Job job = history.job(last);
    requireRoomFor(history.versions().stream().map(JobManifest::jobFile), jobFile);
    Job stated = JobFile.parse(jobFile);
    requireTopicsKept(job, stated, false);
    JobManifest raised = last.raisedTo(stated.shards());
    Job nextJob = stated.onShards(raised.shards());
    requireAbleNodes(
        RunningNodeFinder.read(kafka, topics, clock.getAsLong()).stream()
            // Once the job is upgraded, an old node's report is its last.
            .filter(node -> last.isOfEarlierFormat() || node.format() >= JobManifest.FORMAT)
            .toList(),
        nextJob);
    LongFunction<JobManifest> next =
        notBeforeMs ->
            withNewSources(
                raised.next(
                    jobFile, boundaryMs(known, nextJob, notBeforeMs), JobManifest.FORMAT, pinned),
                known,
                nextJob);
    return add(history, next, () -> awaitQuietMoment(job), step -> {});
  }

  /**
   * Tries once to add a version after the latest, and gives it. It throws as {@link #attempt} does.
   *
   * @param next gives that version, which must begin at or after the given time
   * @param beforeFencing may wait for a good moment
   * @param onStep hears of each step once it is done
   */
  public JobManifest add(
      JobHistory history,
      LongFunction<JobManifest> next,
      Runnable beforeFencing,
      Consumer<Step> onStep) {
    JobManifest last = history.latest();
    requireUnusedNames(topics.ofVersion(last.jobVersion() + 1).versionNamespace());
    // A change must be refused before it creates a topic or fences a publisher.
    JobManifest likely = next.apply(last.firstWindowMs() + 1);
    Job nextJob = likely.job();
    requireNoForeignTopics(history, likely, nextJob);
    UnaryOperator<JobManifest> placed = provideTopics(likely, nextJob, last);
    onStep.accept(Step.TOPICS_MADE);

    var id = WriterIds.ofChangers(kafka, admin, last.namesIn(topics), last.shards());
    id.prepareToFence(); // It may be slow, and the quiet moment is short.
    beforeFencing.run();
    // Looking first spares a rival that is just committing from being fenced.
    requireNoChangeAfter(last);
    // On busy brokers the shortest transaction may never be long enough.
    var timeouts = WriterTimeouts.OF_CHANGES.times(Math.min(++transactions, MOST_STRETCH));
    try (var writer = new FencedWriter(kafka, id, () -> timeouts)) {
      writer.prepareAtLeadersOf(topics.job());
      writer.claim();
      onStep.accept(Step.CLAIMED);
      requireNoChangeAfter(last);
      var seal = new JobVersionSealer(kafka, admin, last, history.job(last));
      JobManifest added =
          placed.apply(next.apply(Math.max(seal.publishedUntilMs(), last.firstWindowMs() + 1)));
      commit(writer, seal, added, nextJob, onStep);
      deleteScratch(history);
      return added;
    }
  }

  private long boundaryMs(JobHistory history, Job nextJob, long notBeforeMs) {
    ChangeBoundary boundary = new ChangeBoundary(new CompiledJobVersions(() -> history), nextJob);
    long earliestMs = Math.max(clock.getAsLong() + NOTICE_MS, notBeforeMs + 1);
    return switch (seam) {
      case EXACT -> boundary.firstWithoutOverlapMs(earliestMs);
      case OVERLAPPING -> boundary.firstMs(earliestMs);
      case CUT -> boundary.firstOfPanesMs(earliestMs);
    };
  }

  private JobHistory history() {
    return JobHistory.read(kafka, topics)
        .orElseThrow(() -> new TimeoutException("Topic " + topics.job() + " has no job."));
  }

  static void requireRoomFor(Stream<String> earlierFiles, String jobFile) {
    long bytes =
        Stream.concat(earlierFiles, Stream.of(jobFile)).distinct().mapToLong(String::length).sum();
    if (bytes > MOST_BYTES_OF_FILES) {
      throw new SetupException(
          ("Every node keeps the files of all the job's versions, and they may take at most %d MiB."
                  + " Go on under a new `namespace:`.")
              .formatted(MOST_BYTES_OF_FILES >> 20));
    }
  }

  /** Refuses a version that would make a running node exit. */
  static void requireAbleNodes(Collection<NodeStatus> nodes, Job job) {
    nodes.stream()
        .filter(node -> node.roles().contains("merger") && node.heapBytes() > 0)
        .forEach(
            node ->
                ComposerThreads.requireHeap(
                    job, node.node(), node.heapBytes(), node.roles().contains("gateway")));
    List<String> old =
        nodes.stream()
            .filter(status -> status.format() < JobManifest.FORMAT)
            .map(NodeStatus::node)
            .toList();
    if (!old.isEmpty()) {
      throw new SetupException(
          ("A changed job has format %d, which the nodes %s are too old to read. Upgrade or stop"
                  + " them first.")
              .formatted(JobManifest.FORMAT, old));
    }
  }

  private void requireUnusedNames(String namespace) {
    if (await(admin.listTopics().names()).contains(new TopicNames(namespace).job())) {
      throw new SetupException(
          ("The next version of this job needs the topics that begin with '%s.', and another job has"
                  + " that namespace. Move that job to a new one, and delete its topics.")
              .formatted(namespace));
    }
  }

  private void requireNoForeignTopics(JobHistory history, JobManifest next, Job job) {
    Set<String> added = new TreeSet<>(topicsOf(next, job));
    history
        .versions()
        .forEach(each -> topicsOf(each, history.outline(each)).forEach(added::remove));
    Set<String> existing = await(admin.listTopics().names());
    TopicClashes.requireNoneAfter(
        history, JobRemoval.ownedBy(topics, history, existing), job, added);
    new TopicOwnership(kafka, admin, topics).requireOwn(specsOf(next, job));
  }

  private void requireNoChangeAfter(JobManifest last) {
    if (!history().latest().equals(last)) {
      throw new TimeoutException("Another change came first.");
    }
  }

  private List<String> topicsOf(JobManifest version, Job job) {
    return specsOf(version, job).stream().map(TopicSpec::name).toList();
  }

  private List<TopicSpec> specsOf(JobManifest version, Job job) {
    TopicNames its = version.namesIn(topics);
    return JobTopicMaintainer.specsOf(its, job, version.shards(), version::isByArrival);
  }

  /**
   * If Kafka refuses a version topics of its own, it uses those of the one before. In an upgrade,
   * the earlier release's nodes must be able to share their ledger.
   *
   * @return what makes a manifest say so
   */
  private UnaryOperator<JobManifest> provideTopics(JobManifest next, Job job, JobManifest last) {
    try {
      createTopics(next, job);
      return UnaryOperator.identity();
    } catch (SetupException refusal) {
      boolean mayShare = !last.isOfEarlierFormat() || EarlierFormats.get().mayShareLedger(last);
      if (!mayShare || !(refusal.getCause() instanceof AuthorizationException)) {
        throw refusal;
      }
      createTopics(next.inTopicsOf(last), job);
      return version -> version.inTopicsOf(last);
    }
  }

  private void createTopics(JobManifest next, Job job) {
    var results = await(admin.describeTopics(List.of(topics.results())).allTopicNames());
    int replicas = results.get(topics.results()).partitions().get(0).replicas().size();
    new JobTopicMaintainer(kafka, admin, topics, kafka.liveBrokers(admin), replicas)
        .ensure(next, job);
  }

  /** Waits until no window is closing, and a random time more, so that rivals seldom collide. */
  private void awaitQuietMoment(Job job) {
    long lengthMs = job.windowLengthMs();
    long fromMs = Math.min(job.deadlineMs(), lengthMs / 4);
    long untilMs = lengthMs - Math.min(RECLAIM_MS, lengthMs / 2);
    long jitterMs = Math.min(LONGEST_JITTER_MS, untilMs - fromMs);
    long sinceCloseMs = Math.floorMod(clock.getAsLong(), lengthMs);
    boolean isQuiet = sinceCloseMs >= fromMs && sinceCloseMs <= untilMs - jitterMs;
    WorkerThread.rest(
        (isQuiet ? 0 : Math.floorMod(fromMs - sinceCloseMs, lengthMs))
            + ThreadLocalRandom.current().nextLong(jitterMs + 1));
  }

  private void commit(
      FencedWriter writer,
      JobVersionSealer seal,
      JobManifest next,
      Job job,
      Consumer<Step> onStep) {
    writer.begin();
    var recorded = writer.send(next.toRecord(job));
    writer.flush();
    await(recorded); // No publisher is fenced for a version that cannot be written.
    onStep.accept(Step.VERSION_WRITTEN);
    if (!seal.write(writer, next, job)) {
      writer.abort();
      throw new TimeoutException("A merger was publishing.");
    }
    if (seal.hasPublishedAllBefore(next.firstWindowMs())) {
      var unused = writer.send(JobHistory.finishedRecord(topics, next.jobVersion() - 1));
    }
    onStep.accept(Step.SEALED);
    writer.commit();
    onStep.accept(Step.COMMITTED);
  }

  /**
   * Deletes the working topics of finished versions. Their ledgers stay, since those are what stops
   * a node that has slept through the change.
   */
  private void deleteScratch(JobHistory history) {
    List<Integer> inUse =
        history.unfinished().stream().map(version -> version.namesIn(topics).topicsOf()).toList();
    Stream<TopicSpec> unused =
        history.versions().stream()
            .map(version -> topics.ofVersion(version.namesIn(topics).topicsOf()))
            .distinct()
            .filter(its -> !inUse.contains(its.topicsOf()))
            .flatMap(its -> TopicSpec.named(its, its.scratch()).stream());
    try {
      var origins = new TopicOwnership(kafka, admin, topics).originsOf(unused.toList());
      origins.values().removeIf(origin -> origin != TopicOwnership.Origin.CREATED);
      await(admin.deleteTopics(origins.keySet()).all());
    } catch (KafkaException e) {
      LOG.debug("The topics of a finished version are left", e);
    }
  }
}
