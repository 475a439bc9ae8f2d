package dev.weir.kafka.follow;

import java.util.Map;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.ListOffsetsResult.ListOffsetsResultInfo;
import org.apache.kafka.clients.admin.OffsetSpec;
import org.apache.kafka.common.TopicPartition;

/**
 * Where following begins, and begins again if the partition no longer has the next offset.
 *
 * @param first if present, the offset to try before that
 */
public record FollowFrom(OffsetSpec place, int offsetsBack, OptionalLong first) {
  public static final FollowFrom BEGINNING = new FollowFrom(OffsetSpec.earliest(), 0);
  public static final FollowFrom LAST_RECORD = new FollowFrom(OffsetSpec.latest(), 1);
  public static final FollowFrom END = new FollowFrom(OffsetSpec.latest(), 0);

  public FollowFrom(OffsetSpec place, int offsetsBack) {
    this(place, offsetsBack, OptionalLong.empty());
  }

  /** An offset, or the beginning if the partition does not have it. */
  public static FollowFrom offset(long offset) {
    return new FollowFrom(OffsetSpec.earliest(), 0, OptionalLong.of(offset));
  }

  /** The first record stamped at or after a time, or else the end. */
  public static FollowFrom time(long timeMs) {
    return new FollowFrom(OffsetSpec.forTimestamp(Math.max(0, timeMs)), 0);
  }

  /** The end is asked for first, so that a record which comes between the answers is not missed. */
  CompletableFuture<Long> find(Admin admin, TopicPartition partition) {
    return ask(admin, partition, OffsetSpec.latest())
        .thenCompose(
            end ->
                ask(admin, partition, place)
                    .thenApply(found -> found < 0 ? end : Math.min(found, end)))
        .thenCombine(
            ask(admin, partition, OffsetSpec.earliest()),
            (offset, start) -> Math.max(start, offset - offsetsBack));
  }

  private static CompletableFuture<Long> ask(
      Admin admin, TopicPartition partition, OffsetSpec spec) {
    return admin
        .listOffsets(Map.of(partition, spec))
        .partitionResult(partition)
        .toCompletionStage()
        .thenApply(ListOffsetsResultInfo::offset)
        .toCompletableFuture();
  }
}
