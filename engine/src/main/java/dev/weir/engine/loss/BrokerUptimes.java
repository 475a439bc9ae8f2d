package dev.weir.engine.loss;

import dev.weir.kafka.log.BrokerClient;
import java.time.Duration;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import org.apache.kafka.common.Node;

/**
 * Proves that a broker has not restarted, which Kafka tells no client. No connection outlives its
 * process, so this holds one to each broker, and an answer on it vouches for all the time since its
 * first. A connection that is left idle survives a pause of either side and a cut link. One that is
 * {@linkplain #probe probed} ends after a few seconds of silence. One thread owns an instance.
 */
final class BrokerUptimes {

  /** Brokers and load balancers close connections that are idle for a minute or more. */
  private static final Duration KEEP_ALIVE = Duration.ofSeconds(45);

  private static final Duration PATIENCE = Duration.ofMillis(500);

  /** The first and last answers on one connection, which the client has numbered. */
  private record Answers(int connection, long firstNs, long lastNs) {}

  private final BrokerClient client;
  private final int line;
  private final Map<Node, Answers> answers = new HashMap<>();
  private final Set<Node> asked = new HashSet<>();

  /** The line is a number for {@link BrokerClient#connection}. */
  BrokerUptimes(BrokerClient client, int line) {
    this.client = client;
    this.line = line;
  }

  /**
   * Opens the connections that some brokers lack, and waits for nothing. It notes the end of any
   * broker's, since one that Kafka has given up is in sync with no leader, but may yet lead again.
   */
  void keep(Collection<Node> brokers) {
    answers.keySet().removeIf(broker -> client.isDisconnected(lineTo(broker)));
    long idleSinceNs = System.nanoTime() - KEEP_ALIVE.toNanos();
    for (Node broker : brokers) {
      if (!hasAnsweredSince(broker, idleSinceNs)) {
        ask(broker);
      }
    }
  }

  /** Asks for an answer, and waits for none. */
  void probe(Collection<Node> brokers) {
    brokers.forEach(this::ask);
  }

  /** Asks those that have not answered since a time, and waits a little for them. */
  void confirm(Collection<Node> brokers, long sinceNs) {
    brokers.stream().filter(broker -> !hasAnsweredSince(broker, sinceNs)).forEach(this::ask);
    long endNs = System.nanoTime() + PATIENCE.toNanos();
    while (brokers.stream().anyMatch(asked::contains) && System.nanoTime() - endNs < 0) {
      client.poll(20);
    }
  }

  /** Whether one process of a broker has run from the one time to the other. */
  boolean ranThrough(Node broker, long fromNs, long toNs) {
    return mayHaveRunSince(broker, fromNs) && hasAnsweredSince(broker, toNs);
  }

  /** Whether a connection from before that time is not known to have ended. */
  boolean mayHaveRunSince(Node broker, long sinceNs) {
    return answers.containsKey(broker) && answers.get(broker).firstNs() - sinceNs <= 0;
  }

  private boolean hasAnsweredSince(Node broker, long sinceNs) {
    return answers.containsKey(broker) && answers.get(broker).lastNs() - sinceNs >= 0;
  }

  private void ask(Node broker) {
    if (asked.add(broker)) {
      client.ping(
          lineTo(broker),
          isAnswered -> {
            asked.remove(broker);
            if (isAnswered) {
              heardFrom(broker);
            }
          });
    }
  }

  private void heardFrom(Node broker) {
    int connection = client.connectionsMadeTo(lineTo(broker));
    long nowNs = System.nanoTime();
    Answers before = answers.get(broker);
    boolean isSame = before != null && before.connection() == connection;
    answers.put(broker, new Answers(connection, isSame ? before.firstNs() : nowNs, nowNs));
  }

  private Node lineTo(Node broker) {
    return BrokerClient.connection(broker, line);
  }
}
