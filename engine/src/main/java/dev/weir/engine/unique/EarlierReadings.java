package dev.weir.engine.unique;

import dev.weir.engine.recount.JobTopicRangeReader;
import dev.weir.engine.result.ShardWindowRecord;
import dev.weir.kafka.TopicNames;
import java.util.HashMap;
import java.util.Map;
import org.apache.kafka.common.TopicPartition;

/**
 * The recounts and corrections that queries of one shard have had. Those topics say what a window
 * is still owed, even if the ledger is gone. It reads each once, when it is first asked about.
 */
final class EarlierReadings {
  private record Window(String query, long endMs) {}

  private record Reading(long stragglers, boolean isGivenUp) {
    Reading and(Reading other) {
      return new Reading(Math.max(stragglers, other.stragglers), isGivenUp || other.isGivenUp);
    }
  }

  private final JobTopicRangeReader reader;
  private final TopicNames topics;
  private final long firstEndMs;
  private final Map<String, Map<Window, Reading>> byTopic = new HashMap<>();

  /** For the windows that end at a time or later. */
  EarlierReadings(JobTopicRangeReader reader, TopicNames topics, long firstEndMs) {
    this.reader = reader;
    this.topics = topics;
    this.firstEndMs = firstEndMs;
  }

  boolean hasRecount(String query, long endMs) {
    return in(topics.recounts(), query, endMs) != null;
  }

  boolean hasRecountWith(long stragglers, String query, long endMs) {
    Reading found = in(topics.recounts(), query, endMs);
    return found != null && found.stragglers >= stragglers;
  }

  /** Whether a correction has so many stragglers, or has said that they cannot be had. */
  boolean hasCorrectionFor(long stragglers, String query, long endMs) {
    Reading found = in(topics.corrections(), query, endMs);
    return found != null && (found.isGivenUp || found.stragglers >= stragglers);
  }

  private Reading in(String topic, String query, long endMs) {
    return byTopic.computeIfAbsent(topic, this::read).get(new Window(query, endMs));
  }

  private Map<Window, Reading> read(String topic) {
    Map<Window, Reading> found = new HashMap<>();
    reader.readSince(
        new TopicPartition(topic, 0),
        firstEndMs,
        record -> {
          ShardWindowRecord.parse(record.value())
              .ifPresent(
                  its ->
                      found.merge(
                          new Window(its.query(), its.endMs()),
                          new Reading(its.stragglersIncluded(), its.eventsMissing() == null),
                          Reading::and));
          return true;
        });
    return found;
  }
}
