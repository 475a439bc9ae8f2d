package dev.weir.engine;

/**
 * A job's input topic, divided into windows either by its brokers' stamps or by recorded cuts.
 * Nothing that reads it needs to know which. For any thread.
 */
public interface InputSource extends AutoCloseable {
  InputConnection connect();

  /**
   * Whether no node read the end offsets at one of a window's edges, so that the edge is placed by
   * the producers' timestamps. It waits a moment for a cut that another node has seen first.
   */
  default boolean isCutByTimestamps(long windowMs, long windowEndMs) {
    return false;
  }

  /**
   * The latest time by which the log is known to have lost records, even if no reader has noticed;
   * or -1.
   */
  default long lostByMs() {
    return -1;
  }

  @Override
  default void close() {}
}
