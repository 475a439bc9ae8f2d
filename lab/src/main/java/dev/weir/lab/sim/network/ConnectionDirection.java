package dev.weir.lab.sim.network;

import java.util.ArrayDeque;
import java.util.Queue;

/**
 * One direction of a connection. Its messages arrive in order, so a small one waits behind a large
 * one. Within a step only the machine that opened it touches it.
 */
public final class ConnectionDirection {

  /** Some bytes on their way. */
  public static final class Message {
    private final double sentMs;
    private double bytesLeft;
    private double arrivalMs = Double.POSITIVE_INFINITY;

    private Message(double bytes, double sentMs) {
      this.sentMs = sentMs;
      bytesLeft = bytes;
    }

    /** Infinite until its last byte has left. */
    public double arrivalMs() {
      return arrivalMs;
    }
  }

  private final Network network;
  private final Link owner;
  private final Link from;
  private final Link to;
  private final Queue<Message> queue = new ArrayDeque<>();
  private double sendingUntilMs;
  private double unsettledBytes;
  private boolean isActive;

  ConnectionDirection(Network network, Link owner, Link from, Link to) {
    this.network = network;
    this.owner = owner;
    this.from = from;
    this.to = to;
  }

  /** The time may be ahead of the network's, since a busy machine's clock runs ahead. */
  public Message send(long bytes, double atMs) {
    Message message = new Message((double) Math.max(1, bytes), atMs);
    queue.add(message);
    if (!isActive) {
      isActive = true;
      owner.active.add(this);
    }
    advance();
    return message;
  }

  /** Drops what has not left yet. */
  public void reset() {
    queue.clear();
  }

  public double latencyMs() {
    return from.latencyMs + to.latencyMs;
  }

  boolean isWaiting() {
    return !queue.isEmpty() && queue.peek().sentMs < network.stepEndMs();
  }

  /** Sends as much as its share of both channels allows. */
  void advance() {
    double allowed = Math.min(from.out.share(), to.in.share());
    double bytesPerMs = Math.min(from.out.bytesPerMs(), to.in.bytesPerMs());
    while (isWaiting() && unsettledBytes < allowed) {
      Message head = queue.peek();
      double left = allowed - unsettledBytes;
      double bytes = Math.min(head.bytesLeft, left);
      double startMs = Math.max(Math.max(sendingUntilMs, head.sentMs), (double) network.nowMs());
      sendingUntilMs = startMs + bytes / bytesPerMs;
      head.bytesLeft -= bytes;
      unsettledBytes += bytes;
      if (head.bytesLeft > 0) {
        return;
      }
      queue.remove().arrivalMs = sendingUntilMs + latencyMs();
    }
  }

  /** Takes what it has sent from the room of the channels, which others share. */
  void settle() {
    from.out.use(unsettledBytes);
    to.in.use(unsettledBytes);
    unsettledBytes = 0;
  }

  void countUser() {
    from.out.countUser();
    to.in.countUser();
  }

  void countWaiting() {
    from.out.countWaiting();
    to.in.countWaiting();
  }

  /** Says whether it has nothing more to send, and so leaves its owner's list. */
  boolean retire() {
    isActive = !queue.isEmpty();
    return !isActive;
  }
}
