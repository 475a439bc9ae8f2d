package dev.weir.core.compose;

import dev.weir.core.failover.FencedLog;
import java.util.List;
import java.util.Optional;

/**
 * The operations that a {@link ComposerReplica} needs from the log. Kafka and the simulator both
 * implement it.
 */
public interface ComposerLog extends FencedLog {

  /** Receives committed records, in order within each feed and within the ledger. */
  interface Listener {
    /** A record of one of the {@linkplain PaneAssembler feeds}. */
    void pane(int feed, long offset, byte[] record);

    /** Another replica has fenced every earlier one. */
    void rivalClaimed();

    void published(ComposerLedger ledger);

    /** What was published has been deleted, so earlier ledgers and snapshots are void. */
    void restarted();
  }

  /** Whether a broker is known to have kept writers waiting from before one time until another. */
  default boolean wasStalled(long beforeMs, long untilMs) {
    return false;
  }

  /** Delivers all that the ledger has so far, and gives the latest snapshot. */
  Optional<byte[]> open(Listener listener);

  /** Begins to deliver a feed, or goes back in it. */
  void readFrom(int feed, long offset);

  /** Reads the first whole message from an offset of a feed on. Deliveries go on as they were. */
  Optional<byte[]> messageAt(int feed, long offset);

  /** Pauses or resumes the delivery of a feed. */
  void hold(int feed, boolean hold);

  /**
   * Whether the version of the job that began at a time has sent all its panes, and a feed has been
   * delivered past the last of them.
   */
  boolean hasDeliveredAll(int feed, long versionMs);

  /**
   * Whether a pane's recount has been written, and a feed of recounts has been delivered past
   * wherever that was. It may take a while to find that out.
   */
  boolean hasPassedRecount(int feed, long paneMs);

  /**
   * Computes a pane exactly, as a version of the job would have. One from outside that version is
   * good only for the given query. It gives every shard's result, or nothing if it is too soon.
   */
  Optional<List<PaneResult>> recount(JobVersions.Version version, String query, long paneMs);

  /** Delivers what is new, and may wait up to the timeout for something to come. */
  void poll(long timeoutMs, Listener listener);

  /**
   * Fences every earlier leader, and replies once it has delivered all that they published. Rivals'
   * claims from before its own are not delivered.
   */
  Reply claim(Listener listener);

  /**
   * Begins a transaction, and writes some windows and the new ledger. It replies with the log's
   * stamp on them, once they are all acknowledged and only the commit is left.
   */
  Reply write(List<ComposedWindow> windows, ComposerLedger ledger);

  /** Commits a snapshot in place of the last. Only for the holder of the claim. */
  void save(byte[] snapshot);
}
