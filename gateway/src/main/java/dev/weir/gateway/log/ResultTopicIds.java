package dev.weir.gateway.log;

import static dev.weir.kafka.KafkaFutures.await;

import dev.weir.kafka.TopicNames;
import java.util.List;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.common.errors.AuthorizationException;
import org.apache.kafka.common.errors.UnknownTopicOrPartitionException;

/**
 * The topics to which a gateway's offsets refer. One that is deleted and made again has a new id.
 *
 * @param recountsId empty if that topic cannot be seen
 */
record ResultTopicIds(String resultsId, String recountsId) {

  static ResultTopicIds of(Admin admin, TopicNames topics) {
    String resultsId = idOf(admin, topics.results());
    try {
      return new ResultTopicIds(resultsId, idOf(admin, topics.recounts()));
    } catch (UnknownTopicOrPartitionException | AuthorizationException e) {
      return new ResultTopicIds(resultsId, "");
    }
  }

  private static String idOf(Admin admin, String topic) {
    var described = admin.describeTopics(List.of(topic)).topicNameValues().get(topic);
    return await(described).topicId().toString();
  }

  /**
   * Whether a topic has been created again since then. A topic that merely cannot be seen does not
   * count.
   */
  boolean replaces(ResultTopicIds earlier) {
    return !resultsId.equals(earlier.resultsId)
        || (!recountsId.isEmpty() && !recountsId.equals(earlier.recountsId));
  }
}
