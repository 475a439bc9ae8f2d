package dev.weir.engine.table;

import dev.weir.kafka.probe.TopicEnds;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.common.Node;

/** The topic that a table follows. Any method may throw a {@code KafkaException}. */
public interface TableTopic extends AutoCloseable {

  /** Its committed records from some offsets on, with its partitions merged by timestamp. */
  interface Records extends AutoCloseable {

    /** The oldest before some ends. Empty if none is left, or one has yet to be fetched. */
    Optional<ConsumerRecord<byte[], byte[]>> peek(List<Long> ends);

    /** Moves past the record that {@link #peek} gave. */
    void remove(ConsumerRecord<byte[], byte[]> record);

    /** No record is left in a partition before this offset. */
    long position(int partition);

    /** As {@link OffsetGaps#mayHaveHadRecord}. */
    boolean mayHaveHadRecord(int partition, long from, long to, long end);

    /** As {@link OffsetGaps#hasMetDeletion}. */
    boolean hasMetDeletion();

    /** Whether a partition has lost its oldest records to retention, or to an operator. */
    boolean isTrimmed(int partition);

    @Override
    void close();
  }

  /** As {@link dev.weir.kafka.probe.TopicEndsProbe#ask}. */
  CompletableFuture<TopicEnds> askForEnds();

  /** As {@link dev.weir.kafka.probe.TopicEndsProbe#askForEpochEnd}. */
  CompletableFuture<Long> askForEpochEnd(TopicEnds ends, int partition, int epoch);

  Records open(List<Node> leaders, long[] from);

  /** How long it is sure to keep a tombstone. */
  long tombstoneLifeMs();

  @Override
  void close();
}
