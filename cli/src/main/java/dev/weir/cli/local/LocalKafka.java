package dev.weir.cli.local;

import static java.util.stream.Collectors.joining;

import dev.weir.cli.local.BrokerProcess.Address;
import dev.weir.core.job.SetupException;
import dev.weir.kafka.KafkaSettings;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ExecutionException;
import java.util.function.BiConsumer;
import java.util.function.IntFunction;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.DescribeClusterOptions;
import org.apache.kafka.common.errors.InterruptException;

/**
 * A real Kafka cluster in KRaft mode, each broker a process that dies with this one.
 *
 * <pre>{@code
 * try (LocalKafka kafka = LocalKafka.in(folder).brokers(3).start()) {
 *   kafka.broker(1).kill();
 * }
 * }</pre>
 *
 * <p>Unless it is stock, it creates no topics by itself and keeps 2 GiB of each partition.
 */
public final class LocalKafka implements AutoCloseable {

  private static final Duration START_TIMEOUT = Duration.ofMinutes(2);
  private static final String LOOPBACK = "127.0.0.1";

  private final List<BrokerProcess> brokers;

  private LocalKafka(List<BrokerProcess> brokers) {
    this.brokers = brokers;
  }

  /** Describes a cluster that keeps its files in a folder: one tuned broker on free ports. */
  public static Builder in(Path folder) {
    return new Builder(folder.toAbsolutePath());
  }

  public String bootstrap() {
    return brokers.stream()
        .map(broker -> broker.address().host() + ":" + broker.address().port())
        .collect(joining(","));
  }

  public KafkaSettings settings() {
    return new KafkaSettings(bootstrap(), Map.of());
  }

  /** The brokers in order of id, which counts from 0. */
  public List<BrokerProcess> brokers() {
    return brokers;
  }

  public BrokerProcess broker(int id) {
    return brokers.get(id);
  }

  /** Waits until every broker serves clients. */
  public void awaitReady() {
    long deadline = System.nanoTime() + START_TIMEOUT.toNanos();
    try (Admin admin = settings().admin()) {
      while (serving(admin) < brokers.size()) {
        for (BrokerProcess broker : brokers) {
          if (!broker.isAlive() || System.nanoTime() - deadline > 0) {
            throw new SetupException(
                "Kafka's broker %s did not start. Is port %s in use? %s ends:%n%s"
                    .formatted(
                        broker.id(),
                        broker.address().port(),
                        broker.logFile(),
                        broker.process().lastLines(15)));
          }
        }
        Thread.sleep(100);
      }
    } catch (InterruptedException e) {
      throw new InterruptException(e);
    }
  }

  /** Kills every broker. Their files stay. */
  @Override
  public void close() {
    brokers.forEach(BrokerProcess::kill);
  }

  private static int serving(Admin admin) throws InterruptedException {
    try {
      var options = new DescribeClusterOptions().timeoutMs(1000);
      return admin.describeCluster(options).nodes().get().size();
    } catch (ExecutionException notYet) {
      return 0;
    }
  }

  /** The choices that make a cluster. */
  public static final class Builder {

    private final Path folder;
    private final List<BiConsumer<Address, Map<String, String>>> changes = new ArrayList<>();
    private final List<String> jvmFlags = new ArrayList<>(List.of("-Xmx1g"));
    private List<String> hosts = List.of(LOOPBACK);
    private String listenHost;
    private int firstPort;
    private boolean stock;
    private IntFunction<List<String>> prefix = id -> List.of();

    private Builder(Path folder) {
      this.folder = folder;
    }

    /** That many brokers on loopback. */
    public Builder brokers(int count) {
      if (count < 1) {
        throw new SetupException("A cluster needs at least one broker.");
      }
      return hosts(Collections.nCopies(count, LOOPBACK));
    }

    /** One broker for each entry, which it advertises and, by default, binds. */
    public Builder hosts(List<String> hosts) {
      this.hosts = List.copyOf(hosts);
      return this;
    }

    public Builder listenOn(String address) {
      this.listenHost = address;
      return this;
    }

    /** On each host, brokers take two ports each from here up: clients first, then controller. */
    public Builder firstPort(int port) {
      this.firstPort = port;
      return this;
    }

    /** Whether to keep Kafka's own defaults for everything but addresses and replication. */
    public Builder stock(boolean stock) {
      this.stock = stock;
      return this;
    }

    /**
     * Puts every record on disk before it is acknowledged, so that it survives all brokers losing
     * power. That covers Kafka's own record of transactions, and any topic that does not opt out.
     */
    public Builder flushed() {
      return set("log.flush.interval.messages", 1);
    }

    public Builder heap(String size) {
      return jvmFlag("-Xmx" + size);
    }

    public Builder jvmFlag(String flag) {
      jvmFlags.add(flag);
      return this;
    }

    /** Words to put before each broker's command, such as {@code taskset}. They must exec it. */
    public Builder prefix(IntFunction<List<String>> byBrokerId) {
      this.prefix = byBrokerId;
      return this;
    }

    /** A setting for every broker. */
    public Builder set(String key, Object value) {
      return configure((address, settings) -> settings.put(key, value.toString()));
    }

    /** Edits each broker's settings, for example to add a listener. */
    public Builder configure(BiConsumer<Address, Map<String, String>> change) {
      changes.add(change);
      return this;
    }

    /** The cluster with none of its brokers started. */
    public LocalKafka build() {
      List<Address> addresses = new ArrayList<>();
      for (String host : hosts) {
        int id = addresses.size();
        int port = firstPort + 2 * Collections.frequency(hosts.subList(0, id), host);
        addresses.add(
            firstPort == 0
                ? new Address(id, host, FreePorts.free(), FreePorts.free())
                : new Address(id, host, port, port + 1));
      }
      return new LocalKafka(addresses.stream().map(self -> broker(self, addresses)).toList());
    }

    /** Starts every broker and waits until the cluster is ready. */
    public LocalKafka start() {
      LocalKafka kafka = build();
      try {
        kafka.brokers().parallelStream().forEach(BrokerProcess::start);
        kafka.awaitReady();
        return kafka;
      } catch (RuntimeException e) {
        kafka.close();
        throw e;
      }
    }

    private BrokerProcess broker(Address self, List<Address> all) {
      Map<String, String> settings =
          BrokerSettings.of(self, listenHost == null ? self.host() : listenHost, all, stock);
      changes.forEach(change -> change.accept(self, settings));
      Path own = folder.resolve("broker-" + self.id());
      return new BrokerProcess(self, own, settings, prefix.apply(self.id()), List.copyOf(jvmFlags));
    }
  }
}
