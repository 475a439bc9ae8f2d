package dev.weir.kafka.log;

import dev.weir.core.fetch.InputLog.Question;
import dev.weir.kafka.KafkaSettings;
import java.util.List;
import java.util.OptionalLong;
import java.util.concurrent.TimeUnit;
import org.apache.kafka.common.Node;
import org.apache.kafka.common.TopicPartition;

/**
 * Asks a given broker how far consumers of committed records can read a partition. It waits for no
 * metadata, and so for no other broker. For one thread.
 */
public final class ReadableEndProbe implements AutoCloseable {

  private static final int ANY_EPOCH = -1;

  private final BrokerClient brokers;
  private final OffsetRequests offsets;
  private final int partition;
  private final Node leader;
  private boolean asking;
  private Long answer;

  public ReadableEndProbe(KafkaSettings kafka, TopicPartition partition, Node leader) {
    brokers = new BrokerClient(kafka.at(KafkaInternalRules.address(leader)), partition.topic());
    offsets = new OffsetRequests(brokers);
    this.partition = partition.partition();
    this.leader = leader;
  }

  public boolean asks(Node broker) {
    return leader.equals(broker);
  }

  /** Empty if it refuses, or does not answer in time. The next call then gets that answer. */
  public OptionalLong end(long timeoutMs) {
    if (!asking) {
      asking = true;
      offsets.ends(
          leader,
          List.of(new Question(partition, ANY_EPOCH, 0)),
          ends -> {
            asking = false;
            answer = ends.get(partition);
          });
    }
    long untilNs = System.nanoTime() + TimeUnit.MILLISECONDS.toNanos(timeoutMs);
    do {
      brokers.poll(Math.min(timeoutMs, 5));
    } while (asking && System.nanoTime() - untilNs < 0);
    return asking || answer == null ? OptionalLong.empty() : OptionalLong.of(answer);
  }

  @Override
  public void close() {
    brokers.close();
  }
}
