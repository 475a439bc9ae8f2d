package dev.weir.kafka.log;

import org.apache.kafka.common.Node;
import org.apache.kafka.common.utils.Utils;

/** Rules that Kafka's clients and brokers follow, but that its public API does not offer. */
public final class KafkaInternalRules {

  private KafkaInternalRules() {}

  /** A broker's address in the form of {@code bootstrap.servers}. */
  public static String address(Node broker) {
    return Utils.formatAddress(broker.host(), broker.port());
  }

  /** The partition to which a stock producer sends a record with this key. */
  public static int partitionOfKey(byte[] key, int partitions) {
    return Utils.toPositive(Utils.murmur2(key)) % partitions;
  }

  /** The partition of the transaction log whose leader coordinates a transactional id. */
  public static int transactionLogPartition(String transactionalId, int partitions) {
    return Utils.abs(transactionalId.hashCode()) % partitions;
  }
}
