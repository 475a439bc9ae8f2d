package dev.weir.gateway.health;

import dev.weir.core.job.ItemSplitter;
import dev.weir.core.job.Job;
import dev.weir.core.job.SourceJobs;
import dev.weir.core.scan.EventBatch;
import dev.weir.core.scan.EventJudge;
import dev.weir.kafka.InputPartitions;
import dev.weir.kafka.KafkaSettings;
import dev.weir.kafka.follow.BlockingBatchFetcher;
import dev.weir.query.binary.SchemaReadyBatchGate;
import dev.weir.query.decode.Decoders;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.Map;
import java.util.Optional;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.errors.InterruptException;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Says whether some offsets of a source hold an event. Markers, aborted records, tombstones and
 * records with an empty list are none. It reads backwards from each partition's end, so a live
 * source costs one small fetch. It blocks, and is for one thread.
 */
final class EventFinder {

  private static final Logger LOG = LoggerFactory.getLogger(EventFinder.class);
  private static final Duration PATIENCE = Duration.ofSeconds(3);
  private static final int FIRST_OFFSETS = 64;
  private static final int MOST_OFFSETS = 4096;

  /**
   * Once it has read so much and some of every partition, it takes the rest to have none either.
   */
  private static final long MOST_BYTES = 32 << 20;

  /** A small batch can unpack to minutes of work. */
  private static final long MOST_MS_OF_A_BATCH = 200;

  /** The offsets [from, to) of a partition that are left, and how many to read next. */
  private record Unread(int partition, long from, long to, int next) {}

  private final KafkaSettings kafka;
  private final String topic;

  /** Empty if each record is one event. */
  private final Optional<ItemSplitter> splitter;

  private final Optional<SchemaReadyBatchGate> schemas;

  /** Null until it is needed. */
  private BlockingBatchFetcher fetcher;

  private long bytesRead;
  private boolean hasFound;

  EventFinder(KafkaSettings kafka, Job job, int source) {
    this.kafka = kafka;
    topic = job.topics().get(source);
    Optional<Job> ofItems =
        Optional.of(source).filter(job::hasItems).map(any -> SourceJobs.of(job, source));
    splitter = ofItems.map(its -> Decoders.splitter(its.encoding(), its.members()));
    schemas = ofItems.flatMap(its -> SchemaReadyBatchGate.of(its.encoding()));
  }

  /**
   * What cannot be read is taken to hold events, as Weir's bounds take it.
   *
   * @param from by partition; one that was added since was empty
   */
  boolean anyBetween(Map<Integer, Long> from, Map<Integer, Long> to) {
    Deque<Unread> unread = new ArrayDeque<>();
    for (var end : to.entrySet()) {
      long start = from.getOrDefault(end.getKey(), 0L);
      // An end that has gone back is that of a topic which was created again.
      unread.add(
          new Unread(
              end.getKey(), start > end.getValue() ? 0 : start, end.getValue(), FIRST_OFFSETS));
    }
    try {
      return anyIn(unread);
    } catch (InterruptException e) {
      throw e;
    } catch (KafkaException e) {
      LOG.debug("Cannot tell whether the latest records of {} are events", topic, e);
      disconnect();
      return true;
    }
  }

  private boolean anyIn(Deque<Unread> unread) {
    bytesRead = 0;
    hasFound = false;
    while (!hasFound
        && !unread.isEmpty()
        && (bytesRead < MOST_BYTES || unread.element().next == FIRST_OFFSETS)) {
      Unread part = unread.remove();
      long from = Math.max(part.from, part.to - part.next);
      if (from < part.to) {
        fetcher =
            fetcher == null ? new BlockingBatchFetcher(kafka, InputPartitions.of(topic)) : fetcher;
        fetcher.read(part.partition, from, part.to, PATIENCE, this::take);
        unread.add(
            new Unread(part.partition, part.from, from, Math.min(MOST_OFFSETS, 8 * part.next)));
      }
    }
    return hasFound;
  }

  private void take(EventBatch batch) {
    bytesRead += batch.bytes();
    hasFound = hasFound || (batch.events() > 0 && holdsEvent(batch));
  }

  private boolean holdsEvent(EventBatch batch) {
    if (schemas.filter(gate -> !gate.test(batch)).isPresent()) {
      return true;
    }
    EventBatch.Events at = batch.open();
    at.limitTimeTo(MOST_MS_OF_A_BATCH);
    while (at.next()) {
      if (EventJudge.holdsEvent(at, splitter)) {
        return true;
      }
    }
    return at.stoppedAt() < Long.MAX_VALUE;
  }

  /** Ends its client until the next question, so that a node keeps none for each source. */
  void disconnect() {
    if (fetcher != null) {
      fetcher.close();
      fetcher = null;
    }
  }
}
