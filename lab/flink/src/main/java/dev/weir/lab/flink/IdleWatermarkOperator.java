package dev.weir.lab.flink;

import org.apache.flink.streaming.api.operators.AbstractStreamOperator;
import org.apache.flink.streaming.api.operators.OneInputStreamOperator;
import org.apache.flink.streaming.api.watermark.Watermark;
import org.apache.flink.streaming.runtime.streamrecord.StreamRecord;
import org.apache.flink.streaming.runtime.watermarkstatus.WatermarkStatus;

/**
 * Keeps windows closing when events stop. Flink alone never fires a window without events, and
 * stops time once every partition is idle. Chained to the source, this passes events through, adds
 * a tick to every window, and follows the wall clock while all of the subtask's partitions are
 * idle.
 *
 * <p>Idleness is a timeout and not a proof: a partition that stalls for longer loses events.
 */
final class IdleWatermarkOperator extends AbstractStreamOperator<FlinkAdEvent>
    implements OneInputStreamOperator<FlinkAdEvent, FlinkAdEvent> {
  private static final long serialVersionUID = 1;

  private static final long PERIOD_MS = 100;

  /** Room for an event that ends a quiet spell just before the close. */
  private static final long SLACK_MS = 300;

  private long nextTickMs;
  private long watermarkMs = Long.MIN_VALUE;
  private boolean idle;

  IdleWatermarkOperator(long firstWindowMs) {
    nextTickMs = firstWindowMs;
  }

  @Override
  @SuppressWarnings("FutureReturnValueIgnored") // The timer ends with the task.
  public void open() throws Exception {
    super.open();
    getProcessingTimeService()
        .scheduleWithFixedDelay(nowMs -> followWallClock(), PERIOD_MS, PERIOD_MS);
  }

  @Override
  public void processElement(StreamRecord<FlinkAdEvent> record) {
    output.collect(record);
  }

  @Override
  public void processWatermark(Watermark mark) {
    advance(mark.getTimestamp());
  }

  /** Not passed on: Flink SQL's local aggregation would sit on its sums while it is idle. */
  @Override
  public void processWatermarkStatus(WatermarkStatus status) {
    idle = status.isIdle();
  }

  private void followWallClock() {
    if (idle) {
      advance(System.currentTimeMillis() - SLACK_MS);
    }
  }

  private void advance(long timeMs) {
    if (timeMs > watermarkMs && timeMs != Watermark.MAX_WATERMARK.getTimestamp()) {
      for (; nextTickMs <= timeMs; nextTickMs += FlinkBaseline.WINDOW_MS) {
        output.collect(new StreamRecord<>(new FlinkAdEvent(), nextTickMs));
      }
      watermarkMs = timeMs;
      output.emitWatermark(new Watermark(timeMs));
    }
  }
}
