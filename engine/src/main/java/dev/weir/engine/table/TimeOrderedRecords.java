package dev.weir.engine.table;

import dev.weir.kafka.KafkaSettings;
import dev.weir.kafka.follow.RecordSink;
import dev.weir.kafka.follow.TopicReader;
import dev.weir.kafka.log.KafkaInternalRules;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.common.Node;
import org.apache.kafka.common.TopicPartition;

/**
 * A topic's committed records, with its partitions merged by timestamp. A key is in several once
 * partitions have been added, or if producers hash differently, and then only timestamps say which
 * value is its last. One thread owns an instance.
 */
final class TimeOrderedRecords implements TableTopic.Records {

  private static final Duration POLL = Duration.ofMillis(20);

  private final TopicReader reader;
  private final RecordSink sink;
  private final OffsetGaps gaps;

  // By partition.
  private final List<TopicPartition> partitions;
  private final List<ArrayDeque<ConsumerRecord<byte[], byte[]>>> fetched;
  private final long[] positions;

  /** It starts from the leaders and reads only them, since any other broker may be out of date. */
  TimeOrderedRecords(KafkaSettings kafka, String topic, List<Node> leaders, long[] from) {
    positions = from.clone();
    partitions =
        IntStream.range(0, from.length).mapToObj(p -> new TopicPartition(topic, p)).toList();
    fetched =
        partitions.stream().map(any -> new ArrayDeque<ConsumerRecord<byte[], byte[]>>()).toList();
    String addresses =
        leaders.stream()
            .distinct()
            .map(KafkaInternalRules::address)
            .collect(Collectors.joining(","));
    // A fetch that waits for idle partitions holds up the one that is needed.
    var consumer =
        kafka
            .at(addresses)
            .consumer(
                Map.of(
                    "max.poll.records",
                    500,
                    "request.timeout.ms",
                    5000,
                    "fetch.max.wait.ms",
                    10,
                    "client.rack",
                    ""));
    gaps = new OffsetGaps(kafka.at(addresses), topic);
    reader = new TopicReader(kafka, consumer, Duration.ofSeconds(5));
    reader.begin(partitions, each -> from[each.partition()]);
    sink =
        RecordSink.of(record -> fetched.get(record.partition()).add(record))
            .withTombstones()
            .onDamage(RecordSink.Damage.MEND_OR_FAIL);
  }

  @Override
  public Optional<ConsumerRecord<byte[], byte[]>> peek(List<Long> ends) {
    ConsumerRecord<byte[], byte[]> oldest = null;
    for (int p = 0; p < Math.min(positions.length, ends.size()); p++) {
      while (positions[p] < ends.get(p) && fetched.get(p).isEmpty()) {
        if (!poll() && positions[p] < ends.get(p)) {
          return Optional.empty();
        }
      }
      var head = fetched.get(p).peek();
      if (positions[p] < ends.get(p) && (oldest == null || head.timestamp() < oldest.timestamp())) {
        oldest = head;
      }
    }
    return Optional.ofNullable(oldest);
  }

  @Override
  public void remove(ConsumerRecord<byte[], byte[]> record) {
    var queue = fetched.get(record.partition());
    queue.remove();
    positions[record.partition()] = queue.isEmpty() ? record.offset() + 1 : queue.peek().offset();
  }

  @Override
  public long position(int partition) {
    return positions[partition];
  }

  @Override
  public boolean mayHaveHadRecord(int partition, long from, long to, long end) {
    return gaps.mayHaveHadRecord(partition, from, to, end);
  }

  @Override
  public boolean hasMetDeletion() {
    return gaps.hasMetDeletion();
  }

  @Override
  public boolean isTrimmed(int partition) {
    return reader.start(partitions.get(partition)) > 0;
  }

  /** Fetches for the partitions that have no record in hand, and says whether any came. */
  private boolean poll() {
    List<TopicPartition> wanting =
        partitions.stream().filter(each -> fetched.get(each.partition()).isEmpty()).toList();
    partitions.forEach(each -> reader.hold(each, !fetched.get(each.partition()).isEmpty()));
    boolean hasCome = reader.step(sink, POLL) > 0;
    for (TopicPartition each : wanting) {
      int p = each.partition();
      var head = fetched.get(p).peek();
      // Markers, aborted records and compaction all move it without a record.
      positions[p] = head == null ? reader.knownPosition(each).orElse(positions[p]) : head.offset();
    }
    return hasCome;
  }

  @Override
  public void close() {
    reader.close();
    gaps.close();
  }
}
