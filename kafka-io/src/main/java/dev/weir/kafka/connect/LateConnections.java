package dev.weir.kafka.connect;

/**
 * When connections last had an answer overdue. A slow Kafka holds up several of a process's at
 * once, and a firewall that has forgotten one holds up only that. For any thread.
 */
final class LateConnections {
  static final LateConnections OF_THIS_PROCESS = new LateConnections();

  private Object last;
  private long lastMs = Long.MIN_VALUE;

  /** The same for the latest that is not the last one. */
  private long otherMs = Long.MIN_VALUE;

  /** Notes that a connection is late, and says when any other last was. */
  synchronized long note(Object connection, long nowMs) {
    if (!connection.equals(last)) {
      last = connection;
      otherMs = lastMs;
    }
    lastMs = nowMs;
    return otherMs;
  }
}
