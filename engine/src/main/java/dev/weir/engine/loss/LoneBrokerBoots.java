package dev.weir.engine.loss;

import static dev.weir.kafka.KafkaFutures.await;

import dev.weir.kafka.log.BrokerClient;
import java.util.OptionalLong;
import java.util.Set;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.DescribeMetadataQuorumOptions;
import org.apache.kafka.clients.admin.QuorumInfo;
import org.apache.kafka.common.Node;
import org.apache.kafka.common.errors.ApiException;
import org.apache.kafka.common.errors.TimeoutException;

/**
 * Numbers the starts of a Kafka whose only controller is also the input's only broker. Kafka 3.9
 * then comes back from a crash in the leader epochs that it had, but its controller must elect
 * itself again. One thread owns an instance.
 */
final class LoneBrokerBoots {

  private static final int ANSWER_MS = 4000;

  private final Admin admin;
  private final BrokerClient client;
  private int connection;
  private long boot;

  LoneBrokerBoots(Admin admin, BrokerClient client) {
    this.admin = admin;
    this.client = client;
  }

  /** 0 for any other Kafka, or one that will not say; empty if it has not answered. */
  OptionalLong of(Set<Node> replicas) {
    if (replicas.size() != 1) {
      return OptionalLong.of(0);
    }
    Node broker = replicas.iterator().next();
    if (connection != client.connectionsMadeTo(broker)) {
      try {
        var options = new DescribeMetadataQuorumOptions().timeoutMs(ANSWER_MS);
        QuorumInfo quorum = await(admin.describeMetadataQuorum(options).quorumInfo());
        boolean isLone = quorum.voters().size() == 1 && quorum.leaderId() == broker.id();
        boot = isLone ? quorum.leaderEpoch() : 0;
      } catch (TimeoutException unanswered) {
        return OptionalLong.empty();
      } catch (ApiException refused) {
        boot = 0;
      }
      connection = client.connectionsMadeTo(broker);
    }
    return OptionalLong.of(boot);
  }
}
