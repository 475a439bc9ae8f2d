package dev.weir.engine;

import dev.weir.core.job.Job;
import dev.weir.core.job.Layout;
import dev.weir.core.job.Schedule;
import dev.weir.engine.group.Membership;
import dev.weir.engine.kafka.KafkaSettings;
import dev.weir.engine.kafka.Topics;
import dev.weir.engine.merge.MergerReplicas;
import dev.weir.engine.read.CapacityProbe;
import dev.weir.engine.read.Lanes;
import dev.weir.engine.recount.Recounts;
import dev.weir.engine.rescue.ProgressSender;
import dev.weir.engine.rescue.RescuePlanFollower;
import dev.weir.engine.rescue.RescuePlanning;
import dev.weir.engine.warm.VectorPractice;
import dev.weir.engine.warm.WarmUp;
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
  private Charter charter;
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
      node.open(options, meters, new Retrier(excuses));
    } catch (RuntimeException e) {
      node.close();
      throw e;
    }
    return node;
  }

  private void open(Options options, MeterRegistry meters, Retrier retrier) {
    Layout layout = new Layout(job);
    KafkaSettings kafka = options.kafka();
    Topics topics = new Topics(job.namespace());
    Admin admin = kafka.admin();
    closers.push(() -> admin.close(Duration.ZERO));
    Founding founding = new Founding(kafka, admin, job, retrier);
    founding.requireJoinable(options.jobFile());
    founding.createFirstTopics();
    clock = new LogClock(kafka, admin, topics, job.topic(), job.windowMs());
    closers.push(new Worker("clock", clock, failure)::close);
    Producer<byte[], byte[]> producer = producer(kafka, MOST_CONTROL_REQUESTS);
    closers.push(() -> producer.close(Duration.ofMillis(200)));
    clock.awaitFirstReading();
    charter = founding.agree(producer, options, clock);
    founding.createShardedTopics(charter);
    CloseTimes closeTimes = new CloseTimes();
    notes =
        new NoteSender(
            options.name(),
            producer,
            topics.status(),
            // After the deadline, so that a report never competes with the close itself.
            () -> closeTimes.takeReports(options.name(), clock.nowMs() - job.deadlineMs()));
    closers.push(new Worker("notes", notes, failure)::close);
    if (options.roles().contains(Role.READER) || options.roles().contains(Role.MERGER)) {
      founding.requireRecordOfResults(charter);
      InputWatch input = new InputWatch(kafka, admin, job.topic(), charter, clock);
      closers.push(new Worker("input", input, failure)::abandon);
      // With one request in flight, a retry cannot change the order of a reader's partials.
      Producer<byte[], byte[]> bulkProducer = producer(kafka, 1);
      closers.push(() -> bulkProducer.close(Duration.ofMillis(200)));
      Context context =
          new Context(
              options.name(),
              layout,
              charter,
              options.exact(),
              kafka,
              topics,
              admin,
              producer,
              bulkProducer,
              clock,
              input,
              closeTimes,
              meters,
              failure);
      work(context, options, founding.sessionTimeoutMs());
      closers.push(context.start("topics", new TopicWatch(context, founding.ownTopics()))::abandon);
    }
  }

  /**
   * It retries for ever, and so must not be idempotent. A broker that has lost power has forgotten
   * the producer's sequence numbers, and may accept a later batch first. It then refuses the
   * earlier one at every retry (KAFKA-14359), and all of a lane's partials would wait behind that.
   * Whoever reads these records tolerates repeats.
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
            Topics.LARGEST_RECORD_BYTES));
  }

  private void work(Context context, Options options, int sessionTimeoutMs) {
    CpuLimit cpu = new CpuLimit(options.cpus());
    PlanFollower plans = new PlanFollower(context);
    closers.push(context.start("plans", plans)::close);
    Lanes lanes = new Lanes(context, cpu, plans);
    MergerReplicas replicas = new MergerReplicas(context);
    Membership.Offer offer =
        new Membership.Offer(
            cpu.cpus(),
            options.roles().contains(Role.READER),
            options.roles().contains(Role.MERGER),
            sessionTimeoutMs);
    WarmUp warmUp = new WarmUp(context, cpu, plans);
    closers.push(context.start("warm-up", warmUp)::close);
    available = warmUp.available();
    Membership membership = new Membership(context, offer, lanes, replicas, plans, warmUp);
    // Closed in reverse: lanes save their work, membership commits it and leaves, replicas stop
    // last.
    closers.push(replicas::close);
    closers.push(context.start("group", membership)::close);
    closers.push(lanes::close);
    if (!options.exact()) {
      closers.push(
          context.start("rescue-planner", new RescuePlanning(context, replicas, plans))::close);
      if (offer.reads()) {
        closers.push(
            context.start("vectors", new VectorPractice(cpu, warmUp::isQuietMoment))::close);
        closers.push(context.start("rescue", new RescuePlanFollower(context, lanes))::close);
        closers.push(
            context.start("progress", new ProgressSender(context, lanes, plans, available::isDone))
                ::close);
      }
    }
    closers.push(
        new Recounts(context, options.roles(), cpu, lanes, replicas, available::isDone)::close);
    List<String> roles =
        options.roles().stream().sorted().map(r -> r.name().toLowerCase(Locale.ROOT)).toList();
    var capacity = new CapacityProbe(context, cpu, lanes::partitions, warmUp::isQuietMoment);
    closers.push(context.start("capacity", capacity)::abandon);
    Vitals vitals = new Vitals(context, roles, cpu, capacity, lanes, replicas, membership);
    closers.push(context.start("vitals", vitals)::close);
    closers.push(() -> seeCloseOut(context.clock(), plans));
  }

  /** Near a close, a node that is told to stop first waits for that window's result. */
  private void seeCloseOut(LogClock clock, PlanFollower plans) {
    long endMs = job.windowOf(clock.nowMs() + new Schedule(job).settlingInMs());
    long untilMs = endMs + Math.min(RESULT_PATIENCE_MS, job.deadlineMs());
    while (clock.nowMs() < untilMs && plans.get().settledBeforeMs() < endMs && !failure.isDone()) {
      Worker.rest(10);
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

  public Charter charter() {
    return charter;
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
