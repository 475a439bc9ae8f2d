package dev.weir.tap;

import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import org.apache.kafka.clients.admin.AdminClientConfig;
import org.apache.kafka.clients.producer.ProducerConfig;
import org.apache.kafka.common.serialization.ByteArraySerializer;

/** What a tap makes of the configuration of the producer that it is in. */
final class Settings {

  static final String NAMESPACE = "weir.namespace";
  static final String MEMORY = "weir.tap.memory.bytes";

  private static final long USUAL_MEMORY_BYTES =
      Math.min(128 << 20, Runtime.getRuntime().maxMemory() / 8);

  /** Shared with the other kinds of client, but not about reaching the brokers. */
  private static final Set<String> NOT_INHERITED =
      Set.of("client.id", "retries", "metric.reporters", "request.timeout.ms");

  private final Map<String, Object> given;
  private final ProducerConfig effective;

  Settings(Map<String, ?> producerConfig) {
    given = new HashMap<>(producerConfig);
    Map<String, Object> complete = new HashMap<>(given);
    complete.put(ProducerConfig.KEY_SERIALIZER_CLASS_CONFIG, ByteArraySerializer.class);
    complete.put(ProducerConfig.VALUE_SERIALIZER_CLASS_CONFIG, ByteArraySerializer.class);
    effective = new ProducerConfig(complete);
  }

  /** Why an acknowledgement would not prove that an event is saved exactly there, if so. */
  Optional<String> objection() {
    // Kafka turns idempotence off unless acks is all, so this covers both.
    return effective.getBoolean(ProducerConfig.ENABLE_IDEMPOTENCE_CONFIG)
        ? Optional.empty()
        : Optional.of("it needs acks=all and enable.idempotence=true");
  }

  boolean isTransactional() {
    return effective.getString(ProducerConfig.TRANSACTIONAL_ID_CONFIG) != null;
  }

  boolean hasInterceptors() {
    return !effective.getList(ProducerConfig.INTERCEPTOR_CLASSES_CONFIG).isEmpty();
  }

  /** Whether a key's partition is the one that Kafka itself chooses. */
  boolean hashesKeys() {
    return effective.getClass(ProducerConfig.PARTITIONER_CLASS_CONFIG) == null
        && !effective.getBoolean(ProducerConfig.PARTITIONER_IGNORE_KEYS_CONFIG);
  }

  long memoryBytes() {
    return Long.parseLong(given.getOrDefault(MEMORY, USUAL_MEMORY_BYTES).toString().trim());
  }

  /** One of the job's topics. */
  String topic(String suffix) {
    return given.getOrDefault(NAMESPACE, "weir") + "." + suffix;
  }

  /** For one of the tap's own clients: how to reach the brokers, and then its own settings. */
  Map<String, Object> client(Map<String, ?> own) {
    Map<String, Object> all = new HashMap<>(given);
    all.keySet().removeIf(name -> name.startsWith("weir.") || !isInherited(name));
    all.putAll(Map.of("metric.reporters", "", "enable.metrics.push", false));
    all.putAll(own);
    return all;
  }

  /** Names that Kafka does not know may be for a login handler, so they are passed on. */
  private static boolean isInherited(String name) {
    return AdminClientConfig.configNames().contains(name)
        ? !NOT_INHERITED.contains(name)
        : !ProducerConfig.configNames().contains(name);
  }
}
