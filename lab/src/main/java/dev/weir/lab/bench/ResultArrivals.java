package dev.weir.lab.bench;

import dev.weir.kafka.JsonRecords;
import dev.weir.kafka.KafkaSettings;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.concurrent.ConcurrentHashMap;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.common.TopicPartition;

/** A read_committed client, on a thread of its own, that notes when each window is all there. */
final class ResultArrivals implements AutoCloseable {

  private static final Duration POLL = Duration.ofMillis(500);

  /** As much of a result as says whether its window is complete. */
  record Heading(String kind, long windowStart, int shards) {}

  private final Map<Long, Long> arrivedMs = new ConcurrentHashMap<>();
  private volatile boolean closed;

  ResultArrivals(KafkaSettings kafka, String topic) {
    Thread thread = new Thread(() -> follow(kafka, topic), "arrivals");
    thread.setDaemon(true);
    thread.start();
  }

  OptionalLong of(long windowStartMs) {
    Long timeMs = arrivedMs.get(windowStartMs);
    return timeMs == null ? OptionalLong.empty() : OptionalLong.of(timeMs);
  }

  @Override
  public void close() {
    closed = true;
  }

  private void follow(KafkaSettings kafka, String topic) {
    Map<Long, Integer> shardsSeen = new HashMap<>();
    try (var consumer = kafka.consumer(Map.of("max.poll.records", 100_000))) {
      consumer.assign(awaitPartitions(consumer, topic));
      while (!closed) {
        var records = consumer.poll(POLL);
        long nowMs = System.currentTimeMillis();
        for (var record : records) {
          Heading result = JsonRecords.read(record.value(), Heading.class);
          if (result.kind().equals("window")
              && shardsSeen.merge(result.windowStart(), 1, Integer::sum) == result.shards()) {
            arrivedMs.put(result.windowStart(), nowMs);
          }
        }
      }
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    }
  }

  private List<TopicPartition> awaitPartitions(KafkaConsumer<?, ?> consumer, String topic)
      throws InterruptedException {
    while (!closed && consumer.partitionsFor(topic).isEmpty()) {
      Thread.sleep(POLL.toMillis());
    }
    return consumer.partitionsFor(topic).stream()
        .map(info -> new TopicPartition(topic, info.partition()))
        .toList();
  }
}
