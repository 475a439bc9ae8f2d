package dev.weir.cli.local;

import static java.util.Map.entry;
import static java.util.stream.Collectors.joining;

import dev.weir.cli.local.BrokerProcess.Address;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/** What goes into a local broker's {@code server.properties}. */
final class BrokerSettings {

  /** Lets nodes notice each other's death quickly, and keeps a small cluster small. */
  private static final Map<String, String> TUNED =
      Map.ofEntries(
          entry("group.min.session.timeout.ms", "500"),
          entry("group.initial.rebalance.delay.ms", "0"),
          entry("transaction.abort.timed.out.transaction.cleanup.interval.ms", "100"),
          entry("controller.quorum.append.linger.ms", "5"),
          entry("auto.create.topics.enable", "false"),
          entry("offsets.topic.num.partitions", "4"),
          entry("transaction.state.log.num.partitions", "4"),
          entry("log.cleaner.dedupe.buffer.size", Integer.toString(16 << 20)),
          entry("log.retention.bytes", Long.toString(2L << 30)),
          entry("log.segment.bytes", Integer.toString(128 << 20)),
          entry("log.retention.check.interval.ms", "5000"),
          entry("log.segment.delete.delay.ms", "1000"));

  /**
   * Notices a dead or frozen broker in about two seconds. Half these times work on an idle machine,
   * but raise false alarms when a burst saturates the CPU.
   */
  private static final Map<String, String> FAST_FAILOVER =
      Map.ofEntries(
          entry("broker.session.timeout.ms", "2000"),
          entry("broker.heartbeat.interval.ms", "300"),
          entry("controller.quorum.fetch.timeout.ms", "1500"),
          entry("controller.quorum.election.timeout.ms", "500"),
          entry("controller.quorum.election.backoff.max.ms", "300"),
          entry("controller.quorum.request.timeout.ms", "1000"),
          entry("request.timeout.ms", "1500"),
          entry("replica.socket.timeout.ms", "1500"),
          entry("replica.lag.time.max.ms", "4000"),
          entry("replica.fetch.wait.max.ms", "200"),
          entry("replica.fetch.backoff.ms", "50"),
          entry("socket.connection.setup.timeout.ms", "500"),
          entry("socket.connection.setup.timeout.max.ms", "1000"),
          entry("leader.imbalance.check.interval.seconds", "10"));

  /**
   * A fixed buffer lets only so much be on its way in each round trip, and Kafka's are 64 and 100
   * KB. See journal/decisions/two-replicas-for-partials.md.
   */
  private static final Map<String, String> FAST_COPYING =
      Map.of(
          "socket.send.buffer.bytes", "-1",
          "socket.receive.buffer.bytes", "-1",
          "replica.socket.receive.buffer.bytes", "-1",
          "replica.fetch.max.bytes", Integer.toString(4 << 20));

  private static final int FEW_BROKERS = 4;

  private BrokerSettings() {}

  static Map<String, String> of(Address self, String listenHost, List<Address> all, boolean stock) {
    Map<String, String> settings = new TreeMap<>();
    settings.put("process.roles", "broker,controller");
    settings.put("node.id", Integer.toString(self.id()));
    settings.put("listeners", listeners(listenHost, self));
    settings.put("advertised.listeners", listeners(self.host(), self));
    settings.put("controller.listener.names", "CONTROLLER");
    settings.put(
        "listener.security.protocol.map",
        "CONTROLLER:PLAINTEXT,PLAINTEXT:PLAINTEXT,SSL:SSL,SASL_SSL:SASL_SSL");
    settings.put(
        "controller.quorum.voters",
        all.stream()
            .map(voter -> voter.id() + "@" + voter.host() + ":" + voter.controllerPort())
            .collect(joining(",")));

    String replicas = Integer.toString(Math.min(3, all.size()));
    String inSync = all.size() < 3 ? "1" : "2";
    settings.put("default.replication.factor", replicas);
    settings.put("offsets.topic.replication.factor", replicas);
    settings.put("transaction.state.log.replication.factor", replicas);
    settings.put("min.insync.replicas", inSync);
    settings.put("transaction.state.log.min.isr", inSync);

    if (!stock) {
      settings.putAll(TUNED);
      if (all.size() > 1) {
        settings.putAll(FAST_FAILOVER);
        settings.putAll(FAST_COPYING);
      }
      if (all.size() > FEW_BROKERS) { // Only a broker that leads one of these can lead a shard.
        settings.remove("transaction.state.log.num.partitions");
      }
    }
    return settings;
  }

  private static String listeners(String host, Address self) {
    return "PLAINTEXT://%s:%s,CONTROLLER://%s:%s"
        .formatted(host, self.port(), host, self.controllerPort());
  }
}
