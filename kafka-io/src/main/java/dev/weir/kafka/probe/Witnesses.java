package dev.weir.kafka.probe;

import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.Predicate;
import org.apache.kafka.common.Node;

/**
 * The few brokers that a process asks in turn who leads, so that it keeps few connections. Each
 * process has its own. For one thread.
 */
final class Witnesses {
  private static final int COUNT = 3;
  private static final int FIRST = ThreadLocalRandom.current().nextInt(1 << 20);

  private int turn;

  /** The next of them that may be asked. */
  Optional<Node> next(List<Node> brokers, Predicate<Node> mayBeAsked) {
    List<Node> sorted = brokers.stream().sorted(Comparator.comparingInt(Node::id)).toList();
    int count = Math.min(COUNT, sorted.size());
    for (int tried = 0; tried < count; tried++) {
      turn = (turn + 1) % count;
      Node witness = sorted.get((FIRST + turn) % sorted.size());
      if (mayBeAsked.test(witness)) {
        return Optional.of(witness);
      }
    }
    return Optional.empty();
  }
}
