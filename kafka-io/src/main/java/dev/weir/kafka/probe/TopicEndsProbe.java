package dev.weir.kafka.probe;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import dev.weir.core.fetch.InputLog;
import dev.weir.core.fetch.InputLog.Question;
import dev.weir.kafka.KafkaFutures;
import dev.weir.kafka.KafkaSettings;
import dev.weir.kafka.log.BrokerClient;
import dev.weir.kafka.log.OffsetRequests;
import dev.weir.kafka.log.TopicLeaders;
import dev.weir.kafka.log.TopicQuorum;
import java.time.Duration;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.apache.kafka.common.Node;
import org.apache.kafka.common.errors.RetriableException;
import org.apache.kafka.common.errors.TimeoutException;
import org.apache.kafka.common.errors.TopicAuthorizationException;
import org.apache.kafka.common.errors.UnknownTopicOrPartitionException;
import org.apache.kafka.common.requests.MetadataRequest;
import org.apache.kafka.common.requests.MetadataResponse;

/**
 * Finds ends of a topic that lie beyond every record which was acknowledged before it was asked,
 * and writes nothing. An admin client's ends need not: a broker that is split from the others goes
 * on giving its old leaders, partitions and ends (journal/bugs/tables/stale-table-row.md). The
 * proof is that of an idle partition of the input, for a whole topic:
 *
 * <ol>
 *   <li>All the witnesses of a {@link TopicView} give that view, when asked after the look began. A
 *       {@link TopicQuorum} knows of nothing newer, as it would after an unclean election. So no
 *       other broker led any partition by then.
 *   <li>Each leader says, in that leader epoch, where its log ends, unreplicated records included.
 *   <li>Its high watermark reaches that end, which it does not while a follower lags.
 * </ol>
 *
 * <p>For any thread. All state belongs to that of the {@link ProbeClient}.
 */
public class TopicEndsProbe implements AutoCloseable {
  private static final long RETRY_MS = 50;
  private static final Duration LONGEST_WAIT = Duration.ofSeconds(15);

  private record End(Node leader, long committed, long written) {}

  private final ProbeClient client;
  private final String topic;

  /** Those that owe a view. They are not asked again, so nothing piles up at a frozen broker. */
  private final Set<Node> describing = new HashSet<>();

  private Set<Node> lastWitnesses = Set.of();
  private boolean isClosed;

  public TopicEndsProbe(KafkaSettings kafka, String topic) {
    client = new ProbeClient(kafka);
    this.topic = topic;
  }

  /** Asks once and waits, for longer than Kafka takes to replace a broker. */
  public static TopicEnds await(KafkaSettings kafka, String topic) {
    try (var probe = new TopicEndsProbe(kafka, topic)) {
      return KafkaFutures.await(probe.ask(LONGEST_WAIT));
    }
  }

  /**
   * Does not wait. It fails with an {@link UnknownTopicOrPartitionException} only if every broker
   * says so, and with a {@link TimeoutException} if nothing is proven in time.
   */
  public CompletableFuture<TopicEnds> ask(Duration patience) {
    var answer = new CompletableFuture<TopicEnds>();
    long untilNs = System.nanoTime() + patience.toNanos();
    client.execute(brokers -> new Look(brokers, untilNs, answer).attempt(true));
    return answer;
  }

  /**
   * The offset after a partition's last record of an earlier epoch, from the leader that gave some
   * ends. Does not wait. It fails with a {@link TimeoutException} if that leader gives none.
   */
  public CompletableFuture<Long> askForEpochEnd(TopicEnds ends, int partition, int epoch) {
    var answer = new CompletableFuture<Long>();
    var question = new Question(partition, ends.leaderEpochs().get(partition), 0);
    Consumer<Map<Integer, Long>> hear =
        all -> {
          long end = all.getOrDefault(partition, InputLog.FOLLOWER);
          if (end == InputLog.FOLLOWER) {
            answer.completeExceptionally(
                new TimeoutException("a leader of %s does not answer".formatted(topic)));
          } else {
            answer.complete(end);
          }
        };
    client.execute(
        brokers ->
            new OffsetRequests(brokers, topic)
                .epochEnds(ends.leaders().get(partition), List.of(question), any -> epoch, hear));
    return answer;
  }

  /** It keeps asking, since the broker that it waits for may be replaced meanwhile. */
  private final class Look {
    private final BrokerClient brokers;
    private final long untilNs;
    private final CompletableFuture<TopicEnds> answer;
    private final Map<Node, TopicView> views = new HashMap<>();
    private Reading reading;

    /** The latest word of a quorum; null until it has one. */
    private TopicLeaders proven;

    private boolean isProving;

    Look(BrokerClient brokers, long untilNs, CompletableFuture<TopicEnds> answer) {
      this.brokers = brokers;
      this.untilNs = untilNs;
      this.answer = answer;
    }

    void attempt(boolean isFirst) {
      if (answer.isDone()) {
        return;
      } else if (System.nanoTime() - untilNs > 0) {
        answer.completeExceptionally(new TimeoutException(obstacle()));
        return;
      }
      lastWitnesses.forEach(this::describe);
      prove();
      views.values().forEach(view -> view.witnesses().forEach(this::describe));
      if (!isFirst || lastWitnesses.isEmpty()) {
        brokers.anyBroker().ifPresent(this::describe);
      }
      if (reading != null) {
        reading.askLeaders();
      }
      CompletableFuture.delayedExecutor(RETRY_MS, MILLISECONDS, Runnable::run)
          .execute(() -> retry(this));
    }

    @SuppressWarnings("FutureReturnValueIgnored") // Without an answer it asks again.
    private void prove() {
      if (!isProving) {
        isProving = true;
        TopicQuorum.ask(brokers, topic)
            .whenComplete(
                (leaders, failure) -> {
                  isProving = false;
                  if (failure == null) {
                    proven = leaders;
                    Map.copyOf(views).forEach(this::hear);
                  }
                });
      }
    }

    private void describe(Node broker) {
      if (describing.add(broker)) {
        brokers.send(
            broker,
            new MetadataRequest.Builder(List.of(topic), false),
            MetadataResponse.class,
            response -> {
              describing.remove(broker);
              // One that is starting knows no brokers, and no topics either.
              response
                  .filter(told -> !answer.isDone() && !told.brokers().isEmpty())
                  .ifPresent(told -> hear(broker, told));
            });
      }
    }

    private void hear(Node broker, MetadataResponse response) {
      for (var told : response.topicMetadata()) {
        switch (told.error()) {
          case NONE, UNKNOWN_TOPIC_OR_PARTITION ->
              hear(broker, TopicView.of(told, response.brokersById()));
          case TOPIC_AUTHORIZATION_FAILED ->
              answer.completeExceptionally(new TopicAuthorizationException(Set.of(topic)));
          default -> {
            if (!(told.error().exception() instanceof RetriableException)) {
              answer.completeExceptionally(told.error().exception());
            }
          }
        }
      }
    }

    private void hear(Node broker, TopicView view) {
      views.put(broker, view);
      if (!view.witnesses().stream().map(views::get).allMatch(view::equals)) {
        view.witnesses().stream().filter(each -> !views.containsKey(each)).forEach(this::describe);
        return;
      }
      lastWitnesses = view.witnesses();
      if (proven == null || view.isOlderThan(proven)) {
        return;
      }
      if (view.partitions() == 0) {
        answer.completeExceptionally(
            new UnknownTopicOrPartitionException("There is no topic " + topic));
      } else if (reading == null || !reading.view.equals(view)) {
        reading = new Reading(brokers, view, answer);
        reading.askLeaders();
      }
    }

    private String obstacle() {
      if (reading != null) {
        return "a partition of %s has no leader that answers, or a replica that lags"
            .formatted(topic);
      }
      return views.isEmpty()
          ? "no broker answers"
          : "a broker of %s does not answer, or is cut off from the others".formatted(topic);
    }
  }

  /** Gets the ends from the leaders of a view on which its witnesses have agreed. */
  private final class Reading {
    private final TopicView view;
    private final CompletableFuture<TopicEnds> answer;
    private final OffsetRequests committed;
    private final OffsetRequests uncommitted;
    private final Set<Node> asking = new HashSet<>();

    /** The first that each partition gave, since a busy one is always ahead of its replicas. */
    private final Map<Integer, Long> logEnds = new HashMap<>();

    private final SortedMap<Integer, End> ends = new TreeMap<>();

    Reading(BrokerClient brokers, TopicView view, CompletableFuture<TopicEnds> answer) {
      this.view = view;
      this.answer = answer;
      committed = new OffsetRequests(brokers, topic);
      uncommitted = OffsetRequests.ofUncommitted(brokers, topic);
    }

    void askLeaders() {
      view.led().forEach(this::askLeader);
    }

    private void askLeader(Node leader, Set<Question> led) {
      List<Question> open = led.stream().filter(q -> !ends.containsKey(q.partition())).toList();
      if (open.isEmpty() || !asking.add(leader)) {
        return;
      }
      Map<Integer, Long> watermarks = new HashMap<>();
      committed.epochEnds(
          leader, open, Question::leaderEpoch, all -> all.forEach(this::hearLogEnd));
      uncommitted.ends(leader, open, watermarks::putAll);
      committed.ends(
          leader,
          open,
          stable -> {
            asking.remove(leader);
            stable.forEach((p, offset) -> hear(leader, p, offset, watermarks.getOrDefault(p, -1L)));
          });
    }

    private void hearLogEnd(int partition, long offset) {
      if (offset != InputLog.FOLLOWER) {
        logEnds.putIfAbsent(partition, offset);
      }
    }

    private void hear(Node leader, int partition, long stable, long watermark) {
      if (watermark >= logEnds.getOrDefault(partition, Long.MAX_VALUE)) {
        ends.put(partition, new End(leader, stable, Math.max(stable, watermark)));
      }
      if (ends.size() == view.partitions()) {
        answer.complete(
            new TopicEnds(
                view.topicId(),
                ends.values().stream().map(End::leader).toList(),
                view.led().values().stream()
                    .flatMap(Set::stream)
                    .sorted(Comparator.comparingInt(Question::partition))
                    .map(Question::leaderEpoch)
                    .toList(),
                ends.values().stream().map(End::committed).toList(),
                ends.values().stream().map(End::written).toList()));
      }
    }
  }

  private synchronized void retry(Look look) {
    if (isClosed) {
      look.answer.cancel(false);
    } else if (!look.answer.isDone()) {
      client.execute(brokers -> look.attempt(false));
    }
  }

  @Override
  public synchronized void close() {
    isClosed = true;
    client.close();
  }
}
