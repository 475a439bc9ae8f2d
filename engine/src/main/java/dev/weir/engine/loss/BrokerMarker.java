package dev.weir.engine.loss;

import static java.util.stream.Collectors.toSet;

import dev.weir.core.loss.BrokerMarks;
import dev.weir.core.loss.BrokerMarks.Mark;
import dev.weir.kafka.log.BrokerClient;
import dev.weir.kafka.log.BrokerClient.Leader;
import dev.weir.kafka.probe.FetchSessions;
import java.time.Duration;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.LongSupplier;
import java.util.function.Predicate;
import org.apache.kafka.common.Node;

/** Leaves {@link BrokerMarks}, and looks for them. One thread owns an instance. */
final class BrokerMarker {

  /** A broker that is short of room for sessions may drop a mark at any time. */
  private static final Duration RECHECK = Duration.ofSeconds(45);

  private static final Duration REST = Duration.ofSeconds(1);
  private static final Duration PATIENCE = Duration.ofMillis(500);
  private static final Mark UNMARKED = new Mark(FetchSessions.NONE, 0);

  /** If any of this changes, the marks are checked again. A restart brings a new connection. */
  private record Situation(Set<Node> inSync, int fewestInSync, int connections) {}

  private final BrokerClient client;
  private final FetchSessions sessions;
  private final LongSupplier clock;

  // The latest round of checks, and the marks that it has kept or made so far.
  private Situation checked = new Situation(Set.of(), 0, 0);
  private long checkedNs = System.nanoTime() - RECHECK.toNanos();
  private final Map<Integer, Mark> renewed = new HashMap<>();
  private boolean isChecking;

  /** For each mark that was found, when its broker was asked. */
  private final Map<Mark, Long> foundNs = new HashMap<>();

  private final Set<Node> asked = new HashSet<>();

  BrokerMarker(BrokerClient client, LongSupplier clock) {
    this.client = client;
    this.clock = clock;
    sessions = new FetchSessions(client);
  }

  /** Gives the marks that should replace the saved ones, if any. It waits for nothing. */
  Optional<BrokerMarks> renew(BrokerMarks saved, Collection<Leader> leaders) {
    if (renewed.size() < checked.inSync().size()) {
      return Optional.empty();
    }
    var marks = new BrokerMarks(Map.copyOf(renewed), checked.fewestInSync());
    if (isChecking) {
      isChecking = false;
      return marks.equals(saved) ? Optional.empty() : Optional.of(marks);
    }
    long restedNs = System.nanoTime() - checkedNs;
    if (restedNs > REST.toNanos()) {
      Situation now = situationOf(leaders);
      if (!marks.equals(saved) || !now.equals(checked) || restedNs > RECHECK.toNanos()) {
        beginRound(now, saved);
      }
    }
    return Optional.empty();
  }

  private Situation situationOf(Collection<Leader> leaders) {
    return new Situation(
        leaders.stream().flatMap(leader -> leader.inSync().stream()).collect(toSet()),
        leaders.stream().mapToInt(leader -> leader.inSync().size()).min().orElse(0),
        client.connectionsMade());
  }

  private void beginRound(Situation now, BrokerMarks saved) {
    checked = now;
    checkedNs = System.nanoTime();
    isChecking = true;
    renewed.clear();
    for (Node broker : now.inSync()) {
      Mark old = saved.byBroker().getOrDefault(broker.id(), UNMARKED);
      sessions.find(
          broker,
          old.session(),
          isHeld -> {
            if (isHeld.orElse(true)) {
              renewed.put(broker.id(), old);
            } else {
              sessions.open(broker, session -> renewed.put(broker.id(), markOf(session)));
            }
          });
    }
  }

  private Mark markOf(int session) {
    return session == FetchSessions.NONE ? UNMARKED : new Mark(session, clock.getAsLong());
  }

  /** Says which marks their brokers still had after a time. It waits a little for answers. */
  Predicate<Mark> find(BrokerMarks saved, long afterNs) {
    Predicate<Mark> isFound = mark -> foundNs.containsKey(mark) && foundNs.get(mark) - afterNs >= 0;
    foundNs.keySet().retainAll(saved.byBroker().values());
    saved
        .byBroker()
        .forEach(
            (id, mark) -> {
              if (!isFound.test(mark)) {
                client.broker(id).filter(asked::add).ifPresent(broker -> ask(broker, mark));
              }
            });
    long endNs = System.nanoTime() + PATIENCE.toNanos();
    while (asked.stream().map(Node::id).anyMatch(saved.byBroker()::containsKey)
        && System.nanoTime() - endNs < 0) {
      client.poll(20);
    }
    return isFound;
  }

  private void ask(Node broker, Mark mark) {
    long askedNs = System.nanoTime();
    sessions.find(
        broker,
        mark.session(),
        isHeld -> {
          asked.remove(broker);
          if (isHeld.orElse(false)) {
            foundNs.put(mark, askedNs);
          }
        });
  }
}
