package dev.weir.engine.late;

import dev.weir.engine.result.LateMark;
import dev.weir.kafka.KafkaSettings;
import dev.weir.kafka.follow.BatchFollower;
import java.time.Duration;
import java.util.List;
import org.apache.kafka.common.TopicPartition;

/** Works out late marks again, as gateways do, from the receipts that their results lack. */
public final class LostMarks {
  private static final Duration PATIENCE = Duration.ofSeconds(30);

  private LostMarks() {}

  /** The marks that are owed between two offsets of the results, for windows before a third. */
  public static List<LateMark> find(
      KafkaSettings kafka, TopicPartition results, long from, long to, long before) {
    var unmarked = new UnmarkedResults();
    long[] positions = new long[results.partition() + 1];
    try (var log =
        new BatchFollower(
            kafka, results.topic(), positions, (batch, any) -> unmarked.take(batch))) {
      log.read(results.partition(), from, to, PATIENCE);
    }
    return unmarked.dueBefore(Long.MAX_VALUE).stream()
        .filter(result -> result.offset() < before && unmarked.needsMark(result))
        .map(UnmarkedResults.Unmarked::mark)
        .toList();
  }
}
