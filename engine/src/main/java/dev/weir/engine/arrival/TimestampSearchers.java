package dev.weir.engine.arrival;

import static java.util.stream.Collectors.groupingBy;

import dev.weir.kafka.DaemonThreads;
import dev.weir.kafka.InputPartitions;
import dev.weir.kafka.KafkaFutures;
import dev.weir.kafka.KafkaSettings;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiPredicate;
import java.util.function.ToIntFunction;

/**
 * Searches many partitions side by side. Each search takes a round trip or more, so far from Kafka
 * one boundary would take longer than a window. For one thread.
 */
final class TimestampSearchers implements AutoCloseable {
  private static final int MOST_THREADS = 4;
  private static final int PARTITIONS_IN_A_ROW = 16;

  private final KafkaSettings kafka;
  private final InputPartitions input;
  private final Map<Integer, ProducerTimestampReader> readers = new HashMap<>();

  TimestampSearchers(KafkaSettings kafka, InputPartitions input) {
    this.kafka = kafka;
    this.input = input;
  }

  /** Runs a search for each, and gives those for which it was false. */
  <T> List<T> failuresAmong(
      List<T> all, ToIntFunction<T> partitionOf, BiPredicate<T, ProducerTimestampReader> search) {
    List<CompletableFuture<List<T>>> failures = new ArrayList<>();
    all.stream()
        .collect(
            groupingBy(each -> partitionOf.applyAsInt(each) / PARTITIONS_IN_A_ROW % MOST_THREADS))
        .forEach(
            (thread, share) -> {
              var reader =
                  readers.computeIfAbsent(thread, any -> new ProducerTimestampReader(kafka, input));
              failures.add(
                  CompletableFuture.supplyAsync(
                      () -> share.stream().filter(each -> !search.test(each, reader)).toList(),
                      new DaemonThreads("weir-cut-search")));
            });
    KafkaFutures.await(CompletableFuture.allOf(failures.toArray(CompletableFuture<?>[]::new)));
    return failures.stream().flatMap(some -> some.join().stream()).toList();
  }

  /** Closes its connections. The next search opens new ones. */
  @Override
  public void close() {
    readers.values().forEach(ProducerTimestampReader::close);
    readers.clear();
  }
}
