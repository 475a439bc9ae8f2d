package dev.weir.lab.alternatives.merger;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.weir.engine.WorkerThread;
import dev.weir.kafka.JsonRecords;
import dev.weir.kafka.KafkaSettings;
import dev.weir.kafka.TopicNames;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.concurrent.ConcurrentSkipListMap;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.common.TopicPartition;

/** A read_committed client of a job with one shard: what it saw when, and who was publishing. */
final class ResultObserver implements WorkerThread.Task {

  record Heading(String kind, long windowEnd) {}

  private final TopicNames topics;
  private final KafkaConsumer<byte[], byte[]> consumer;
  private final NavigableMap<Long, Long> delaysMs = new ConcurrentSkipListMap<>();
  private volatile String publisher = "";

  ResultObserver(KafkaSettings kafka, TopicNames topics) {
    this.topics = topics;
    consumer = kafka.consumer(Map.of("max.poll.records", 100_000));
    consumer.assign(
        List.of(new TopicPartition(topics.results(), 0), new TopicPartition(topics.ledger(), 0)));
  }

  /** From each window's close to its arrival, by the time of the close. For any thread. */
  NavigableMap<Long, Long> delaysMs() {
    return delaysMs;
  }

  /** For any thread. */
  String publisher() {
    return publisher;
  }

  @Override
  public void step() {
    var records = consumer.poll(Duration.ofMillis(500));
    long nowMs = System.currentTimeMillis();
    for (var record : records) {
      if (record.topic().equals(topics.results())) {
        Heading result = JsonRecords.read(record.value(), Heading.class);
        if (result.kind().equals("window")) {
          delaysMs.putIfAbsent(result.windowEnd(), nowMs - result.windowEnd());
        }
      } else if (new String(record.key(), UTF_8).equals(StreamsMergerProcessor.PUBLISHER_KEY)) {
        publisher = new String(record.value(), UTF_8);
      }
    }
  }

  @Override
  public void finish() {
    KafkaSettings.closeNow(consumer);
  }
}
