package dev.weir.kafka.follow;

import dev.weir.kafka.KafkaSettings;
import dev.weir.kafka.batch.FetchedBatch;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.ObjIntConsumer;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.common.TopicPartition;

/** The committed records of a batch that is damaged on its leader's disk, from another replica. */
record SoundCopy(List<ConsumerRecord<byte[], byte[]>> records, long nextOffset) {
  private static final Duration PATIENCE = Duration.ofSeconds(10);

  /** Empty if every replica is damaged. It throws if one that may be sound does not answer. */
  static Optional<SoundCopy> find(KafkaSettings kafka, TopicPartition damaged, long offset) {
    long[] positions = new long[damaged.partition() + 1];
    List<SoundCopy> found = new ArrayList<>();
    ObjIntConsumer<FetchedBatch> keepFirst =
        (batch, partition) -> {
          if (positions[partition] == offset) {
            var records = batch.records(damaged).stream().filter(each -> each.offset() >= offset);
            found.add(new SoundCopy(records.toList(), batch.nextOffset()));
          }
        };
    try (var follower = BatchFollower.thorough(kafka, damaged.topic(), positions, keepFirst)) {
      follower.read(damaged.partition(), offset, offset + 1, PATIENCE);
    }
    return found.stream().findFirst();
  }
}
