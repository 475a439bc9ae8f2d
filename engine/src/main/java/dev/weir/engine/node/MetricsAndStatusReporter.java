package dev.weir.engine.node;

import dev.weir.core.read.Reader;
import dev.weir.engine.InputFindings;
import dev.weir.engine.Metric;
import dev.weir.engine.NodeContext;
import dev.weir.engine.ReaderCpuBudget;
import dev.weir.engine.WorkerThread;
import dev.weir.engine.cluster.GroupMembership;
import dev.weir.engine.job.JobManifest;
import dev.weir.engine.merge.MergerReplicas;
import dev.weir.engine.node.JobVersionPipelines.Total;
import dev.weir.engine.read.ReaderThreads;
import dev.weir.engine.status.NodeStatus;
import dev.weir.engine.table.NodeTables;
import dev.weir.kafka.JsonRecords;
import dev.weir.kafka.log.BrokerClient;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.function.IntSupplier;
import java.util.function.Supplier;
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
  private final Supplier<InputFindings> ofGateway;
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
      Supplier<InputFindings> ofGateway,
      IntSupplier asksFor) {
    this.tables = tables;
    this.ofGateway = ofGateway;
    this.context = context;
    this.roles = roles;
    this.offer = offer;
    this.cpu = cpu;
    this.pipelines = pipelines;
    this.asksFor = asksFor;
    counter(Metric.EVENTS, Total.EVENTS);
    counter(Metric.EVENTS_OPENED, Total.OPENED);
    counter(Metric.EVENTS_DECODED, Total.DECODED);
    counter(Metric.EVENTS_STRAGGLERS, Total.STRAGGLERS);
    counter(Metric.RESCUES, Total.RESCUES);
    counter(Metric.EVENTS_LENT, Total.OFFSETS_LENT);
    counter(Metric.REBALANCES, Total.ASSIGNMENTS);
    gauge(Metric.INPUT_RATE, () -> sum(Reader.Stats::eventsPerSecond));
    gauge(Metric.BACKLOG_SECONDS, () -> backlogSeconds());
    gauge(Metric.CAPACITY_EXACT, () -> pipelines.current().capacity().eventsPerSecond());
    gauge(Metric.BLOCK_KEEP, () -> openedShare);
    gauge(Metric.SAMPLING, () -> skips() || samples() ? 1 : 0);
    gauge(Metric.JOB_VERSION, () -> pipelines.current().context().manifest().jobVersion());
    gauge(
        Metric.FETCH_QUOTA_BYTES_PER_SECOND,
        () -> totalOf(BrokerClient.fetchQuotasOfThisProcess()));
    gauge(Metric.CPUS, () -> cpu.cpus());
    gauge(Metric.CPUS_USED, () -> cpu.used());
    gauge(Metric.CPUS_NEEDED, () -> offer.need().cores());
    gauge(Metric.PARTITIONS, () -> readers().partitions().size());
    gauge(Metric.SHARDS_SEATED, () -> replicas().shards().size());
    gauge(Metric.SHARDS_PUBLISHING, () -> replicas().publishing().size());
  }

  /** Without asking DNS, which may take seconds. */
  private static String host() {
    try {
      return Files.readString(Path.of("/proc/sys/kernel/hostname")).strip();
    } catch (IOException notLinux) {
      return System.getenv().getOrDefault("HOSTNAME", "an unnamed host");
    }
  }

  private void counter(Metric metric, Total total) {
    metric.counterOf(context.meters(), this, reporter -> reporter.total(total));
  }

  private void gauge(Metric metric, Supplier<Number> value) {
    metric.gauge(context.meters(), value);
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
        new InputFindings(
            replicas().doubts(),
            context.clock().slowClocks(),
            tables.findings(),
            ofGateway.get().budgets(),
            ofGateway.get().silences(),
            pipelines.slowLanes()),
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
    return readers().stats().stream()
        .anyMatch(each -> !each.decodesAll() && each.gainsBySampling());
  }

  private double sum(ToDoubleFunction<Reader.Stats> figure) {
    return readers().stats().stream().mapToDouble(figure).sum();
  }

  @Override
  public void finish() {}
}
