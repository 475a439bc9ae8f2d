package dev.weir.lab.faults;

import com.fasterxml.jackson.databind.JsonNode;
import dev.weir.core.job.Job;
import dev.weir.engine.result.LateMark;
import dev.weir.kafka.JsonRecords;
import dev.weir.kafka.KafkaSettings;
import dev.weir.kafka.TopicNames;
import dev.weir.lab.faults.judge.WindowArrival;
import dev.weir.lab.faults.rig.TopicSubscription;
import dev.weir.tools.generate.AckedRange;
import dev.weir.tools.verify.audit.PublishedBound;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SplittableRandom;
import org.apache.kafka.clients.consumer.ConsumerRecord;

/**
 * A user of the results, who follows them through every fault and notes what arrived when. It also
 * sees what a later read of the topic would not: a result that was visible once and then was lost.
 */
final class ResultsTopicObserver implements AutoCloseable {

  private record Part(long windowMs, int shard) {}

  private record Rows(String query, long windowMs) {}

  private final int recordsPerWindow;
  private final TopicSubscription subscription;
  private final Map<Long, List<WindowArrival>> arrivals = new HashMap<>();
  private final Map<Part, Long> checksums = new HashMap<>();
  private final Map<Rows, Long> rowsHashes = new HashMap<>();

  ResultsTopicObserver(KafkaSettings kafka, Job job, int shards) {
    recordsPerWindow = shards * job.queries().size();
    subscription =
        new TopicSubscription(kafka, new TopicNames(job.namespace()).results(), shards, this::hear);
  }

  private synchronized void hear(ConsumerRecord<byte[], byte[]> record) {
    LateMark.parse(record.value()).ifPresentOrElse(this::markLate, () -> hearResult(record));
  }

  private void markLate(LateMark mark) {
    arrivals
        .computeIfAbsent(mark.windowStart(), w -> new ArrayList<>())
        .replaceAll(
            it ->
                it.query().equals(mark.query()) && it.shard() == mark.shard()
                    ? it.markedLate()
                    : it);
  }

  private void hearResult(ConsumerRecord<byte[], byte[]> record) {
    long nowMs = System.currentTimeMillis();
    JsonNode json = JsonRecords.read(record.value(), JsonNode.class);
    Part part = new Part(json.path("window_start").asLong(), json.path("shard").asInt());
    checksums.put(part, fold(checksums.getOrDefault(part, 0L), record.value()));
    if (json.path("kind").asText().equals("window")) {
      List<String> reasons = new ArrayList<>();
      json.path("reasons").forEach(reason -> reasons.add(reason.asText()));
      arrivals
          .computeIfAbsent(part.windowMs(), w -> new ArrayList<>())
          .add(
              new WindowArrival(
                  json.path("query").asText(),
                  part.shard(),
                  nowMs - json.path("window_end").asLong(),
                  json.path("late").asBoolean(),
                  reasons,
                  json.path("events_missing").isNull()));
    } else {
      Rows rows = new Rows(json.path("query").asText(), part.windowMs());
      rowsHashes.merge(rows, hashOfRow(json), Long::sum);
    }
  }

  /**
   * The same on the topic and from a gateway, which may spell a number differently. It is mixed, or
   * else a sum of hashes would not change if two groups swapped their bounds.
   */
  static long hashOfRow(JsonNode row) {
    List<PublishedBound> bounds =
        row.path("measures").valueStream().map(ResultsTopicObserver::bound).toList();
    return new SplittableRandom(Objects.hash(row.path("group"), bounds, row.path("reasons")))
        .nextLong();
  }

  static PublishedBound bound(JsonNode measure) {
    return new PublishedBound(
        measure.path("estimate").asDouble(Double.NaN),
        measure.path("low").asDouble(Double.NaN),
        measure.path("high").asDouble(Double.NaN));
  }

  /** The sum of {@link #hashOfRow} over a result. */
  synchronized long rowsHash(String query, long windowMs) {
    return rowsHashes.getOrDefault(new Rows(query, windowMs), 0L);
  }

  private static long fold(long checksum, byte[] record) {
    return AckedRange.fold(checksum, AckedRange.digest(null, record));
  }

  /** The {@code window} records that a complete result has. */
  int recordsPerWindow() {
    return recordsPerWindow;
  }

  synchronized List<WindowArrival> arrivals(long windowMs) {
    return List.copyOf(arrivals.getOrDefault(windowMs, List.of()));
  }

  /** The end of the newest window that it has in full, or 0. */
  synchronized long latestEndMs() {
    return arrivals.keySet().stream()
        .filter(this::has)
        .mapToLong(w -> w + FaultSequence.WINDOW_MS)
        .max()
        .orElse(0);
  }

  boolean has(long windowMs) {
    return arrivals(windowMs).size() >= recordsPerWindow;
  }

  /** Whether it has a window in full, with no input missing. */
  boolean hasWhole(long windowMs) {
    return has(windowMs)
        && arrivals(windowMs).stream().noneMatch(a -> a.reasons().contains("missing_input"));
  }

  /** Whether these are, byte for byte and in order, all that it got of a shard's result. */
  synchronized boolean got(long windowMs, int shard, List<byte[]> records) {
    long checksum = 0;
    for (byte[] record : records) {
      checksum = fold(checksum, record);
    }
    return Long.valueOf(checksum).equals(checksums.get(new Part(windowMs, shard)));
  }

  @Override
  public void close() {
    subscription.close();
  }
}
