package dev.weir.engine.recount;

import dev.weir.core.recount.RecountBacklog;
import dev.weir.engine.NodeContext;
import java.util.Arrays;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.stream.IntStream;
import org.apache.kafka.common.TopicPartition;

/**
 * Tells a composer which panes the coordinator has done with. Recounts come in any order, so
 * nothing in their own topic shows that one is gone. One thread owns an instance.
 */
public final class WrittenPaneRecounts {

  private static final long LOOK_MS = 10_000;

  private final NodeContext context;
  private final RecountCpuThrottle throttle;

  private long lookedMs;
  private long ledgerOffset;
  private Optional<RecountBacklog> backlog = Optional.empty();

  /** By shard, where the recounted panes ended at some time after that backlog was saved. */
  private long[] ends;

  WrittenPaneRecounts(NodeContext context, RecountCpuThrottle throttle) {
    this.context = context;
    this.throttle = throttle;
  }

  /**
   * An offset before which a shard's recount of a pane was written, if it is known to have been.
   */
  public OptionalLong offsetAfter(int shard, long paneMs) {
    if (!isSettled(paneMs)
        && context.clock().nowMs() - lookedMs >= LOOK_MS
        && !throttle.isInBurst()) {
      lookedMs = context.clock().nowMs();
      try (var reader = new JobTopicRangeReader(context.kafka(), context.admin())) {
        look(reader);
      }
    }
    return isSettled(paneMs) && shard < ends.length
        ? OptionalLong.of(ends[shard])
        : OptionalLong.empty();
  }

  private boolean isSettled(long paneMs) {
    return backlog.filter(saved -> saved.wasSettled(paneMs)).isPresent();
  }

  private void look(JobTopicRangeReader reader) {
    var ledger = new TopicPartition(context.topics().recountLedger(), 0);
    long end = reader.end(ledger);
    byte[][] last = {null};
    reader.read(
        ledger,
        ledgerOffset <= end ? ledgerOffset : 0,
        end,
        record -> {
          if (Arrays.equals(record.key(), RecountPublisher.key(RecountPublisher.BACKLOG))) {
            last[0] = record.value();
          }
          return true;
        });
    if (last[0] != null) {
      int shards = context.history().get().latest().shards();
      String id = reader.describe(context.topics().recounts()).topicId().toString();
      ends =
          IntStream.range(0, shards)
              .mapToLong(s -> reader.end(new TopicPartition(context.topics().paneRecounts(), s)))
              .toArray();
      backlog = RecountBacklog.parse(context.history().get()::jobAt, shards, id, last[0]);
    }
    ledgerOffset = end;
  }
}
