package dev.weir.lab.firehose;

import static java.util.stream.Collectors.toMap;

import dev.weir.kafka.KafkaSettings;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.function.Consumer;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.common.PartitionInfo;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.errors.TimeoutException;

/**
 * A thread that follows a topic's committed records from a time on, and notes when each arrived. It
 * parses nothing, so that no record waits for work on another. The topic need not exist yet.
 */
final class JudgedTopicFeed implements AutoCloseable {

  private static final Duration PAUSE = Duration.ofMillis(200);

  /** A record, and when it was here. */
  record Arrival(long atMs, ConsumerRecord<byte[], byte[]> record) {}

  private final Queue<Arrival> arrivals = new ConcurrentLinkedQueue<>();
  private final Thread thread;
  private volatile RuntimeException failure;

  JudgedTopicFeed(KafkaSettings kafka, String topic, long fromMs) {
    thread = new Thread(() -> follow(kafka, topic, fromMs), "follow-" + topic);
    thread.setDaemon(true);
    thread.start();
  }

  /** Hands over what has arrived since the last call. */
  void drain(Consumer<Arrival> taker) {
    if (failure != null) {
      throw failure;
    }
    for (Arrival arrival; (arrival = arrivals.poll()) != null; ) {
      taker.accept(arrival);
    }
  }

  private void follow(KafkaSettings kafka, String topic, long fromMs) {
    Map<String, Object> settings =
        Map.of(
            "fetch.max.wait.ms", 100,
            "max.poll.records", 100_000,
            "max.partition.fetch.bytes", 8 << 20,
            "receive.buffer.bytes", -1);
    var consumer = kafka.consumer(settings);
    try {
      while (!seek(consumer, topic, fromMs)) {
        Thread.sleep(PAUSE.toMillis());
      }
      while (true) {
        var records = consumer.poll(PAUSE);
        long nowMs = System.currentTimeMillis();
        records.forEach(record -> arrivals.add(new Arrival(nowMs, record)));
      }
    } catch (InterruptedException closed) {
      // Nobody is left to tell.
    } catch (RuntimeException e) {
      failure = e;
    } finally {
      Thread.interrupted(); // A consumer will not close on a thread that is interrupted.
      KafkaSettings.closeNow(consumer);
    }
  }

  private static boolean seek(KafkaConsumer<?, ?> consumer, String topic, long fromMs) {
    try {
      List<PartitionInfo> partitions = consumer.partitionsFor(topic);
      Map<TopicPartition, Long> times =
          partitions.stream()
              .collect(toMap(p -> new TopicPartition(topic, p.partition()), p -> fromMs));
      consumer.assign(times.keySet());
      var ends = consumer.endOffsets(times.keySet());
      consumer
          .offsetsForTimes(times)
          .forEach((p, found) -> consumer.seek(p, found == null ? ends.get(p) : found.offset()));
      return !partitions.isEmpty();
    } catch (TimeoutException notYet) {
      return false;
    }
  }

  @Override
  public void close() {
    thread.interrupt();
  }
}
