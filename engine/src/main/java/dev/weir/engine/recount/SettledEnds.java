package dev.weir.engine.recount;

import static dev.weir.kafka.KafkaFutures.await;

import dev.weir.engine.LogClock;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.ListOffsetsOptions;
import org.apache.kafka.clients.admin.OffsetSpec;
import org.apache.kafka.clients.admin.TopicDescription;
import org.apache.kafka.common.Node;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.errors.ApiException;

/**
 * Asks the input's leaders whether a window can still grow, where no result knows its end. None
 * ever does while a leader's clock is behind by more than a window.
 */
record SettledEnds(Admin admin, LogClock clock, TopicDescription input) {

  /** How far a quiet partition's leader must have passed the end, in case its clock steps back. */
  private static final long QUIET_MARGIN_MS = 30_000;

  private static final int ANSWER_MS = 2000;

  /** Whether each of these partitions has a later event, or a leader that is long past the end. */
  boolean includes(long endMs, List<Integer> partitions) {
    Map<TopicPartition, OffsetSpec> searches = new HashMap<>();
    for (int partition : partitions) {
      if (partition >= input.partitions().size()) {
        continue; // It went when its topic was made again, so it can gain no event.
      }
      Node leader = input.partitions().get(partition).leader();
      long passedMs = leader == null ? 0 : clock.passedMs(leader.id());
      if (passedMs < endMs) {
        return false;
      } else if (passedMs < endMs + QUIET_MARGIN_MS) {
        searches.put(new TopicPartition(input.name(), partition), OffsetSpec.forTimestamp(endMs));
      }
    }
    if (searches.isEmpty()) {
      return true;
    }
    try {
      var found = admin.listOffsets(searches, new ListOffsetsOptions().timeoutMs(ANSWER_MS));
      return await(found.all()).values().stream().allMatch(first -> first.offset() >= 0);
    } catch (ApiException unanswered) {
      return false;
    }
  }
}
