package dev.weir.kafka.log;

import java.time.Duration;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.apache.kafka.common.Node;
import org.apache.kafka.common.errors.TimeoutException;

/**
 * Puts one question to several brokers, for what none is believed on its own word. A broker that is
 * split from the others goes on giving old answers with no error. So most brokers must answer, or
 * half of them with one that the controller vouches for. Silence counts for nothing, and a minority
 * that is frozen delays nothing.
 *
 * <p>It runs on the thread of its {@link BrokerClient}.
 *
 * @param <A> one broker's account
 * @param <T> what follows from enough of them
 */
final class BrokerQuorum<A, T> {
  /** How long half of the brokers wait for another, before the controller is asked. */
  private static final long TIE_NS = Duration.ofMillis(100).toNanos();

  /** What a broker says, and which brokers it takes to be alive. */
  record Testimony<A>(A account, Collection<Node> brokers) {}

  /** What has been heard so far. */
  static final class Heard<A> {
    private final Map<Node, Testimony<A>> byBroker = new HashMap<>();

    /** Their word breaks a tie. */
    private final Set<Node> vouchedFor = new HashSet<>();

    Stream<A> accounts() {
      return byBroker.values().stream().map(Testimony::account);
    }

    /** Whether a majority says so, of the brokers that one who says so knows of. */
    boolean mostSay(Predicate<A> claim) {
      Predicate<Node> agrees =
          broker -> byBroker.containsKey(broker) && claim.test(byBroker.get(broker).account());
      int castingVote = vouchedFor.stream().anyMatch(agrees) ? 1 : 0;
      return byBroker.values().stream()
          .filter(testimony -> claim.test(testimony.account()))
          .map(Testimony::brokers)
          .anyMatch(all -> 2 * all.stream().filter(agrees).count() + castingVote > all.size());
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
    brokers.allBrokers().forEach(round::consult);
    round.failIfOver();
    return round.answer;
  }

  private void consult(Node broker) {
    if (!brokers.isBackedUp(broker) && asked.add(broker)) {
      expect(inquiry.put(broker).thenAccept(told -> told.ifPresent(its -> hear(broker, its))));
    }
  }

  /** Asks a broker again once the controller has said that it is up to date. */
  private void breakTie(Node broker) {
    long tiedNs = System.nanoTime();
    var stillTied = new CompletableFuture<Void>();
    expect(
        stillTied
            .thenCompose(none -> ControllerCheck.isCaughtUp(brokers, broker))
            .thenCompose(
                isCaughtUp ->
                    isCaughtUp
                        ? inquiry.put(broker)
                        : CompletableFuture.completedFuture(Optional.empty()))
            .thenAccept(
                told ->
                    told.ifPresent(
                        its -> {
                          heard.vouchedFor.add(broker);
                          hear(broker, its);
                        })));
    brokers.sendWhenAble(
        () ->
            answer.isDone() || (System.nanoTime() - tiedNs >= TIE_NS && stillTied.complete(null)));
  }

  @SuppressWarnings("FutureReturnValueIgnored") // Every outcome goes to the answer.
  private void expect(CompletableFuture<Void> hearing) {
    awaited++;
    hearing.whenComplete(
        (none, refusal) -> {
          awaited--;
          if (refusal != null) {
            answer.completeExceptionally(refusal.getCause());
          }
          failIfOver();
        });
  }

  private void hear(Node broker, Testimony<A> testimony) {
    if (!answer.isDone()) {
      heard.byBroker.put(broker, testimony);
      verdict
          .apply(heard)
          .ifPresentOrElse(answer::complete, () -> testimony.brokers().forEach(this::consult));
    }
    if (!answer.isDone()
        && heard.vouchedFor.isEmpty()
        && 2 * testimony.brokers().stream().filter(heard.byBroker::containsKey).count()
            == testimony.brokers().size()
        && testimony.brokers().contains(broker)) {
      breakTie(broker);
    }
  }

  private void failIfOver() {
    if (awaited == 0 && !answer.isDone()) {
      answer.completeExceptionally(new TimeoutException("Too few brokers answer"));
    }
  }
}
