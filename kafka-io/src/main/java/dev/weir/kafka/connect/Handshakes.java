package dev.weir.kafka.connect;

import java.net.InetSocketAddress;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/**
 * The connections that this whole process is setting up to one address. Only a few are under way at
 * once, so the process backs off to whatever rate the broker accepts, and the broker's queue stays
 * short. For any thread.
 */
final class Handshakes {
  static final int MOST_AT_ONCE = 8;

  /** One more is let through this often, in case those under way were lost in an outage. */
  static final long EXTRA_EVERY_MS = 1000;

  /** A consumer that is not polled leaves its handshakes unattended, and they must not count. */
  static final long UNATTENDED_MS = 500;

  private static final Map<InetSocketAddress, Handshakes> BY_ADDRESS = new ConcurrentHashMap<>();

  private final Map<Object, Long> attendedMs = new HashMap<>();
  private long lastBeganMs;
  private long newestDoneBeganMs = Long.MIN_VALUE;
  private long newestDoneTookMs;

  static Handshakes with(InetSocketAddress address) {
    return BY_ADDRESS.computeIfAbsent(address, any -> new Handshakes());
  }

  synchronized boolean tryBegin(Object connection, long nowMs) {
    attendedMs.values().removeIf(lastMs -> nowMs - lastMs > UNATTENDED_MS);
    if (attendedMs.size() >= MOST_AT_ONCE && nowMs - lastBeganMs < EXTRA_EVERY_MS) {
      return false;
    }
    lastBeganMs = nowMs;
    attend(connection, nowMs);
    return true;
  }

  synchronized void attend(Object connection, long nowMs) {
    attendedMs.put(connection, nowMs);
  }

  synchronized void forget(Object connection) {
    attendedMs.remove(connection);
  }

  synchronized void done(Object connection, long beganMs, long nowMs) {
    forget(connection);
    if (beganMs >= newestDoneBeganMs) {
      newestDoneBeganMs = beganMs;
      newestDoneTookMs = nowMs - beganMs;
    }
  }

  /** Whether one that began much later is done. Brokers accept in order, so this one is lost. */
  synchronized boolean isOvertaken(long beganMs) {
    return newestDoneBeganMs >= beganMs + Math.max(EXTRA_EVERY_MS, newestDoneTookMs);
  }
}
