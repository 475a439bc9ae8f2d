package dev.weir.lab.sim.cluster;

import dev.weir.lab.sim.network.ConnectionDirection;
import java.util.ArrayDeque;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Queue;

/**
 * One of a node's Kafka producers. It has one connection to each broker, so a record waits behind
 * all that was sent to that broker before it. One that is not acknowledged is sent again later. A
 * broker replicates all its writes in order, in a time that follows their bytes.
 */
final class SimulatedNodeProducer {

  /** The least time from a record's arrival at the leader until the followers have it. */
  private static final long REPLICATION_MS = 5;

  private static final class Write {
    final ConnectionDirection.Message message;
    final long bytes;
    final long delayMs;
    final Runnable append;
    final Runnable acknowledge;
    boolean isAppended;

    /** Its place in the broker's queue for replication; negative until it has one. */
    long end = -1;

    Write(
        ConnectionDirection.Message message,
        long bytes,
        long delayMs,
        Runnable append,
        Runnable acknowledge) {
      this.message = message;
      this.bytes = bytes;
      this.delayMs = delayMs;
      this.append = append;
      this.acknowledge = acknowledge;
    }

    boolean isDue(long nowMs) {
      return message.arrivalMs() + REPLICATION_MS + delayMs <= nowMs;
    }
  }

  private record Connection(ConnectionDirection flow, Queue<Write> writes) {}

  private final SimulatedNode node;
  private final Map<SimulatedBroker, Connection> connections = new LinkedHashMap<>();

  /** What its writes take beyond the node's others, as large ones do on busy brokers. */
  long slowerByMs;

  SimulatedNodeProducer(SimulatedNode node) {
    this.node = node;
  }

  /**
   * Writes to nothing that is shared until a later {@link #deliver}.
   *
   * @param append puts the record in the log; it may be run twice
   * @param acknowledge is run once, when the node learns that the record is saved
   */
  void send(
      SimulatedBroker broker, long bytes, double atMs, Runnable append, Runnable acknowledge) {
    Connection connection =
        connections.computeIfAbsent(
            broker, to -> new Connection(node.link().flowTo(to.link()), new ArrayDeque<>()));
    ConnectionDirection.Message message = connection.flow().send(bytes, atMs);
    connection
        .writes()
        .add(new Write(message, bytes, node.delayMs() + slowerByMs, append, acknowledge));
  }

  /** Appends and acknowledges the records that have reached a broker which is up. */
  void deliver(long nowMs) {
    for (SimulatedBroker broker : connections.keySet().toArray(SimulatedBroker[]::new)) {
      Queue<Write> writes = connections.get(broker).writes();
      for (Write write : writes) {
        if (!broker.isUp(nowMs) || !write.isDue(nowMs)) {
          break;
        }
        write.end = write.end < 0 ? broker.append(write.bytes) : write.end;
      }
      while (broker.isUp(nowMs)
          && !writes.isEmpty()
          && writes.peek().end >= 0
          && broker.hasReplicated(writes.peek().end)) {
        Write write = writes.peek();
        if (!write.isAppended || node.hears()) {
          write.isAppended = true;
          write.append.run();
        }
        if (!node.hears()) {
          break;
        }
        writes.remove().acknowledge.run();
      }
    }
  }
}
