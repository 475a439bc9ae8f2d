package dev.weir.lab.firehose;

import dev.weir.kafka.KafkaSettings;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.stream.IntStream;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.errors.TimeoutException;

/**
 * Follows a topic's committed records from a time on, and notes when each arrived. Each partition
 * has a consumer and a thread, which parses nothing, so that no record waits for work on another.
 * They keep only offsets and times, and the records are read again when they are asked for, since a
 * judge that is slower than the topic would fill any heap. The topic need not exist yet.
 */
final class JudgedTopicFeed implements AutoCloseable {

  private static final Duration PAUSE = Duration.ofMillis(200);
  private static final Duration PATIENCE = Duration.ofMinutes(2);

  /** Some records, and when they were here. */
  record Arrival(long atMs, List<ConsumerRecord<byte[], byte[]>> records) {}

  private record Sighting(long atMs, TopicPartition partition, long firstOffset, int records) {}

  private final Queue<Sighting> sightings = new ConcurrentLinkedQueue<>();
  private final KafkaConsumer<byte[], byte[]> rereader;
  private final ExecutorService threads = Executors.newCachedThreadPool();
  private final KafkaSettings kafka;
  private final long fromMs;
  private volatile RuntimeException failure;

  JudgedTopicFeed(KafkaSettings kafka, String topic, long fromMs) {
    this.kafka = kafka;
    this.fromMs = fromMs;
    rereader =
        kafka.consumer(
            Map.of("fetch.max.wait.ms", 0, "max.poll.records", 10_000, "receive.buffer.bytes", -1));
    threads.execute(() -> follow(new TopicPartition(topic, 0)));
  }

  /** The oldest that has not been handed over. */
  Optional<Arrival> next() {
    if (failure != null) {
      throw failure;
    }
    return Optional.ofNullable(sightings.poll()).map(this::readAgain);
  }

  private Arrival readAgain(Sighting seen) {
    rereader.assign(List.of(seen.partition()));
    rereader.seek(seen.partition(), seen.firstOffset());
    List<ConsumerRecord<byte[], byte[]>> records = new ArrayList<>();
    while (records.size() < seen.records()) {
      var polled = rereader.poll(PATIENCE);
      if (polled.isEmpty() && polled.nextOffsets().isEmpty()) {
        throw new TimeoutException("Could not read again " + seen);
      }
      polled.forEach(records::add);
    }
    return new Arrival(seen.atMs(), records.subList(0, seen.records()));
  }

  private void follow(TopicPartition partition) {
    Map<String, Object> settings =
        Map.of(
            "fetch.max.wait.ms", 100,
            "max.poll.records", 100_000,
            "max.partition.fetch.bytes", 8 << 20,
            "receive.buffer.bytes", -1);
    var consumer = kafka.consumer(settings);
    try {
      while (!seek(consumer, partition)) {
        Thread.sleep(PAUSE.toMillis());
      }
      if (partition.partition() == 0) {
        IntStream.range(1, consumer.partitionsFor(partition.topic()).size())
            .mapToObj(other -> new TopicPartition(partition.topic(), other))
            .forEach(other -> threads.execute(() -> follow(other)));
      }
      while (true) {
        var records = consumer.poll(PAUSE).records(partition);
        if (!records.isEmpty()) {
          long atMs = System.currentTimeMillis();
          sightings.add(new Sighting(atMs, partition, records.get(0).offset(), records.size()));
        }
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

  private boolean seek(KafkaConsumer<?, ?> consumer, TopicPartition partition) {
    try {
      if (consumer.partitionsFor(partition.topic()).isEmpty()) {
        return false;
      }
      consumer.assign(List.of(partition));
      long end = consumer.endOffsets(List.of(partition)).get(partition);
      var found = consumer.offsetsForTimes(Map.of(partition, fromMs)).get(partition);
      consumer.seek(partition, found == null ? end : found.offset());
      return true;
    } catch (TimeoutException notYet) {
      return false;
    }
  }

  @Override
  public void close() {
    threads.shutdownNow();
    KafkaSettings.closeNow(rereader);
  }
}
