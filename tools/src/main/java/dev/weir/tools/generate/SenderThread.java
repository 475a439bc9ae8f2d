package dev.weir.tools.generate;

import static dev.weir.tools.traffic.Traffic.TRANSACTION_MS;

import dev.weir.tools.common.WorkShare;
import dev.weir.tools.traffic.GeneratedAdEvent;
import dev.weir.tools.traffic.Traffic;
import dev.weir.tools.traffic.TrafficRecordEncoder;
import java.util.List;
import java.util.Optional;

/**
 * One thread and its sink, sending their share of every millisecond's events. The loop is open:
 * after a hold-up it sends all that has fallen due, as fast as it can, and skips nothing.
 */
final class SenderThread {

  /** Waking for every millisecond would cost more than a light load does. */
  private static final long NAP_MS = 4;

  private final Generator.Options options;
  private final Traffic traffic;
  private final WorkShare share;
  private final EventSink sink;
  private final Optional<AckFile> ackFile;
  private final TrafficRecordEncoder writer;
  private final GeneratedAdEvent event = new GeneratedAdEvent();

  // Read or written by the supervising thread.
  private volatile long positionMs;
  private volatile long sent;
  private volatile boolean stopping;
  private volatile Exception failure;

  SenderThread(
      Generator.Options options, WorkShare share, EventSink sink, Optional<AckFile> ackFile) {
    this.options = options;
    this.traffic = options.traffic();
    this.share = share;
    this.sink = sink;
    this.ackFile = ackFile;
    this.writer = options.example().writer(traffic);
  }

  /** Returns once every event is acknowledged, or sending has failed. */
  void run(TrafficClock clock) {
    try {
      long durationMs = options.durationMs();
      for (long fromMs = 0; fromMs < durationMs && !stopping; fromMs += TRANSACTION_MS) {
        sendStretch(clock, fromMs, Math.min(durationMs, fromMs + TRANSACTION_MS));
      }
      sink.flush();
      keep(sink.endStretch(false));
    } catch (RuntimeException e) {
      failure = e;
    }
  }

  /** Makes {@link #run} finish early. */
  void stop() {
    stopping = true;
  }

  /** The time on the schedule before which everything has been handed to the sink. */
  long positionMs() {
    return positionMs;
  }

  long sent() {
    return sent;
  }

  Optional<Exception> failure() {
    return Optional.ofNullable(failure);
  }

  private void sendStretch(TrafficClock clock, long fromMs, long toMs) {
    long count = sent;
    for (long timeMs = fromMs; timeMs < toMs && !stopping; timeMs++) {
      do {
        sink.idle(timeMs > clock.elapsedMs() ? NAP_MS : 0);
      } while (timeMs > clock.elapsedMs() && !stopping);
      count += sendMillisecond(timeMs);
      positionMs = timeMs + 1;
      sent = count;
    }
    keep(sink.endStretch(traffic.isAborted(fromMs)));
  }

  private long sendMillisecond(long timeMs) {
    long dueFrom = traffic.eventsBefore(timeMs);
    long dueTo = traffic.eventsBefore(timeMs + 1);
    long processFrom = options.part().start(dueFrom, dueTo);
    long processTo = options.part().end(dueFrom, dueTo);
    long from = share.start(processFrom, processTo);
    long to = share.end(processFrom, processTo);
    for (long number = from; number < to; number++) {
      traffic.describe(number, timeMs, event);
      sink.send(event, writer.key(event), writer.value(event));
    }
    return to - from;
  }

  private void keep(List<AckedRange> ranges) {
    ackFile.ifPresent(file -> file.append(ranges));
  }
}
