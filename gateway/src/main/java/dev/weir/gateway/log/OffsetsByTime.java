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
import org.apache.kafka.common.InvalidRecordException;
import org.apache.kafka.common.IsolationLevel;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.errors.CorruptRecordException;
import org.apache.kafka.common.errors.UnknownServerException;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Finds places in a topic by time. Arrays have an offset for each partition. */
record OffsetsByTime(Admin admin, String topic, int partitions) {

  private static final Logger LOG = LoggerFactory.getLogger(OffsetsByTime.class);
  private static final long FIRST_STEP_BACK_MS = 60_000;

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

  /**
   * The first committed offsets stamped at or after a time; where there is none, the end. They are
   * earlier if a broker cannot read the batch on which its search lands.
   */
  long[] at(long timeMs) {
    for (long backMs = 0; backMs <= Math.max(0, timeMs); backMs = 2 * backMs + FIRST_STEP_BACK_MS) {
      try {
        return search(Math.max(0, timeMs - backMs));
      } catch (UnknownServerException | CorruptRecordException | InvalidRecordException e) {
        LOG.warn(
            "A batch of {} may be damaged, so it is read from earlier: {}", topic, e.toString());
      }
    }
    return earliest();
  }

  private long[] search(long timeMs) {
    long[] offsets = ends();
    new TimeSearch(admin)
        .first(all(), timeMs)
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

  /**
   * Where to read from, to get all that was written in so long before the newest record, or since a
   * time.
   */
  long[] last(long lengthMs, long sinceMs) {
    return at(Math.min(newestMs() - lengthMs, sinceMs));
  }
}
