package dev.weir.kafka.commit;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Consumer;
import org.apache.kafka.common.IsolationLevel;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.message.FetchResponseData.AbortedTransaction;
import org.apache.kafka.common.message.FetchResponseData.PartitionData;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.RecordBatch;
import org.apache.kafka.common.requests.FetchRequest;
import org.apache.kafka.common.requests.FetchResponse;

/**
 * Completes the lists of aborted transactions in the response to a committed fetch, from each
 * transaction's own marker. A broker that caught up as a follower leaves some out of its lists
 * (journal/bugs/kafka/aborted-on-a-follower.md).
 *
 * <p>It reads on past the fetch for the markers of transactions that the fetch ended in. Those
 * exist, since the fetch ended at the last stable offset or before it. They may lie past that
 * offset, so the search reads uncommitted records.
 *
 * <p>Damage may have taken a marker, and the producer's next one is another transaction's. So for a
 * transaction that is open at a damaged batch, the broker's list stands.
 */
public final class MarkerSearch {

  private static final int FIRST_PARTITION_BYTES = 64 << 10;
  private static final int MOST_BYTES = 4 << 20;

  /** Sends to the broker that answered the fetch. The handler gets nothing if that fails. */
  public interface Broker {
    void fetch(FetchRequest.Builder request, Consumer<Optional<FetchResponse>> handler);
  }

  /** What one client's searches have seen. A search takes a partition's out while it uses it. */
  public static final class Memory {
    private final Map<TopicPartition, MarkersAhead> seen = new ConcurrentHashMap<>();
  }

  /**
   * A partition's answer that ends inside some transactions.
   *
   * @param open for each of their producers, the transaction's first offset in the answer
   */
  private record Unfinished(PartitionData part, Map<Long, Long> open, MarkersAhead ahead) {
    boolean isDecided() {
      return ahead.endsTransactionsOf(open.keySet());
    }
  }

  private final Memory memory;
  private final Map<TopicPartition, Unfinished> unfinished = new LinkedHashMap<>();
  private int partitionBytes = FIRST_PARTITION_BYTES;

  public MarkerSearch(Memory memory) {
    this.memory = memory;
  }

  /** Takes one partition's part of the response, which it will change. */
  public void add(TopicPartition partition, FetchRequest.PartitionData asked, PartitionData part) {
    if (!SoundBatches.mayHaveTransactions(part)) {
      return;
    }
    part.setAbortedTransactions(
        new ArrayList<>(Optional.ofNullable(part.abortedTransactions()).orElse(List.of())));
    SoundBatches sound = SoundBatches.of(part);
    Map<Long, Long> open = followTransactions(part, sound.batches());
    if (open.isEmpty() || sound.endInDamage()) {
      return;
    }
    long end = sound.batches().get(sound.batches().size() - 1).nextOffset();
    MarkersAhead ahead =
        Optional.ofNullable(memory.seen.remove(partition))
            .filter(earlier -> earlier.isOfUseAt(asked, end))
            .orElseGet(() -> new MarkersAhead(asked, end));
    ahead.beginAt(end);
    var its = new Unfinished(part, open, ahead);
    unfinished.put(partition, its);
    if (its.isDecided()) {
      settle(partition);
    }
  }

  /** Lists those that abort within some batches, and gives those that are open after them. */
  private static Map<Long, Long> followTransactions(PartitionData part, List<RecordBatch> batches) {
    Map<Long, Long> open = new HashMap<>();
    for (RecordBatch batch : batches) {
      if (batch.isControlBatch()) {
        Long firstOffset = open.remove(batch.producerId());
        if (firstOffset != null && SoundBatches.isAbort(batch)) {
          listAsAborted(part, batch.producerId(), firstOffset);
        }
      } else if (batch.isTransactional() && batch.countOrNull() > 0) {
        open.putIfAbsent(batch.producerId(), batch.baseOffset());
      }
    }
    return open;
  }

  /** A transaction may be listed twice. */
  private static void listAsAborted(PartitionData part, long producer, long firstOffset) {
    part.abortedTransactions()
        .add(new AbortedTransaction().setProducerId(producer).setFirstOffset(firstOffset));
  }

  /** Whether {@link #run} needs no request, and so ends at once. */
  public boolean isDone() {
    return unfinished.isEmpty();
  }

  /**
   * Fetches until every list is complete. A partition whose markers cannot be had loses its
   * records, and gets an error after which a client looks the leader up and asks again.
   */
  public void run(Broker broker, Runnable whenDone) {
    if (isDone()) {
      whenDone.run();
      return;
    }
    Map<TopicPartition, FetchRequest.PartitionData> asked = new LinkedHashMap<>();
    unfinished.forEach((partition, its) -> asked.put(partition, its.ahead().next(partitionBytes)));
    partitionBytes = Math.min(4 * partitionBytes, MOST_BYTES);
    broker.fetch(
        FetchRequest.Builder.forConsumer(ApiKeys.FETCH.latestVersion(), 0, 1, asked)
            .isolationLevel(IsolationLevel.READ_UNCOMMITTED)
            .setMaxBytes(MOST_BYTES),
        response -> {
          if (!response.map(its -> takeResponse(asked, its)).orElse(false)) {
            List.copyOf(unfinished.keySet()).forEach(this::giveUp);
          }
          run(broker, whenDone);
        });
  }

  /** Whether it got further, or was kept from that only by a quota. */
  private boolean takeResponse(
      Map<TopicPartition, FetchRequest.PartitionData> asked, FetchResponse response) {
    boolean gotFurther = false;
    for (var part : FetchAnswers.byPartition(asked, response).entrySet()) {
      gotFurther |= takePart(part.getKey(), part.getValue());
    }
    return gotFurther || response.throttleTimeMs() > 0;
  }

  private boolean takePart(TopicPartition partition, PartitionData part) {
    Unfinished its = unfinished.get(partition);
    SoundBatches next = SoundBatches.of(part);
    its.ahead().extend(next.batches());
    if (its.isDecided() || next.endInDamage()) {
      settle(partition);
    } else if (part.errorCode() != Errors.NONE.code()
        || its.ahead().end() >= part.highWatermark()) {
      giveUp(partition);
    } else {
      return !next.batches().isEmpty();
    }
    return true;
  }

  private void settle(TopicPartition partition) {
    Unfinished its = finish(partition);
    its.open()
        .forEach(
            (producer, firstOffset) -> {
              if (its.ahead().aborts(producer)) {
                listAsAborted(its.part(), producer, firstOffset);
              }
            });
  }

  private void giveUp(TopicPartition partition) {
    finish(partition)
        .part()
        .setRecords(MemoryRecords.EMPTY)
        .setErrorCode(Errors.OFFSET_NOT_AVAILABLE.code());
  }

  private Unfinished finish(TopicPartition partition) {
    Unfinished its = unfinished.remove(partition);
    memory.seen.put(partition, its.ahead());
    return its;
  }
}
