package dev.weir.engine.loss;

import java.util.function.Function;
import org.apache.kafka.clients.admin.ListOffsetsResult.ListOffsetsResultInfo;
import org.apache.kafka.clients.admin.OffsetSpec;
import org.apache.kafka.common.errors.ApiException;

/**
 * Notices that a partition's records have been replaced, though it has grown back to its old end.
 * None that it has seen was stamped later than the latest stamp that the log then had, whatever any
 * clock does. One thread owns an instance.
 */
final class SeenRecords {
  /** A search that meets a damaged batch may never succeed. */
  private static final int MOST_SEARCHES = 3;

  private final Function<OffsetSpec, ListOffsetsResultInfo> log;
  private long end;
  private long latestMs;
  private int failedSearches;

  SeenRecords(Function<OffsetSpec, ListOffsetsResultInfo> log) {
    this.log = log;
  }

  /** Takes an end that the log has just had. If it gives no stamp now, the last end stands. */
  void reach(long newEnd) {
    try {
      long stampMs = newEnd == end ? -1 : log.apply(OffsetSpec.maxTimestamp()).timestamp();
      if (stampMs >= 0) {
        end = newEnd;
        latestMs = Math.max(latestMs, stampMs);
      }
    } catch (ApiException unanswered) {
      // The next end will do.
    }
  }

  /** It throws if it should be asked again. */
  boolean areReplaced() {
    if (end == 0 || ++failedSearches > MOST_SEARCHES) {
      failedSearches = 0;
      return false;
    }
    long firstLater = log.apply(OffsetSpec.forTimestamp(latestMs + 1)).offset();
    failedSearches = 0;
    return firstLater >= 0 && firstLater < end;
  }
}
