package dev.weir.kafka.connect;

import java.net.InetSocketAddress;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/** When a broker last sent this process a byte, on any connection. For any thread. */
final class BrokerPresence {
  /** Spares threads from all writing at each answer. */
  private static final long PRECISION_MS = 10;

  private static final Map<String, BrokerPresence> BY_NAME = new ConcurrentHashMap<>();

  private volatile long heardMs = Long.MIN_VALUE;

  /** A name may stand for several addresses, and so it is the name that counts. */
  static BrokerPresence at(InetSocketAddress address) {
    return BY_NAME.computeIfAbsent(
        address.getHostString() + ":" + address.getPort(), any -> new BrokerPresence());
  }

  void heard(long nowMs) {
    if (nowMs - PRECISION_MS > heardMs) {
      heardMs = nowMs;
    }
  }

  long heardMs() {
    return heardMs;
  }
}
