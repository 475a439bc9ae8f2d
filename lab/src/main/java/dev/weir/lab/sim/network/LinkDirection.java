package dev.weir.lab.sim.network;

/**
 * One direction of a {@link Link}: the bytes that it can still carry in this step, and for whom.
 */
final class LinkDirection {

  private final double fullBytesPerMs;
  private double bytesPerMs;

  /** Negative if more was sent in the last step than there was room for. */
  private double room;

  private int waiting;
  private int users;
  private double share;

  LinkDirection(double bytesPerSecond) {
    fullBytesPerMs = bytesPerSecond / 1e3;
    bytesPerMs = fullBytesPerMs;
  }

  void limit(double bytesPerSecond) {
    bytesPerMs = Math.min(fullBytesPerMs, bytesPerSecond / 1e3);
  }

  double bytesPerMs() {
    return bytesPerMs;
  }

  /** Room that went unused is gone, and a debt is carried over. */
  void beginStep(double openMs) {
    room = Math.min(0, room) + bytesPerMs * openMs;
    users = 0;
  }

  void use(double bytes) {
    room -= bytes;
  }

  void countUser() {
    users++;
  }

  void countWaiting() {
    waiting++;
  }

  /** Divides the room among the flows that have been counted as waiting. */
  void shareAmongWaiting() {
    share = Math.max(0, room) / Math.max(1, waiting);
    waiting = 0;
  }

  /** Divides what is left among the flows that were lately in use, and may send again. */
  void shareAmongUsers() {
    share = Math.max(0, room) / Math.max(1, users);
  }

  double share() {
    return share;
  }
}
