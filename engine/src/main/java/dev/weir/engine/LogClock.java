package dev.weir.engine;

import java.util.List;

/** The brokers' time, which windows and deadlines follow. A worker thread keeps it right. */
public interface LogClock extends WorkerThread.Task {
  /** The time by the log's clock. For any thread. */
  long nowMs();

  /**
   * A time that a broker's own clock is known to have passed, or 0. A caller that needs a later one
   * asks again. For any thread.
   */
  long passedMs(int broker);

  /** When brokers took none of its writes. */
  BrokerStalls stalls();

  /** The brokers whose clocks hold up the close of their partitions. For any thread. */
  default List<InputFindings.SlowClock> slowClocks() {
    return List.of();
  }

  /**
   * Whether only one of several brokers gives the time, and this machine's clock is far from it.
   * For any thread.
   */
  default boolean isDisputed() {
    return false;
  }

  /** When a broker last answered after a silence. For any thread. */
  long recoveredMs();

  /**
   * Says that other nodes read every broker's clock, and have the same time as this one. For a few
   * seconds it may then read only the clocks that it is asked about, and know of no others' stalls.
   * For any thread.
   */
  default void othersReadEveryBroker() {}

  /** From now on, windows may end at any multiple of this length. For any thread. */
  default void readEvery(long lengthMs) {}

  /** From now on, windows close on the clocks of these topics' leaders. For any thread. */
  default void follow(List<String> inputTopics) {}

  /**
   * Waits for a broker's stamp, before which the time is only this machine's guess. It throws
   * Kafka's {@code TimeoutException} if none comes.
   */
  void awaitFirstReading();

  /**
   * The same for a caller that only waits for windows to end. A clock that places no cuts may let
   * it go on with the guess.
   */
  default void awaitTimeToWaitBy() {
    awaitFirstReading();
  }
}
