package dev.weir.kafka.log;

import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.apache.kafka.common.Node;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.message.DescribeTopicPartitionsRequestData;
import org.apache.kafka.common.message.DescribeTopicPartitionsRequestData.Cursor;
import org.apache.kafka.common.message.DescribeTopicPartitionsRequestData.TopicRequest;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.requests.DescribeTopicPartitionsRequest;
import org.apache.kafka.common.requests.DescribeTopicPartitionsResponse;
import org.apache.kafka.common.requests.MetadataRequest;
import org.apache.kafka.common.requests.MetadataResponse;
import org.apache.kafka.common.utils.Time;

/** Asks brokers whether a leader has been replaced, as {@link BrokerClient#doubt} describes. */
final class LeaderDoubts {

  private static final long BACKOFF_MS = 150;
  private static final long LONGEST_BACKOFF_MS = 2000;

  /** If brokers are slow to answer, it waits so many times as long before it asks again. */
  private static final int TIMES_THE_ANSWER = 4;

  /**
   * While nothing else is amiss, or brokers are merely slow, a doubt is put to one of so few, to
   * keep few connections.
   */
  private static final int WITNESSES = 3;

  private static final long TROUBLE_LASTS_MS = 5000;

  /** A question about one partition costs about as much as so many in a list of all. */
  private static final int LISTED_PER_QUESTION = 200;

  private final BrokerClient brokers;
  private final RecreationAwareMetadata metadata;
  private final Collection<String> topics;

  /** Those that owe an answer, with when they were asked. */
  private final Map<Node, Long> asked = new HashMap<>();

  private final int firstWitness = ThreadLocalRandom.current().nextInt(1 << 20);
  private long doubtedMs;
  private long troubledMs;
  private long backoffMs = BACKOFF_MS;

  LeaderDoubts(BrokerClient brokers, RecreationAwareMetadata metadata, Collection<String> topics) {
    this.brokers = brokers;
    this.metadata = metadata;
    this.topics = topics;
  }

  /** For a while from now, any broker may be asked. */
  void noteTrouble(long nowMs) {
    troubledMs = nowMs;
  }

  /** {@code used} has the leaders of the partitions that the client works with. */
  void doubt(Node broker, Map<TopicPartition, Optional<BrokerClient.Leader>> used, long nowMs) {
    if (Math.abs(nowMs - doubtedMs) < backoffMs) {
      return;
    }
    doubtedMs = nowMs;
    Predicate<Node> isDoubted =
        any -> any.host().equals(broker.host()) && any.port() == broker.port();
    boolean isCalm = Math.abs(nowMs - troubledMs) > TROUBLE_LASTS_MS && asked.isEmpty();
    List<Node> others =
        new ArrayList<>(isCalm || backoffMs > BACKOFF_MS ? witnesses() : brokers.allBrokers());
    others.removeIf(isDoubted.or(asked::containsKey));
    if (!others.isEmpty()) {
      List<TopicPartition> led =
          used.keySet().stream()
              .filter(its -> used.get(its).filter(l -> isDoubted.test(l.node())).isPresent())
              .toList();
      ask(others.get(ThreadLocalRandom.current().nextInt(others.size())), led);
      brokers.allBrokers().stream().filter(isDoubted).forEach(itself -> ask(itself, led));
    }
  }

  private List<Node> witnesses() {
    List<Node> all =
        brokers.allBrokers().stream().sorted(Comparator.comparingInt(Node::id)).toList();
    return IntStream.range(0, Math.min(WITNESSES, all.size()))
        .mapToObj(turn -> all.get((firstWitness + turn) % all.size()))
        .toList();
  }

  /**
   * A slow broker is doubted by all its readers at once, so each asks for no more than it needs.
   * See journal/runs/a-thousand-nodes.md.
   */
  private void ask(Node witness, List<TopicPartition> led) {
    if (asked.putIfAbsent(witness, doubtedMs) != null) {
      return;
    }
    if (led.isEmpty()
        || led.size() * LISTED_PER_QUESTION > metadata.listed()
        || brokers.lacks(witness, ApiKeys.DESCRIBE_TOPIC_PARTITIONS)) {
      askForAll(witness);
    } else {
      askInTurn(witness, led);
    }
  }

  /** Asks about one partition after another, and for the whole list at the first sign of news. */
  private void askInTurn(Node witness, List<TopicPartition> rest) {
    TopicPartition first = rest.get(0);
    var question =
        new DescribeTopicPartitionsRequestData()
            .setTopics(List.of(new TopicRequest().setName(first.topic())))
            .setCursor(
                new Cursor().setTopicName(first.topic()).setPartitionIndex(first.partition()))
            .setResponsePartitionLimit(1);
    brokers.send(
        witness,
        new DescribeTopicPartitionsRequest.Builder(question),
        DescribeTopicPartitionsResponse.class,
        response -> {
          if (response.isPresent() && !isAsKnown(response.get(), first)) {
            askForAll(witness);
          } else if (response.isPresent() && rest.size() > 1) {
            askInTurn(witness, rest.subList(1, rest.size()));
          } else {
            answered(witness, response.isPresent());
          }
        });
  }

  /**
   * A quick answer from any broker ends the backoff, and one that never comes does not begin it.
   */
  private void answered(Node witness, boolean hasAnswer) {
    long tookMs = Math.abs(Time.SYSTEM.milliseconds() - asked.remove(witness));
    long wantedMs =
        Math.min(TIMES_THE_ANSWER * tookMs, Math.min(2 * backoffMs, LONGEST_BACKOFF_MS));
    backoffMs = hasAnswer ? Math.max(BACKOFF_MS, wantedMs) : BACKOFF_MS;
  }

  private boolean isAsKnown(DescribeTopicPartitionsResponse response, TopicPartition partition) {
    var topic = response.data().topics().find(partition.topic());
    return topic != null
        && topic.partitions().stream()
            .anyMatch(
                told ->
                    told.partitionIndex() == partition.partition()
                        && told.leaderEpoch() <= knownEpochOf(partition));
  }

  private void askForAll(Node witness) {
    brokers.send(
        witness,
        new MetadataRequest.Builder(List.copyOf(topics), false),
        MetadataResponse.class,
        response -> {
          answered(witness, response.isPresent());
          response
              .filter(news -> !news.brokers().isEmpty()) // There would be nobody left to ask.
              .filter(this::namesANewerLeader)
              .ifPresent(
                  news ->
                      metadata.updateWithCurrentRequestVersion(
                          news, false, Time.SYSTEM.milliseconds()));
        });
  }

  private boolean namesANewerLeader(MetadataResponse response) {
    return response.topicMetadata().stream()
        .flatMap(its -> its.partitionMetadata().stream())
        .anyMatch(told -> told.leaderEpoch.orElse(-1) > knownEpochOf(told.topicPartition));
  }

  private int knownEpochOf(TopicPartition partition) {
    return metadata.lastSeenLeaderEpoch(partition).orElse(-1);
  }
}
