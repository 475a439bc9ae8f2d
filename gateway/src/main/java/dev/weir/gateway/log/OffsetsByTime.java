package dev.weir.gateway.log;

import static dev.weir.kafka.KafkaFutures.await;

import dev.weir.kafka.TimeSearch;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.function.ToLongFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.ListOffsetsOptions;
import org.apache.kafka.clients.admin.ListOffsetsResult.ListOffsetsResultInfo;
import org.apache.kafka.clients.admin.OffsetSpec;
import org.apache.kafka.common.IsolationLevel;
import org.apache.kafka.common.TopicPartition;

/** Finds places in a topic by time. Arrays have an offset for each partition. */
record OffsetsByTime(Admin admin, String topic, int partitions) {

  /** The log's time for its newest record, or 0 if it has none. */
  long newestMs() {
    long[] times = list(OffsetSpec.maxTimestamp(), ListOffsetsResultInfo::timestamp);
    return Math.max(0, Arrays.stream(times).max().orElseThrow());
  }

  long[] earliest() {
    return list(OffsetSpec.earliest(), ListOffsetsResultInfo::offset);
  }

  long[] ends() {
    return list(OffsetSpec.latest(), ListOffsetsResultInfo::offset);
  }

  /** The first committed offsets stamped at or after a time; where there is none, the end. */
  long[] at(long timeMs) {
    long[] offsets = ends();
    new TimeSearch(admin)
        .first(all(), Math.max(0, timeMs))
        .forEach((p, at) -> offsets[p.partition()] = Math.min(offsets[p.partition()], at.offset()));
    return offsets;
  }

  private List<TopicPartition> all() {
    return IntStream.range(0, partitions).mapToObj(p -> new TopicPartition(topic, p)).toList();
  }

  private long[] list(OffsetSpec spec, ToLongFunction<ListOffsetsResultInfo> part) {
    List<TopicPartition> all = all();
    Map<TopicPartition, OffsetSpec> specs =
        all.stream().collect(Collectors.toMap(p -> p, p -> spec));
    var committed = new ListOffsetsOptions(IsolationLevel.READ_COMMITTED);
    var answers = await(admin.listOffsets(specs, committed).all());
    return all.stream().map(answers::get).mapToLong(part).toArray();
  }

  /** Where to read from, to get all that was written in so long before the newest record. */
  long[] last(long lengthMs) {
    return at(newestMs() - lengthMs);
  }
}
