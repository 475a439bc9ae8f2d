package dev.weir.cli.export;

import dev.weir.kafka.JobIdHeader;
import dev.weir.kafka.follow.PartitionTail;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.common.IsolationLevel;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.header.Header;

/**
 * The last committed row that can be read in one partition of an export's topic.
 *
 * @param offset -1 if there is none
 * @param positions what its header says of each source
 * @param isSilent whether there were rows, of which none says anything
 * @param job the id of the job that it came from, which an earlier release did not write
 */
record LastRow(
    long offset,
    Map<TopicPartition, SourcePosition> positions,
    boolean isSilent,
    Optional<String> job,
    PartitionTail tail) {

  static final String HEADER = "weir.exported";

  static LastRow read(PartitionTail tail, Map<TopicPartition, Long> keys) {
    tail.read(IsolationLevel.READ_UNCOMMITTED, any -> true);
    List<ConsumerRecord<byte[], byte[]>> rows = new ArrayList<>();
    tail.read(IsolationLevel.READ_COMMITTED, rows::add);
    var last = rows.stream().max(Comparator.comparingLong(ConsumerRecord::offset));
    Map<TopicPartition, SourcePosition> positions =
        last.map(row -> row.headers().lastHeader(HEADER))
            .map(Header::value)
            .map(header -> SourcePosition.inHeader(header, keys))
            .orElse(Map.of());
    boolean isSilent = positions.isEmpty() && (last.isPresent() || tail.start() > 0);
    return new LastRow(
        last.map(ConsumerRecord::offset).orElse(-1L),
        positions,
        isSilent,
        last.flatMap(JobIdHeader::of),
        tail);
  }

  /** The sum of its offsets in a shard's sources, or -1 if it does not speak of that shard. */
  long progressOf(int shard) {
    return positions.entrySet().stream()
        .filter(entry -> entry.getKey().partition() == shard)
        .mapToLong(entry -> entry.getValue().offset())
        .reduce(Long::sum)
        .orElse(-1);
  }

  /** Whether the partition has had rows of sources that it cannot name. */
  boolean hidesItsSources() {
    return isSilent || (offset < 0 && tail.isDamagedAfter(offset));
  }

  /** Whether damaged rows follow it, and reach as far as an offset. */
  boolean isDamagedThrough(long later) {
    return tail.isDamagedAfter(Math.max(offset, later - 1));
  }
}
