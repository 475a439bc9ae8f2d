package dev.weir.lab.flink;

import java.util.HashMap;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.apache.flink.streaming.api.operators.AbstractStreamOperator;
import org.apache.flink.streaming.api.operators.OneInputStreamOperator;
import org.apache.flink.streaming.api.watermark.Watermark;
import org.apache.flink.streaming.runtime.streamrecord.StreamRecord;

/**
 * Sums events by window and group in the source's own thread, so that next to nothing is shuffled.
 * It sends its sums on ahead of each checkpoint barrier, and so needs no state of its own.
 */
final class PreAggregation extends AbstractStreamOperator<GroupTotals>
    implements OneInputStreamOperator<FlinkAdEvent, GroupTotals> {
  private static final long serialVersionUID = 1;

  /** By the window's last millisecond, which is when Flink fires it. */
  private transient NavigableMap<Long, Map<String, GroupTotals>> windows;

  private transient Map<String, GroupTotals> current;
  private long currentLastMs;

  @Override
  public void open() throws Exception {
    super.open();
    windows = new TreeMap<>();
  }

  @Override
  public void processElement(StreamRecord<FlinkAdEvent> record) {
    long lastMs = FlinkBaseline.windowOf(record.getTimestamp()) + FlinkBaseline.WINDOW_MS - 1;
    if (current == null || lastMs != currentLastMs) {
      current = windows.computeIfAbsent(lastMs, unused -> new HashMap<>());
      currentLastMs = lastMs;
    }
    FlinkAdEvent event = record.getValue();
    current.computeIfAbsent(event.groupKey, unused -> new GroupTotals()).add(event);
  }

  @Override
  public void processWatermark(Watermark mark) throws Exception {
    sendUpTo(mark.getTimestamp());
    super.processWatermark(mark);
  }

  @Override
  public void prepareSnapshotPreBarrier(long checkpointId) {
    sendUpTo(Long.MAX_VALUE);
  }

  private void sendUpTo(long timeMs) {
    var due = windows.headMap(timeMs, true);
    due.forEach(
        (lastMs, groups) ->
            groups.values().forEach(totals -> output.collect(new StreamRecord<>(totals, lastMs))));
    due.clear();
    current = null;
  }
}
