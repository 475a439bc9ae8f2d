package dev.weir.lab.firehose;

import dev.weir.kafka.KafkaSettings;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.function.Consumer;
import java.util.function.IntPredicate;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.errors.TimeoutException;

/**
 * Follows a topic's committed records from a time on, and notes when a client had each of them.
 * Those consumers keep only offsets and times. The records are read again when they are asked for,
 * since a judge that is slower than the topic would fill any heap. The topic need not exist yet.
 */
final class JudgedTopicFeed implements AutoCloseable {

  private static final Duration PAUSE = Duration.ofMillis(200);
  private static final Duration PATIENCE = Duration.ofMinutes(2);

  /** So few that they die young, since a long collection would stop every consumer. */
  private static final int RECORDS_IN_A_POLL = 2000;

  /**
   * How a client reads the topic.
   *
   * @param hasOneConsumer or else one for each partition, each on its own thread
   * @param work gives each consumer what it must do before it has a record
   * @param reads whether a partition's own consumer is to read now
   */
  record Client(
      boolean hasOneConsumer,
      Supplier<Consumer<ConsumerRecord<byte[], byte[]>>> work,
      IntPredicate reads) {
    Client(boolean hasOneConsumer, Supplier<Consumer<ConsumerRecord<byte[], byte[]>>> work) {
      this(hasOneConsumer, work, partition -> true);
    }
  }

  /** Some records, and when the client had them. */
  record Arrival(long atMs, List<ConsumerRecord<byte[], byte[]>> records) {}

  private record Sighting(long atMs, TopicPartition partition, long firstOffset, int records) {}

  /** It never goes back, since a seek into a large batch would unpack all of it again. */
  private record Rereader(
      KafkaConsumer<byte[], byte[]> consumer, Queue<ConsumerRecord<byte[], byte[]>> ahead) {}

  private final Queue<Sighting> sightings = new ConcurrentLinkedQueue<>();
  private final Map<TopicPartition, Rereader> rereaders = new HashMap<>();
  private final ExecutorService threads = Executors.newCachedThreadPool();
  private final KafkaSettings kafka;
  private final long fromMs;
  private final Client client;
  private volatile RuntimeException failure;

  JudgedTopicFeed(KafkaSettings kafka, String topic, long fromMs, Client client) {
    this.kafka = kafka;
    this.fromMs = fromMs;
    this.client = client;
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
    Rereader rereader = rereaders.computeIfAbsent(seen.partition(), any -> rereaderFrom(seen));
    while (rereader.ahead().size() < seen.records()) {
      var polled = rereader.consumer().poll(PATIENCE);
      if (polled.isEmpty() && polled.nextOffsets().isEmpty()) {
        throw new TimeoutException("Could not read again " + seen);
      }
      polled.forEach(rereader.ahead()::add);
    }
    return new Arrival(
        seen.atMs(), Stream.generate(rereader.ahead()::remove).limit(seen.records()).toList());
  }

  private Rereader rereaderFrom(Sighting first) {
    var consumer = consumer();
    consumer.assign(List.of(first.partition()));
    consumer.seek(first.partition(), first.firstOffset());
    return new Rereader(consumer, new ArrayDeque<>());
  }

  private KafkaConsumer<byte[], byte[]> consumer() {
    return kafka.consumer(
        Map.of(
            "fetch.max.wait.ms",
            100,
            "max.poll.records",
            RECORDS_IN_A_POLL,
            "max.partition.fetch.bytes",
            8 << 20,
            "receive.buffer.bytes",
            -1));
  }

  /** Whoever follows partition 0 sees to it that all others are followed. */
  private void follow(TopicPartition partition) {
    var consumer = consumer();
    try {
      while (!join(consumer, partition)) {
        Thread.sleep(PAUSE.toMillis());
      }
      var work = client.work().get();
      while (true) {
        while (!client.reads().test(partition.partition())) {
          Thread.sleep(PAUSE.toMillis());
        }
        var polled = consumer.poll(PAUSE);
        for (TopicPartition each : polled.partitions()) {
          var records = polled.records(each);
          records.forEach(work);
          long atMs = System.currentTimeMillis();
          sightings.add(new Sighting(atMs, each, records.get(0).offset(), records.size()));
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

  private boolean join(KafkaConsumer<?, ?> consumer, TopicPartition partition) {
    try {
      List<TopicPartition> all =
          IntStream.range(0, consumer.partitionsFor(partition.topic()).size())
              .mapToObj(number -> new TopicPartition(partition.topic(), number))
              .toList();
      if (all.isEmpty()) {
        return false;
      }
      seek(consumer, client.hasOneConsumer() ? all : List.of(partition));
      if (partition.partition() == 0 && !client.hasOneConsumer()) {
        all.stream().skip(1).forEach(other -> threads.execute(() -> follow(other)));
      }
      return true;
    } catch (TimeoutException notYet) {
      return false;
    }
  }

  private void seek(KafkaConsumer<?, ?> consumer, List<TopicPartition> partitions) {
    consumer.assign(partitions);
    for (TopicPartition partition : partitions) {
      long end = consumer.endOffsets(List.of(partition)).get(partition);
      var found = consumer.offsetsForTimes(Map.of(partition, fromMs)).get(partition);
      consumer.seek(partition, found == null ? end : found.offset());
    }
  }

  @Override
  public void close() {
    threads.shutdownNow();
    rereaders.values().forEach(each -> KafkaSettings.closeNow(each.consumer()));
  }
}
