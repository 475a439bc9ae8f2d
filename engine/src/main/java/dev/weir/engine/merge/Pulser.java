package dev.weir.engine.merge;

import dev.weir.core.job.Job;
import dev.weir.core.merge.Pulse;
import dev.weir.engine.Context;
import dev.weir.engine.Worker;
import dev.weir.engine.kafka.Topics;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import org.apache.kafka.clients.producer.ProducerRecord;

/**
 * Sends a seat's pulses. It has a thread of its own, so that a publisher that is busy with a large
 * result or a slow commit is not taken for dead.
 */
final class Pulser implements Worker.Task {

  private static final long IDLE_MS = 500;

  private final Context context;
  private final Seat seat;
  private final int shard;
  private Future<?> last = CompletableFuture.completedFuture(null);

  Pulser(Context context, Seat seat, int shard) {
    this.context = context;
    this.seat = seat;
    this.shard = shard;
  }

  @Override
  public void step() {
    Job job = context.layout().job();
    long nowMs = context.clock().nowMs();
    if (nowMs < seat.owedSinceMs()) {
      Worker.rest(Math.min(IDLE_MS, seat.owedSinceMs() - nowMs));
      return;
    }
    Worker.rest(Pulse.untilNextMs(nowMs - job.windowOf(nowMs), job.deadlineMs()));
    nowMs = context.clock().nowMs();
    if (nowMs >= seat.owedSinceMs() && last.isDone()) {
      byte[] pulse = new Pulse(context.node(), seat.isPublishing(), nowMs).toBytes();
      var record =
          new ProducerRecord<>(context.topics().partials(), shard, Topics.pulseKey(), pulse);
      last = context.producer().send(record, (saved, error) -> acknowledged(error == null));
    }
  }

  private void acknowledged(boolean saved) {
    if (saved) {
      seat.pulseWasSaved();
    }
  }

  @Override
  public void finish() {}
}
