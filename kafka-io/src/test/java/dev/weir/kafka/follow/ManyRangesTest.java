package dev.weir.kafka.follow;

import static java.util.stream.Collectors.toMap;
import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.ConsumerRecords;
import org.apache.kafka.clients.consumer.MockConsumer;
import org.apache.kafka.common.TopicPartition;
import org.junit.jupiter.api.Test;

class ManyRangesTest {

  /**
   * Each fetch brings more of a partition than a poll hands over. Like Kafka's consumer, it keeps
   * the rest for as long as it has the partition.
   */
  private static final class OfBusyTopic extends MockConsumer<byte[], byte[]> {
    private final Set<TopicPartition> buffered = new HashSet<>();
    private int mostBuffered;

    OfBusyTopic() {
      super("earliest");
    }

    @Override
    public synchronized ConsumerRecords<byte[], byte[]> poll(Duration wait) {
      Set<TopicPartition> held = paused();
      TopicPartition next =
          assignment().stream().filter(each -> !held.contains(each)).findFirst().orElseThrow();
      buffered.add(next);
      mostBuffered = Math.max(mostBuffered, buffered.size());
      addRecord(
          new ConsumerRecord<>(next.topic(), next.partition(), position(next), null, new byte[1]));
      return super.poll(wait);
    }

    @Override
    public synchronized void assign(Collection<TopicPartition> partitions) {
      buffered.retainAll(partitions);
      super.assign(partitions);
    }
  }

  @Test
  void whatWasFetchedPastARangeIsNotKeptWhileOthersAreRead() {
    Map<TopicPartition, Long> ends =
        IntStream.range(0, 100).boxed().collect(toMap(p -> new TopicPartition("t", p), p -> 3L));
    var consumer = new OfBusyTopic();
    List<String> read = new ArrayList<>();

    new TopicReader(null, consumer, TopicReader.USUAL_PATIENCE)
        .readRanges(
            any -> 1,
            ends,
            RecordSink.of(record -> read.add(record.partition() + "@" + record.offset())),
            () -> false);

    assertThat(read).hasSize(200).doesNotHaveDuplicates();
    assertThat(consumer.mostBuffered).isLessThan(10);
  }
}
