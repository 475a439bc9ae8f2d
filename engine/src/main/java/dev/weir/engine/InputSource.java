package dev.weir.engine;

/**
 * A job's input topic, divided into windows either by its brokers' stamps or by recorded cuts.
 * Nothing that reads it needs to know which. For any thread.
 */
public interface InputSource extends AutoCloseable {
  InputConnection connect();

  /**
   * Whether producers' timestamps placed an edge of a window, or may yet, since no node read the
   * end offsets there. It waits a moment for a cut that another node has seen first.
   */
  default boolean isCutByTimestamps(long windowMs, long windowEndMs) {
    return false;
  }

  /** A time by which the log is known to have lost records that no reader may have met, or -1. */
  default long lostByMs() {
    return -1;
  }

  @Override
  default void close() {}
}
