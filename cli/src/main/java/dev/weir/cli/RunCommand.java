package dev.weir.cli;

import dev.weir.core.job.SetupException;
import dev.weir.engine.HeapBudget;
import dev.weir.engine.StuckThreadDetector;
import dev.weir.engine.WorkerThread;
import dev.weir.engine.node.Node;
import dev.weir.gateway.Gateway;
import dev.weir.kafka.KafkaSettings;
import dev.weir.kafka.RepeatedFailure;
import dev.weir.query.JobFile;
import io.micrometer.prometheusmetrics.PrometheusConfig;
import io.micrometer.prometheusmetrics.PrometheusMeterRegistry;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.time.Instant;
import java.util.EnumSet;
import java.util.List;
import java.util.Objects;
import java.util.OptionalLong;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import org.apache.kafka.common.KafkaException;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
    name = "run",
    description = "Run one node, in the foreground. Start more to scale out.",
    footer =
        "It creates its own topics, with up to three replicas, and waits for the input topic. A new"
            + " job that had to wait begins with its first event. From earliest, one in event time"
            + " begins its lateness before that event.")
final class RunCommand implements Callable<Integer> {

  private static final Logger LOG = LoggerFactory.getLogger(RunCommand.class);
  private static final long LONGEST_HANDOVER_S = 30;

  @Mixin private KafkaOptions kafka = new KafkaOptions();

  @Mixin private HttpOptions http = new HttpOptions();

  @Option(
      names = "--data-dir",
      required = true,
      paramLabel = "DIR",
      description =
          "The node's own folder. All state is in Kafka; it holds a gateway's cache, and a note that shows a restore of Kafka.")
  private Path dataDir;

  @Option(
      names = "--job",
      paramLabel = "FILE",
      description =
          "The job to begin, or to change the running one to. Default: the job that is running, or else the pacing example.")
  private Path job;

  @Option(
      names = "--roles",
      split = ",",
      paramLabel = "ROLE",
      defaultValue = "reader,merger,gateway",
      description = "Any of reader, merger and gateway. Default: all.")
  private List<Node.Role> roles;

  @Option(
      names = "--zone",
      paramLabel = "NAME",
      description =
          "Where the node runs, as brokers there have it in broker.rack. It then reads partitions"
              + " that are led there. Default: client.rack in --kafka-config.")
  private String zone = "";

  @Option(
      names = "--cpus",
      paramLabel = "N",
      description = "The CPU that the whole process may use. Default: what the system grants it.")
  private double cpus = Double.POSITIVE_INFINITY;

  // Gives exact results at once, with no wait for a recount. Off because overload then makes them
  // late, and a burst took about twice the CPU: 2.11 cores against 1.05, in a run of an older
  // build. Turn it on if nodes are sized for the peak, or if a late answer is better than an
  // estimate. See journal/runs/earlier-benchmarks.md.
  @Option(names = "--exact", description = "Never shed: under overload, be late instead.")
  private boolean exact;

  @Option(
      names = "--start",
      paramLabel = "earliest|TIME",
      description =
          "Where a new job begins: at the oldest event, or at a time (ISO 8601, or milliseconds"
              + " since the epoch). Default: now. A job that has begun carries on regardless.")
  private String start;

  @Option(names = "--seed", paramLabel = "N", description = "A new job's seed. Default: random.")
  private Long seed;

  @Override
  public Integer call() {
    if (!(cpus > 0)) {
      throw new SetupException("Make --cpus more than 0.");
    }
    KafkaSettings settings = kafka.settings();
    HeapBudget heap =
        HeapBudget.of(
            roles.contains(Node.Role.READER),
            roles.contains(Node.Role.MERGER),
            roles.contains(Node.Role.GATEWAY),
            http.historyBytes());
    Node.Options options =
        new Node.Options(
            settings,
            jobText(),
            job != null,
            name(),
            EnumSet.copyOf(roles),
            zone.isBlank() ? settings.rack() : zone.strip(),
            cpus,
            exact,
            heap,
            startMs(),
            Objects.requireNonNullElseGet(seed, () -> new SecureRandom().nextLong() >>> 11));
    try {
      return run(options, heap);
    } catch (SetupException | KafkaException failure) {
      throw LackingSetup.after(failure, settings, options.jobFile())
          .<RuntimeException>map(
              more ->
                  new SetupException(failure.getMessage() + System.lineSeparator() + more, failure))
          .orElse(failure);
    }
  }

  private int run(Node.Options options, HeapBudget heap) {
    KafkaSettings settings = options.kafka();
    PrometheusMeterRegistry meters = new PrometheusMeterRegistry(PrometheusConfig.DEFAULT);
    CompletableFuture<Node> started = new CompletableFuture<>();
    try (Gateway gateway =
            listen(meters, heap, () -> started.isDone() && started.join().isKafkaSound());
        Node node = Node.start(options, meters, gateway::markWaiting)) {
      started.complete(node);
      Runtime.getRuntime().addShutdownHook(new Thread(node::close, "weir-handover"));
      System.setErr(new WarningTeeStream(System.err, node::note));
      if (roles.contains(Node.Role.GATEWAY)) {
        gateway.serve(
            settings,
            node.history(),
            node::nowMs,
            roles.stream().allMatch(Node.Role.GATEWAY::equals));
        node.reportGateway(gateway::findings);
        saveRollupsAtStop(gateway, node);
      } else {
        gateway.markWaiting("This node is warming up.");
        var unused = node.available().thenRun(gateway::markReady);
      }
      LOG.info("Node {} is running, at {}", options.name(), gateway.url());
      Throwable failure = node.failure().handle((none, cause) -> cause).join();
      LOG.error("The node cannot go on", failure);
      // A stuck thread may hold a lock that the handover needs.
      CompletableFuture.delayedExecutor(LONGEST_HANDOVER_S, TimeUnit.SECONDS)
          .execute(() -> Runtime.getRuntime().halt(1));
      LackingSetup.after(failure, settings, options.jobFile()).ifPresent(LOG::error);
      return 1;
    }
  }

  /**
   * A thread of the engine that dies, or stays stuck, ends the process. Any other that dies fails
   * the health check.
   */
  private Gateway listen(
      PrometheusMeterRegistry meters, HeapBudget heap, BooleanSupplier isKafkaSound) {
    Gateway gateway = http.listen(meters, heap, dataDir);
    Thread.setDefaultUncaughtExceptionHandler(gateway::threadDied);
    gateway.beUnreadyFor(RepeatedFailure::obstacles);
    var detector =
        new StuckThreadDetector(StuckThreadDetector.USUAL_LIMIT, isKafkaSound, gateway::markStuck);
    new WorkerThread("stuck-threads", detector, new CompletableFuture<>());
    return gateway;
  }

  private static void saveRollupsAtStop(Gateway gateway, Node node) {
    Thread hook = new Thread(gateway::saveLastRollups, "weir-last-rollups");
    Runtime.getRuntime().addShutdownHook(hook);
    var unused =
        node.failure().whenComplete((none, cause) -> Runtime.getRuntime().removeShutdownHook(hook));
  }

  private String jobText() {
    return job == null ? JobFile.defaultText() : JobFile.read(job);
  }

  private OptionalLong startMs() {
    if (start == null) {
      return OptionalLong.empty();
    }
    return OptionalLong.of(
        start.equals("earliest") ? Node.EARLIEST : TimeArguments.parseMs("--start", start));
  }

  /** The folder's name, so that people can tell nodes apart, and something unique to this run. */
  private String name() {
    Path dir = dataDir.toAbsolutePath().normalize();
    String name =
        "%s-%06x"
            .formatted(
                Objects.toString(dir.getFileName(), "node"), new SecureRandom().nextInt(1 << 24));
    try {
      Files.createDirectories(dir);
      Files.writeString(
          dir.resolve("node.txt"),
          "name %s%npid %d%nstarted %s%n"
              .formatted(name, ProcessHandle.current().pid(), Instant.now()));
    } catch (IOException e) {
      LOG.warn("Cannot write in {} ({}); carrying on without it", dir, e.toString());
    }
    return name;
  }
}
