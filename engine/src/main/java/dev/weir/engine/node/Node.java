package dev.weir.engine.node;

import dev.weir.core.job.CompiledJob;
import dev.weir.core.job.Job;
import dev.weir.core.job.Sources;
import dev.weir.engine.CpuNeed;
import dev.weir.engine.HeapBudget;
import dev.weir.engine.InputFindings;
import dev.weir.engine.InputSettingsWatcher;
import dev.weir.engine.InputSourceContext;
import dev.weir.engine.LogClock;
import dev.weir.engine.NodeContext;
import dev.weir.engine.ReaderCpuBudget;
import dev.weir.engine.WindowCloseTimeRecorder;
import dev.weir.engine.WorkerThread;
import dev.weir.engine.cluster.GroupMembership;
import dev.weir.engine.failover.MisplacedPartitions;
import dev.weir.engine.job.EarlierFormats;
import dev.weir.engine.job.JobHistory;
import dev.weir.engine.job.JobHistoryFollower;
import dev.weir.engine.job.JobManifest;
import dev.weir.engine.job.SchemaArchive;
import dev.weir.engine.late.LateMarkTask;
import dev.weir.engine.merge.MergerReplicas;
import dev.weir.engine.read.InputSourceFactory;
import dev.weir.engine.read.SourcesInput;
import dev.weir.engine.status.NodeNote;
import dev.weir.engine.table.NodeTables;
import dev.weir.kafka.KafkaSettings;
import dev.weir.kafka.TopicNames;
import dev.weir.kafka.TopicSpec;
import dev.weir.kafka.batch.NativeCodecs;
import dev.weir.kafka.probe.ProbeClient;
import dev.weir.kafka.probe.ProvenAdmin;
import dev.weir.kafka.probe.RoutineAdmin;
import dev.weir.kafka.produce.BatchLimits;
import dev.weir.query.table.FollowedTable;
import io.micrometer.core.instrument.MeterRegistry;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.producer.Producer;

/** One running node. It needs nothing of its own: all its state is in Kafka. */
public final class Node implements AutoCloseable {

  /** For {@link Options#startMs}: the oldest event that the log holds. */
  public static final long EARLIEST = Long.MIN_VALUE;

  /** What a node can do. The gateway is not run by this class, which only reports it. */
  public enum Role {
    READER,
    MERGER,
    GATEWAY
  }

  /**
   * How to run.
   *
   * @param jobFile the job to begin, or to change the running one to
   * @param mayChangeJob false if the file is only a default, which leaves a running job as it is
   * @param name unique to the process
   * @param zone what the brokers beside it have as {@code broker.rack}; empty if that is not known
   * @param cpus the CPU that the whole process may use, or infinity for all that it is granted
   * @param exact never shed: be late instead
   * @param startMs where a new job begins; empty for when this process started
   * @param seed a new job's seed
   */
  public record Options(
      KafkaSettings kafka,
      String jobFile,
      boolean mayChangeJob,
      String name,
      Set<Role> roles,
      String zone,
      double cpus,
      boolean exact,
      HeapBudget heap,
      OptionalLong startMs,
      long seed) {}

  private final CompletableFuture<Void> failure = new CompletableFuture<>();
  private final Deque<Runnable> closers = new ArrayDeque<>();
  private final WindowCloseTimeRecorder closeTimes = new WindowCloseTimeRecorder();

  private final PeriodicChecks checks = new PeriodicChecks(failure);
  private JobHistoryFollower history;
  private LogClock clock;
  private NodeTables tables;
  private volatile Supplier<InputFindings> ofGateway = () -> InputFindings.NONE;
  private KafkaSoundness soundness;
  private NoteAndCloseReportSender notes;
  private CompletableFuture<Void> available = CompletableFuture.completedFuture(null);

  private Node() {}

  /**
   * Waits for Kafka and the input topic, and returns once the node is running.
   *
   * @param onWaiting hears, as a sentence, what it is waiting for
   */
  public static Node start(Options options, MeterRegistry meters, Consumer<String> onWaiting) {
    NativeCodecs.load();
    Node node = new Node();
    try {
      node.open(options, meters, new StartupRetrier(onWaiting));
    } catch (RuntimeException e) {
      node.close();
      throw e;
    }
    return node;
  }

  private void open(Options options, MeterRegistry meters, StartupRetrier retrier) {
    KafkaSettings kafka = options.kafka();
    Job given =
        JobBootstrap.givenJob(
            options.jobFile(), names -> JobBootstrap.storedHistory(kafka, names, retrier));
    TopicNames topics = new TopicNames(given.namespace());
    Admin admin = ProvenAdmin.of(kafka);
    closers.push(() -> admin.close(Duration.ZERO));
    Job job =
        options.mayChangeJob()
            ? given
            : JobBootstrap.runningJob(kafka, admin, topics, retrier).orElse(given);
    soundness = new KafkaSoundness(admin, job);
    JobBootstrap bootstrap = new JobBootstrap(kafka, admin, job, retrier);
    bootstrap.requireJoinable();
    bootstrap.createFirstTopics();
    clock = InputSourceFactory.clock(kafka, admin, job, bootstrap.byArrival());
    closers.push(new WorkerThread("clock", clock, failure)::close);
    Producer<byte[], byte[]> producer = kafka.promptProducer();
    closers.push(producer::close);
    closers.push(new ProbeClient(kafka)::close); // Its connections outlast each claim.

    retrier.waitFor(
        "the time from Kafka",
        () -> {
          clock.awaitFirstReading();
          return clock;
        });
    JobHistory agreed = bootstrap.agree(producer, options, clock);
    bootstrap.createShardedTopics(agreed);
    boolean works = options.roles().contains(Role.READER) || options.roles().contains(Role.MERGER);
    if (works) {
      bootstrap.requireRecordOfResults(agreed);
      agreed = upgraded(kafka, admin, agreed, retrier);
    }
    var traffic = new ZoneTrafficMetrics(admin, options.zone(), meters);
    checks.every(ZoneTrafficMetrics.EVERY_MS, "Checking the brokers' zones", traffic::check);
    history = new JobHistoryFollower(kafka, topics, agreed);
    closers.push(history.follow(failure)::close);

    notes =
        new NoteAndCloseReportSender(
            options.name(),
            producer,
            topics.status(),
            // After the deadline, so that a report never competes with the close itself.
            () -> closeTimes.takeReports(options.name(), clock.nowMs() - job().deadlineMs()));
    closers.push(new WorkerThread("notes", notes, failure)::close);
    String jobFile = options.mayChangeJob() ? options.jobFile() : agreed.latest().jobFile();
    StartupJobFileHandler request =
        new StartupJobFileHandler(kafka, admin, history, clock::nowMs, jobFile);
    keepSchemas(kafka, retrier); // A gateway reads the tables of budgets.
    if (works) {
      NodeContext context =
          context(options, admin, bootstrap.ownTopics(), producer, meters, retrier);
      keepTables(context, retrier);
      var pipelines = work(context, options, bootstrap.sessionTimeoutMs(), request);

      var routine = new RoutineAdmin(kafka, Duration.ofMillis(JobTopicWatcher.EVERY_MS));
      closers.push(routine::close);
      var repairs = new JobTopicRepairLoop(context, routine.admin(), bootstrap.ownTopics(), tables);
      checks.every(
          JobTopicWatcher.EVERY_MS,
          "Checking the job's topics",
          () -> repairs.check(isElected(pipelines, routine)));
      var misplaced = new MisplacedPartitions(admin, topics, meters);
      checks.every(
          JobTopicWatcher.EVERY_MS,
          "Checking where the job's partitions are",
          () -> misplaced.check(context.history().get(), isElected(pipelines, routine)));
    } else {
      var watcher = new JobTopicWatcher(kafka, admin, topics, history);
      checks.every(
          JobTopicWatcher.EVERY_MS, "Checking the job topic", watcher::checkOrEndIfRemoved);
      TopicOwnership ownership = bootstrap.ownTopics().ownership();
      checks.every(
          JobTopicWatcher.EVERY_MS,
          "Checking the gateway's topics",
          () -> ownership.requireOwn(TopicSpec.named(topics, topics.ofGateways())));
    }
    closers.push(new WorkerThread("job-file", request, failure)::close);
  }

  /** A gateway alone leaves this to others, since it stops every node of an earlier release. */
  private JobHistory upgraded(
      KafkaSettings kafka, Admin admin, JobHistory agreed, StartupRetrier retrier) {
    return agreed.first().isOfEarlierFormat()
        ? retrier.waitFor(
            "the upgrade of the job",
            () -> EarlierFormats.get().upgrade(kafka, admin, agreed, clock::nowMs))
        : agreed;
  }

  /**
   * Whether it checks what is the same for every node. The two mergers of shard 0 do, and all nodes
   * do while neither results nor those two's proofs come.
   */
  private boolean isElected(JobVersionPipelines pipelines, RoutineAdmin routine) {
    return pipelines.shards(MergerReplicas::shards).contains(0)
        || (nowMs() - pipelines.current().settledBeforeMs() > 3 * job().windowLengthMs()
            && !routine.isWatched());
  }

  private void keepTables(NodeContext context, StartupRetrier retrier) {
    tables = new NodeTables(context);
    closers.push(tables::close);
    checks.every(NodeTables.EVERY_MS, "Checking which tables the job has", tables::check);
    for (FollowedTable table : FollowedTable.of(context.compiled().job())) {
      retrier.waitFor(
          "the rows of table %s, from topic %s".formatted(table.name(), table.topic()),
          () -> tables.require(table));
    }
  }

  private void keepSchemas(KafkaSettings kafka, StartupRetrier retrier) {
    retrier.waitFor(
        "Kafka to serve the job's schemas",
        () -> {
          SchemaArchive.restore(kafka, history.get());
          return true;
        });
    SchemaArchive archive = new SchemaArchive(kafka, history, failure);
    closers.push(archive::close);
    checks.every(SchemaArchive.EVERY_MS, "Saving schemas", archive::check);
  }

  /**
   * Opens the input, which all versions share. Each pipeline makes its own context from this one.
   */
  private NodeContext context(
      Options options,
      Admin admin,
      JobTopicMaintainer ownTopics,
      Producer<byte[], byte[]> producer,
      MeterRegistry meters,
      StartupRetrier retrier) {
    KafkaSettings kafka = options.kafka();
    JobManifest latest = history.get().latest();
    Job job = history.get().job(latest);
    InputSettingsWatcher input = new InputSettingsWatcher(kafka, admin, job.topic(), latest, clock);
    closers.push(input.shareProofs());
    input.description().measure(latest.shards());
    if (job.sources().areSeveral()) { // A node starts even if one of them is unfit.
      IntStream.range(1, job.sources().count())
          .forEach(each -> input.ofSource(each, history.get()));
      input.look();
    }
    checks.every(InputSettingsWatcher.EVERY_MS, "Checking the input's settings", input::look);
    var setup =
        new InputSourceContext(
            kafka, history, clock, input, options.name(), options.heap().cutsBytes(), failure);
    SourcesInput source =
        retrier.waitFor("Kafka to serve the input", () -> SourcesInput.open(setup, Sources.ALL));
    checks.every(SourcesInput.EVERY_MS, "Opening a new source", source::openNew);
    closers.push(source::close);
    TopicNames topics = latest.namesIn(new TopicNames(job.namespace()));
    return new NodeContext(
        options.name(),
        new CompiledJob(job.live()),
        latest,
        history,
        options.exact(),
        options.heap(),
        retrier.waitFor(
            "Kafka to describe the job's topics",
            () ->
                ownTopics.largestBatchBytes(
                    topics.partials(), topics.recountPartials(), topics.decisions())),
        new BatchLimits(
            admin,
            Map.of(
                topics.results(),
                retrier.waitFor(
                    "Kafka to describe the job's results",
                    () -> ownTopics.largestBatchBytes(topics.results())))),
        kafka,
        topics,
        admin,
        producer,
        producer,
        clock,
        input,
        source,
        closeTimes,
        meters,
        failure);
  }

  private JobVersionPipelines work(
      NodeContext context, Options options, int sessionTimeoutMs, StartupJobFileHandler request) {
    ReaderCpuBudget cpu = new ReaderCpuBudget(options.cpus());
    GroupMembership.Offer offer =
        new GroupMembership.Offer(
            cpu.cpus(),
            options.roles().contains(Role.READER),
            options.roles().contains(Role.MERGER),
            sessionTimeoutMs,
            options.zone(),
            new CpuNeed());
    JobVersionPipelines pipelines = new JobVersionPipelines(context, cpu, offer);
    // The marker is interrupted before the handover, and awaited after it, so it delays none.
    Optional<WorkerThread> marks =
        offer.merges() ? Optional.of(startLateMarks(context, pipelines)) : Optional.empty();
    closers.push(() -> marks.ifPresent(WorkerThread::close));
    closers.push(pipelines::close);
    closers.push(context.start("versions", pipelines)::close);
    closers.push(() -> marks.ifPresent(WorkerThread::abandon));
    available = pipelines.available();
    List<String> roles =
        options.roles().stream().sorted().map(r -> r.name().toLowerCase(Locale.ROOT)).toList();
    MetricsAndStatusReporter nodeMetrics =
        new MetricsAndStatusReporter(
            context, roles, offer, cpu, pipelines, tables, () -> ofGateway.get(), request::asksFor);
    closers.push(context.start("vitals", nodeMetrics)::close);
    closers.push(pipelines::seeCloseOut);
    return pipelines;
  }

  private static WorkerThread startLateMarks(NodeContext context, JobVersionPipelines pipelines) {
    return context.start(
        "late-marks",
        new LateMarkTask(
            context,
            () -> pipelines.shards(MergerReplicas::shards),
            () -> pipelines.shards(MergerReplicas::publishing),
            () -> pipelines.shards(MergerReplicas::mergingLongWindows)));
  }

  /** Has its status say what its gateway finds of budgets and silences. */
  public void reportGateway(Supplier<InputFindings> findings) {
    ofGateway = findings;
  }

  /** Completes once the node does its share of the work, which a new one waits for until warm. */
  public CompletableFuture<Void> available() {
    return available;
  }

  /** The time by the log's clock. */
  public long nowMs() {
    return clock.nowMs();
  }

  /** Tells whoever watches the job of a line in this node's log. It never waits. */
  public void note(NodeNote.Kind kind, String text) {
    notes.offer(kind, text);
  }

  /** The job as it is now. */
  public Job job() {
    return history.get().jobAt(clock.nowMs());
  }

  /** The job's latest version. */
  public JobManifest manifest() {
    return history.get().latest();
  }

  public JobHistoryFollower history() {
    return history;
  }

  /** See {@link KafkaSoundness#isSound}. It may take some seconds. */
  public boolean isKafkaSound() {
    return soundness.isSound();
  }

  /** Completes, exceptionally, if the node cannot go on. */
  public CompletableFuture<Void> failure() {
    return failure;
  }

  /** Hands its work over to the other nodes. */
  @Override
  public synchronized void close() {
    if (notes != null && !failure.isDone()) {
      notes.markStoppedInOrder();
    }
    checks.close();
    while (!closers.isEmpty()) {
      closers.pop().run();
    }
  }
}
