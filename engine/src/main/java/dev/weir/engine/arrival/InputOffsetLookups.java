package dev.weir.engine.arrival;

import dev.weir.kafka.InputPartitions;
import dev.weir.kafka.KafkaFutures;
import dev.weir.kafka.probe.LeaderOffsetsProbe;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.ListConsumerGroupOffsetsOptions;
import org.apache.kafka.clients.admin.ListOffsetsResult.ListOffsetsResultInfo;
import org.apache.kafka.common.errors.ApiException;

/**
 * What cutters ask about the input: its proven leaders, and its readers' checkpoints. For any
 * thread.
 */
record InputOffsetLookups(Admin admin, InputPartitions input, LeaderOffsetsProbe leaders) {
  private static final int CHECKPOINTS_ANSWER_MS = 250;

  /** The text that a group has committed for each partition. Empty if that is not had at once. */
  Map<Integer, String> committed(String group) {
    Map<Integer, String> texts = new HashMap<>();
    var soon = new ListConsumerGroupOffsetsOptions().timeoutMs(CHECKPOINTS_ANSWER_MS);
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

  /** Waits for all the answers. Partitions whose lookup failed are left out. */
  static Map<Integer, ListOffsetsResultInfo> gather(
      Map<Integer, CompletableFuture<ListOffsetsResultInfo>> asked) {
    Map<Integer, ListOffsetsResultInfo> found = new ConcurrentHashMap<>();
    return KafkaFutures.await(
        CompletableFuture.allOf(
                asked.entrySet().stream()
                    .map(each -> each.getValue().thenAccept(info -> found.put(each.getKey(), info)))
                    .toArray(CompletableFuture<?>[]::new))
            .handle((none, failure) -> found));
  }
}
