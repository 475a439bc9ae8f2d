package dev.weir.engine.node;

import dev.weir.core.read.Reader;
import dev.weir.engine.CpuLimit;
import dev.weir.engine.NodeContext;
import dev.weir.engine.NodeStatus;
import dev.weir.engine.WorkerThread;
import dev.weir.engine.group.GroupMembership;
import dev.weir.engine.merge.MergerReplicas;
import dev.weir.engine.read.DecodeCapacityProbe;
import dev.weir.engine.read.ReaderThreads;
import dev.weir.kafka.JsonRecords;
import io.micrometer.core.instrument.FunctionCounter;
import io.micrometer.core.instrument.Gauge;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.function.ToDoubleFunction;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Measures the node, and reports it as metrics and on the status topic. Never waits on a reader
 * thread.
 */
final class NodeMetrics implements WorkerThread.Task {

  private static final Logger LOG = LoggerFactory.getLogger(NodeMetrics.class);

  private static final long STEP_MS = 1000;
  private static final int STEPS_PER_REPORT = 2;
  private static final int STEPS_PER_RECHECK = 3;

  private final String process = "pid " + ProcessHandle.current().pid() + " on " + host();
  private final NodeContext context;
  private final List<String> roles;
  private final CpuLimit cpu;
  private final DecodeCapacityProbe capacity;
  private final ReaderThreads readerThreads;
  private final MergerReplicas replicas;
  private final GroupMembership membership;

  private Future<?> lastReport = CompletableFuture.completedFuture(null);
  private long steps;
  private double events;
  private double opened;
  private double decoded;
  private double stragglers;
  private volatile double openedShare = 1;
  private String mode = "exact";

  NodeMetrics(
      NodeContext context,
      List<String> roles,
      CpuLimit cpu,
      DecodeCapacityProbe capacity,
      ReaderThreads readerThreads,
      MergerReplicas replicas,
      GroupMembership membership) {
    this.context = context;
    this.roles = roles;
    this.cpu = cpu;
    this.capacity = capacity;
    this.readerThreads = readerThreads;
    this.replicas = replicas;
    this.membership = membership;
    counter("weir.events", "Events accounted for", v -> sum(Reader.Stats::events));
    counter("weir.events.opened", "Events in opened blocks", v -> sum(Reader.Stats::opened));
    counter("weir.events.decoded", "Events decoded", v -> sum(Reader.Stats::decoded));
    counter(
        "weir.events.stragglers",
        "Events stamped inside a window that was proven closed: a broker's clock went back",
        v -> sum(Reader.Stats::stragglers));
    counter(
        "weir.rescues",
        "Partitions sampled for a silent reader at a close",
        v -> (double) readerThreads.rescues());
    counter("weir.rebalances", "Assignments received", v -> (double) membership.assignments());
    gauge("weir.input.rate", "Events arriving a second", v -> sum(Reader.Stats::eventsPerSecond));
    gauge("weir.backlog.seconds", "Unread input of live windows", v -> backlogSeconds());
    gauge(
        "weir.capacity.exact",
        "Events a second that could be decoded",
        v -> capacity.eventsPerSecond());
    gauge("weir.block.keep", "Share of recent events that were read", v -> openedShare);
    gauge(
        "weir.sampling",
        "1 while any reader thread is shedding",
        v -> skips() || samples() ? 1 : 0);
    gauge("weir.cpus", "CPU that the process may use", v -> cpu.cpus());
    gauge("weir.cpus.used", "CPU that the process uses", v -> cpu.used());
    gauge("weir.partitions", "Partitions being read", v -> readerThreads.partitions().size());
    gauge("weir.shards.seated", "Shards being merged", v -> replicas.shards().size());
    gauge("weir.shards.publishing", "Shards being published", v -> replicas.publishing().size());
  }

  /** Without asking DNS, which may take seconds. */
  private static String host() {
    try {
      return Files.readString(Path.of("/proc/sys/kernel/hostname")).strip();
    } catch (IOException notLinux) {
      return System.getenv().getOrDefault("HOSTNAME", "an unnamed host");
    }
  }

  private void counter(String name, String description, ToDoubleFunction<NodeMetrics> value) {
    FunctionCounter.builder(name, this, value).description(description).register(context.meters());
  }

  private void gauge(String name, String description, ToDoubleFunction<NodeMetrics> value) {
    Gauge.builder(name, this, value).description(description).register(context.meters());
  }

  @Override
  public void step() {
    WorkerThread.rest(STEP_MS);
    cpu.measure();
    readerThreads.balance();
    if (++steps % STEPS_PER_RECHECK == 0) {
      cpu.recheck();
    }
    if (steps % STEPS_PER_REPORT == 0 && lastReport.isDone()) {
      logChanges();
      byte[] key = context.node().getBytes(StandardCharsets.UTF_8);
      lastReport =
          context
              .producer()
              .send(
                  new ProducerRecord<>(
                      context.topics().status(), key, JsonRecords.write(status())));
    }
  }

  private void logChanges() {
    String now = skips() ? "skipping offsets" : samples() ? "sampling" : "exact";
    if (!now.equals(mode)) {
      mode = now;
      LOG.info("Now {}, at {} events/s", now, Math.round(sum(Reader.Stats::eventsPerSecond)));
    }
    if (sum(Reader.Stats::stragglers) > stragglers) {
      stragglers = sum(Reader.Stats::stragglers);
      LOG.error("Events were stamped inside a closed window. Has a broker's clock been set back?");
    }
  }

  private NodeStatus status() {
    double newEvents = sum(Reader.Stats::events) - events;
    double newOpened = sum(Reader.Stats::opened) - opened;
    double newDecoded = sum(Reader.Stats::decoded) - decoded;
    events += newEvents;
    opened += newOpened;
    decoded += newDecoded;
    openedShare = newEvents == 0 ? 1 : Math.min(1, newOpened / newEvents);
    return new NodeStatus(
        context.node(),
        process,
        context.clock().nowMs(),
        roles,
        readerThreads.partitions().stream().sorted().toList(),
        replicas.shards(),
        replicas.publishing(),
        cpu.cpus(),
        cpu.used(),
        sum(Reader.Stats::eventsPerSecond),
        capacity.eventsPerSecond(),
        throughput(Reader.Stats::exactNs),
        throughput(Reader.Stats::scanNs),
        openedShare,
        newEvents == 0 ? 1 : Math.min(1, newDecoded / newEvents),
        replicas.rowsKeptShare(),
        Math.round(1e3 * backlogSeconds()),
        membership.assignments());
  }

  private double backlogSeconds() {
    return readerThreads.stats().stream()
        .mapToDouble(
            readerThread ->
                readerThread.backlogEvents() / Math.max(1, readerThread.eventsPerSecond()))
        .max()
        .orElse(0);
  }

  private double throughput(ToDoubleFunction<Reader.Stats> costNs) {
    return sum(readerThread -> 1e9 / costNs.applyAsDouble(readerThread));
  }

  private boolean skips() {
    return readerThreads.stats().stream().anyMatch(Reader.Stats::skips);
  }

  private boolean samples() {
    return !readerThreads.stats().stream().allMatch(Reader.Stats::decodesAll);
  }

  private double sum(ToDoubleFunction<Reader.Stats> figure) {
    return readerThreads.stats().stream().mapToDouble(figure).sum();
  }

  @Override
  public void finish() {}
}
