package dev.weir.cli.watch;

import static java.util.stream.Collectors.toMap;

import dev.weir.kafka.KafkaSettings;
import dev.weir.kafka.log.SoundCopies;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.BiFunction;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.common.TopicPartition;

/** The committed records of all of a topic's partitions, from some time on. */
public final class CommittedRecordReader<T> implements AutoCloseable {

  private static final Duration POLL = Duration.ofMillis(200);

  private final KafkaConsumer<byte[], byte[]> consumer;
  private final SoundCopies sound;
  private final BiFunction<byte[], Long, Optional<T>> parser;
  private final Map<TopicPartition, Long> endAtOpening;

  /**
   * The topic must exist. The parser is given each record's value and timestamp, and gives nothing
   * for junk.
   */
  public CommittedRecordReader(
      KafkaSettings kafka,
      String topic,
      long fromMs,
      BiFunction<byte[], Long, Optional<T>> parser) {
    this.parser = parser;
    sound = new SoundCopies(kafka, (partition, offset) -> {});
    consumer = kafka.consumer(Map.of("fetch.max.wait.ms", 100, "max.poll.records", 10_000));
    List<TopicPartition> partitions =
        consumer.partitionsFor(topic).stream()
            .map(partition -> new TopicPartition(topic, partition.partition()))
            .toList();
    consumer.assign(partitions);
    endAtOpening = consumer.endOffsets(partitions);
    consumer
        .offsetsForTimes(partitions.stream().collect(toMap(partition -> partition, any -> fromMs)))
        .forEach(
            (partition, first) ->
                consumer.seek(
                    partition, first == null ? endAtOpening.get(partition) : first.offset()));
  }

  /** Waits a moment for more records. */
  public List<T> poll() {
    List<T> records = new ArrayList<>();
    for (var record : sound.poll(consumer, POLL)) {
      parser.apply(record.value(), record.timestamp()).ifPresent(records::add);
    }
    return records;
  }

  /** Whether everything that the topic held at the opening has been returned. */
  public boolean isCaughtUp() {
    return endAtOpening.entrySet().stream()
        .allMatch(end -> consumer.position(end.getKey()) >= end.getValue());
  }

  @Override
  public void close() {
    consumer.close();
  }
}
