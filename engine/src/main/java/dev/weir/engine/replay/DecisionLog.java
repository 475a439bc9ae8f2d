package dev.weir.engine.replay;

import dev.weir.core.merge.Decision;
import dev.weir.core.sample.Trail;
import dev.weir.engine.kafka.KafkaSettings;
import dev.weir.engine.kafka.Topics;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.IntPredicate;
import java.util.stream.Collectors;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.common.TopicPartition;

/** The decisions topic, as it stood when this was made. */
public final class DecisionLog implements AutoCloseable {

  /** A record about a window is stamped after its start, but for the skew between brokers. */
  private static final long SKEW_MS = 120_000;

  private final KafkaConsumer<byte[], byte[]> consumer;
  private final Map<TopicPartition, Long> ends;

  DecisionLog(KafkaSettings kafka, Topics topics) {
    this(kafka, topics, partition -> true);
  }

  /** Has the decisions of one shard's mergers, and only some of the trails. */
  public static DecisionLog ofShard(KafkaSettings kafka, Topics topics, int shard) {
    return new DecisionLog(kafka, topics, partition -> partition == shard);
  }

  private DecisionLog(KafkaSettings kafka, Topics topics, IntPredicate wanted) {
    consumer = kafka.consumer(Map.of("fetch.max.wait.ms", 50, "request.timeout.ms", 10_000));
    List<TopicPartition> partitions =
        consumer.partitionsFor(topics.decisions()).stream()
            .filter(info -> wanted.test(info.partition()))
            .map(info -> new TopicPartition(info.topic(), info.partition()))
            .toList();
    consumer.assign(partitions);
    ends = consumer.endOffsets(partitions);
  }

  /** The mergers' decisions, by window. */
  public NavigableMap<Long, List<Decision>> results(long fromMs, long toMs) {
    NavigableMap<Long, List<Decision>> byWindow = new TreeMap<>();
    read(
        fromMs,
        Topics.resultKey(),
        () -> false,
        bytes ->
            Decision.parse(bytes)
                .filter(decision -> decision.windowMs() >= fromMs && decision.windowMs() < toMs)
                .ifPresent(
                    d -> byWindow.computeIfAbsent(d.windowMs(), w -> new ArrayList<>()).add(d)));
    return byWindow;
  }

  /**
   * The trails that some decisions rest on, by their partials' id. The decisions come oldest first.
   */
  Map<Long, Trail> trails(List<Decision> decisions) {
    Set<Long> wanted = new HashSet<>(partialsOf(decisions));
    Map<Long, Trail> trails = new HashMap<>();
    read(
        decisions.get(0).windowMs(),
        Topics.trailKey(),
        wanted::isEmpty,
        bytes ->
            Trail.parse(bytes)
                .filter(trail -> wanted.remove(trail.header().id()))
                .ifPresent(trail -> trails.put(trail.header().id(), trail)));
    return trails;
  }

  static List<Long> partialsOf(List<Decision> decisions) {
    return decisions.stream().flatMap(decision -> decision.partials().stream()).distinct().toList();
  }

  private void read(long fromMs, byte[] key, BooleanSupplier enough, Consumer<byte[]> each) {
    long timeMs = Math.max(SKEW_MS, fromMs) - SKEW_MS;
    consumer
        .offsetsForTimes(ends.keySet().stream().collect(Collectors.toMap(p -> p, p -> timeMs)))
        .forEach((p, found) -> consumer.seek(p, found == null ? ends.get(p) : found.offset()));
    while (!enough.getAsBoolean()
        && ends.keySet().stream().anyMatch(p -> consumer.position(p) < ends.get(p))) {
      for (var record : consumer.poll(Duration.ofMillis(100))) {
        if (Arrays.equals(record.key(), key)) {
          each.accept(record.value());
        }
      }
    }
  }

  @Override
  public void close() {
    KafkaSettings.closeNow(consumer);
  }
}
