package dev.weir.kafka.commit;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.record.internal.RecordBatch;
import org.apache.kafka.common.requests.FetchRequest;

/**
 * The transaction markers in a stretch of one partition's log that lies ahead of its reader. They
 * are kept from one fetch to the next, so a transaction that spans many fetches is searched once.
 * The stretch is no longer than one transaction and one fetch.
 */
final class MarkersAhead {

  private final Uuid topicId;
  private final Optional<Integer> leaderEpoch;

  /** For each producer, its markers by offset. True is an abort. */
  private final Map<Long, NavigableMap<Long, Boolean>> markers = new HashMap<>();

  private long from;
  private long to;

  /** An empty stretch at an offset of the log that a fetch was answered from. */
  MarkersAhead(FetchRequest.PartitionData asked, long offset) {
    topicId = asked.topicId;
    leaderEpoch = asked.currentLeaderEpoch;
    from = offset;
    to = offset;
  }

  /** Whether it is of the log that another fetch was answered from, and reaches an offset. */
  boolean isOfUseAt(FetchRequest.PartitionData asked, long offset) {
    return topicId.equals(asked.topicId)
        && leaderEpoch.filter(epoch -> epoch >= 0).isPresent()
        && leaderEpoch.equals(asked.currentLeaderEpoch)
        && from <= offset
        && offset <= to;
  }

  /** Forgets all that is before an offset. */
  void beginAt(long offset) {
    markers.values().forEach(byOffset -> byOffset.headMap(offset).clear());
    markers.values().removeIf(Map::isEmpty);
    from = offset;
  }

  /** The offset at which the stretch ends. */
  long end() {
    return to;
  }

  /** What to fetch to make the stretch longer. The broker refuses it if it has another log now. */
  FetchRequest.PartitionData next(int bytes) {
    return new FetchRequest.PartitionData(
        topicId, to, FetchRequest.INVALID_LOG_START_OFFSET, bytes, leaderEpoch);
  }

  /** Takes the batches that follow the stretch. */
  void extend(List<RecordBatch> batches) {
    for (RecordBatch batch : batches) {
      if (batch.isControlBatch()) {
        markers
            .computeIfAbsent(batch.producerId(), any -> new TreeMap<>())
            .put(batch.baseOffset(), SoundBatches.isAbort(batch));
      }
      to = batch.nextOffset();
    }
  }

  boolean endsTransactionsOf(Set<Long> producers) {
    return markers.keySet().containsAll(producers);
  }

  /** Whether the transaction that a producer has open at the stretch's start is seen to abort. */
  boolean aborts(long producer) {
    return markers.containsKey(producer) && markers.get(producer).firstEntry().getValue();
  }
}
