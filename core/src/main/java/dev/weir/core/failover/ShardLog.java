package dev.weir.core.failover;

import dev.weir.core.control.SamplePlan;
import dev.weir.core.merge.LargestEventsReport;
import dev.weir.core.merge.LeaderWindowOffsets;
import dev.weir.core.merge.MergeDecision;
import dev.weir.core.merge.PublicationLedger;
import dev.weir.core.merge.Result;
import dev.weir.core.merge.SumsSpool;
import dev.weir.core.sample.LossNote;
import dev.weir.core.sample.Partial;
import dev.weir.core.slice.ShardGaps;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/**
 * The operations that a {@link MergerReplica} needs from the log, for one shard. Kafka and the
 * simulator both implement it.
 */
public interface ShardLog extends FencedLog {

  /** Receives committed records. Those of the ledger are in order, and so are the partials. */
  interface Listener {
    void claimed(String node, long offset);

    void published(PublicationLedger ledger);

    void heartbeat(Heartbeat heartbeat);

    void recounted(LargestEventsReport recount);

    /** The note of a partial that the log may have lost. It may come more than once. */
    void lossNoted(LossNote note);

    /** The partial is empty if it is corrupt. */
    void partial(Optional<Partial> partial, long offset);
  }

  /** When this node last regained touch with the log. */
  long reconnectedMs();

  /** The least that a replicated write to the shard's broker has lately taken. */
  default long roundTripMs() {
    return 0;
  }

  /** For how long in all {@link #poll} and {@link #letGather} have had nothing to deliver. */
  default long waitedMs() {
    return 0;
  }

  /**
   * Empty while it is not known for every window that has ended, or notes of losses may be still to
   * come. It does not wait.
   */
  Optional<InputStatus> inputStatus();

  /** Whether a partition's windows lie between recorded cuts. */
  default boolean isByArrival(int partition) {
    return false;
  }

  /**
   * Starts to ask the input's leaders where a window lies, or goes on doing so, and gives what they
   * have said so far, by partition. It does not wait, and does not count as the one request.
   */
  Map<Integer, LeaderWindowOffsets> edges(LeaderWindowOffsets.Request request);

  /**
   * Starts to look for this shard's decision about the window that holds a time, under any version
   * of the job, or goes on doing so. It gives what that knew of each partition, or an empty list if
   * it found none. It does not wait, and gives nothing for the few seconds that a first look takes.
   */
  default Optional<List<MergeDecision.Used>> decidedAt(long timeMs) {
    return Optional.of(List.of());
  }

  /** Delivers what is new, and may wait up to the timeout for something to come. */
  void poll(long timeoutMs, Listener listener);

  /**
   * Says that nothing is urgent for this long. If polling is expensive the log may sleep meanwhile,
   * so that the next poll gets many records at once.
   */
  default void letGather(long waitMs) {}

  /** Asks for the ledger's end offset. */
  Reply ledgerEnd();

  /** Every ledger record before this offset has been delivered. */
  long ledgerPosition();

  /** From now on, delivers the partials and heartbeats too, beginning at an offset. */
  void followPartials(long offset);

  void holdPartials(boolean hold);

  /** The most that a decision may take. */
  default int largestRecordBytes() {
    return Integer.MAX_VALUE;
  }

  /** Room for a window's partials that do not fit in memory. */
  default SumsSpool spool() {
    return SumsSpool.NONE;
  }

  /**
   * Fences every earlier leader, and then commits the node's name to the ledger. Replies with that
   * record's offset. Whoever has read so far has seen all that earlier leaders published; an end
   * offset would not do, since a deposed broker could give a stale one.
   */
  Reply claim(String node);

  /** Does the work of closing a long window, perhaps after some of the node's other shards. */
  default void inTurn(Runnable closing) {
    closing.run();
  }

  /** Serializes a result ahead of {@link #write}. Doing so again for the same decision is free. */
  void render(Result result, MergeDecision decision);

  /** Does all the work of writing a result, and sends nothing. */
  default void rehearse(Result result, MergeDecision decision) {}

  /**
   * Begins a transaction, and writes a result, its decision and the new ledger. Replies, once only
   * the commit is left, with the time at which the log stamped the result.
   */
  Reply write(Result result, MergeDecision decision, PublicationLedger ledger);

  /** Tells the readers what to sample. A plan may be lost, which costs only accuracy. */
  void announce(SamplePlan plan);

  /** Tells the planners of help what the shard lacks. That too may be lost. */
  default void report(ShardGaps gaps) {}
}
