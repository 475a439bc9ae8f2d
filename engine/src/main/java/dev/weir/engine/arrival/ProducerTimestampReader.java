package dev.weir.engine.arrival;

import dev.weir.core.cut.BoundaryOffsetSearch;
import dev.weir.core.cut.BoundaryOffsetSearch.Stamp;
import dev.weir.kafka.KafkaSettings;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.errors.TimeoutException;

/** Reads the producers' timestamps of a few records at a time, and blocks until it has. */
public final class ProducerTimestampReader implements AutoCloseable {
  private static final Duration PATIENCE = Duration.ofSeconds(5);

  private final KafkaConsumer<byte[], byte[]> consumer;
  private final String topic;

  public ProducerTimestampReader(KafkaSettings kafka, String topic) {
    this.topic = topic;
    consumer =
        kafka.consumer(
            Map.of(
                "isolation.level",
                "read_committed",
                "max.partition.fetch.bytes",
                16 << 10,
                "max.poll.records",
                BoundaryOffsetSearch.NEIGHBOURS,
                "fetch.min.bytes",
                1,
                "fetch.max.wait.ms",
                0));
  }

  /**
   * About when the oldest records were written, in the partition where that is earliest. A
   * partition whose oldest records claim to be from before {@code sinceMs} is not believed.
   */
  public OptionalLong oldestMs(long sinceMs) {
    List<TopicPartition> partitions =
        consumer.partitionsFor(topic).stream()
            .map(each -> new TopicPartition(topic, each.partition()))
            .toList();
    Map<TopicPartition, Long> starts = consumer.beginningOffsets(partitions);
    Map<TopicPartition, Long> ends = consumer.endOffsets(partitions);
    return partitions.stream()
        .map(each -> read(each.partition(), starts.get(each), ends.get(each)))
        .mapToLong(BoundaryOffsetSearch::typicalMs)
        .filter(timeMs -> timeMs >= sinceMs && timeMs != Long.MAX_VALUE)
        .min();
  }

  /** The next few records of the offsets [from, end). */
  List<Stamp> read(int number, long from, long end) {
    TopicPartition partition = new TopicPartition(topic, number);
    consumer.assign(List.of(partition));
    consumer.seek(partition, from);
    List<Stamp> stamps = new ArrayList<>();
    long giveUpNs = System.nanoTime() + PATIENCE.toNanos();
    while (stamps.size() < BoundaryOffsetSearch.NEIGHBOURS
        && consumer.position(partition, PATIENCE) < end) {
      if (System.nanoTime() > giveUpNs) {
        throw new TimeoutException("Cannot read " + partition + " at offset " + from);
      }
      for (var record : consumer.poll(Duration.ofMillis(20))) {
        if (record.offset() < end && stamps.size() < BoundaryOffsetSearch.NEIGHBOURS) {
          stamps.add(new Stamp(record.offset(), record.timestamp()));
        }
      }
    }
    return stamps;
  }

  @Override
  public void close() {
    KafkaSettings.closeNow(consumer);
  }
}
