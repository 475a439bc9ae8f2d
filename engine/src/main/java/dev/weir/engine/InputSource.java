package dev.weir.engine;

import dev.weir.core.arrival.edge.CutDoubt;
import dev.weir.core.arrival.edge.CutPlace;
import dev.weir.core.arrival.edge.WindowEdges;
import dev.weir.core.merge.MergeDecision;
import java.util.List;

/**
 * A job's input topic, divided into windows either by its brokers' stamps or by recorded cuts.
 * Nothing that reads it needs to know which. For any thread.
 */
public interface InputSource extends AutoCloseable {
  InputConnection connect();

  /**
   * What a result should say of its window's cuts. It waits a moment for a cut that another node
   * has seen first.
   */
  default WindowEdges edgesOfResult(MergeDecision result, long windowEndMs) {
    return WindowEdges.SOUND;
  }

  /** The same for a recount. It may have to read the cuts again from their topic. */
  default WindowEdges edgesOfRecount(long windowMs, long windowEndMs) {
    return WindowEdges.SOUND;
  }

  /** How far a past boundary's cuts may be from where the log then ended. */
  default CutDoubt doubtAt(long boundaryMs) {
    return CutDoubt.NONE;
  }

  /**
   * By partition, one source's cuts. It has none if brokers stamp it, or if that time is to come.
   */
  default List<CutPlace> cutsAt(int source, long boundaryMs) {
    return List.of();
  }

  /**
   * The latest time by which a source's log is known to have lost records, even if no reader has
   * noticed; or -1.
   */
  default long lostByMs(int source) {
    return -1;
  }

  /** Whether the brokers agree that an input topic does not exist. It may wait a second. */
  default boolean isDeleted(String topic) {
    return false;
  }

  @Override
  default void close() {}
}
