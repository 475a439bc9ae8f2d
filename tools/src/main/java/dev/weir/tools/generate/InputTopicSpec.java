package dev.weir.tools.generate;

import static dev.weir.kafka.KafkaFutures.await;
import static java.util.stream.Collectors.toMap;

import dev.weir.core.job.SetupException;
import dev.weir.kafka.KafkaSettings;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.ToLongFunction;
import java.util.stream.IntStream;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.admin.OffsetSpec;
import org.apache.kafka.common.Node;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.errors.ApiException;
import org.apache.kafka.common.errors.TopicExistsException;
import org.apache.kafka.common.errors.UnknownTopicOrPartitionException;

/**
 * The topic that the generator writes, as it is to be made if it is absent.
 *
 * @param retentionMs how long to keep events, or 0 for the cluster's default
 * @param retentionBytes how much to keep of one replica of the whole topic, or 0 for no limit
 * @param replicas how many copies to keep, if there are so many brokers
 */
public record InputTopicSpec(
    String name, int partitions, long retentionMs, long retentionBytes, int replicas) {

  public static final int REPLICAS = 3;
  private static final long SMALLEST_SEGMENT_BYTES = 1 << 20;
  private static final long LARGEST_SEGMENT_BYTES = 1 << 30;
  private static final int SEGMENTS_RETAINED = 4;
  private static final int READY_ATTEMPTS = 300;
  private static final long READY_PAUSE_MS = 100;

  public InputTopicSpec(String name, int partitions, long retentionMs, long retentionBytes) {
    this(name, partitions, retentionMs, retentionBytes, REPLICAS);
  }

  /**
   * Creates the topic if it is absent, and waits until all of its leaders serve.
   *
   * @return how many partitions it really has
   */
  public int ensure(KafkaSettings kafka) throws InterruptedException {
    return ensure(kafka, new long[0]);
  }

  /**
   * The same, with the partitions placed so that the brokers lead about equal loads.
   *
   * @param loads each partition's, in any unit; empty to let Kafka place them
   */
  public int ensure(KafkaSettings kafka, long[] loads) throws InterruptedException {
    try (Admin admin = kafka.admin()) {
      if (!await(admin.listTopics().names()).contains(name)) {
        create(admin, loads);
      }
      return awaitLeaders(admin);
    } catch (ApiException e) {
      throw new SetupException("Cannot set up topic %s: %s".formatted(name, e.getMessage()), e);
    }
  }

  /** By the log's offsets and clock, and not by what the generator meant to send. */
  public long eventsBetween(KafkaSettings kafka, long fromMs, long toMs) {
    return eventsBefore(kafka, toMs) - eventsBefore(kafka, fromMs);
  }

  private long eventsBefore(KafkaSettings kafka, long timeMs) {
    Map<TopicPartition, Long> times =
        IntStream.range(0, partitions)
            .mapToObj(partition -> new TopicPartition(name, partition))
            .collect(toMap(partition -> partition, partition -> timeMs));
    try (var consumer = kafka.consumer(Map.of("request.timeout.ms", 15_000))) {
      var ends = consumer.endOffsets(times.keySet());
      return consumer.offsetsForTimes(times).entrySet().stream()
          .mapToLong(at -> at.getValue() == null ? ends.get(at.getKey()) : at.getValue().offset())
          .sum();
    }
  }

  private void create(Admin admin, long[] loads) {
    List<Integer> brokers = await(admin.describeCluster().nodes()).stream().map(Node::id).toList();
    int replicas = Math.min(this.replicas, brokers.size());
    NewTopic topic =
        loads.length == 0
            ? new NewTopic(name, partitions, (short) replicas)
            : new NewTopic(name, balanced(loads, brokers, replicas));
    try {
      await(admin.createTopics(List.of(topic.configs(settings(replicas)))).all());
    } catch (TopicExistsException e) {
      // Another part got there first.
    }
  }

  /** Gives each partition, heaviest first, to the leader that has the least so far. */
  static Map<Integer, List<Integer>> balanced(long[] loads, List<Integer> brokers, int replicas) {
    Map<Integer, List<Integer>> assignment = new HashMap<>();
    long[] led = new long[brokers.size()];
    for (int partition : ascending(loads.length, each -> -loads[each])) {
      int leader = ascending(led.length, each -> led[each]).get(0);
      led[leader] += loads[partition];
      assignment.put(
          partition,
          IntStream.range(leader, leader + replicas)
              .mapToObj(each -> brokers.get(each % brokers.size()))
              .toList());
    }
    return assignment;
  }

  private static List<Integer> ascending(int count, ToLongFunction<Integer> key) {
    return IntStream.range(0, count).boxed().sorted(Comparator.comparingLong(key)).toList();
  }

  private Map<String, String> settings(int replicas) {
    Map<String, String> settings = new HashMap<>();
    settings.put("message.timestamp.type", "LogAppendTime");
    settings.put("min.insync.replicas", Integer.toString(Math.max(1, replicas - 1)));
    // Kafka deletes only whole segments, so a tight limit needs small ones.
    if (retentionMs > 0) {
      settings.put("retention.ms", Long.toString(retentionMs));
      settings.put("segment.ms", Long.toString(Math.max(1000, retentionMs / SEGMENTS_RETAINED)));
      settings.put("file.delete.delay.ms", "1000");
    }
    if (retentionBytes > 0) {
      long bytes = retentionBytes / partitions;
      long segmentBytes = Math.min(bytes / SEGMENTS_RETAINED, LARGEST_SEGMENT_BYTES);
      settings.put("retention.bytes", Long.toString(bytes));
      settings.put("segment.bytes", Long.toString(Math.max(SMALLEST_SEGMENT_BYTES, segmentBytes)));
      settings.put("file.delete.delay.ms", "1000");
    }
    return settings;
  }

  private int awaitLeaders(Admin admin) throws InterruptedException {
    for (int attempt = 1; ; attempt++) {
      try {
        var description = await(admin.describeTopics(List.of(name)).allTopicNames()).get(name);
        Map<TopicPartition, OffsetSpec> ends = new HashMap<>();
        for (var partition : description.partitions()) {
          ends.put(new TopicPartition(name, partition.partition()), OffsetSpec.latest());
        }
        return await(admin.listOffsets(ends).all()).size();
      } catch (UnknownTopicOrPartitionException e) {
        // News of a topic takes a moment to reach every broker.
        if (attempt == READY_ATTEMPTS) {
          throw e;
        }
        Thread.sleep(READY_PAUSE_MS);
      }
    }
  }
}
