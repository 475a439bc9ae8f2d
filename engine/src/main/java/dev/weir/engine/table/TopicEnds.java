package dev.weir.engine.table;

import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.DescribeTopicsOptions;
import org.apache.kafka.clients.admin.ListOffsetsOptions;
import org.apache.kafka.clients.admin.OffsetSpec;
import org.apache.kafka.clients.admin.TopicDescription;
import org.apache.kafka.common.IsolationLevel;
import org.apache.kafka.common.TopicPartition;

/** Where each partition of a topic ends, for a reader of committed records. */
record TopicEnds(String topicId, List<Long> offsets) {

  private static final int PATIENCE_MS = 3000;

  static CompletableFuture<TopicEnds> ask(Admin admin, String topic) {
    return admin
        .describeTopics(List.of(topic), new DescribeTopicsOptions().timeoutMs(PATIENCE_MS))
        .topicNameValues()
        .get(topic)
        .toCompletionStage()
        .thenCompose(described -> ask(admin, described))
        .toCompletableFuture();
  }

  private static CompletableFuture<TopicEnds> ask(Admin admin, TopicDescription topic) {
    List<TopicPartition> partitions =
        IntStream.range(0, topic.partitions().size())
            .mapToObj(number -> new TopicPartition(topic.name(), number))
            .toList();
    Map<TopicPartition, OffsetSpec> latest =
        partitions.stream().collect(Collectors.toMap(each -> each, each -> OffsetSpec.latest()));
    return admin
        .listOffsets(
            latest, new ListOffsetsOptions(IsolationLevel.READ_COMMITTED).timeoutMs(PATIENCE_MS))
        .all()
        .toCompletionStage()
        .thenApply(
            ends ->
                new TopicEnds(
                    topic.topicId().toString(),
                    partitions.stream().map(each -> ends.get(each).offset()).toList()))
        .toCompletableFuture();
  }

  /** Whether some partition ends before an offset that it is known to have had. */
  boolean isBefore(List<Long> known) {
    return IntStream.range(0, Math.min(known.size(), offsets.size()))
        .anyMatch(partition -> offsets.get(partition) < known.get(partition));
  }

  boolean isReachedBy(long[] positions) {
    return positions.length >= offsets.size()
        && IntStream.range(0, offsets.size()).allMatch(p -> positions[p] >= offsets.get(p));
  }
}
