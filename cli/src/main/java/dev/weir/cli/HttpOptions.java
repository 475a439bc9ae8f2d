package dev.weir.cli;

import dev.weir.core.job.SetupException;
import dev.weir.engine.HeapBudget;
import dev.weir.gateway.Gateway;
import dev.weir.gateway.http.HttpListener;
import dev.weir.gateway.http.Peer;
import dev.weir.gateway.table.DiskCache;
import io.micrometer.prometheusmetrics.PrometheusMeterRegistry;
import java.net.URI;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Currency;
import java.util.List;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.OptionalLong;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** The options of a node's HTTP port. Use it as a picocli {@code @Mixin}. */
public final class HttpOptions {

  @Option(
      names = "--http-port",
      paramLabel = "N",
      description = "The dashboard's, API's and metrics' port. Default: the first free from 8080.")
  private Integer port;

  @Option(
      names = "--http-host",
      paramLabel = "ADDRESS",
      description = "Where to listen. Anything but loopback needs tokens. Default: 127.0.0.1.")
  private String host = "127.0.0.1";

  // Lets probes and Prometheus in without a token. Off because anyone who reaches the port can read
  // the metrics. Turn it on where the main port needs tokens and the network keeps others out. No
  // gain was measured, and there is no journal entry.
  @Option(
      names = "--monitoring-port",
      paramLabel = "N",
      description = "Also serve /healthz, /readyz and /metrics here, without tokens.")
  private Integer monitoringPort;

  @Option(
      names = "--monitoring-host",
      paramLabel = "ADDRESS",
      description = "Where the monitoring port listens. Default: 127.0.0.1.")
  private String monitoringHost = "127.0.0.1";

  // Keeps tokens and results secret on the network. Off because it needs a certificate, and the
  // default address is loopback. Turn it on for any other address, unless a proxy provides TLS. Its
  // cost was not measured; journal/experiments/gateway/gateway-fairness.md notes that nothing
  // limits handshakes.
  @Option(
      names = "--tls-keystore",
      paramLabel = "FILE",
      description = "Serve HTTPS with the key and certificates in this PKCS #12 file.")
  private Path keystore;

  @Option(
      names = "--tls-password-file",
      paramLabel = "FILE",
      description = "A file that holds the keystore's password.")
  private Path passwordFile;

  @Mixin private AuthOptions auth = new AuthOptions();

  @Option(
      names = "--history-mb",
      paramLabel = "N",
      description =
          "The heap that the gateway's results may take. Default: 256, with the default heap.")
  private Integer historyMb;

  @Option(
      names = "--disk-mb",
      paramLabel = "N",
      description =
          "The disk that the gateway's tables may take, in --data-dir. Default: 16384, or a quarter of what is free.")
  private Integer diskMb;

  @Option(
      names = "--rebuild-cpus",
      paramLabel = "N",
      description = "The CPU for reading old results after a start. Default: 0.1.")
  private double rebuildCpus = Gateway.Options.DEFAULT_REBUILD_CPUS;

  // Lets the dashboard start a burst or kill a node. Off because only the demo, which turns it on,
  // has anything to receive those requests. No gain was measured, and there is no journal entry.
  @Option(
      names = "--demo-control",
      paramLabel = "URL",
      description = "Show the demo's buttons, and pass them on to URL/burst and URL/kill-node.")
  private URI demoControl;

  // Makes amounts readable on the dashboard. Off because Weir cannot know the currency; turn it on
  // if every *_micros field is money in one. No gain was measured, and there is no journal entry.
  @Option(
      names = "--currency",
      paramLabel = "CODE",
      description = "Show fields named *_micros as millionths of this currency, such as USD.")
  private Currency currency;

  @Option(
      names = "--peer",
      paramLabel = "NAME=URL",
      description =
          "A gateway of the same job in another region, whose totals and budgets are added when a"
              + " request has regions=all. Give it once for each other region.")
  private List<String> peers = new ArrayList<>();

  OptionalLong historyBytes() {
    return historyMb == null ? OptionalLong.empty() : OptionalLong.of((long) historyMb << 20);
  }

  /** Opens the ports. */
  public Gateway listen(PrometheusMeterRegistry meters, HeapBudget heap, Path dataDir) {
    List<Peer> others = peers.stream().map(Peer::parse).toList();
    Gateway gateway = Gateway.start(options(heap), meters);
    gateway.regions().setPeers(others);
    gateway.useDisk(
        diskMb == null ? DiskCache.in(dataDir) : new DiskCache(dataDir, (long) diskMb << 20));
    if (monitoringPort != null) {
      gateway.openMonitoringPort(monitoringHost, monitoringPort);
    }
    return gateway;
  }

  private Gateway.Options options(HeapBudget heap) {
    require(
        monitoringPort == null || (monitoringPort > 0 && monitoringPort <= 65_535),
        "Make --monitoring-port 1 to 65535.");
    require(port == null || (port >= 0 && port <= 65_535), "Make --http-port 0 to 65535.");
    require(historyMb == null || historyMb > 0, "Make --history-mb at least 1.");
    require(diskMb == null || diskMb >= 0, "Make --disk-mb 0 or more.");
    require(rebuildCpus > 0, "Make --rebuild-cpus more than 0.");
    require(
        (keystore == null) == (passwordFile == null),
        "Give --tls-keystore and --tls-password-file together.");
    return new Gateway.Options(
        host,
        port == null ? OptionalInt.empty() : OptionalInt.of(port),
        Optional.ofNullable(keystore).map(file -> new HttpListener.Tls(file, passwordFile)),
        auth.tokens(),
        Optional.ofNullable(demoControl),
        Optional.ofNullable(currency),
        heap.gatewayHistoryBytes(),
        rebuildCpus);
  }

  private static void require(boolean holds, String advice) {
    if (!holds) {
      throw new SetupException(advice);
    }
  }
}
