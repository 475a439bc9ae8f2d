package dev.weir.lab.faults.rig;

import dev.weir.kafka.TopicSpec;
import java.util.HashMap;
import java.util.Map;
import org.apache.kafka.common.TopicPartition;

/**
 * Emulates every broker losing power at once. They are killed, and each partition that Kafka does
 * not flush loses all that the kernel had not written back. The cluster's metadata is always
 * flushed, and so are the checkpoint files beside the logs.
 */
public final class PowerCutEmulator {

  private final TestCluster cluster;
  private final TopicAdmin admin;
  private Map<TopicPartition, Long> onDisk = Map.of();

  public PowerCutEmulator(TestCluster cluster, TopicAdmin admin) {
    this.cluster = cluster;
    this.admin = admin;
  }

  /** Lets all that has been written so far survive the next cut, which else loses everything. */
  public void writeBack() {
    onDisk = unflushedEnds();
  }

  /** Returns once every broker serves again, with about how many offsets each topic has lost. */
  public Map<String, Long> cut(long outageMs) {
    Map<TopicPartition, Long> ends = unflushedEnds();
    cluster.brokers().parallelStream().forEach(FaultableHost::kill);
    Map<String, Long> lost = new HashMap<>();
    ends.forEach(
        (partition, end) -> {
          long kept = onDisk.getOrDefault(partition, 0L);
          cluster.brokers().stream()
              .filter(broker -> broker.holds(partition))
              .forEach(broker -> broker.cutLog(partition, kept));
          lost.merge(partition.topic(), end - kept, Long::sum);
        });
    onDisk = Map.of();
    Wait.millis(outageMs);
    cluster.startBrokers();
    return lost;
  }

  private Map<TopicPartition, Long> unflushedEnds() {
    Map<TopicPartition, Long> ends = new HashMap<>();
    for (String topic : admin.topics()) {
      if (!admin.setting(topic, TopicSpec.FLUSH).equals("1")) {
        ends.putAll(admin.ends(topic));
      }
    }
    return ends;
  }
}
