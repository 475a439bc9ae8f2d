package dev.weir.engine.loss;

import static java.util.stream.Collectors.groupingBy;

import dev.weir.core.fetch.InputLog;
import dev.weir.core.fetch.InputLog.Fetched;
import dev.weir.core.fetch.InputLog.Outcome;
import dev.weir.core.fetch.InputLog.Question;
import dev.weir.core.fetch.InputLog.Want;
import dev.weir.core.loss.InputEnds.End;
import dev.weir.core.scan.EventBatch;
import dev.weir.kafka.batch.FetchedBatch;
import dev.weir.kafka.log.BrokerClient;
import dev.weir.kafka.log.BrokerClient.Leader;
import dev.weir.kafka.log.Fetcher;
import dev.weir.kafka.log.OffsetRequests;
import java.time.Duration;
import java.util.Arrays;
import java.util.Collection;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.IntFunction;
import org.apache.kafka.common.Node;
import org.apache.kafka.common.TopicPartition;

/**
 * Questions to the input's leaders. Each waits a little, and leaves out the partitions that have
 * not answered by then. One thread owns an instance.
 */
final class InputLeaders {

  /** How long a leader is waited for once another has answered. It may be frozen. */
  private static final Duration STRAGGLING = Duration.ofMillis(500);

  private interface Request<Q, A> {
    void send(Node leader, List<Q> questions, Consumer<Map<Integer, A>> handler);
  }

  private final BrokerClient brokers;
  private final OffsetRequests offsets;
  private final Fetcher fetcher;
  private final Duration patience;
  private final Map<Integer, Leader> leaders = new HashMap<>();

  /** The brokers that owe an answer. They are asked nothing more, since they may be frozen. */
  private final Set<Node> owing = new HashSet<>();

  /** It waits as long as {@code patience} for the first answer to a question. */
  InputLeaders(BrokerClient brokers, Duration patience) {
    this.brokers = brokers;
    this.patience = patience;
    offsets = OffsetRequests.ofUncommitted(brokers);
    fetcher = Fetcher.ofUncommitted(brokers);
  }

  /** Takes in the latest metadata. Later questions go to these leaders. */
  Map<Integer, Leader> find() {
    brokers.poll(leaders.isEmpty() ? 20 : 0);
    leaders.clear();
    for (int p = brokers.partitionCount() - 1; p >= 0; p--) {
      int partition = p;
      brokers.leaderOf(p).ifPresent(leader -> leaders.put(partition, leader));
    }
    return Collections.unmodifiableMap(leaders);
  }

  /** Whether Kafka has said that it has no leader, and not merely left that unknown. */
  boolean isOffline(int partition) {
    TopicPartition named = brokers.partitions().at(partition);
    return brokers.partitionsOf(named.topic()).stream()
        .anyMatch(each -> each.partition() == named.partition() && each.leader() == null);
  }

  Map<Integer, Long> ends() {
    return ask(leaders.keySet(), this::question, offsets::ends);
  }

  /** How much each partition still has of what it had. An end that has expired proves no loss. */
  Map<Integer, Long> survivingEnds(Map<Integer, End> before) {
    Map<Integer, Long> surviving = new HashMap<>();
    fetch(
            before.keySet(),
            p -> new Want(p, epochOf(p), before.get(p).offset(), before.get(p).leaderEpoch()))
        .forEach(
            (p, answer) -> {
              if (answer.outcome() != Outcome.RETRY) {
                boolean diverged = answer.outcome() == Outcome.DIVERGED;
                surviving.put(p, diverged ? answer.visibleEnd() : before.get(p).offset());
              }
            });
    return surviving;
  }

  /** The offset after the last record of a leader epoch, or of any before it. */
  Optional<Long> endOfEpoch(int partition, int epoch) {
    Request<Question, Long> request =
        (leader, questions, handler) -> offsets.epochEnds(leader, questions, any -> epoch, handler);
    return Optional.ofNullable(ask(List.of(partition), this::question, request).get(partition))
        .filter(end -> end != InputLog.FOLLOWER);
  }

  /** It is false too if there is no answer. */
  boolean hasRecordsOf(int partition, int epoch) {
    return endOfEpoch(partition, epoch - 1)
        .flatMap(start -> endOfEpoch(partition, epoch).filter(end -> end > start))
        .isPresent();
  }

  /**
   * Whether a replica could be elected while so many others are offline. It could not if there are
   * no more, or if those would be most of Kafka's controllers too.
   */
  boolean mayElectWithout(int partition, int offline) {
    TopicPartition named = brokers.partitions().at(partition);
    List<Integer> replicas =
        brokers.partitionsOf(named.topic()).stream()
            .filter(each -> each.partition() == named.partition())
            .flatMap(each -> Arrays.stream(each.replicas()))
            .map(Node::id)
            .toList();
    int left = replicas.size() - offline;
    if (left <= 0) {
      return replicas.isEmpty();
    }
    Set<Integer> controllers = controllersBy(leaders.get(partition).node());
    return 2 * (replicas.stream().filter(controllers::contains).count() - left)
        <= controllers.size();
  }

  private Set<Integer> controllersBy(Node broker) {
    var ids = brokers.controllerIds(broker);
    for (long beganNs = System.nanoTime(); !ids.isDone() && isWithin(patience, beganNs); ) {
      brokers.poll(20);
    }
    return ids.getNow(Set.of());
  }

  /** Empty if there is no such record, or no broker stamped it. */
  Optional<Long> stampAt(int partition, long offset) {
    return fetch(List.of(partition), p -> new Want(p, epochOf(p), offset, Optional.empty()))
        .values()
        .stream()
        .flatMap(answer -> answer.batches().stream())
        .findFirst()
        .filter(EventBatch::isSound)
        .map(EventBatch::timestampMs);
  }

  private Map<Integer, Fetched<FetchedBatch>> fetch(
      Collection<Integer> partitions, IntFunction<Want> want) {
    return ask(partitions, want, fetcher::probe);
  }

  private Question question(int partition) {
    return new Question(partition, epochOf(partition), 0);
  }

  private int epochOf(int partition) {
    return leaders.get(partition).epoch();
  }

  private <Q, A> Map<Integer, A> ask(
      Collection<Integer> partitions, IntFunction<Q> question, Request<Q, A> request) {
    Map<Integer, A> answers = new HashMap<>();
    Set<Node> asked = new HashSet<>();
    partitions.stream()
        .collect(groupingBy(p -> leaders.get(p).node()))
        .forEach(
            (broker, its) -> {
              if (owing.add(broker)) {
                asked.add(broker);
                request.send(
                    broker,
                    its.stream().map(question::apply).toList(),
                    answered -> {
                      answers.putAll(answered);
                      asked.remove(broker);
                      owing.remove(broker);
                    });
              } else {
                brokers.doubt(broker);
              }
            });
    long beganNs = System.nanoTime();
    while (!asked.isEmpty() && answers.isEmpty() && isWithin(patience, beganNs)) {
      brokers.poll(20);
    }
    long answeredNs = System.nanoTime();
    while (!asked.isEmpty() && isWithin(STRAGGLING, answeredNs)) {
      brokers.poll(20);
    }
    return new HashMap<>(answers); // A late answer still goes into the original.
  }

  private static boolean isWithin(Duration time, long sinceNs) {
    return System.nanoTime() - sinceNs < time.toNanos();
  }
}
