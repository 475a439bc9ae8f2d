package dev.weir.kafka.commit;

import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.Map;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.message.FetchResponseData.PartitionData;
import org.apache.kafka.common.requests.FetchRequest;
import org.apache.kafka.common.requests.FetchResponse;

/** Matches the parts of a fetch's response to the partitions that were asked for. */
public final class FetchAnswers {
  private FetchAnswers() {}

  /** Leaves out a part that answers nothing in {@code asked}. */
  public static Map<TopicPartition, PartitionData> byPartition(
      Map<TopicPartition, FetchRequest.PartitionData> asked, FetchResponse response) {
    Map<Uuid, String> names = new HashMap<>();
    asked.forEach((partition, data) -> names.put(data.topicId, partition.topic()));
    Map<TopicPartition, PartitionData> parts = new LinkedHashMap<>();
    for (var topic : response.data().responses()) {
      // Newer versions of the response name a topic by its id alone.
      String name = topic.topic().isEmpty() ? names.get(topic.topicId()) : topic.topic();
      topic
          .partitions()
          .forEach(part -> parts.put(new TopicPartition(name, part.partitionIndex()), part));
    }
    parts.keySet().retainAll(asked.keySet());
    return parts;
  }
}
