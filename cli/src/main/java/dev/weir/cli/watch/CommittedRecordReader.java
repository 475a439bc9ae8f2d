package dev.weir.cli.watch;

import dev.weir.engine.block.JsonRows;
import dev.weir.kafka.KafkaSettings;
import dev.weir.kafka.follow.RecordSink;
import dev.weir.kafka.follow.TopicReader;
import dev.weir.kafka.log.TopicLeaders;
import dev.weir.kafka.probe.TopicLeadersProbe;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiFunction;
import java.util.function.Function;
import java.util.stream.Stream;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.common.TopicPartition;

/** The committed records of all of a topic's partitions, added ones too, from some time on. */
public final class CommittedRecordReader<T> implements AutoCloseable {

  private static final Duration POLL = Duration.ofMillis(200);

  /** One fetch of blocks can stand for a million rows. */
  private static final int MOST_AT_ONCE = 10_000;

  private static final long COUNT_EVERY_NS = Duration.ofSeconds(1).toNanos();

  private final String topic;
  private final TopicLeadersProbe quorum;
  private final TopicReader reader;
  private final Function<ConsumerRecord<byte[], byte[]>, Stream<T>> parser;
  private final Queue<ConsumerRecord<byte[], byte[]>> unparsed = new ArrayDeque<>();
  private final Map<TopicPartition, Long> endAtOpening;
  private CompletableFuture<TopicLeaders> counting;
  private long countedNs = System.nanoTime();
  private int partitionCount;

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
    reader = TopicReader.lasting(kafka, MOST_AT_ONCE);
    List<TopicPartition> partitions = reader.partitionsOf(topic);
    endAtOpening = reader.ends(partitions);
    reader.begin(partitions, each -> reader.offsetAt(each, fromMs).orElse(endAtOpening.get(each)));
    this.topic = topic;
    partitionCount = partitions.size();
    quorum = new TopicLeadersProbe(kafka);
  }

  /** It does not wait for the count, so a broker that is down delays no record. */
  private void followAddedPartitions() {
    if (counting != null && counting.isDone()) {
      int proven = counting.thenApply(TopicLeaders::partitions).exceptionally(unproven -> 0).join();
      for (; partitionCount < proven; partitionCount++) {
        reader.readFrom(new TopicPartition(topic, partitionCount), 0);
      }
      counting = null;
    } else if (counting == null && System.nanoTime() - countedNs >= COUNT_EVERY_NS) {
      countedNs = System.nanoTime();
      counting = quorum.ask(topic, TopicLeadersProbe.USUAL_PATIENCE);
    }
  }

  /** Waits a moment for more records. */
  public List<T> poll() {
    List<T> records = new ArrayList<>();
    if (unparsed.isEmpty()) {
      followAddedPartitions();
      reader.step(RecordSink.of(unparsed::add).onDamage(RecordSink.Damage.MEND_OR_PASS_OVER), POLL);
    }
    while (!unparsed.isEmpty() && records.size() < MOST_AT_ONCE) {
      parser.apply(unparsed.remove()).forEach(records::add);
    }
    return records;
  }

  /** Whether everything that the topic held at the opening has been returned. */
  public boolean isCaughtUp() {
    return unparsed.isEmpty() && reader.hasReached(endAtOpening);
  }

  @Override
  public void close() {
    quorum.close();
    reader.close();
  }
}
