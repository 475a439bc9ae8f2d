package dev.weir.engine.node;

import dev.weir.core.read.Reader;
import dev.weir.engine.InputFindings;
import dev.weir.engine.JobManifest;
import dev.weir.engine.NodeContext;
import dev.weir.engine.NodeStatus;
import dev.weir.engine.ReaderCpuBudget;
import dev.weir.engine.WorkerThread;
import dev.weir.engine.group.GroupMembership;
import dev.weir.engine.merge.MergerReplicas;
import dev.weir.engine.node.JobVersionPipelines.Total;
import dev.weir.engine.read.ReaderThreads;
import dev.weir.engine.table.NodeTables;
import dev.weir.kafka.JsonRecords;
import dev.weir.kafka.log.BrokerClient;
import io.micrometer.core.instrument.FunctionCounter;
import io.micrometer.core.instrument.Gauge;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.function.IntSupplier;
import java.util.function.ToDoubleFunction;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Measures the node, and reports it as metrics and on the status topic. Never waits on a reader
 * thread.
 */
final class MetricsAndStatusReporter implements WorkerThread.Task {

  private static final Logger LOG = LoggerFactory.getLogger(MetricsAndStatusReporter.class);

  private static final long STEP_MS = 1000;
  private static final int STEPS_PER_REPORT = 2;
  private static final int STEPS_PER_RECHECK = 3;

  private final String process = "pid " + ProcessHandle.current().pid() + " on " + host();
  private final NodeContext context;
  private final List<String> roles;
  private final GroupMembership.Offer offer;
  private final ReaderCpuBudget cpu;
  private final JobVersionPipelines pipelines;
  private final NodeTables tables;
  private final IntSupplier asksFor;

  private Future<?> lastReport = CompletableFuture.completedFuture(null);
  private long steps;
  private double events;
  private double opened;
  private double decoded;
  private double stragglers;
  private volatile double openedShare = 1;
  private boolean isUnderQuota;
  private String mode = "exact";

  MetricsAndStatusReporter(
      NodeContext context,
      List<String> roles,
      GroupMembership.Offer offer,
      ReaderCpuBudget cpu,
      JobVersionPipelines pipelines,
      NodeTables tables,
      IntSupplier asksFor) {
    this.tables = tables;
    this.context = context;
    this.roles = roles;
    this.offer = offer;
    this.cpu = cpu;
    this.pipelines = pipelines;
    this.asksFor = asksFor;
    counter("weir.events", "Events accounted for", Total.EVENTS);
    counter("weir.events.opened", "Events in opened blocks", Total.OPENED);
    counter("weir.events.decoded", "Events decoded", Total.DECODED);
    counter(
        "weir.events.stragglers",
        "Events stamped inside a window that was proven closed: a broker's clock went back",
        Total.STRAGGLERS);
    counter("weir.rescues", "Partitions sampled for a silent reader at a close", Total.RESCUES);
    counter(
        "weir.events.lent", "Events left for another reader thread to read", Total.OFFSETS_LENT);
    counter("weir.rebalances", "Assignments received", Total.ASSIGNMENTS);
    gauge("weir.input.rate", "Events arriving a second", v -> sum(Reader.Stats::eventsPerSecond));
    gauge("weir.backlog.seconds", "Unread input of live windows", v -> backlogSeconds());
    gauge(
        "weir.capacity.exact",
        "Events a second that could be decoded",
        v -> pipelines.current().capacity().eventsPerSecond());
    gauge("weir.block.keep", "Share of recent events that were read", v -> openedShare);
    gauge(
        "weir.sampling",
        "1 while any reader thread is shedding",
        v -> skips() || samples() ? 1 : 0);
    gauge(
        "weir.job.version",
        "The version of the job that holds now",
        v -> pipelines.current().context().manifest().jobVersion());
    gauge(
        "weir.fetch.quota.bytes.per.second",
        "The input that Kafka's quotas let this node fetch, while they hold it up; otherwise 0",
        v -> totalOf(BrokerClient.fetchQuotasOfThisProcess()));
    gauge("weir.cpus", "CPU that the process may use", v -> cpu.cpus());
    gauge("weir.cpus.used", "CPU that the process uses", v -> cpu.used());
    gauge("weir.cpus.needed", "CPU with which it would skip nothing", v -> offer.need().cores());
    gauge("weir.partitions", "Partitions being read", v -> readers().partitions().size());
    gauge("weir.shards.seated", "Shards being merged", v -> replicas().shards().size());
    gauge("weir.shards.publishing", "Shards being published", v -> replicas().publishing().size());
  }

  /** Without asking DNS, which may take seconds. */
  private static String host() {
    try {
      return Files.readString(Path.of("/proc/sys/kernel/hostname")).strip();
    } catch (IOException notLinux) {
      return System.getenv().getOrDefault("HOSTNAME", "an unnamed host");
    }
  }

  private void counter(String name, String description, Total total) {
    FunctionCounter.builder(name, this, v -> v.total(total))
        .description(description)
        .register(context.meters());
  }

  private void gauge(
      String name, String description, ToDoubleFunction<MetricsAndStatusReporter> value) {
    Gauge.builder(name, this, value).description(description).register(context.meters());
  }

  @Override
  public void step() {
    WorkerThread.rest(STEP_MS);
    cpu.measure();
    // The work of a node that is warming up is being done by others too.
    double liveCores = pipelines.current().isAvailable() ? cpu.cpus() - cpu.idleCores() : 0;
    offer.need().measure(liveCores, pipelines.total(Total.EVENTS), pipelines.total(Total.OPENED));
    pipelines.running().forEach(pipeline -> pipeline.readerThreads().balance());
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
                      context.topics().status(), key, JsonRecords.writeVersioned(status())));
    }
  }

  private void logChanges() {
    String now = skips() ? "skipping offsets" : samples() ? "sampling" : "exact";
    if (!now.equals(mode)) {
      mode = now;
      LOG.info("Now {}, at {} events/s", now, Math.round(sum(Reader.Stats::eventsPerSecond)));
    }
    Map<String, Long> quotas = BrokerClient.fetchQuotasOfThisProcess();
    if (!quotas.isEmpty() && !isUnderQuota) {
      LOG.warn(
          "Kafka throttles this node, which now paces its fetches to fit the quota. Bytes a second, by broker: {}",
          quotas);
    } else if (quotas.isEmpty() && isUnderQuota) {
      LOG.info("No quota of Kafka's holds this node up any more");
    }
    isUnderQuota = !quotas.isEmpty();
    if (total(Total.STRAGGLERS) > stragglers) {
      stragglers = total(Total.STRAGGLERS);
      LOG.error("Events were stamped inside a closed window. Has a broker's clock been set back?");
    }
  }

  private NodeStatus status() {
    double newEvents = total(Total.EVENTS) - events;
    double newOpened = total(Total.OPENED) - opened;
    double newDecoded = total(Total.DECODED) - decoded;
    events += newEvents;
    opened += newOpened;
    decoded += newDecoded;
    openedShare = newEvents == 0 ? 1 : Math.min(1, newOpened / newEvents);
    return new NodeStatus(
        context.node(),
        process,
        context.clock().nowMs(),
        roles,
        readers().partitions().stream().sorted().toList(),
        replicas().shards(),
        replicas().publishing(),
        cpu.cpus(),
        cpu.used(),
        sum(Reader.Stats::eventsPerSecond),
        pipelines.current().capacity().eventsPerSecond(),
        throughput(Reader.Stats::exactNs),
        throughput(Reader.Stats::scanNs),
        openedShare,
        newEvents == 0 ? 1 : Math.min(1, newDecoded / newEvents),
        replicas().rowsKeptShare(),
        Math.round(1e3 * backlogSeconds()),
        pipelines.total(Total.ASSIGNMENTS),
        JobManifest.FORMAT,
        asksFor.getAsInt(),
        Runtime.getRuntime().maxMemory(),
        BrokerClient.fetchQuotasOfThisProcess(),
        new InputFindings(replicas().doubts(), context.clock().slowClocks(), tables.findings()),
        offer.zone(),
        offer.need().cores());
  }

  private static double totalOf(Map<String, Long> quotas) {
    return quotas.values().stream().mapToDouble(Long::doubleValue).sum();
  }

  private double backlogSeconds() {
    return readers().stats().stream()
        .mapToDouble(
            readerThread ->
                readerThread.backlogEvents() / Math.max(1, readerThread.eventsPerSecond()))
        .max()
        .orElse(0);
  }

  private double throughput(ToDoubleFunction<Reader.Stats> costNs) {
    return sum(readerThread -> 1e9 / costNs.applyAsDouble(readerThread));
  }

  private double total(Total total) {
    return (double) pipelines.total(total);
  }

  private ReaderThreads readers() {
    return pipelines.current().readerThreads();
  }

  private MergerReplicas replicas() {
    return pipelines.current().replicas();
  }

  private boolean skips() {
    return readers().stats().stream().anyMatch(Reader.Stats::skips);
  }

  private boolean samples() {
    return !readers().stats().stream().allMatch(Reader.Stats::decodesAll);
  }

  private double sum(ToDoubleFunction<Reader.Stats> figure) {
    return readers().stats().stream().mapToDouble(figure).sum();
  }

  @Override
  public void finish() {}
}
