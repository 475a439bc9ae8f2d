package dev.weir.engine.arrival;

import static java.util.stream.Collectors.toMap;

import dev.weir.kafka.InputPartitions;
import dev.weir.kafka.KafkaFutures;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.DescribeTopicsOptions;
import org.apache.kafka.clients.admin.ListConsumerGroupOffsetsOptions;
import org.apache.kafka.clients.admin.ListOffsetsOptions;
import org.apache.kafka.clients.admin.ListOffsetsResult;
import org.apache.kafka.clients.admin.ListOffsetsResult.ListOffsetsResultInfo;
import org.apache.kafka.clients.admin.OffsetSpec;
import org.apache.kafka.clients.admin.TopicDescription;
import org.apache.kafka.common.IsolationLevel;
import org.apache.kafka.common.errors.ApiException;
import org.apache.kafka.common.errors.FencedLeaderEpochException;

/**
 * Asks an admin client about the input's partitions and committed offsets. Each partition is
 * answered by itself, so a leader that is down holds up no other. For any thread.
 */
final class InputOffsetLookups {
  /** The topic as it was last described. Partitions without a leader have no entry. */
  record Description(String topicId, int partitions, Map<Integer, Integer> leaders) {
    static Description of(TopicDescription topic) {
      return new Description(
          topic.topicId().toString(),
          topic.partitions().size(),
          topic.partitions().stream()
              .filter(each -> each.leader() != null && !each.leader().isEmpty())
              .collect(toMap(each -> each.partition(), each -> each.leader().id())));
    }
  }

  private record Partition(String topicId, int number) {}

  private static final int ANSWER_MS = 1000;

  private final Admin admin;
  private final InputPartitions input;

  /** Cuts name one topic by its id, so they are of this one alone. */
  private final String topic;

  private final Map<Partition, Integer> leaderEpochs = new ConcurrentHashMap<>();
  private volatile Description description;

  /** Waits for the topic's description. */
  InputOffsetLookups(Admin admin, InputPartitions input) {
    this.admin = admin;
    this.input = input;
    topic = input.at(0).topic();
    description =
        Description.of(
            KafkaFutures.await(admin.describeTopics(List.of(topic)).topicNameValues().get(topic)));
  }

  InputPartitions input() {
    return input;
  }

  Description description() {
    return description;
  }

  /** The text that a group has committed for each partition. Empty if that is not had at once. */
  Map<Integer, String> committed(String group) {
    Map<Integer, String> texts = new HashMap<>();
    var soon = new ListConsumerGroupOffsetsOptions().timeoutMs(ANSWER_MS / 4);
    try {
      KafkaFutures.await(
              admin.listConsumerGroupOffsets(group, soon).partitionsToOffsetAndMetadata())
          .forEach(
              (partition, at) -> {
                if (at != null && input.topics().contains(partition.topic())) {
                  texts.put(input.numberOf(partition), at.metadata());
                }
              });
    } catch (ApiException unanswered) {
      return Map.of();
    }
    return texts;
  }

  /** Asks for a new description, and does not wait for it. */
  void describe() {
    var unused =
        admin
            .describeTopics(List.of(topic), new DescribeTopicsOptions().timeoutMs(ANSWER_MS))
            .topicNameValues()
            .get(topic)
            .thenApply(found -> description = Description.of(found));
    leaderEpochs.keySet().removeIf(known -> !known.topicId().equals(description.topicId()));
  }

  /** From now on, no earlier leader is believed about where the partition ends. */
  void heardOfLeader(String topicId, int partition, int leaderEpoch) {
    leaderEpochs.merge(new Partition(topicId, partition), leaderEpoch, Math::max);
  }

  /** The latest leader epoch that any broker has told of. */
  int latestEpochOf(int partition) {
    return leaderEpochs.getOrDefault(new Partition(description.topicId(), partition), 0);
  }

  /** Asks for an offset in each partition. A partition's answer may fail, or take a second. */
  Map<Integer, CompletableFuture<ListOffsetsResultInfo>> ask(
      Collection<Integer> partitions, OffsetSpec spec) {
    return ask(partitions, spec, IsolationLevel.READ_COMMITTED);
  }

  /** Asks where each partition ends, with whatever lies behind an open transaction. */
  Map<Integer, CompletableFuture<ListOffsetsResultInfo>> askLogEnds(
      Collection<Integer> partitions) {
    return ask(partitions, OffsetSpec.latest(), IsolationLevel.READ_UNCOMMITTED);
  }

  private Map<Integer, CompletableFuture<ListOffsetsResultInfo>> ask(
      Collection<Integer> partitions, OffsetSpec spec, IsolationLevel isolation) {
    ListOffsetsResult result =
        admin.listOffsets(
            partitions.stream().collect(toMap(input::at, p -> spec)),
            new ListOffsetsOptions(isolation).timeoutMs(ANSWER_MS));
    Map<Integer, CompletableFuture<ListOffsetsResultInfo>> answers = new HashMap<>();
    for (int partition : partitions) {
      var answer = result.partitionResult(input.at(partition));
      if (spec instanceof OffsetSpec.LatestSpec) {
        answer = answer.thenApply(end -> requireCurrentLeader(partition, end));
      }
      answers.put(partition, answer.toCompletionStage().toCompletableFuture());
    }
    return answers;
  }

  /**
   * Rejects an answer from a deposed leader. An admin client asks the leader that it last knew, and
   * a broker that was cut off or frozen goes on answering for a while after it has been replaced,
   * with an end that readers have long passed.
   */
  private ListOffsetsResultInfo requireCurrentLeader(int partition, ListOffsetsResultInfo end) {
    int known = latestEpochOf(partition);
    if (end.leaderEpoch().orElse(known) < known) {
      throw new FencedLeaderEpochException("A deposed leader answered for partition " + partition);
    }
    return end;
  }

  /**
   * Like {@link #ask}, with all the answers together. Partitions whose lookup failed are left out.
   */
  CompletableFuture<Map<Integer, ListOffsetsResultInfo>> list(
      Collection<Integer> partitions, OffsetSpec spec) {
    return gather(ask(partitions, spec));
  }

  static CompletableFuture<Map<Integer, ListOffsetsResultInfo>> gather(
      Map<Integer, CompletableFuture<ListOffsetsResultInfo>> asked) {
    Map<Integer, ListOffsetsResultInfo> found = new ConcurrentHashMap<>();
    return CompletableFuture.allOf(
            asked.entrySet().stream()
                .map(each -> each.getValue().thenAccept(info -> found.put(each.getKey(), info)))
                .toArray(CompletableFuture<?>[]::new))
        .handle((none, failure) -> found);
  }
}
