package dev.weir.kafka;

import dev.weir.core.job.SetupException;
import java.io.IOException;
import java.io.StringReader;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Properties;
import java.util.Set;
import java.util.TreeMap;
import org.apache.kafka.clients.admin.AdminClientConfig;
import org.apache.kafka.clients.consumer.ConsumerConfig;
import org.apache.kafka.clients.consumer.ConsumerInterceptor;
import org.apache.kafka.clients.producer.ProducerConfig;
import org.apache.kafka.clients.producer.ProducerInterceptor;
import org.apache.kafka.common.config.ConfigException;
import org.apache.kafka.common.serialization.ByteArrayDeserializer;
import org.apache.kafka.common.serialization.ByteArraySerializer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The user's file of client properties. Such a file is usually written for some other program, or
 * handed out by a hosted service, and here it is given to every producer, consumer and admin
 * client. So whatever would break Weir's promises is left out of it or cut down, with a warning.
 */
final class ClientFile {
  private static final Logger LOG = LoggerFactory.getLogger(ClientFile.class);

  private static final Set<String> WEIRS_TO_CHOOSE =
      Set.of(
          "acks",
          "enable.idempotence",
          "retries",
          "buffer.memory",
          "max.in.flight.requests.per.connection",
          "transactional.id",
          "group.id",
          "group.instance.id",
          "group.protocol",
          "group.remote.assignor",
          "fetch.min.bytes",
          "fetch.max.wait.ms",
          "key.serializer",
          "value.serializer",
          "key.deserializer",
          "value.deserializer");

  /** A failover waits for several of each in a row. */
  private static final Map<String, Integer> LONGEST_MS =
      Map.of(
          "request.timeout.ms",
          KafkaSettings.PATIENT_REQUEST_TIMEOUT_MS,
          "retry.backoff.ms",
          100,
          "retry.backoff.max.ms",
          1000);

  private ClientFile() {}

  /**
   * @throws SetupException naming the setting, if some kind of client would refuse the file
   */
  static Map<String, Object> read(Path file) {
    Properties properties = new Properties();
    try {
      properties.load(new StringReader(Files.readString(file).replace("\uFEFF", "")));
    } catch (IOException | IllegalArgumentException e) {
      throw new SetupException("Cannot read " + file + ". Check the path in --kafka-config.", e);
    }
    Map<String, Object> values = new TreeMap<>();
    properties.stringPropertyNames().forEach(key -> values.put(key, properties.get(key)));

    List<String> ignored = values.keySet().stream().filter(WEIRS_TO_CHOOSE::contains).toList();
    if (values.keySet().removeAll(WEIRS_TO_CHOOSE)) {
      LOG.warn("Ignoring {} in {}: Weir chooses that for each of its clients", ignored, file);
    }
    try {
      Map<String, ?> parsed = parse(values);
      LONGEST_MS.forEach(
          (key, longestMs) -> {
            if (values.containsKey(key) && ((Number) parsed.get(key)).longValue() > longestMs) {
              LOG.warn(
                  "Using {}={} and not the {} in {}, so that a frozen broker is soon given up",
                  key,
                  longestMs,
                  parsed.get(key),
                  file);
              values.put(key, longestMs);
            }
          });
    } catch (ConfigException e) {
      throw new SetupException("Kafka's clients refuse %s: %s".formatted(file, e.getMessage()), e);
    }
    return values;
  }

  /** Parses it as each kind of client will, and gives a producer's view. */
  private static Map<String, ?> parse(Map<String, Object> values) {
    Map<String, Object> all = new HashMap<>(values);
    all.put("bootstrap.servers", "unused:9092");
    for (String part : List.of("key", "value")) {
      all.put(part + ".serializer", ByteArraySerializer.class);
      all.put(part + ".deserializer", ByteArrayDeserializer.class);
    }
    var unusedAdmin = new AdminClientConfig(all);
    var unusedConsumer = new ConsumerConfig(all);
    ProducerConfig producer = new ProducerConfig(all);

    producer.getList("interceptor.classes").forEach(ClientFile::requireInterceptorOfBothKinds);
    return producer.values();
  }

  private static void requireInterceptorOfBothKinds(String name) {
    try {
      var unused =
          Class.forName(name)
              .asSubclass(ProducerInterceptor.class)
              .asSubclass(ConsumerInterceptor.class);
    } catch (ClassNotFoundException | ClassCastException e) {
      throw new ConfigException(
          "interceptor.classes",
          name,
          "it must be in WEIR_CLASSPATH, and serve both producers and consumers");
    }
  }
}
