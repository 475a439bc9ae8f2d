package dev.weir.engine.arrival;

import dev.weir.core.merge.MergeDecision;
import dev.weir.engine.merge.DecisionsTopicReader;
import dev.weir.kafka.KafkaSettings;
import dev.weir.kafka.TopicNames;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import java.util.stream.Stream;

/**
 * Finds how far the results of windows reached that were published before they were cut. A cut
 * before those offsets would make such a result wrong, and look like a loss. One thread owns an
 * instance.
 */
final class PublishedReach {

  /**
   * Later windows wait for the cut, so a decisions topic that is away may not hold it up for long.
   */
  private static final long PATIENCE_MS = 5000;

  private final KafkaSettings kafka;
  private final TopicNames topics;
  private final Function<MergeDecision, Optional<MergeDecision>> ownPart;
  private CompletableFuture<List<MergeDecision>> lookup =
      CompletableFuture.completedFuture(List.of());

  PublishedReach(
      KafkaSettings kafka,
      TopicNames topics,
      Function<MergeDecision, Optional<MergeDecision>> ownPart) {
    this.ownPart = ownPart;
    this.kafka = kafka;
    this.topics = topics;
  }

  /**
   * By window and partition, an offset that its results reached. What cannot be had soon is left
   * out.
   *
   * @param shardsByWindow the windows that are wanted, each with its number of shards
   */
  Map<Long, Map<Integer, Long>> of(NavigableMap<Long, Integer> shardsByWindow, String topicId) {
    Map<Long, Map<Integer, Long>> reached = new HashMap<>();
    for (MergeDecision decision : decisions(shardsByWindow)) {
      Map<Integer, Long> its = reached.computeIfAbsent(decision.windowMs(), w -> new HashMap<>());
      decision.used().stream()
          .filter(used -> !used.isLost() && decision.inputId().equals(topicId))
          .forEach(used -> its.merge(used.partition(), used.extent().to(), Math::max));
    }
    return reached;
  }

  private List<MergeDecision> decisions(NavigableMap<Long, Integer> shardsByWindow) {
    if (shardsByWindow.isEmpty() || !lookup.isDone()) {
      return List.of();
    }
    lookup =
        CompletableFuture.supplyAsync(
            () -> read(shardsByWindow), DecisionsTopicReader::inOwnThread);
    return lookup
        .exceptionally(failure -> List.of())
        .completeOnTimeout(List.of(), PATIENCE_MS, TimeUnit.MILLISECONDS)
        .join();
  }

  private List<MergeDecision> read(NavigableMap<Long, Integer> shardsByWindow) {
    try (var log = new DecisionsTopicReader(kafka, topics)) {
      Stream<MergeDecision> settled =
          shardsByWindow.entrySet().stream()
              .flatMap(window -> log.results(new TreeMap<>(Map.ofEntries(window))).stream())
              .flatMap(List::stream);
      // Even an aborted decision shows what readers had put in its window.
      List<MergeDecision> unsettled = log.unsettledResults(Duration.ofMillis(PATIENCE_MS));
      return Stream.concat(settled, unsettled.stream())
          .flatMap(each -> ownPart.apply(each).stream())
          .toList();
    }
  }
}
