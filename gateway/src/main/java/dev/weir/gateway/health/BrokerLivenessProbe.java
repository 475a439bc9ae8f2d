package dev.weir.gateway.health;

import dev.weir.engine.WorkerThread;
import dev.weir.kafka.KafkaSettings;
import dev.weir.kafka.TopicNames;
import dev.weir.kafka.log.BrokerClient;
import dev.weir.kafka.probe.ProbeClient;
import dev.weir.kafka.probe.ProvenAdmin;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.BooleanSupplier;
import java.util.function.LongSupplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.common.Node;
import org.apache.kafka.common.PartitionInfo;

/**
 * Asks every broker, once a second, whether it is there. Kafka's metadata alone will not do: a
 * cluster that has lost its controller quorum goes on listing dead brokers as live leaders.
 *
 * <p>Silence is counted in rounds and not in time, so that a pause of this process is not taken for
 * the brokers'. For one thread, which keeps all its state on the {@link ProbeClient}'s.
 */
public final class BrokerLivenessProbe implements AutoCloseable {

  private static final long ROUND_NS = 1_000_000_000;
  private static final long LOOK_MS = 200;
  private static final int MOST_SILENT_ROUNDS = 3;

  /** What is remembered of one broker. */
  private static final class Contact {
    Node address;
    boolean listed;
    boolean asking;
    long heardMs;
    int silentRounds;

    boolean isUp() {
      return listed && silentRounds < MOST_SILENT_ROUNDS;
    }
  }

  private final ProbeClient client;
  private final BrokerClient brokers;
  private final Admin admin;
  private final LongSupplier clock;
  private final List<String> topics = new ArrayList<>();
  private final Optional<InputTopicProbe> input;
  private final List<InputTopicProbe> others = new ArrayList<>();
  private final Map<String, List<PartitionInfo>> partitions = new TreeMap<>();
  private final Map<Integer, Contact> contacts = new TreeMap<>();
  private int rounds;
  private long lastStuckMs;

  public BrokerLivenessProbe(
      KafkaSettings kafka,
      TopicNames own,
      Optional<InputProbeConfig> inputTopic,
      LongSupplier clock) {
    this.clock = clock;
    // Not the clock topic, which keeps a partition for each broker that the cluster has ever had.
    topics.addAll(List.of(own.results(), own.partials(), own.ledger(), own.status()));
    inputTopic.map(InputProbeConfig::topic).ifPresent(topics::add);
    admin = ProvenAdmin.of(kafka);
    client = new ProbeClient(kafka);
    brokers = client.call(shared -> shared);
    input = inputTopic.map(topic -> new InputTopicProbe(kafka, admin, brokers, topic, clock));
    for (InputProbeConfig other : inputTopic.map(InputProbeConfig::others).orElse(List.of())) {
      topics.add(other.topic());
      others.add(new InputTopicProbe(kafka, admin, brokers, other, clock));
    }
    client.execute(shared -> topics.forEach(shared::partitionsOf));
  }

  /** One look, for a command. It takes a moment, or a few seconds if a broker is silent. */
  public static KafkaHealthReport look(
      KafkaSettings kafka, TopicNames own, Optional<InputProbeConfig> inputTopic) {
    try (BrokerLivenessProbe probe =
        new BrokerLivenessProbe(kafka, own, inputTopic, System::currentTimeMillis)) {
      while (probe.holds(probe.contacts::isEmpty) && probe.rounds < MOST_SILENT_ROUNDS) {
        probe.step();
      }
      for (int left = MOST_SILENT_ROUNDS; left > 0 && !probe.holds(probe::hasHeardAll); left--) {
        probe.round(probe::hasHeardAll);
      }
      return probe.client.call(shared -> probe.state());
    }
  }

  /**
   * Runs one round, and returns the state. A round lasts a second, or until the brokers are first
   * known.
   */
  public KafkaHealthReport step() {
    round(() -> contacts.isEmpty() && topics.stream().anyMatch(this::isListed));
    return client.call(shared -> state());
  }

  private boolean isListed(String topic) {
    return !brokers.partitionsOf(topic).isEmpty();
  }

  private boolean hasHeardAll() {
    return contacts.values().stream().allMatch(each -> each.heardMs > 0 || !each.listed)
        && (contacts.isEmpty()
            || Stream.concat(input.stream(), others.stream())
                .allMatch(InputTopicProbe::isInformed));
  }

  private void round(BooleanSupplier done) {
    client.execute(
        shared -> {
          rounds++;
          brokers.refreshFromReplicasOf(topics.subList(0, 1));
          contacts.values().forEach(this::ask);
          Stream.concat(input.stream(), others.stream())
              .forEach(probe -> probe.ask(partitionsOf(probe.topic())));
        });
    long startNs = System.nanoTime();
    while (System.nanoTime() - startNs < ROUND_NS && !holds(done)) {
      WorkerThread.rest(LOOK_MS);
    }
    client.execute(shared -> learnMetadata());
  }

  private boolean holds(BooleanSupplier condition) {
    return client.call(shared -> condition.getAsBoolean());
  }

  private void ask(Contact contact) {
    contact.silentRounds++;
    if (contact.address != null && !contact.asking) {
      contact.asking = true;
      brokers.ping(
          contact.address,
          answered -> {
            contact.asking = false;
            if (answered) {
              contact.heardMs = clock.getAsLong();
              contact.silentRounds = 0;
            }
          });
    }
  }

  /** A client that reaches no broker forgets its metadata, so the last that it had is kept. */
  private void learnMetadata() {
    Map<String, List<PartitionInfo>> found = new HashMap<>();
    topics.forEach(topic -> found.put(topic, brokers.partitionsOf(topic)));
    if (found.values().stream().allMatch(List::isEmpty)) {
      return;
    }
    partitions.putAll(found);
    Set<Node> replicas =
        found.values().stream()
            .flatMap(List::stream)
            .flatMap(partition -> Arrays.stream(partition.replicas()))
            .collect(Collectors.toSet());
    contacts.keySet().retainAll(replicas.stream().map(Node::id).toList());
    for (Node replica : replicas) {
      Contact contact = contacts.computeIfAbsent(replica.id(), id -> new Contact());
      contact.listed = !replica.isEmpty();
      contact.address = contact.listed ? replica : contact.address;
    }
  }

  private List<PartitionInfo> partitionsOf(String topic) {
    return partitions.getOrDefault(topic, List.of());
  }

  private KafkaHealthReport state() {
    List<String> stuck =
        partitions.keySet().stream()
            .filter(topic -> partitionsOf(topic).stream().anyMatch(this::isStuck))
            .toList();
    lastStuckMs = stuck.isEmpty() ? lastStuckMs : clock.getAsLong();
    return new KafkaHealthReport(
        contacts.keySet().stream().map(this::describe).toList(),
        contacts.isEmpty() && rounds >= MOST_SILENT_ROUNDS,
        stuck,
        lastStuckMs,
        input.map(InputTopicProbe::state).orElse(KafkaHealthReport.Input.UNKNOWN),
        others.stream().collect(Collectors.toMap(InputTopicProbe::topic, InputTopicProbe::state)));
  }

  /** A write waits for every in-sync replica, and of three replicas two usually must be in sync. */
  private boolean isStuck(PartitionInfo partition) {
    Node[] inSync = partition.inSyncReplicas();
    return partition.leader() == null
        || inSync.length < (partition.replicas().length >= 3 ? 2 : 1)
        || Arrays.stream(inSync).anyMatch(replica -> !isUp(replica.id()));
  }

  private boolean isUp(int broker) {
    return contacts.containsKey(broker) && contacts.get(broker).isUp();
  }

  private KafkaHealthReport.Broker describe(int id) {
    Node address = contacts.get(id).address;
    return new KafkaHealthReport.Broker(
        id,
        address == null ? "" : address.host() + ":" + address.port(),
        isUp(id),
        contacts.get(id).heardMs,
        input.map(probe -> partitionsOf(probe.topic())).orElse(List.of()).stream()
            .filter(partition -> partition.leader() != null && partition.leader().id() == id)
            .map(PartitionInfo::partition)
            .sorted()
            .toList());
  }

  @Override
  public void close() {
    client.close();
    admin.close(Duration.ZERO);
  }
}
