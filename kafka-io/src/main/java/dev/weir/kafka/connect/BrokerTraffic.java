package dev.weir.kafka.connect;

import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.IntPredicate;

/** The bytes that this process has exchanged with each broker. For any thread. */
public enum BrokerTraffic {
  /** Requests of every client, without what TLS and TCP add. */
  SENT,
  /** Their answers. */
  RECEIVED,
  /** The batches of input among those. */
  INPUT;

  /** The bits above tell a broker's connections apart; see {@code BrokerClient.connection}. */
  private static final int ID_BITS = (1 << 28) - 1;

  @SuppressWarnings("ImmutableEnumChecker") // Counting is what it is for.
  private final Map<Integer, LongAdder> byBroker = new ConcurrentHashMap<>();

  /** Counts bytes for the id by which a client knows a connection. A bootstrap address has none. */
  public void add(int node, long bytes) {
    if (node >= 0) {
      byBroker.computeIfAbsent(node & ID_BITS, any -> new LongAdder()).add(bytes);
    }
  }

  public long bytes(IntPredicate brokers) {
    return byBroker.entrySet().stream()
        .filter(each -> brokers.test(each.getKey()))
        .mapToLong(each -> each.getValue().sum())
        .sum();
  }
}
