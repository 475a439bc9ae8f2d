package dev.weir.kafka.log;

import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.kafka.common.Node;
import org.apache.kafka.common.errors.TimeoutException;

/**
 * Puts one question to several brokers, for what none is believed on its own word. A broker that is
 * split from the others goes on giving old answers with no error. So a majority of a few brokers
 * must answer. Silence counts for nothing, and a minority that is frozen delays nothing.
 *
 * <p>It runs on the thread of its {@link BrokerClient}.
 *
 * @param <A> one broker's account
 * @param <T> what follows from enough of them
 */
final class BrokerQuorum<A, T> {
  /** So many brokers are asked at most, to keep few connections. Each process has its own. */
  private static final int PANEL = 5;

  private static final int FIRST_ON_PANEL = ThreadLocalRandom.current().nextInt(1 << 20);

  /** What a broker says, and which brokers it takes to be alive. */
  record Testimony<A>(A account, Collection<Node> brokers) {}

  /** What has been heard so far. */
  static final class Heard<A> {
    private final Map<Node, Testimony<A>> byBroker = new HashMap<>();

    Stream<A> accounts() {
      return byBroker.values().stream().map(Testimony::account);
    }

    /** Whether a majority says so, of the brokers that one who says so knows of. */
    boolean mostSay(Predicate<A> claim) {
      Predicate<Node> agrees =
          broker -> byBroker.containsKey(broker) && claim.test(byBroker.get(broker).account());
      return byBroker.values().stream()
          .filter(testimony -> claim.test(testimony.account()))
          .map(testimony -> panelOf(testimony.brokers()))
          .anyMatch(panel -> 2 * panel.stream().filter(agrees).count() > panel.size());
    }
  }

  /** Asks one broker. The answer is empty if it has none, and fails if asking again cannot help. */
  interface Inquiry<A> {
    CompletableFuture<Optional<Testimony<A>>> put(Node broker);
  }

  private final BrokerClient brokers;
  private final Inquiry<A> inquiry;
  private final Function<Heard<A>, Optional<T>> verdict;
  private final CompletableFuture<T> answer = new CompletableFuture<>();
  private final Set<Node> asked = new HashSet<>();
  private final Heard<A> heard = new Heard<>();
  private int awaited;

  private BrokerQuorum(
      BrokerClient brokers, Inquiry<A> inquiry, Function<Heard<A>, Optional<T>> verdict) {
    this.brokers = brokers;
    this.inquiry = inquiry;
    this.verdict = verdict;
  }

  /** One round of questions. It fails with a {@link TimeoutException} if it ends in no verdict. */
  static <A, T> CompletableFuture<T> ask(
      BrokerClient brokers, Inquiry<A> inquiry, Function<Heard<A>, Optional<T>> verdict) {
    var round = new BrokerQuorum<>(brokers, inquiry, verdict);
    panelOf(brokers.allBrokers()).forEach(round::consult);
    round.failIfOver();
    return round.answer;
  }

  /** The seats are spread evenly, so that no rack has more than its share. */
  static List<Node> panelOf(Collection<Node> all) {
    List<Node> sorted =
        all.stream()
            .sorted(
                Comparator.comparing((Node each) -> String.valueOf(each.rack()))
                    .thenComparingInt(Node::id))
            .toList();
    int seats = Math.min(PANEL, sorted.size());
    return IntStream.range(0, seats)
        .mapToObj(
            seat -> sorted.get((FIRST_ON_PANEL + seat * sorted.size() / seats) % sorted.size()))
        .toList();
  }

  @SuppressWarnings("FutureReturnValueIgnored") // Every outcome goes to the answer.
  private void consult(Node broker) {
    if (!brokers.isBackedUp(broker) && asked.add(broker)) {
      awaited++;
      inquiry
          .put(broker)
          .thenAccept(told -> told.ifPresent(testimony -> hear(broker, testimony)))
          .whenComplete(
              (none, refusal) -> {
                awaited--;
                if (refusal != null) {
                  answer.completeExceptionally(refusal.getCause());
                }
                failIfOver();
              });
    }
  }

  private void hear(Node broker, Testimony<A> testimony) {
    if (!answer.isDone()) {
      heard.byBroker.put(broker, testimony);
      verdict
          .apply(heard)
          .ifPresentOrElse(
              answer::complete, () -> panelOf(testimony.brokers()).forEach(this::consult));
    }
  }

  private void failIfOver() {
    if (awaited == 0 && !answer.isDone()) {
      answer.completeExceptionally(new TimeoutException("Too few brokers answer"));
    }
  }
}
