package dev.weir.kafka.connect;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.apache.kafka.common.TopicPartition;

/**
 * Keeps a client from giving up a request only because it is slow.
 *
 * <p>Kafka's clients drop a connection whose answer is late, and send its requests again. A write
 * is then appended twice, and a fetch starts from its first byte, so a slow broker gets more work
 * for being slow. But long timeouts would leave clients waiting for a frozen broker. So timeouts
 * stay short, and a late answer starts a check instead. The request is kept for as long as
 *
 * <ul>
 *   <li>its broker sends this process anything at all, on any connection,
 *   <li>no other broker says that it has been replaced, and
 *   <li>its own connection has not been quiet for very long, or for a few seconds if no other of
 *       this process has been late meanwhile.
 * </ul>
 *
 * <p>Both waits double each time that they prove too short, so resends are few whatever the fault.
 * See journal/decisions/slow-requests.md. For the client's thread.
 */
public final class SlowRequests {
  /** A request is checked from this long before its timeout. */
  static final long CHECKED_FOR_MS = 1000;

  /** How long a live broker's connection may bring nothing, as when a firewall has dropped it. */
  static final long QUIET_CONNECTION_MS = 15_000;

  /** The same while all others are prompt, so that Kafka is not slow. */
  static final long QUIET_ALONE_MS = 4000;

  static final int MOST_DOUBLINGS = 3;

  /** A broker must not time a write out while its client is still waiting. */
  static final int LONGEST_WRITE_MS = (int) ((2 * QUIET_CONNECTION_MS) << MOST_DOUBLINGS);

  private static final long LOOK_EVERY_MS = 50;
  private static final long KEPT_FOR_MS = 150;

  /** Well within the time for which a broker may be silent. */
  private static final long ASK_EVERY_MS = 500;

  /** The waits are back to normal once none has run out for this long. */
  private static final long FORGETS_AFTER_MS = 30_000;

  /** A client's requests, by the id of the node that owes their answers. */
  interface InFlight {
    /** Until the first times out, unless it is kept. Negative if that time has passed. */
    long untilTimeoutMs(String node);

    /** How long a broker with nothing new may hold one of them. */
    long heldMs(String node);

    List<TopicPartition> written(String node);

    /** None will time out in the next so many milliseconds. */
    void keepFor(String node, long ms);
  }

  /** Asks brokers about a slow one, on other connections than the client's. Nothing may block. */
  public interface Check extends AutoCloseable {
    /** Has the broker say anything, and asks another whether it still leads. */
    void ask(String node, List<TopicPartition> written);

    /** Whether the broker is known to have left the cluster, or the lead of such a partition. */
    boolean isReplaced(String node, List<TopicPartition> written);

    @Override
    void close();
  }

  /**
   * A connection that owes an answer.
   *
   * @param quietMs for how long it has owed one, and brought no byte
   * @param silentMs for how much of that time the broker's other connections brought none either
   */
  record Waiting(String node, long quietMs, long silentMs) {}

  private static final class Suspect {
    long asksAtMs = Long.MIN_VALUE;
    boolean isGivenUp;
    long givenUpMs;
    int doublings;
  }

  private final InFlight requests;
  private final Check check;
  private final long timeoutMs;
  private final LateConnections late;
  private final Map<String, Suspect> suspects = new HashMap<>();

  private volatile long keptMs = Long.MIN_VALUE;

  SlowRequests(InFlight requests, Check check, long timeoutMs, LateConnections late) {
    this.late = late;
    this.requests = requests;
    this.check = check;
    this.timeoutMs = timeoutMs;
  }

  /** How long the client may sleep before that connection must be looked at. */
  long untilLookMs(Waiting connection) {
    return Math.max(LOOK_EVERY_MS, untilSlowMs(connection));
  }

  private long untilSlowMs(Waiting connection) {
    long untilTimeoutMs = requests.untilTimeoutMs(connection.node);
    long untilOverdueMs = requests.heldMs(connection.node) + LOOK_EVERY_MS - connection.quietMs;
    return Math.max(
        untilTimeoutMs - CHECKED_FOR_MS, Math.min(untilTimeoutMs - KEPT_FOR_MS, untilOverdueMs));
  }

  /** Is called just before the client looks for requests that have timed out. */
  void look(Waiting connection, long nowMs) {
    if (untilSlowMs(connection) > 0) {
      return;
    }
    String node = connection.node;
    Suspect suspect = suspects.computeIfAbsent(node, any -> new Suspect());
    List<TopicPartition> written = requests.written(node);
    if (nowMs >= suspect.asksAtMs) {
      check.ask(node, written);
      suspect.asksAtMs = nowMs + ASK_EVERY_MS;
    }
    if (nowMs - suspect.givenUpMs > FORGETS_AFTER_MS + connection.quietMs) {
      suspect.doublings = 0;
    }
    boolean isAlone = late.note(suspect, nowMs) < nowMs - connection.quietMs;
    if (check.isReplaced(node, written)) {
      return;
    }
    long mostQuietMs = isAlone ? QUIET_ALONE_MS : QUIET_CONNECTION_MS;
    suspect.isGivenUp =
        connection.silentMs > timeoutMs << suspect.doublings
            || connection.quietMs > mostQuietMs << suspect.doublings;
    if (!suspect.isGivenUp) {
      requests.keepFor(node, KEPT_FOR_MS);
      keptMs = nowMs;
    }
  }

  /** When it last kept a request. For any thread. */
  long keptMs() {
    return keptMs;
  }

  /** The client has dropped a connection that owed it an answer. */
  void dropped(String node, long nowMs) {
    Suspect suspect = suspects.get(node);
    if (suspect != null && suspect.isGivenUp) {
      suspect.isGivenUp = false;
      suspect.givenUpMs = nowMs;
      suspect.doublings = Math.min(MOST_DOUBLINGS, suspect.doublings + 1);
    }
  }

  void close() {
    check.close();
  }
}
