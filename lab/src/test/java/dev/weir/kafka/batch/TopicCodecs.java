package dev.weir.kafka.batch;

import dev.weir.kafka.KafkaSettings;
import dev.weir.kafka.follow.BatchFollower;
import java.time.Duration;
import java.util.HashSet;
import java.util.Set;
import org.apache.kafka.common.IsolationLevel;

/** What a consumer must be able to unpack. Kafka's own does not say. */
public final class TopicCodecs {
  private static final Duration PATIENCE = Duration.ofMinutes(1);

  private TopicCodecs() {}

  /** Those of the batches in a topic's first partition, with "none" for markers. */
  public static Set<String> of(KafkaSettings kafka, String topic) {
    Set<String> codecs = new HashSet<>();
    try (var log =
        new BatchFollower(
            kafka, topic, new long[1], (batch, p) -> codecs.add(batch.codec().name))) {
      log.read(0, 0, log.end(0, IsolationLevel.READ_COMMITTED, PATIENCE), PATIENCE);
    }
    return codecs;
  }
}
