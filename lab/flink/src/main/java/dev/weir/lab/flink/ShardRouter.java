package dev.weir.lab.flink;

import java.util.TreeMap;
import java.util.stream.IntStream;
import org.apache.flink.api.java.tuple.Tuple2;
import org.apache.flink.runtime.state.KeyGroupRangeAssignment;
import org.apache.flink.streaming.api.operators.AbstractStreamOperator;
import org.apache.flink.streaming.api.operators.OneInputStreamOperator;
import org.apache.flink.streaming.api.watermark.Watermark;
import org.apache.flink.streaming.runtime.streamrecord.StreamRecord;

/**
 * Gives each group's totals the key of the shard that is to publish them. As in Weir's results,
 * shard 0 counts all of a window's events, and a shard with no rows publishes too.
 */
final class ShardRouter extends AbstractStreamOperator<Tuple2<Integer, GroupTotals>>
    implements OneInputStreamOperator<GroupTotals, Tuple2<Integer, GroupTotals>> {
  private static final long serialVersionUID = 1;

  /** For each shard, a key that Flink hashes to the subtask of that number. */
  private final int[] keys;

  /** By the window's last millisecond. It is empty again after the watermark that fired them. */
  private final TreeMap<Long, Long> events = new TreeMap<>();

  ShardRouter(int shards) {
    int keyGroups = KeyGroupRangeAssignment.computeDefaultMaxParallelism(shards);
    keys =
        IntStream.range(0, shards)
            .map(
                shard ->
                    IntStream.iterate(0, key -> key + 1)
                        .filter(
                            key ->
                                KeyGroupRangeAssignment.assignKeyToParallelOperator(
                                        key, keyGroups, shards)
                                    == shard)
                        .findFirst()
                        .orElseThrow())
            .toArray();
  }

  @Override
  public void processElement(StreamRecord<GroupTotals> record) {
    GroupTotals totals = record.getValue();
    events.merge(record.getTimestamp(), totals.events, Long::sum);
    totals.events = 0;
    send(Math.floorMod(totals.groupKey.hashCode(), keys.length), totals, record.getTimestamp());
  }

  @Override
  public void processWatermark(Watermark mark) throws Exception {
    var due = events.headMap(mark.getTimestamp(), true);
    due.forEach(
        (lastMs, count) -> {
          for (int shard = 0; shard < keys.length; shard++) {
            GroupTotals ofNoGroup = new GroupTotals();
            ofNoGroup.groupKey = CampaignRegionKey.NONE;
            ofNoGroup.events = shard == 0 ? count : 0;
            send(shard, ofNoGroup, lastMs);
          }
        });
    due.clear();
    super.processWatermark(mark);
  }

  private void send(int shard, GroupTotals totals, long lastMs) {
    output.collect(new StreamRecord<>(Tuple2.of(keys[shard], totals), lastMs));
  }
}
