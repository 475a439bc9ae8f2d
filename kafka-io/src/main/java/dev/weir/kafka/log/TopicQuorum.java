package dev.weir.kafka.log;

import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ThreadLocalRandom;
import java.util.stream.IntStream;
import org.apache.kafka.common.Node;
import org.apache.kafka.common.errors.RetriableException;
import org.apache.kafka.common.errors.TimeoutException;
import org.apache.kafka.common.errors.TopicAuthorizationException;
import org.apache.kafka.common.requests.MetadataRequest;
import org.apache.kafka.common.requests.MetadataResponse;

/**
 * Proves a topic's partitions and leaders, in one round of questions. A broker that is split from
 * the others goes on giving its old ones with no error, so none is believed alone. A majority of a
 * few brokers must answer, and the newest that any of them says holds. Silence counts for nothing,
 * and a minority that is frozen delays nothing.
 *
 * <p>It runs on the thread of its {@link BrokerClient}.
 */
public final class TopicQuorum {
  /** So many brokers are asked at most, to keep few connections. Each process has its own. */
  private static final int PANEL = 5;

  private static final int FIRST_ON_PANEL = ThreadLocalRandom.current().nextInt(1 << 20);

  private record Account(TopicLeaders leaders, List<Node> panel) {}

  private final BrokerClient brokers;
  private final String topic;
  private final CompletableFuture<TopicLeaders> answer = new CompletableFuture<>();
  private final Set<Node> asked = new HashSet<>();
  private final Map<Node, Account> accounts = new HashMap<>();
  private int awaited;

  private TopicQuorum(BrokerClient brokers, String topic) {
    this.brokers = brokers;
    this.topic = topic;
  }

  /**
   * The topic as it was at some time after this call. It fails with a {@link TimeoutException} if
   * too few brokers answer.
   */
  public static CompletableFuture<TopicLeaders> ask(BrokerClient brokers, String topic) {
    var round = new TopicQuorum(brokers, topic);
    panelOf(brokers.allBrokers()).forEach(round::consult);
    round.failIfOver();
    return round.answer;
  }

  /** What to say when no majority has answered. */
  public static TimeoutException unanswered(String topic) {
    return new TimeoutException("Too few brokers answer to be sure who leads " + topic);
  }

  private static List<Node> panelOf(Collection<Node> all) {
    List<Node> sorted = all.stream().sorted(Comparator.comparingInt(Node::id)).toList();
    return IntStream.range(0, Math.min(PANEL, sorted.size()))
        .mapToObj(seat -> sorted.get((FIRST_ON_PANEL + seat) % sorted.size()))
        .toList();
  }

  private void consult(Node broker) {
    if (!brokers.isBackedUp(broker) && asked.add(broker)) {
      awaited++;
      brokers.send(
          broker,
          new MetadataRequest.Builder(List.of(topic), false),
          MetadataResponse.class,
          response -> {
            awaited--;
            // One that is starting knows no brokers, and no topics either.
            response
                .filter(told -> !answer.isDone() && !told.brokers().isEmpty())
                .ifPresent(told -> hear(broker, told));
            failIfOver();
          });
    }
  }

  private void hear(Node broker, MetadataResponse response) {
    List<Node> panel = panelOf(response.brokers());
    for (var told : response.topicMetadata()) {
      switch (told.error()) {
        case NONE, UNKNOWN_TOPIC_OR_PARTITION ->
            accounts.put(broker, new Account(TopicLeaders.of(told, response.brokersById()), panel));
        case TOPIC_AUTHORIZATION_FAILED ->
            answer.completeExceptionally(new TopicAuthorizationException(Set.of(topic)));
        default -> {
          if (!(told.error().exception() instanceof RetriableException)) {
            answer.completeExceptionally(told.error().exception());
          }
        }
      }
    }
    accounts.values().forEach(this::completeIfSeconded);
    if (!answer.isDone()) {
      panel.forEach(this::consult);
    }
  }

  /** Nothing says which of two topic ids is the newer, so the majority must agree on that. */
  private void completeIfSeconded(Account account) {
    Map<Node, Account> agreeing = new HashMap<>(accounts);
    String id = account.leaders().topicId();
    agreeing.values().removeIf(other -> !other.leaders().topicId().equals(id));
    if (2 * account.panel().stream().filter(agreeing::containsKey).count()
        > account.panel().size()) {
      answer.complete(
          agreeing.values().stream()
              .map(Account::leaders)
              .reduce(account.leaders(), TopicLeaders::updatedBy));
    }
  }

  private void failIfOver() {
    if (awaited == 0 && !answer.isDone()) {
      answer.completeExceptionally(unanswered(topic));
    }
  }
}
