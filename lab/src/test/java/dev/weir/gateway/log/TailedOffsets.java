package dev.weir.gateway.log;

import static org.awaitility.Awaitility.await;

import dev.weir.kafka.KafkaSettings;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;

/** Lets a test in another package read a topic of one partition as a gateway does. */
public final class TailedOffsets {

  private TailedOffsets() {}

  /** The first offset of each batch. */
  public static List<Long> upTo(KafkaSettings kafka, String topic, long end) {
    long[] position = {0};
    List<Long> offsets = new ArrayList<>();
    try (var tailer =
        new TopicTailer(kafka, topic, position, (batch, any) -> offsets.add(batch.baseOffset()))) {
      await()
          .atMost(Duration.ofMinutes(1))
          .pollInterval(Duration.ofMillis(1))
          .pollInSameThread()
          .until(
              () -> {
                tailer.poll(any -> true, TopicTailer.WAIT_MS);
                return position[0] >= end;
              });
    }
    return offsets;
  }
}
