package dev.weir.kafka.log;

import dev.weir.core.fetch.FetchPriority;
import dev.weir.kafka.InputPartitions;
import dev.weir.kafka.KafkaSettings;
import dev.weir.kafka.SharedClients;
import dev.weir.kafka.connect.PatientSelector;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import org.apache.kafka.clients.ApiVersions;
import org.apache.kafka.clients.BootstrapConfiguration;
import org.apache.kafka.clients.ClientRequest;
import org.apache.kafka.clients.ClientResponse;
import org.apache.kafka.clients.ClientUtils;
import org.apache.kafka.clients.MetadataRecoveryStrategy;
import org.apache.kafka.clients.NetworkClient;
import org.apache.kafka.clients.admin.AdminClientConfig;
import org.apache.kafka.common.Node;
import org.apache.kafka.common.PartitionInfo;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.metrics.Metrics;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.requests.AbstractRequest;
import org.apache.kafka.common.requests.AbstractResponse;
import org.apache.kafka.common.requests.MetadataRequest;
import org.apache.kafka.common.requests.MetadataResponse;
import org.apache.kafka.common.utils.Time;
import org.apache.kafka.common.utils.internals.LogContext;

/**
 * Connections to the brokers of some numbered partitions, on Kafka's own network client, which
 * brings TLS, SASL, version negotiation and metadata. {@code KafkaConsumer} sits on the same
 * client, but makes several objects for each record, which doubles the cost of fetching
 * (journal/decisions/fetch-client.md).
 *
 * <p>Nothing blocks but {@link #poll}, so a frozen broker holds up no other. One thread owns an
 * instance; only {@link #wakeUp} is for others.
 */
public final class BrokerClient implements AutoCloseable {

  /** About what a socket will buffer, so that the next response can arrive during a scan. */
  static final int FETCH_BYTES = 4 << 20;

  /** A connection is closed if it owes an answer and brings no byte for this long. */
  private static final int SILENCE_TIMEOUT_MS = 5000;

  /** For an answer that keeps coming, and that cannot be had in a shorter form. */
  private static final int PATIENT_TIMEOUT_MS = 300_000;

  /** With fewer, a far node's proofs queue up faster than they can be sent. */
  private static final int MOST_IN_FLIGHT = 100;

  private static final int LONG_QUEUE = 100;
  private static final int SYSTEM_DEFAULT = -1;

  /**
   * Who leads a partition, as far as is known, and who else could be elected.
   *
   * @param topicId differs from before if the topic was deleted and created again
   */
  public record Leader(Node node, int epoch, List<Node> inSync, String topicId) {}

  private record Call(
      AbstractRequest.Builder<?> request,
      int timeoutMs,
      Consumer<Optional<AbstractResponse>> handler) {}

  private record Round(long moves, CompletableFuture<TopicLeaders> verdict) {}

  /** How a connection's next answer is coming on. */
  private static final class Arriving {
    int bytes;
    long heardMs;

    // The time that polls have spent waiting for its first byte, and for the rest.
    long waitMs;
    long transferMs;

    Arriving(long nowMs) {
      heardMs = nowMs;
    }

    void polledFor(long ms) {
      waitMs += bytes > 0 ? 0 : ms;
      transferMs += bytes > 0 ? ms : 0;
    }
  }

  /** The memory of one exchange's responses, which some handlers need for longer. */
  private static final class Kept {
    final List<ByteBuffer> buffers = new ArrayList<>();
    int users;
  }

  final FetchGate gate = FetchGate.OF_THIS_PROCESS;

  private final InputPartitions partitions;
  private final Time time = Time.SYSTEM;
  private final Metrics metrics = new Metrics();
  private final FetchBufferPool buffers = new FetchBufferPool();
  private final RecreationAwareMetadata metadata;
  private final ApiVersions versions = new ApiVersions();
  private final SharedClients.Lease<ControllerCheck> controllers;
  private final WholeResponseSelector selector;
  private final PatientSelector connections;
  private final NetworkClient client;
  private final Map<Node, ArrayDeque<Call>> waiting = new HashMap<>();
  private final Map<Integer, Call> inFlight = new HashMap<>();
  private final Map<String, Arriving> owing = new HashMap<>();
  private final Map<String, Integer> connectionsMade = new HashMap<>();
  private final Set<String> topics = new LinkedHashSet<>();
  private final Map<TopicPartition, Optional<Leader>> leaders = new HashMap<>();
  private final Map<String, TopicLeaders> lastProven = new HashMap<>();
  private final Map<String, Round> lastRounds = new HashMap<>();
  private final List<ByteBuffer> received = new ArrayList<>();
  private final LeaderDoubts doubts;
  private final ArrayDeque<BooleanSupplier> deferred = new ArrayDeque<>();
  private final ArrayDeque<Runnable> sequels = new ArrayDeque<>();
  private Arriving handled;
  private Kept kept;
  private FetchPriority priority = FetchPriority.LIVE;
  private int leadersVersion = -1;

  /** The requests sent and the answers taken. */
  private long moves;

  public BrokerClient(KafkaSettings kafka, String topic) {
    this(kafka, InputPartitions.of(topic));
  }

  public BrokerClient(KafkaSettings kafka, InputPartitions partitions) {
    this.partitions = partitions;
    topics.addAll(partitions.topics());
    AdminClientConfig config = new AdminClientConfig(kafka.with(Map.of()));
    String clientId = kafka.clientId() + "-fetch";
    LogContext log = new LogContext("[" + clientId + "] ");
    metadata = new RecreationAwareMetadata(topics, log);
    doubts = new LeaderDoubts(this, metadata, topics);
    metadata.bootstrap(
        ClientUtils.parseAndValidateAddresses(
            config.getList("bootstrap.servers"), config.getString("client.dns.lookup")));
    selector =
        new WholeResponseSelector(
            config.getLong("connections.max.idle.ms"),
            metrics,
            time,
            ClientUtils.createChannelBuilder(config, time, log),
            buffers,
            log);
    connections = new PatientSelector(selector, time);
    client =
        new NetworkClient(
            connections,
            metadata,
            clientId,
            MOST_IN_FLIGHT,
            config.getLong("reconnect.backoff.ms"),
            config.getLong("reconnect.backoff.max.ms"),
            SYSTEM_DEFAULT,
            SYSTEM_DEFAULT,
            config.getInt("request.timeout.ms"),
            config.getLong("socket.connection.setup.timeout.ms"),
            config.getLong("socket.connection.setup.timeout.max.ms"),
            time,
            true,
            versions,
            log,
            MetadataRecoveryStrategy.REBOOTSTRAP,
            BootstrapConfiguration.DISABLED,
            false);
    controllers = kafka.sharedWithAllCopies().lease(ControllerCheck.SHARED);
  }

  /** Sends a broker the cheapest request that it has, and tells the handler whether it answered. */
  public void ping(Node broker, Consumer<Boolean> handler) {
    send(
        broker,
        new MetadataRequest.Builder(List.of(), false),
        MetadataResponse.class,
        answer -> handler.accept(answer.isPresent()));
  }

  /** Asks a broker which brokers there are, and about some topics. The answer may have more. */
  void describe(Node broker, List<String> names, Consumer<Optional<MetadataResponse>> handler) {
    Call last = waiting.containsKey(broker) ? waiting.get(broker).peekLast() : null;
    if (last != null && last.request() instanceof JointDescription joint && joint.hasRoom()) {
      joint.join(names, handler);
    } else {
      var first = new JointDescription();
      first.join(names, handler);
      send(broker, first, MetadataResponse.class, first::answer);
    }
  }

  public InputPartitions partitions() {
    return partitions;
  }

  /** How many numbered partitions there are, as far as is known. */
  public int partitionCount() {
    return partitions.count(name -> partitionsOf(name).size());
  }

  public Uuid topicId(String name) {
    return metadata.topicIds().getOrDefault(name, Uuid.ZERO_UUID);
  }

  /** Grows with each answer that brings metadata. */
  public int metadataVersion() {
    return metadata.updateVersion();
  }

  /** A partition's leader. If none is known, this starts a metadata refresh. */
  public Optional<Leader> leaderOf(int partition) {
    return leaderOf(partitions.at(partition));
  }

  /**
   * A partition's leader in another topic. That topic's metadata is followed from then on, but an
   * unknown leader starts no refresh.
   */
  public Optional<Leader> leaderOf(TopicPartition partition) {
    if (leadersVersion != metadata.updateVersion()) {
      leadersVersion = metadata.updateVersion();
      leaders.clear();
    }
    Optional<Leader> leader = leaders.computeIfAbsent(partition, this::lookUp);
    if (leader.isEmpty()
        && (partitions.topics().contains(partition.topic()) || topics.add(partition.topic()))) {
      refresh();
      if (allBrokers().size() > 1 && !metadata.fetch().isBootstrapConfigured()) {
        doubt(Node.noNode()); // A refresh may keep asking a broker that has not heard of it.
      }
    }
    return leader;
  }

  /**
   * The partitions of a topic, whose metadata is followed from then on. Empty until it has arrived.
   */
  public List<PartitionInfo> partitionsOf(String name) {
    topics.add(name);
    List<PartitionInfo> known = metadata.fetch().partitionsForTopic(name);
    if (known.isEmpty()) {
      refresh();
    }
    return known;
  }

  /** Kafka's metadata is taught only who leads, and may have nobody else of that epoch right. */
  private Optional<Leader> lookUp(TopicPartition partition) {
    return asTold(partition).or(() -> asProven(partition));
  }

  private Optional<Leader> asProven(TopicPartition partition) {
    String topicId = topicId(partition.topic()).toString();
    return Optional.ofNullable(lastProven.get(partition.topic()))
        .filter(proven -> proven.topicId().equals(topicId))
        .map(proven -> proven.terms().get(partition.partition()))
        .filter(term -> metadata.lastSeenLeaderEpoch(partition).equals(Optional.of(term.epoch())))
        .flatMap(
            term ->
                term.leader()
                    .map(node -> new Leader(node, term.epoch(), term.placement().isr(), topicId)));
  }

  private Optional<Leader> asTold(TopicPartition partition) {
    return metadata
        .partitionMetadataIfCurrent(partition)
        .flatMap(
            found -> {
              List<Node> inSync =
                  found.inSyncReplicaIds.stream()
                      .map(metadata.fetch()::nodeById)
                      .filter(Objects::nonNull)
                      .toList();
              String topicId = topicId(partition.topic()).toString();
              return found
                  .leaderId
                  .map(metadata.fetch()::nodeById)
                  .filter(inSync::contains)
                  .map(node -> new Leader(node, found.leaderEpoch.orElse(-1), inSync, topicId));
            });
  }

  /**
   * An address that gives a separate connection to a broker. Kafka's client keeps one connection
   * for each node id, so this has an id of its own.
   */
  public static Node connection(Node broker, int number) {
    return number == 0
        ? broker
        : new Node(broker.id() ^ (number << 28), broker.host(), broker.port());
  }

  /** Empty if the latest metadata lacks it. */
  public Optional<Node> broker(int id) {
    return Optional.ofNullable(metadata.fetch().nodeById(id));
  }

  /** At first these are the bootstrap addresses. */
  public List<Node> allBrokers() {
    return metadata.fetch().nodes();
  }

  /** Whether it has been told of a cluster of one broker, so that there is no other to ask. */
  public boolean isOnlyBroker() {
    return allBrokers().size() == 1 && !metadata.fetch().isBootstrapConfigured();
  }

  /** Whether so many requests wait for a broker that one more would only add to the pile. */
  boolean isBackedUp(Node broker) {
    return waiting.containsKey(broker) && waiting.get(broker).size() >= LONG_QUEUE;
  }

  /** Whether a broker has said that it knows no such request. */
  boolean lacks(Node broker, ApiKeys request) {
    var known = versions.get(broker.idString());
    return known != null && known.apiVersion(request) == null;
  }

  /** The ids of Kafka's controllers, if need be as a broker reports them. None if it will not. */
  public CompletableFuture<Set<Integer>> controllerIds(Node broker) {
    return controllers().voters(this, broker);
  }

  ControllerCheck controllers() {
    return controllers.get();
  }

  /**
   * Asks a {@link TopicQuorum}, and leaves any leader that it shows to have been replaced. Callers
   * share a round until any request is sent, as those for each of a reader's brokers do.
   */
  public CompletableFuture<TopicLeaders> proveLeaders(String topic) {
    Round last = lastRounds.get(topic);
    if (last == null || last.moves() != moves || last.verdict().isDone()) {
      last = new Round(moves, beginProof(topic));
      lastRounds.put(topic, last);
    }
    return last.verdict().copy();
  }

  private CompletableFuture<TopicLeaders> beginProof(String topic) {
    return TopicQuorum.ask(this, topic)
        .thenApply(
            proven -> {
              proven.teach(metadata);
              lastProven.put(topic, proven);
              leaders.clear();
              return proven;
            });
  }

  /** One at random, which at first is a bootstrap address. */
  public Optional<Node> anyBroker() {
    List<Node> all = allBrokers();
    return all.isEmpty()
        ? Optional.empty()
        : Optional.of(all.get(ThreadLocalRandom.current().nextInt(all.size())));
  }

  /** How often it has connected to a broker, or to one such address of it. */
  public int connectionsMadeTo(Node broker) {
    return connectionsMade.getOrDefault(broker.idString(), 0);
  }

  public int connectionsMade() {
    return connectionsMade.values().stream().mapToInt(Integer::intValue).sum();
  }

  public boolean isDisconnected(Node broker) {
    return client.connectionFailed(broker);
  }

  /** A count that rises with each metadata response. */
  public int updates() {
    return metadata.updateVersion();
  }

  /** Starts a metadata refresh. */
  public void refresh() {
    doubts.noteTrouble(time.milliseconds());
    metadata.isUsedFor(leaders.size());
    metadata.requestUpdate(true);
  }

  /**
   * Starts a metadata refresh, for when a leader may not know that it has been replaced. Kafka's
   * client asks over an idle connection if it has one, so this keeps one open to every replica.
   */
  public void refreshFromReplicasOf(List<String> names) {
    replicasOf(names).forEach(replica -> client.ready(replica, time.milliseconds()));
    refresh();
  }

  /** The brokers that hold any of the numbered partitions. */
  public List<Node> replicas() {
    return replicasOf(partitions.topics());
  }

  private List<Node> replicasOf(List<String> names) {
    return names.stream()
        .flatMap(name -> partitionsOf(name).stream())
        .flatMap(partition -> Arrays.stream(partition.replicas()))
        .distinct()
        .filter(replica -> !replica.isEmpty())
        .toList();
  }

  /**
   * Asks some other broker whether this one still leads. A {@link #refresh} may well ask the broker
   * in doubt, which never answers if it is frozen, and answers wrongly if it was deposed unawares.
   * That one is asked too, since it may be the others that are out of date. Any other may be asked
   * once a request has failed, or a caller has wanted newer metadata, as for a close that is
   * overdue.
   */
  public void doubt(Node broker) {
    doubts.doubt(broker, leaders, time.milliseconds());
  }

  /**
   * Queues a request. A later {@link #poll} calls the handler exactly once, with nothing if it
   * failed. Each broker answers in the order in which it was asked.
   */
  public <T extends AbstractResponse> void send(
      Node broker,
      AbstractRequest.Builder<?> request,
      Class<T> type,
      Consumer<Optional<T>> handler) {
    send(broker, request, type, true, handler);
  }

  /** The same. Unless it is patient, it also gives up an answer that takes as long as a silence. */
  <T extends AbstractResponse> void send(
      Node broker,
      AbstractRequest.Builder<?> request,
      Class<T> type,
      boolean isPatient,
      Consumer<Optional<T>> handler) {
    int timeoutMs = isPatient ? PATIENT_TIMEOUT_MS : SILENCE_TIMEOUT_MS;
    waiting
        .computeIfAbsent(broker, b -> new ArrayDeque<>())
        .add(new Call(request, timeoutMs, response -> handler.accept(response.map(type::cast))));
  }

  public void poll(long timeoutMs) {
    exchange(timeoutMs);
    recycle();
  }

  /**
   * Polls, and goes on without waiting until nothing moves. One poll sends each broker one request
   * and takes one answer, so requests pile up for an owner that adds more than that between polls.
   */
  public void pollAll(long timeoutMs) {
    long before = moves;
    poll(timeoutMs);
    while (moves != before) {
      before = moves;
      poll(0);
    }
  }

  /** Sends, waits, receives and calls handlers. Responses stay good until {@link #recycle}. */
  public void exchange(long timeoutMs) {
    for (int due = deferred.size(); due > 0; due--) {
      sendWhenAble(deferred.remove()); // An attempt may defer others.
    }
    boolean allSent = sendWaiting() && deferred.isEmpty();
    long beganMs = time.hiResClockMs();
    List<ClientResponse> responses =
        client.poll(allSent ? timeoutMs : Math.min(timeoutMs, 5), time.milliseconds());
    long nowMs = time.hiResClockMs();
    connections.connected().forEach(id -> connectionsMade.merge(id, 1, Integer::sum));
    owing.values().forEach(next -> next.polledFor(nowMs - beganMs));
    moves += responses.size();
    for (ClientResponse response : responses) {
      Call call = inFlight.remove(response.requestHeader().correlationId());
      handled = owing.replace(response.destination(), new Arriving(nowMs));
      if (response.hasResponse()) {
        gate.answeredIn(response.requestLatencyMs());
      } else {
        refresh();
      }
      if (call != null) {
        call.handler().accept(Optional.ofNullable(response.responseBody()));
      }
    }
    handled = null;
    while (!sequels.isEmpty()) {
      sequels.remove().run();
    }
    List<ByteBuffer> inUse = kept == null ? received : kept.buffers;
    kept = null;
    selector.completedReceives().forEach(receive -> inUse.add(receive.payload()));
    selector.clearCompletedReceives();
    closeSilentConnections(nowMs);
  }

  /**
   * During a handler, how long polls waited for its answer, which brought so many bytes. The time
   * that this thread spent on other work is left out.
   */
  FetchTiming timing(long bytes, long throttleMs) {
    return handled == null
        ? new FetchTiming(bytes, 0, 0, throttleMs)
        : new FetchTiming(bytes, handled.waitMs, handled.transferMs, throttleMs);
  }

  /**
   * Calls a handler once those of this poll's responses are done, so that what it throws is seen.
   */
  void handleInThisPoll(Runnable handler) {
    sequels.add(handler);
  }

  /** Tries to send something now, and at each poll until it says that it has. */
  void sendWhenAble(BooleanSupplier attempt) {
    if (!attempt.getAsBoolean()) {
      deferred.add(attempt);
    }
  }

  /** The next poll fails their requests. */
  private void closeSilentConnections(long nowMs) {
    owing.keySet().removeIf(id -> !client.hasInFlightRequests(id));
    owing.forEach(
        (id, next) -> {
          int bytes = selector.unfinishedBytes(connections.channelOf(id));
          if (bytes != next.bytes) {
            next.bytes = bytes;
            next.heardMs = nowMs;
          } else if (nowMs - next.heardMs > SILENCE_TIMEOUT_MS) {
            client.disconnect(id);
          }
        });
  }

  /** See {@link FetchGate#quotas}. Brokers are named by their addresses. */
  public static Map<String, Long> fetchQuotasOfThisProcess() {
    return FetchGate.OF_THIS_PROCESS.quotas(Time.SYSTEM.hiResClockMs());
  }

  /** See {@link FetchGate#isLinkFull}. */
  public static boolean isLinkOfThisProcessFull() {
    return FetchGate.OF_THIS_PROCESS.isLinkFull(Time.SYSTEM.hiResClockMs());
  }

  /** See {@link FetchGate#expectAsNewcomer}. */
  public static void expectFetchQuotas(Map<String, Long> shares) {
    FetchGate.OF_THIS_PROCESS.expectAsNewcomer(shares, Time.SYSTEM.hiResClockMs());
  }

  /** Says what its fetches of input are for from now on, those that are waiting included. */
  public void fetchAs(FetchPriority newPriority) {
    priority = newPriority;
  }

  FetchPriority priority() {
    return priority;
  }

  /** See {@link FetchGate#keepClear}. */
  public void keepLinkClear(long dueInMs) {
    gate.keepClear(dueInMs, time.hiResClockMs());
  }

  /** Says whether responses may take a little longer, if that saves CPU. */
  public void beUnhurried(boolean unhurried) {
    selector.gather(unhurried);
  }

  /**
   * During a handler, keeps its response good past any {@link #recycle}, until the first one after
   * the result is run. That must be in a later exchange.
   */
  Runnable keepResponse() {
    Kept these = kept == null ? new Kept() : kept;
    kept = these;
    these.users++;
    return () -> {
      if (--these.users == 0) {
        received.addAll(these.buffers);
      }
    };
  }

  /** Reuses the memory of every response so far. */
  public void recycle() {
    received.forEach(buffers::release);
    received.clear();
  }

  private boolean sendWaiting() {
    long nowMs = time.milliseconds();
    for (Node broker : List.copyOf(waiting.keySet())) {
      ArrayDeque<Call> calls = waiting.get(broker);
      if (client.connectionFailed(broker) && client.connectionDelay(broker, nowMs) > 0) {
        refresh();
        waiting.remove(broker).forEach(call -> call.handler().accept(Optional.empty()));
      } else if (client.ready(broker, nowMs)) {
        Call call = calls.remove();
        ClientRequest request =
            client.newClientRequest(
                broker.idString(), call.request(), nowMs, true, call.timeoutMs(), null);
        inFlight.put(request.correlationId(), call);
        owing.putIfAbsent(broker.idString(), new Arriving(time.hiResClockMs()));
        client.send(request, nowMs);
        moves++;
        if (calls.isEmpty()) {
          waiting.remove(broker);
        }
      }
    }
    return waiting.isEmpty();
  }

  public void wakeUp() {
    client.wakeup();
  }

  @Override
  public void close() {
    client.close();
    metrics.close();
    controllers.close();
  }
}
