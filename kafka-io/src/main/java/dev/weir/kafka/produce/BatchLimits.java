package dev.weir.kafka.produce;

import dev.weir.kafka.TopicNames;
import dev.weir.kafka.TopicSpec;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.Config;
import org.apache.kafka.clients.admin.ConfigEntry;
import org.apache.kafka.common.config.ConfigResource;
import org.apache.kafka.common.config.TopicConfig;

/** The largest batch that each topic accepts, which an operator may change. For any thread. */
public final class BatchLimits {
  private static final long TRUSTED_NS = TimeUnit.SECONDS.toNanos(15);

  private final Admin admin;
  private final Map<String, Integer> known;
  private final Map<String, Long> askedNs = new HashMap<>();

  public BatchLimits(Admin admin, Map<String, Integer> known) {
    this.admin = admin;
    this.known = new ConcurrentHashMap<>(known);
  }

  /** The last answer, or Kafka's default. It never waits, and asks again if that answer is old. */
  @SuppressWarnings("FutureReturnValueIgnored") // Without an answer the last one stands.
  public synchronized int of(String topic) {
    long nowNs = System.nanoTime();
    if (!askedNs.containsKey(topic) || nowNs - askedNs.get(topic) > TRUSTED_NS) {
      askedNs.put(topic, nowNs);
      var resource = new ConfigResource(ConfigResource.Type.TOPIC, topic);
      admin
          .describeConfigs(List.of(resource))
          .values()
          .get(resource)
          .thenApply(config -> known.put(topic, largestIn(config)));
    }
    return known.getOrDefault(topic, ReadyBatchWriter.USUAL_BATCH_BYTES);
  }

  /** By a topic's settings. A batch must also fit in one segment of the log. */
  public static int largestIn(Config settings) {
    return Stream.of(TopicSpec.MAX_BATCH, TopicConfig.SEGMENT_BYTES_CONFIG)
        .map(settings::get)
        .filter(Objects::nonNull)
        .map(ConfigEntry::value)
        .filter(Objects::nonNull)
        .mapToInt(Integer::parseInt)
        .reduce(TopicNames.LARGEST_RECORD_BYTES, Math::min);
  }
}
