package dev.weir.gateway;

import dev.weir.core.job.Job;
import dev.weir.core.job.SetupException;
import dev.weir.engine.HeapShare;
import dev.weir.engine.InputFindings;
import dev.weir.engine.InputFindings.UnjudgedBudget;
import dev.weir.engine.Metric;
import dev.weir.engine.job.JobHistory;
import dev.weir.engine.job.JobHistoryFollower;
import dev.weir.engine.job.JobManifest;
import dev.weir.gateway.auth.TokenVerifier;
import dev.weir.gateway.health.ClusterState;
import dev.weir.gateway.http.ApiDataSource;
import dev.weir.gateway.http.HttpListener;
import dev.weir.gateway.http.MonitoringPort;
import dev.weir.gateway.http.Regions;
import dev.weir.gateway.http.Router;
import dev.weir.gateway.log.BudgetKeeper;
import dev.weir.gateway.log.ClusterStateFollower;
import dev.weir.gateway.log.StoreRebuildSupervisor;
import dev.weir.gateway.store.ResultStore;
import dev.weir.gateway.store.StoreRoom;
import dev.weir.gateway.table.DiskCache;
import dev.weir.kafka.KafkaSettings;
import io.micrometer.prometheusmetrics.PrometheusMeterRegistry;
import java.net.InetAddress;
import java.net.URI;
import java.net.UnknownHostException;
import java.time.Duration;
import java.util.Currency;
import java.util.List;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.function.BooleanSupplier;
import java.util.function.DoubleSupplier;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A node's HTTP port. From the start it serves health, metrics and the dashboard's files. Once told
 * to {@link #serve} a job it also follows that job's results into a {@link ResultStore}, and
 * answers from there. All that it writes to Kafka is sums and alerts that any gateway can work out,
 * so any number of gateways can run, and any can die.
 */
public final class Gateway implements AutoCloseable {

  private static final Logger LOG = LoggerFactory.getLogger(Gateway.class);

  /** A subscriber that needs longer than this for one window's event is dropped. */
  private static final Duration PATIENCE = Duration.ofSeconds(10);

  /**
   * How to listen, and how much to spend.
   *
   * @param port if empty, the first that is free from 8080; if 0, any
   * @param currency the currency of fields named {@code …_micros}, which hold millionths of it
   * @param historyBytes the heap that results may take
   * @param rebuildCpus the cores that reading old results may take after a start
   */
  public record Options(
      String host,
      OptionalInt port,
      Optional<HttpListener.Tls> tls,
      Optional<TokenVerifier> tokens,
      Optional<URI> demoControl,
      Optional<Currency> currency,
      long historyBytes,
      double rebuildCpus) {

    public static final double DEFAULT_REBUILD_CPUS = 0.1;

    /** Plain HTTP on the loopback address, without authentication. */
    public static Options local(int port) {
      return new Options(
          "127.0.0.1",
          OptionalInt.of(port),
          Optional.empty(),
          Optional.empty(),
          Optional.empty(),
          Optional.empty(),
          HeapShare.GATEWAY_HISTORY.of(Runtime.getRuntime().maxMemory()),
          DEFAULT_REBUILD_CPUS);
    }
  }

  private final Options options;
  private final PrometheusMeterRegistry meters;
  private final Router router;
  private final HttpListener listener;
  private volatile HttpListener monitoring;
  private final String urlHost;
  private volatile DiskCache disk = DiskCache.NONE;
  private volatile StoreRebuildSupervisor follower;
  private volatile CoverageAuditMetrics auditMetrics;
  private volatile ClusterStateFollower brokerWatcher;
  private volatile BudgetKeeper budgets;

  private Gateway(Options options, InetAddress address, PrometheusMeterRegistry meters) {
    this.options = options;
    this.meters = meters;
    router = new Router(options.tokens(), options.demoControl(), options.currency(), meters);
    listener = new HttpListener(address, options.port(), options.tls(), router);
    String host = address.isAnyLocalAddress() ? "localhost" : options.host();
    urlHost = host.contains(":") && !host.startsWith("[") ? "[" + host + "]" : host;
  }

  /** Listens at once, before Kafka or the job is known. */
  public static Gateway start(Options options, PrometheusMeterRegistry meters) {
    InetAddress address = resolve(options.host(), "--http-host");
    if (!address.isLoopbackAddress()) {
      if (options.tokens().isEmpty()) {
        throw new SetupException(
            ("Refusing to serve results on %s without authentication. Add --jwt-secret-file or"
                    + " --oidc-issuer, or leave out --http-host to listen on loopback.")
                .formatted(options.host()));
      }
      if (options.tls().isEmpty()) {
        LOG.warn("Tokens will travel unencrypted. Add --tls-keystore unless a proxy provides TLS.");
      }
    }
    return new Gateway(options, address, meters);
  }

  /** Keeps the tables of the job that it will serve on a disk, and not in the heap. */
  public void useDisk(DiskCache cache) {
    disk = cache;
  }

  /** Its peers in other regions are set here. */
  public Regions regions() {
    return router.regions();
  }

  /** Also serves health and metrics, without tokens, on a second port. Returns its number. */
  public int openMonitoringPort(String host, int port) {
    monitoring = MonitoringPort.open(resolve(host, "--monitoring-host"), port, router);
    return monitoring.port();
  }

  private static InetAddress resolve(String host, String flag) {
    try {
      return InetAddress.getByName(host);
    } catch (UnknownHostException e) {
      throw new SetupException("Unknown address " + host + ". Check " + flag + ".", e);
    }
  }

  /**
   * Follows a job's results and status in the background, and is ready once it has caught up.
   *
   * @param clock the time by the log's clock
   * @param alone whether the process has no other role, and so may use all its CPU to catch up
   */
  public void serve(
      KafkaSettings kafka, JobHistoryFollower history, LongSupplier clock, boolean alone) {
    JobHistory known = history.get();
    JobManifest manifest = known.first();
    Job job = known.job(manifest);
    ResultStore store = ResultStore.of(known, StoreRoom.inLargerOf(options.historyBytes(), disk));
    store.advanceTo(clock.getAsLong());
    regions().setSeeds(known.versions().stream().map(JobManifest::seed).toList());
    ClusterState cluster = new ClusterState();
    DoubleSupplier cpus =
        () ->
            alone && (!store.summed() || store.archive().awaitsSearch())
                ? 1
                : options.rebuildCpus();
    follower = new StoreRebuildSupervisor(kafka, store, history, clock, cpus, this::wake);
    brokerWatcher = new ClusterStateFollower(kafka, job, history, cluster, clock);
    BooleanSupplier current = () -> follower.current() && brokerWatcher.hasSoughtSilence();
    budgets = new BudgetKeeper(kafka, store, history, follower::current, clock, this::wake);
    var source = new ApiDataSource(store, cluster, budgets.budgets(), current, clock);
    if (alone) {
      router.rehearse(source);
    }
    serve(source, PATIENCE);
    Metric.GATEWAY_ALERTS_WAITING.gauge(meters, budgets::alertsWaiting);
    Metric.GATEWAY_BUDGETS_UNJUDGED.gauge(
        meters, () -> unjudgedBudgets().stream().map(UnjudgedBudget::name).distinct().count());
    budgets.start();
    follower.start();
    brokerWatcher.start();
  }

  /** For its node's status. Any thread may ask. */
  public InputFindings findings() {
    return InputFindings.ofGateway(
        unjudgedBudgets(), brokerWatcher == null ? List.of() : brokerWatcher.silences());
  }

  /** Those that it cannot judge, in whole or in part. */
  private List<UnjudgedBudget> unjudgedBudgets() {
    return budgets == null ? List.of() : budgets.unjudged();
  }

  void serve(ApiDataSource source, Duration patience) {
    router.serve(source, patience);
    ResultStore store = source.store();
    Metric.GATEWAY_HISTORY_BYTES.gauge(meters, store::bytes);
    Metric.GATEWAY_DISK_BYTES.gauge(meters, disk::fileBytes);
    Metric.GATEWAY_REBUILDING.gauge(meters, () -> store.rebuilding() ? 1 : 0);
    Metric.GATEWAY_READY.gauge(meters, () -> store.ready() ? 1 : 0);
    auditMetrics = new CoverageAuditMetrics(store, meters);
    auditMetrics.followJob();
    Metric.GATEWAY_CURRENT.gauge(meters, () -> source.current().getAsBoolean() ? 1 : 0);
  }

  void wake() {
    router.wake();
    Optional.ofNullable(budgets).ifPresent(BudgetKeeper::wake);
    auditMetrics.followJob();
  }

  /** Gives the reason with which /readyz and the API refuse until the node has started. */
  public void markWaiting(String why) {
    router.markWaiting(why);
  }

  /** Fails /healthz for good, since only a restart brings a thread back. Any thread may call it. */
  public void threadDied(Thread thread, Throwable cause) {
    router.markBroken("Thread " + thread.getName() + " has died. Restart this node.");
    LOG.error("Thread {} has died, so /healthz fails until a restart", thread.getName(), cause);
  }

  /** Fails /healthz for as long as any threads are named. */
  public void markStuck(List<String> threads) {
    router.markStuck(threads);
  }

  /** Fails /readyz whenever this gives any reasons. It must not block. */
  public void beUnreadyFor(Supplier<List<String>> reasons) {
    router.beUnreadyFor(reasons);
  }

  /** Makes /readyz succeed on a node that does not have the gateway role. */
  public void markReady() {
    router.markReady();
  }

  public int port() {
    return listener.port();
  }

  /** The dashboard's address, without a trailing slash. */
  public String url() {
    return (options.tls().isPresent() ? "https://" : "http://") + urlHost + ":" + port();
  }

  /**
   * Saves the quarter of an hour and the day in progress, since an operator's retention may take
   * their results before a gateway next runs. Call it only for a stop on request: after a failure,
   * the log may no longer be the one that was read.
   */
  public void saveLastRollups() {
    try {
      if (follower != null) {
        follower.saveLastRollups();
      }
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    }
  }

  @Override
  public void close() {
    if (monitoring != null) {
      monitoring.close();
    }
    listener.close();
    if (follower != null) {
      follower.close();
    }
    if (budgets != null) {
      budgets.close();
    }
    if (brokerWatcher != null) {
      brokerWatcher.close();
    }
  }
}
