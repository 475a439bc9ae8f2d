package dev.weir.cli.watch;

import static java.util.stream.Collectors.toMap;

import dev.weir.engine.block.JsonRows;
import dev.weir.kafka.KafkaSettings;
import dev.weir.kafka.log.SoundCopies;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Queue;
import java.util.function.BiFunction;
import java.util.function.Function;
import java.util.stream.Stream;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.common.TopicPartition;

/** The committed records of all of a topic's partitions, from some time on. */
public final class CommittedRecordReader<T> implements AutoCloseable {

  private static final Duration POLL = Duration.ofMillis(200);

  /** One fetch of blocks can stand for a million rows. */
  private static final int MOST_AT_ONCE = 10_000;

  private final KafkaConsumer<byte[], byte[]> consumer;
  private final SoundCopies sound;
  private final Function<ConsumerRecord<byte[], byte[]>, Stream<T>> parser;
  private final Queue<ConsumerRecord<byte[], byte[]>> unparsed = new ArrayDeque<>();
  private final Map<TopicPartition, Long> endAtOpening;

  /**
   * The topic must exist. The parser is given each record's value and timestamp, and gives nothing
   * for junk. A record of the kind {@code block} is given as its JSON rows.
   */
  public CommittedRecordReader(
      KafkaSettings kafka,
      String topic,
      long fromMs,
      BiFunction<byte[], Long, Optional<T>> parser) {
    this(
        kafka,
        topic,
        fromMs,
        record ->
            JsonRows.of(record).stream()
                .flatMap(json -> parser.apply(json, record.timestamp()).stream()));
  }

  /** For a reader of summaries. See {@link RawResultRecord#parseWithBlocks}. */
  public static CommittedRecordReader<RawResultRecord> ofBlocks(
      KafkaSettings kafka, String topic, long fromMs) {
    return new CommittedRecordReader<>(
        kafka, topic, fromMs, record -> RawResultRecord.parseWithBlocks(record).stream());
  }

  private CommittedRecordReader(
      KafkaSettings kafka,
      String topic,
      long fromMs,
      Function<ConsumerRecord<byte[], byte[]>, Stream<T>> parser) {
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
    if (unparsed.isEmpty()) {
      unparsed.addAll(sound.poll(consumer, POLL));
    }
    while (!unparsed.isEmpty() && records.size() < MOST_AT_ONCE) {
      parser.apply(unparsed.remove()).forEach(records::add);
    }
    return records;
  }

  /** Whether everything that the topic held at the opening has been returned. */
  public boolean isCaughtUp() {
    return unparsed.isEmpty()
        && endAtOpening.entrySet().stream()
            .allMatch(end -> consumer.position(end.getKey()) >= end.getValue());
  }

  @Override
  public void close() {
    consumer.close();
  }
}
