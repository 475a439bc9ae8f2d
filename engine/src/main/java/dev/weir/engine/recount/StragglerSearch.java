package dev.weir.engine.recount;

import static java.util.stream.Collectors.toMap;

import dev.weir.core.merge.MergeDecision;
import dev.weir.core.merge.PartitionWindowOffsets;
import dev.weir.core.recount.PublishedOffsetRanges;
import dev.weir.engine.CurrentLogEnds;
import dev.weir.engine.job.JobManifest;
import dev.weir.kafka.InputPartitions;
import dev.weir.kafka.KafkaFutures;
import dev.weir.kafka.KafkaSettings;
import dev.weir.kafka.TimeSearch;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.ListOffsetsResult.ListOffsetsResultInfo;
import org.apache.kafka.clients.admin.OffsetSpec;
import org.apache.kafka.common.TopicPartition;

/** Finds stragglers before a window that is not read, by asking for offsets alone. */
record StragglerSearch(
    KafkaSettings kafka, Admin admin, InputPartitions input, JobManifest version) {

  /**
   * How many lie between the previous result's end and the place where a window now begins.
   *
   * @param isShort whether stragglers came after the window's own result. Those that have expired
   *     may be of any window back to their partition's last event
   */
  long before(long windowMs, PublishedOffsetRanges known, boolean isShort) {
    List<TopicPartition> partitions =
        IntStream.range(0, known.input().partitions())
            .filter(known.input().isWanted())
            .mapToObj(input::at)
            .filter(each -> !version.isByArrival(each.topic()))
            .toList();
    // In this order, all that is before an end was searched, and none of it deleted meanwhile.
    var ends = new CurrentLogEnds(kafka, admin).of(partitions);
    var found = new TimeSearch(admin).first(partitions, windowMs);
    var logStarts = list(partitions, OffsetSpec.earliest());
    List<MergeDecision.Used> starts = new ArrayList<>();
    for (TopicPartition each : partitions) {
      long start = found.containsKey(each) ? found.get(each).offset() : ends.get(each);
      PartitionWindowOffsets own = known.of(windowMs, input.numberOf(each));
      boolean wasIdle = own.closed() && own.from() == own.to();
      if (start > logStarts.get(each).offset() || (isShort && wasIdle)) {
        var extent = new PartitionWindowOffsets(start, start, false);
        starts.add(new MergeDecision.Used(input.numberOf(each), false, extent, false));
      }
    }
    return known.stragglers(windowMs, starts).before();
  }

  private Map<TopicPartition, ListOffsetsResultInfo> list(
      List<TopicPartition> partitions, OffsetSpec spec) {
    return KafkaFutures.await(
        admin.listOffsets(partitions.stream().collect(toMap(p -> p, p -> spec))).all());
  }
}
