package dev.weir.engine.node;

import dev.weir.core.job.CompiledJob;
import dev.weir.core.job.DeadlineSchedule;
import dev.weir.core.job.Job;
import dev.weir.engine.CpuLimit;
import dev.weir.engine.InputSettingsWatcher;
import dev.weir.engine.InputSetup;
import dev.weir.engine.InputSource;
import dev.weir.engine.JobManifest;
import dev.weir.engine.LogClock;
import dev.weir.engine.NodeContext;
import dev.weir.engine.NodeNote;
import dev.weir.engine.WindowCloseTimeRecorder;
import dev.weir.engine.WorkerThread;
import dev.weir.engine.compose.ComposerTask;
import dev.weir.engine.group.GroupMembership;
import dev.weir.engine.merge.MergerReplicas;
import dev.weir.engine.read.DecodeCapacityProbe;
import dev.weir.engine.read.InputSources;
import dev.weir.engine.read.ReaderThreads;
import dev.weir.engine.recount.RecountThreads;
import dev.weir.engine.rescue.ProgressSender;
import dev.weir.engine.rescue.RescuePlanFollower;
import dev.weir.engine.rescue.RescuePlannerTask;
import dev.weir.engine.warm.JitWarmUp;
import dev.weir.engine.warm.VectorWarmUp;
import dev.weir.kafka.KafkaSettings;
import dev.weir.kafka.TopicNames;
import dev.weir.query.JobFile;
import io.micrometer.core.instrument.MeterRegistry;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.OptionalLong;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.producer.Producer;

/** One running node. It keeps nothing of its own: all that matters is in Kafka. */
public final class Node implements AutoCloseable {

  /** For {@link Options#startMs}: the oldest event that the log holds. */
  public static final long EARLIEST = Long.MIN_VALUE;

  private static final int MOST_CONTROL_REQUESTS = 5;

  /** The longest that a stopping node waits for a result once its window has ended. */
  private static final long RESULT_PATIENCE_MS = 1500;

  /** What a node can do. The gateway is not run by this class, which only reports it. */
  public enum Role {
    READER,
    MERGER,
    GATEWAY
  }

  /**
   * How to run.
   *
   * @param name unique to the process
   * @param cpus the CPU that the whole process may use, or infinity for all that it is granted
   * @param exact never shed: be late instead
   * @param startMs where a new job begins; empty for when this process started
   * @param seed a new job's seed
   */
  public record Options(
      KafkaSettings kafka,
      String jobFile,
      String name,
      Set<Role> roles,
      double cpus,
      boolean exact,
      OptionalLong startMs,
      long seed) {}

  private final CompletableFuture<Void> failure = new CompletableFuture<>();
  private final Deque<Runnable> closers = new ArrayDeque<>();
  private final Job job;
  private JobManifest manifest;
  private LogClock clock;
  private NoteSender notes;
  private CompletableFuture<Void> available = CompletableFuture.completedFuture(null);

  private Node(Job job) {
    this.job = job;
  }

  /**
   * Waits for Kafka and the input topic, and returns once the node is running.
   *
   * @param excuses hears, as a sentence, what it is waiting for
   */
  public static Node start(Options options, MeterRegistry meters, Consumer<String> excuses) {
    Node node = new Node(JobFile.parse(options.jobFile()));
    try {
      node.open(options, meters, new StartupRetrier(excuses));
    } catch (RuntimeException e) {
      node.close();
      throw e;
    }
    return node;
  }

  private void open(Options options, MeterRegistry meters, StartupRetrier retrier) {
    CompiledJob layout = new CompiledJob(job);
    KafkaSettings kafka = options.kafka();
    TopicNames topics = new TopicNames(job.namespace());
    Admin admin = kafka.admin();
    closers.push(() -> admin.close(Duration.ZERO));
    JobBootstrap founding = new JobBootstrap(kafka, admin, job, retrier);
    founding.requireJoinable(options.jobFile());
    founding.createFirstTopics();
    clock = InputSources.clock(kafka, admin, job, founding.byArrival());
    closers.push(new WorkerThread("clock", clock, failure)::close);
    Producer<byte[], byte[]> producer = producer(kafka, MOST_CONTROL_REQUESTS);
    closers.push(() -> producer.close(Duration.ofMillis(200)));
    clock.awaitFirstReading();
    manifest = founding.agree(producer, options, clock);
    founding.createShardedTopics(manifest);
    WindowCloseTimeRecorder closeTimes = new WindowCloseTimeRecorder();
    notes =
        new NoteSender(
            options.name(),
            producer,
            topics.status(),
            // After the deadline, so that a report never competes with the close itself.
            () -> closeTimes.takeReports(options.name(), clock.nowMs() - job.deadlineMs()));
    closers.push(new WorkerThread("notes", notes, failure)::close);
    if (options.roles().contains(Role.READER) || options.roles().contains(Role.MERGER)) {
      founding.requireRecordOfResults(manifest);
      InputSettingsWatcher input =
          new InputSettingsWatcher(kafka, admin, job.topic(), manifest, clock);
      closers.push(new WorkerThread("input", input, failure)::abandon);
      var setup = new InputSetup(kafka, job, manifest, clock, input, options.name(), failure);
      InputSource source =
          retrier.waitFor("Kafka to serve the input", () -> InputSources.open(setup));
      closers.push(source::close);
      // With one request in flight, a retry cannot change the order of a reader's partials.
      Producer<byte[], byte[]> bulkProducer = producer(kafka, 1);
      closers.push(() -> bulkProducer.close(Duration.ofMillis(200)));
      NodeContext context =
          new NodeContext(
              options.name(),
              layout,
              manifest,
              options.exact(),
              kafka,
              topics,
              admin,
              producer,
              bulkProducer,
              clock,
              input,
              source,
              closeTimes,
              meters,
              failure);
      work(context, options, founding.sessionTimeoutMs());
      closers.push(
          context.start("topics", new JobTopicWatcher(context, founding.ownTopics()))::abandon);
    }
  }

  /**
   * It retries for ever, and so must not be idempotent. A broker that has lost power has forgotten
   * the producer's sequence numbers, and may accept a later batch first. It then refuses the
   * earlier one at every retry (KAFKA-14359), and all of a reader thread's partials would wait
   * behind that. Whoever reads these records tolerates repeats.
   */
  private static Producer<byte[], byte[]> producer(KafkaSettings kafka, int requestsInFlight) {
    return kafka.producer(
        Map.of(
            "acks",
            "all",
            "enable.idempotence",
            false,
            "delivery.timeout.ms",
            Integer.MAX_VALUE,
            "max.block.ms",
            Integer.MAX_VALUE,
            "metadata.max.idle.ms",
            Integer.MAX_VALUE,
            "max.in.flight.requests.per.connection",
            requestsInFlight,
            "send.buffer.bytes",
            -1,
            "linger.ms",
            2,
            "batch.size",
            128 << 10,
            "max.request.size",
            TopicNames.LARGEST_RECORD_BYTES));
  }

  private void work(NodeContext context, Options options, int sessionTimeoutMs) {
    CpuLimit cpu = new CpuLimit(options.cpus());
    SamplePlanFollower plans = new SamplePlanFollower(context);
    closers.push(context.start("plans", plans)::close);
    ReaderThreads readerThreads = new ReaderThreads(context, cpu, plans);
    MergerReplicas replicas = new MergerReplicas(context);
    GroupMembership.Offer offer =
        new GroupMembership.Offer(
            cpu.cpus(),
            options.roles().contains(Role.READER),
            options.roles().contains(Role.MERGER),
            sessionTimeoutMs);
    JitWarmUp warmUp = new JitWarmUp(context, cpu, plans);
    closers.push(context.start("warm-up", warmUp)::close);
    available = warmUp.available();
    GroupMembership membership =
        new GroupMembership(context, offer, readerThreads, replicas, plans, warmUp);
    // Closed in reverse: reader threads save their work, membership commits it and leaves, replicas
    // stop
    // last.
    closers.push(replicas::close);
    closers.push(context.start("group", membership)::close);
    closers.push(readerThreads::close);
    if (job.composes() && offer.merges()) {
      closers.push(context.start("composer", new ComposerTask(context, replicas, false))::close);
    }
    if (!options.exact()) {
      closers.push(
          context.start("rescue-planner", new RescuePlannerTask(context, replicas, plans))::close);
      if (offer.reads()) {
        closers.push(context.start("vectors", new VectorWarmUp(cpu, warmUp::isQuietMoment))::close);
        closers.push(
            context.start("rescue", new RescuePlanFollower(context, readerThreads))::close);
        closers.push(
            context.start(
                    "progress",
                    new ProgressSender(context, readerThreads, plans, available::isDone))
                ::close);
      }
    }
    closers.push(
        new RecountThreads(
                context,
                options.roles().contains(Role.MERGER),
                options.roles().contains(Role.READER),
                cpu,
                readerThreads,
                replicas,
                available::isDone)
            ::close);
    List<String> roles =
        options.roles().stream().sorted().map(r -> r.name().toLowerCase(Locale.ROOT)).toList();
    var capacity =
        new DecodeCapacityProbe(context, cpu, readerThreads::partitions, warmUp::isQuietMoment);
    closers.push(context.start("capacity", capacity)::abandon);
    NodeMetrics nodeMetrics =
        new NodeMetrics(context, roles, cpu, capacity, readerThreads, replicas, membership);
    closers.push(context.start("vitals", nodeMetrics)::close);
    closers.push(() -> seeCloseOut(context.clock(), plans));
  }

  /** Near a close, a node that is told to stop first waits for that window's result. */
  private void seeCloseOut(LogClock clock, SamplePlanFollower plans) {
    long endMs = job.windowOf(clock.nowMs() + new DeadlineSchedule(job).settlingInMs());
    long untilMs = endMs + Math.min(RESULT_PATIENCE_MS, job.deadlineMs());
    while (clock.nowMs() < untilMs && plans.get().settledBeforeMs() < endMs && !failure.isDone()) {
      WorkerThread.rest(10);
    }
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

  public Job job() {
    return job;
  }

  public JobManifest manifest() {
    return manifest;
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
    while (!closers.isEmpty()) {
      closers.pop().run();
    }
  }
}
