package dev.weir.engine.arrival;

import dev.weir.core.arrival.BoundaryOffsetSearch;
import dev.weir.core.arrival.BoundaryOffsetSearch.Stamp;
import dev.weir.core.scan.EventBatch;
import dev.weir.kafka.InputPartitions;
import dev.weir.kafka.KafkaSettings;
import dev.weir.kafka.batch.FetchedBatch;
import dev.weir.kafka.follow.BlockingBatchFetcher;
import dev.weir.kafka.follow.TopicReader;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import org.apache.kafka.common.TopicPartition;

/**
 * Reads the producers' timestamps of a few records at a time, and blocks until it has. Aborted
 * records count too: they show the time as well as any, and a large abort takes long to pass.
 */
public final class ProducerTimestampReader implements AutoCloseable {
  private static final Duration PATIENCE = Duration.ofSeconds(5);

  /** Markers have no producer's timestamp, so reading goes on past them, but only so far. */
  private static final int MOST_READS = 100;

  private final KafkaSettings kafka;
  private final InputPartitions input;
  private final BlockingBatchFetcher fetcher;

  public ProducerTimestampReader(KafkaSettings kafka, InputPartitions input) {
    this.kafka = kafka;
    this.input = input;
    fetcher = new BlockingBatchFetcher(kafka, input);
  }

  /**
   * About when the oldest records were written, in the partition where that is earliest. A
   * partition whose oldest records claim to be from before {@code sinceMs} is not believed.
   */
  public OptionalLong oldestMs(long sinceMs) {
    return oldest().stream()
        .flatMapToLong(first -> BoundaryOffsetSearch.beganMs(first, sinceMs).stream())
        .min();
  }

  /** What most of a partition's oldest records are stamped, in the one where that is earliest. */
  public OptionalLong typicalOldestMs() {
    return oldest().stream()
        .filter(first -> !first.isEmpty())
        .mapToLong(BoundaryOffsetSearch::typicalMs)
        .min();
  }

  /** The earliest timestamp of the oldest records, for a topic whose stamps can be believed. */
  public OptionalLong firstMs() {
    return oldest().stream().flatMap(List::stream).mapToLong(Stamp::timestampMs).min();
  }

  /** The first few records of each partition. */
  private List<List<Stamp>> oldest() {
    try (var reader = new TopicReader(kafka)) {
      List<TopicPartition> partitions =
          input.upTo(input.count(topic -> reader.partitionsOf(topic).size()));
      Map<TopicPartition, Long> starts = reader.starts(partitions);
      Map<TopicPartition, Long> ends = reader.ends(partitions);
      return partitions.stream()
          .map(each -> read(input.numberOf(each), starts.get(each), ends.get(each)))
          .toList();
    }
  }

  /** The next few records of the offsets [from, end). */
  List<Stamp> read(int partition, long from, long end) {
    List<Stamp> stamps = new ArrayList<>();
    long at = from;
    for (int reads = 0; reads < MOST_READS && at < end && !isEnough(stamps); reads++) {
      long start = at;
      long to = Math.min(end, start + BoundaryOffsetSearch.NEIGHBOURS);
      at = fetcher.read(partition, start, to, PATIENCE, batch -> add(batch, start, end, stamps));
    }
    return stamps;
  }

  private static void add(FetchedBatch batch, long from, long end, List<Stamp> stamps) {
    if (batch.isMarker()) {
      return;
    }
    for (EventBatch.Events at = batch.open().until(end); !isEnough(stamps) && at.next(); ) {
      if (at.offset() >= from) {
        stamps.add(new Stamp(at.offset(), at.timestampMs()));
      }
    }
  }

  private static boolean isEnough(List<Stamp> stamps) {
    return stamps.size() >= BoundaryOffsetSearch.NEIGHBOURS;
  }

  @Override
  public void close() {
    fetcher.close();
  }
}
