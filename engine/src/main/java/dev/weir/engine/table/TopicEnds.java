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

/**
 * Where each partition of a topic ends.
 *
 * @param offsets for a reader of committed records
 * @param written for any reader, which is further on if a transaction is open
 */
record TopicEnds(String topicId, List<Long> offsets, List<Long> written) {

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
    return ends(admin, topic, IsolationLevel.READ_COMMITTED)
        .thenCombine(
            ends(admin, topic, IsolationLevel.READ_UNCOMMITTED),
            (offsets, written) -> new TopicEnds(topic.topicId().toString(), offsets, written));
  }

  private static CompletableFuture<List<Long>> ends(
      Admin admin, TopicDescription topic, IsolationLevel level) {
    List<TopicPartition> partitions =
        IntStream.range(0, topic.partitions().size())
            .mapToObj(number -> new TopicPartition(topic.name(), number))
            .toList();
    Map<TopicPartition, OffsetSpec> latest =
        partitions.stream().collect(Collectors.toMap(each -> each, each -> OffsetSpec.latest()));
    return admin
        .listOffsets(latest, new ListOffsetsOptions(level).timeoutMs(PATIENCE_MS))
        .all()
        .toCompletionStage()
        .thenApply(ends -> partitions.stream().map(each -> ends.get(each).offset()).toList())
        .toCompletableFuture();
  }

  /** Whether some partition ends before an offset that it is known to have had. */
  boolean isBefore(List<Long> known) {
    return IntStream.range(0, Math.min(known.size(), offsets.size()))
        .anyMatch(partition -> offsets.get(partition) < known.get(partition));
  }

  /** Whether all that had been written at an earlier look is out from behind open transactions. */
  boolean releases(TopicEnds earlier) {
    return !topicId.equals(earlier.topicId) || !isBefore(earlier.written);
  }

  boolean isReachedBy(long[] positions) {
    return positions.length >= offsets.size()
        && IntStream.range(0, offsets.size()).allMatch(p -> positions[p] >= offsets.get(p));
  }
}
