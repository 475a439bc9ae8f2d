package dev.weir.lab.faults.rig;

import dev.weir.cli.local.BrokerProcess;
import dev.weir.cli.local.ChildProcess;
import dev.weir.cli.local.FreePorts;
import dev.weir.cli.local.InstallDirectory;
import dev.weir.cli.local.LocalKafka;
import dev.weir.kafka.KafkaSettings;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.BiFunction;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** The cluster under test: some brokers, some nodes and a spare, each a process of its own. */
public final class TestCluster implements AutoCloseable {

  /**
   * What to build.
   *
   * @param cpus each node's {@code --cpus}
   * @param quota whether the kernel holds each node to that too, once it has started
   * @param quotaAfterMs how much longer a node runs free
   * @param stock whether Kafka keeps its own default settings
   * @param linked whether each host is behind a {@link NetworkLink}; this process must be in a new
   *     network namespace
   * @param fakeClocks whether each host has a {@link SkewableHostClock}
   * @param brokerSettings more settings for every broker
   */
  public record Spec(
      Path folder,
      Path job,
      int nodes,
      double cpus,
      boolean quota,
      long quotaAfterMs,
      boolean exact,
      boolean stock,
      boolean linked,
      boolean fakeClocks,
      Map<String, String> brokerSettings) {}

  /**
   * Where things run, and how they differ.
   *
   * @param kafkaFolder for the brokers' data and logs
   * @param brokerFlags for their JVMs
   * @param nodeCommand amends the command of the node with a number, each time that it starts
   */
  public record Placement(
      int brokers,
      Path kafkaFolder,
      List<String> brokerFlags,
      BiFunction<Integer, List<String>, List<String>> nodeCommand) {}

  private final Spec spec;
  private final Placement placement;
  private final LocalKafka kafka;
  private final List<NetworkLink> links = new ArrayList<>();
  private final Map<String, Integer> httpPorts = new HashMap<>();
  private final List<FaultableHost> brokers;
  private final List<FaultableHost> nodes;
  private final FaultableHost spare;
  private final List<String> crashes = new CopyOnWriteArrayList<>();

  /** Three small brokers, and nodes that are all alike. */
  public TestCluster(Spec spec) {
    this(
        spec,
        new Placement(
            3,
            spec.folder(),
            List.of("-Xmx512m", "-XX:+UseSerialGC", "-Xmn96m"),
            (number, command) -> command));
  }

  /** Starts nothing yet. */
  public TestCluster(Spec spec, Placement placement) {
    this.spec = spec;
    this.placement = placement;
    if (spec.linked()) {
      NetworkLink.becomeRouter();
    }
    List<FaultableHost.Fittings> fittings =
        IntStream.range(0, placement.brokers()).mapToObj(id -> fit("broker-" + id)).toList();
    LocalKafka.Builder builder = LocalKafka.in(placement.kafkaFolder());
    placement.brokerFlags().forEach(builder::jvmFlag);
    kafka =
        builder
            .hosts(
                fittings.stream()
                    .map(f -> f.link().map(NetworkLink::address).orElse("127.0.0.1"))
                    .toList())
            .stock(spec.stock())
            .prefix(id -> fittings.get(id).prefix())
            // The harness frees the disk behind it, and these only make that prompt.
            .set("log.retention.check.interval.ms", 2000)
            .set("log.initial.task.delay.ms", 2000)
            .configure((address, settings) -> settings.putAll(spec.brokerSettings()))
            .build();
    brokers = kafka.brokers().stream().map(b -> broker(b, fittings.get(b.id()))).toList();
    nodes = IntStream.range(0, spec.nodes()).mapToObj(this::node).toList();
    spare = node(spec.nodes());
  }

  private FaultableHost.Fittings fit(String name) {
    Optional<NetworkLink> link = Optional.empty();
    if (spec.linked()) {
      link = Optional.of(new NetworkLink(links.size() + 1, spec.folder().resolve("links.log")));
      links.add(link.get());
    }
    Path clockFile = spec.folder().resolve(name + ".clock");
    return new FaultableHost.Fittings(
        link, spec.fakeClocks() ? Optional.of(new SkewableHostClock(clockFile)) : Optional.empty());
  }

  private FaultableHost broker(BrokerProcess broker, FaultableHost.Fittings fittings) {
    return new FaultableHost(
        "broker-" + broker.id(),
        true,
        broker.dataDir(),
        fittings,
        () -> {
          broker.start();
          return broker.process();
        },
        crashes::add);
  }

  private FaultableHost node(int number) {
    String name = "node-" + number;
    Path dataDir = spec.folder().resolve(name);
    FaultableHost.Fittings fittings = fit(name);
    List<String> command = new ArrayList<>(fittings.prefix());
    command.addAll(
        InstallDirectory.weir("run", "--bootstrap", kafka.bootstrap(), "--data-dir", dataDir));
    command.addAll(List.of("--job", spec.job().toString(), "--cpus", Double.toString(spec.cpus())));
    if (spec.exact()) {
      command.add("--exact");
    }
    httpPorts.put(name, FreePorts.free());
    command.addAll(List.of("--http-port", httpPorts.get(name).toString()));
    Path logFile = spec.folder().resolve(name + ".log");
    return new FaultableHost(
        name,
        false,
        dataDir,
        fittings,
        () -> ChildProcess.start(placement.nodeCommand().apply(number, command), Map.of(), logFile),
        crashes::add);
  }

  public void startBrokers() {
    brokers.parallelStream().forEach(FaultableHost::start);
    kafka.awaitReady();
  }

  /** Kafka frees the disk only a segment at a time, and must delete nothing by itself. */
  public void shrinkSegments(String topic) {
    try (TopicAdmin admin = new TopicAdmin(kafka())) {
      admin.set(
          topic,
          Map.of(
              "segment.bytes", Integer.toString(16 << 20),
              "file.delete.delay.ms", "1000",
              "retention.bytes", "-1"));
    }
  }

  public KafkaSettings kafka() {
    return kafka.settings();
  }

  /** In order of id. */
  public List<FaultableHost> brokers() {
    return brokers;
  }

  public List<FaultableHost> nodes() {
    return nodes;
  }

  /** A node that runs only while the cluster is scaled out. */
  public FaultableHost spare() {
    return spare;
  }

  /**
   * All of the response that comes in ten seconds. A gateway listens on the loopback of its own
   * namespace.
   *
   * @param headers each with its line end
   */
  public String httpGet(FaultableHost node, String path, String headers) {
    String get =
        "exec 3<>/dev/tcp/127.0.0.1/$0; printf 'GET %s HTTP/1.0\\r\\nHost: localhost\\r\\n%s\\r\\n' \"$1\" \"$2\" >&3; cat <&3";
    String enter = spec.linked() ? String.join(" ", node.link().prefix()) : "";
    return Shell.run(
        "$1 timeout 10 bash -c \"$2\" $3 \"$4\" \"$5\" 2>/dev/null || true",
        enter,
        get,
        httpPorts.get(node.name()),
        path,
        headers);
  }

  /** Does what a supervisor would. Call it every second or so. */
  public void reviveCrashed() {
    hosts().forEach(FaultableHost::reviveIfCrashed);
  }

  /** The last words of each process that ended without being made to. */
  public List<String> crashes() {
    return List.copyOf(crashes);
  }

  private Stream<FaultableHost> hosts() {
    return Stream.of(nodes, List.of(spare), brokers).flatMap(List::stream);
  }

  /** Ends every process, and deletes Kafka's data. Logs stay. */
  @Override
  public void close() {
    hosts().filter(FaultableHost::isAlive).forEach(FaultableHost::kill);
    links.forEach(NetworkLink::close);
    kafka.brokers().forEach(broker -> Shell.run("rm -rf \"$1\" \"$1.old\"", broker.dataDir()));
  }
}
