package dev.weir.kafka.log;

import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.apache.kafka.common.Node;
import org.apache.kafka.common.internals.Topic;
import org.apache.kafka.common.message.DescribeQuorumResponseData.PartitionData;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.requests.DescribeQuorumRequest;
import org.apache.kafka.common.requests.DescribeQuorumResponse;

/**
 * Asks Kafka's controller, through a broker, how much of the cluster's metadata that broker has.
 */
final class ControllerCheck {
  /** A broker that is cut off holds the question, so no other waits behind it. */
  private static final int CONNECTION = 6;

  /** The newest record may be on its way. */
  private static final int MOST_RECORDS_BEHIND = 1;

  private ControllerCheck() {}

  /** It is false too if there is no answer, or if this client may not describe the cluster. */
  static CompletableFuture<Boolean> isCaughtUp(BrokerClient brokers, Node broker) {
    Node address = BrokerClient.connection(broker, CONNECTION);
    if (brokers.isBackedUp(address)) {
      return CompletableFuture.completedFuture(false);
    }
    var answer = new CompletableFuture<Boolean>();
    brokers.send(
        address,
        new DescribeQuorumRequest.Builder(
            DescribeQuorumRequest.singletonRequest(Topic.CLUSTER_METADATA_TOPIC_PARTITION)),
        DescribeQuorumResponse.class,
        response ->
            answer.complete(
                response.stream()
                    .flatMap(told -> told.data().topics().stream())
                    .flatMap(topic -> topic.partitions().stream())
                    .anyMatch(log -> isHeldBy(log, broker))));
    return answer;
  }

  private static boolean isHeldBy(PartitionData log, Node broker) {
    return log.errorCode() == Errors.NONE.code()
        && Stream.concat(log.currentVoters().stream(), log.observers().stream())
            .anyMatch(
                each ->
                    each.replicaId() == broker.id()
                        && each.logEndOffset() >= log.highWatermark() - MOST_RECORDS_BEHIND);
  }
}
