package dev.weir.kafka;

import dev.weir.core.job.SetupException;
import dev.weir.kafka.connect.SpareConnections;
import dev.weir.kafka.connect.StockClients;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.apache.kafka.clients.ClientDnsLookup;
import org.apache.kafka.clients.ClientUtils;
import org.apache.kafka.clients.Metadata;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.DescribeClusterOptions;
import org.apache.kafka.clients.consumer.CloseOptions;
import org.apache.kafka.clients.consumer.Consumer;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.Producer;
import org.apache.kafka.common.IsolationLevel;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.Metric;
import org.apache.kafka.common.MetricName;
import org.apache.kafka.common.Node;
import org.apache.kafka.common.config.ConfigException;
import org.apache.kafka.common.errors.AuthenticationException;
import org.apache.kafka.common.errors.RetriableException;
import org.apache.kafka.common.errors.TimeoutException;
import org.apache.kafka.common.serialization.ByteArrayDeserializer;
import org.apache.kafka.common.serialization.ByteArraySerializer;

/**
 * How to reach Kafka, and the one place where clients are made. Settings apply in this order:
 * Weir's defaults, the user's file, then whatever a caller needs in order to be correct.
 */
public final class KafkaSettings {

  /** Kafka's own timeouts would let one frozen broker block a client for half a minute. */
  private static final Map<String, Object> DEFAULTS =
      Map.of(
          "request.timeout.ms", 1500,
          "socket.connection.setup.timeout.ms", 1000,
          "socket.connection.setup.timeout.max.ms", 3000,
          "retry.backoff.ms", 10,
          "retry.backoff.max.ms", 100,
          "reconnect.backoff.ms", 20,
          "reconnect.backoff.max.ms", 300,
          "ssl.engine.factory.class", RenewingSslEngineFactory.class.getName(),
          "metric.reporters", "",
          "enable.metrics.push", false);

  static final int PATIENT_REQUEST_TIMEOUT_MS = 5000;
  private static final int KAFKAS_LINGER_MS = 5;

  private static final SharedClients.Kind<Admin> ADMIN =
      new SharedClients.Kind<>(KafkaSettings::ownAdmin, admin -> admin.close(Duration.ZERO));

  private static final SharedClients.Kind<Producer<byte[], byte[]>> PROMPT_PRODUCER =
      new SharedClients.Kind<>(
          kafka -> kafka.producer(ProducerKind.prompt(Duration.ofSeconds(3)).settings()),
          producer -> producer.close(Duration.ZERO));

  private final SharedClients shared = new SharedClients(this);
  private final SharedClients sharedWithAllCopies;
  private final SpareConnections spares;
  private final String bootstrap;

  /** The user's addresses, which a copy's clients fall back on. */
  private final String usualBootstrap;

  private final Map<String, Object> fromUser = new HashMap<>();

  public KafkaSettings(String bootstrap, Map<String, ?> fromUser) {
    this(bootstrap, fromUser, null);
  }

  private KafkaSettings(String bootstrap, Map<String, ?> fromUser, KafkaSettings original) {
    spares = original == null ? new SpareConnections() : original.spares;
    sharedWithAllCopies = original == null ? shared : original.sharedWithAllCopies;
    this.bootstrap = bootstrap;
    usualBootstrap = original == null ? bootstrap : original.usualBootstrap;
    this.fromUser.putAll(fromUser);
  }

  /** Reads client properties, such as those for TLS and SASL, from a file that may be null. */
  public static KafkaSettings load(String bootstrap, Path file) {
    return new KafkaSettings(bootstrap, file == null ? Map.of() : ClientFile.read(file));
  }

  public String bootstrap() {
    return bootstrap;
  }

  /** The user's name for this program's clients. */
  public String clientId() {
    return fromUser.getOrDefault("client.id", "weir").toString();
  }

  /** The zone that the user says this program is in; empty if none. */
  public String rack() {
    return fromUser.getOrDefault("client.rack", "").toString().strip();
  }

  /**
   * The same cluster, entered at other addresses. Those brokers may have died since they were
   * chosen, so a producer or consumer that reaches none of them tries the usual ones too.
   */
  public KafkaSettings at(String otherBootstrap) {
    return new KafkaSettings(otherBootstrap, fromUser, this);
  }

  /** The same cluster, with none of the clients that these settings share. */
  public KafkaSettings unshared() {
    return at(bootstrap);
  }

  /** The same cluster, for when it answers but too slowly for the usual timeout of a request. */
  public KafkaSettings patient() {
    KafkaSettings patient = new KafkaSettings(bootstrap, fromUser, this);
    patient.fromUser.put("request.timeout.ms", PATIENT_REQUEST_TIMEOUT_MS);
    return patient;
  }

  public Map<String, Object> with(Map<String, ?> required) {
    Map<String, Object> all = new HashMap<>(DEFAULTS);
    all.putAll(PatientLogin.defaultsFor(fromUser));
    all.putAll(fromUser);
    all.put("bootstrap.servers", bootstrap);
    all.putAll(required);
    return all;
  }

  public SharedClients shared() {
    return shared;
  }

  /** For a client that believes nothing about topics, so that no copy needs a fresh one. */
  public SharedClients sharedWithAllCopies() {
    return sharedWithAllCopies;
  }

  /**
   * Kafka's admin client, which believes any one broker: see {@code ProvenAdmin}. All users of
   * these settings share it, and each closes it when it is done.
   */
  public Admin admin() {
    return shared.leased(ADMIN, Admin.class);
  }

  /** One whose questions wait behind nobody else's. */
  public Admin ownAdmin() {
    return openAdmin(PATIENT_REQUEST_TIMEOUT_MS);
  }

  /** The same, but it soon gives up on a frozen broker, for answers that are needed at once. */
  public Admin promptAdmin() {
    return openAdmin(1000);
  }

  private Admin openAdmin(int requestTimeoutMs) {
    Map<String, Object> settings =
        with(
            Map.of(
                "request.timeout.ms",
                requestTimeoutMs,
                "default.api.timeout.ms",
                15_000,
                "connections.max.idle.ms",
                30_000,
                // One that knows of a single broker believes it, so it must soon hear of others.
                "metadata.max.age.ms",
                5000));
    try {
      return StockClients.patient(Admin.create(settings));
    } catch (KafkaException e) {
      // It has no cause, since a log would print the causes' messages with their secrets.
      throw new SetupException(
          "Cannot make a Kafka client for %s: %s. Check --bootstrap and --kafka-config."
              .formatted(bootstrap, ClientFault.describe(e, fromUser)));
    }
  }

  /** As {@link #liveBrokers(Admin, Duration)}, with time to get past two that are frozen. */
  public List<Integer> liveBrokers(Admin admin) {
    return liveBrokers(admin, Duration.ofMillis(3L * PATIENT_REQUEST_TIMEOUT_MS));
  }

  /**
   * The ids of the live brokers.
   *
   * @throws TimeoutException if none answers, which waiting may put right
   * @throws SetupException if one answers with a refusal, which it will not
   */
  public List<Integer> liveBrokers(Admin admin, Duration patience) {
    var options = new DescribeClusterOptions().timeoutMs((int) patience.toMillis());
    try {
      Collection<Node> live = KafkaFutures.await(admin.describeCluster(options).nodes());
      if (!live.isEmpty()) {
        return live.stream().map(Node::id).toList();
      }
    } catch (AuthenticationException refusal) {
      throw new SetupException(
          "Cannot authenticate with Kafka at %s (%s). Check the TLS and SASL settings in --kafka-config."
              .formatted(bootstrap, PatientLogin.lackOfToken().orElse(refusal.getMessage())),
          refusal);
    } catch (RetriableException e) {
      // Kafka's own message names no address, and no remedy.
    }
    throw new TimeoutException(
        PatientLogin.lackOfToken()
            .map(
                "Cannot sign in to Kafka, since the identity provider gives no token (%s)."
                    ::formatted)
            .orElse(
                "Cannot reach Kafka at %s. Check --bootstrap, and pass --kafka-config if it needs TLS or SASL."
                    .formatted(bootstrap)));
  }

  /**
   * A producer with one request in flight, unless told otherwise. A broker takes any sequence
   * number from a producer that it does not know. So if a new topic refuses the first batch and
   * takes the second, the first is out of order until it expires. A transactional one gives its
   * records a {@link CommitLabel}.
   */
  public KafkaProducer<byte[], byte[]> producer(Map<String, ?> required) {
    Map<String, Object> settings = with(required);
    settings.putIfAbsent("max.in.flight.requests.per.connection", 1);
    fitDeliveryTimeout(settings);
    KafkaProducer<byte[], byte[]> producer =
        settings.get("transactional.id") instanceof String id
            ? new LabellingProducer(settings, id)
            : new KafkaProducer<>(settings, new ByteArraySerializer(), new ByteArraySerializer());
    addFallback(StockClients.metadataOf(StockClients.patient(producer)));
    return producer;
  }

  private void addFallback(Metadata ofClient) {
    if (!bootstrap.equals(usualBootstrap)) {
      Object lookup = fromUser.getOrDefault("client.dns.lookup", ClientDnsLookup.USE_ALL_DNS_IPS);
      try {
        StockClients.fallBackOn(
            ofClient,
            ClientUtils.parseAndValidateAddresses(
                List.of(usualBootstrap.strip().split("\\s*,\\s*")), lookup.toString()));
      } catch (ConfigException noneResolves) {
        // The addresses that it has may well do.
      }
    }
  }

  /** A shared producer for small records. It gives one up after 3 s, and may write it twice. */
  public Producer<byte[], byte[]> promptProducer() {
    return shared.leased(PROMPT_PRODUCER, Producer.class);
  }

  /** Kafka refuses a producer that would give a record up before its first request had ended. */
  private static void fitDeliveryTimeout(Map<String, Object> settings) {
    long leastMs =
        millis(settings.get("request.timeout.ms"))
            + millis(settings.getOrDefault("linger.ms", KAFKAS_LINGER_MS));
    settings.computeIfPresent(
        "delivery.timeout.ms", (key, given) -> (int) Math.max(millis(given), leastMs));
  }

  private static long millis(Object setting) {
    return Long.parseLong(setting.toString().strip());
  }

  /** A consumer of committed records that commits no offsets and creates no topics. */
  public KafkaConsumer<byte[], byte[]> consumer(Map<String, ?> required) {
    return StockClients.patient(openConsumer(required));
  }

  /** A consumer for reading what a topic already holds. See {@link SpareConnections}. */
  public KafkaConsumer<byte[], byte[]> briefConsumer(IsolationLevel level) {
    return StockClients.patient(
        openConsumer(Map.of("isolation.level", level.toString(), "fetch.max.wait.ms", 10)), spares);
  }

  private KafkaConsumer<byte[], byte[]> openConsumer(Map<String, ?> required) {
    var consumer =
        new KafkaConsumer<>(
            ofConsumer(required), new ByteArrayDeserializer(), new ByteArrayDeserializer());
    addFallback(StockClients.metadataOf(consumer));
    return consumer;
  }

  private Map<String, Object> ofConsumer(Map<String, ?> required) {
    Map<String, Object> all = with(Map.of("isolation.level", "read_committed"));
    all.put("enable.auto.commit", false);
    all.put("allow.auto.create.topics", false);
    all.put("auto.offset.reset", "earliest");
    all.remove("group.id");
    all.putAll(required);
    return all;
  }

  /** How many connections a client has lost or closed so far, given its metrics. */
  public static double connectionsClosed(Map<MetricName, ? extends Metric> metrics) {
    return metrics.entrySet().stream()
        .filter(metric -> metric.getKey().name().equals("connection-close-total"))
        .mapToDouble(metric -> (Double) metric.getValue().metricValue())
        .sum();
  }

  /** Closes without waiting for a broker that may be gone. */
  public static void closeNow(Consumer<?, ?> consumer) {
    consumer.close(CloseOptions.timeout(Duration.ZERO));
  }

  @Override
  public String toString() {
    return bootstrap; // The rest may hold secrets.
  }
}
