package dev.weir.kafka.log;

import org.apache.kafka.common.Node;
import org.apache.kafka.common.utils.Utils;

/** Two rules of Kafka's that its public API does not offer. */
public final class KafkaConventions {

  private KafkaConventions() {}

  /** A broker's address in the form of {@code bootstrap.servers}. */
  public static String address(Node broker) {
    return Utils.formatAddress(broker.host(), broker.port());
  }

  /** The partition of the transaction log whose leader coordinates a transactional id. */
  public static int transactionLogPartition(String transactionalId, int partitions) {
    return Utils.abs(transactionalId.hashCode()) % partitions;
  }
}
