package dev.weir.gateway.log;

import static dev.weir.kafka.KafkaFutures.await;

import dev.weir.gateway.store.DaySumsSnapshot;
import dev.weir.gateway.store.ResultStore;
import dev.weir.gateway.store.ResultsCursor;
import dev.weir.gateway.store.ShardQuarterHourSums;
import dev.weir.kafka.DamagedBatches;
import dev.weir.kafka.KafkaSettings;
import dev.weir.kafka.TopicNames;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Optional;
import java.util.TreeSet;
import java.util.function.BiConsumer;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.consumer.Consumer;
import org.apache.kafka.clients.producer.Producer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.errors.AuthorizationException;
import org.apache.kafka.common.errors.TimeoutException;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Saves snapshots of the day's sums in Kafka, and loads the best, so that a new gateway need not
 * read a day of rows.
 *
 * <p>The topic is only ever appended to. One partition holds {@link ShardQuarterHourSums}, and the
 * other {@link SnapshotIndex}s, each written after the parts that it lists. Every snapshot index
 * stays valid, and none replaces another, so writers need no lock and no fencing: one that is
 * stale, or that dies half way, only adds records that nobody chooses. Losing the topic costs a
 * slow start and nothing else.
 */
final class SnapshotTopic {

  private static final Logger LOG = LoggerFactory.getLogger(SnapshotTopic.class);

  private static final int SNAPSHOT_INDEXES = 0;
  private static final int PARTS = 1;

  /** How many of the newest snapshot indexes are compared, and how many of the best are tried. */
  private static final int SNAPSHOT_INDEXES_READ = 32;

  private static final int SNAPSHOT_INDEXES_TRIED = 3;

  private static final long PATIENCE_MS = 15_000;

  private final KafkaSettings kafka;
  private final ResultStore store;
  private final GroupInterner groups;
  private final TopicNames topics;
  private final String origin;

  /** Whether the snapshot indexes that were there at the start are sound enough to build on. */
  private boolean trusted = true;

  SnapshotTopic(KafkaSettings kafka, ResultTopicIds ids, ResultStore store, GroupInterner groups) {
    this.kafka = kafka;
    this.store = store;
    this.groups = groups;
    topics = new TopicNames(store.job().namespace());
    origin =
        "%s %s %d %d"
            .formatted(ids.resultsId(), ids.recountsId(), store.shards(), store.firstWindowMs());
  }

  /** The newest snapshot that is whole, and that holds nothing which the log has since lost. */
  Optional<DaySumsSnapshot> load(Admin admin) {
    Consumer<byte[], byte[]> consumer = consumer();
    try {
      for (SnapshotIndex snapshotIndex :
          snapshotIndexes(consumer).stream().limit(SNAPSHOT_INDEXES_TRIED).toList()) {
        if (isInLog(admin, topics.results(), snapshotIndex.results())
            && isInLog(admin, topics.recounts(), snapshotIndex.recounts())) {
          List<ShardQuarterHourSums> sums = readParts(consumer, snapshotIndex);
          if (sums.size() == snapshotIndex.parts().size()) {
            return Optional.of(
                new DaySumsSnapshot(snapshotIndex.results(), snapshotIndex.recounts(), sums));
          }
        }
        LOG.warn(
            "Passing over a snapshot in {} that no longer fits the log or this build",
            topics.sums());
        trusted = false;
      }
    } catch (AuthorizationException e) {
      LOG.warn("Let this gateway read {}, or it will be slow to start", topics.sums());
    } finally {
      KafkaSettings.closeNow(consumer);
    }
    return Optional.empty();
  }

  private boolean isInLog(Admin admin, String topic, ResultsCursor cursor) {
    if (cursor.equals(ResultsCursor.start(store.shards()))) {
      return true;
    }
    long[] ends = new OffsetsByTime(admin, topic, store.shards()).ends();
    return IntStream.range(0, ends.length).allMatch(shard -> cursor.offset(shard) < ends[shard]);
  }

  private List<ShardQuarterHourSums> readParts(
      Consumer<byte[], byte[]> consumer, SnapshotIndex snapshotIndex) {
    List<ShardQuarterHourSums> found = new ArrayList<>();
    NavigableSet<Long> offsets = new TreeSet<>();
    snapshotIndex.parts().values().forEach(part -> offsets.add(part.offset()));
    read(
        consumer,
        PARTS,
        offsets,
        (offset, bytes) ->
            ShardQuarterHourSums.parse(bytes, store::rulesOfSaved, groups::intern)
                .filter(ShardQuarterHourSums::hasAllCounts)
                .filter(
                    s ->
                        new SnapshotIndex.Part(s.edition(), offset)
                            .equals(snapshotIndex.parts().get(s.key())))
                .ifPresent(found::add));
    return found;
  }

  /**
   * Saves a snapshot, but only if it has at least {@code worthSaving} more results and recounts
   * than the best saved one. So of several gateways only the first writes, and one that is behind
   * never does.
   */
  void save(DaySumsSnapshot snapshot, int worthSaving) {
    SnapshotIndex best =
        new SnapshotIndex(origin, snapshot.results(), snapshot.recounts(), Map.of());
    long oldestOffset = 0;
    Consumer<byte[], byte[]> consumer = consumer();
    try {
      if (!exists(consumer)) {
        return; // Nodes make it again within seconds.
      }
      if (trusted) {
        best = snapshotIndexes(consumer).stream().findFirst().orElse(best);
        var parts = new TopicPartition(topics.sums(), PARTS);
        oldestOffset = consumer.beginningOffsets(List.of(parts)).get(parts);
      }
    } finally {
      KafkaSettings.closeNow(consumer);
    }
    if (best.lacks(snapshot) >= worthSaving) {
      write(snapshot, best, oldestOffset);
      trusted = true;
    }
  }

  private void write(DaySumsSnapshot snapshot, SnapshotIndex previous, long oldestOffset) {
    Producer<byte[], byte[]> producer =
        kafka.producer(
            Map.of(
                "acks",
                "all",
                "compression.type",
                "lz4",
                "linger.ms",
                0,
                "max.block.ms",
                PATIENCE_MS,
                "request.timeout.ms",
                (int) PATIENCE_MS,
                "max.request.size",
                TopicNames.LARGEST_RECORD_BYTES));
    try {
      Map<ShardQuarterHourSums.Key, SnapshotIndex.Part> parts = new HashMap<>();
      for (ShardQuarterHourSums sums : snapshot.sums()) {
        SnapshotIndex.Part part = previous.parts().get(sums.key());
        if (part == null || part.offset() < oldestOffset || !part.standsFor(sums.edition())) {
          part = new SnapshotIndex.Part(sums.edition(), send(producer, PARTS, sums.toBytes()));
        }
        parts.put(sums.key(), part);
      }
      SnapshotIndex snapshotIndex =
          new SnapshotIndex(origin, snapshot.results(), snapshot.recounts(), parts);
      send(producer, SNAPSHOT_INDEXES, snapshotIndex.toBytes(store.shards()));
    } finally {
      producer.close(Duration.ZERO);
    }
  }

  private long send(Producer<byte[], byte[]> producer, int partition, byte[] value) {
    return await(producer.send(new ProducerRecord<>(topics.sums(), partition, null, value)))
        .offset();
  }

  private Consumer<byte[], byte[]> consumer() {
    return kafka.consumer(
        Map.of(
            "fetch.max.wait.ms",
            10,
            "request.timeout.ms",
            5000,
            "default.api.timeout.ms",
            (int) PATIENCE_MS,
            "isolation.level",
            "read_uncommitted"));
  }

  private boolean exists(Consumer<byte[], byte[]> consumer) {
    return consumer.partitionsFor(topics.sums()).size() > PARTS;
  }

  /** The newest of this origin, the most advanced first. */
  private List<SnapshotIndex> snapshotIndexes(Consumer<byte[], byte[]> consumer) {
    List<SnapshotIndex> found = new ArrayList<>();
    if (exists(consumer)) {
      var partition = new TopicPartition(topics.sums(), SNAPSHOT_INDEXES);
      long end = consumer.endOffsets(List.of(partition)).get(partition);
      read(
          consumer,
          SNAPSHOT_INDEXES,
          new TreeSet<>(LongStream.range(end - SNAPSHOT_INDEXES_READ, end).boxed().toList()),
          (offset, bytes) ->
              SnapshotIndex.parse(bytes, origin, store.shards())
                  .ifPresent(each -> found.add(0, each)));
    }
    found.sort(Comparator.comparingLong(snapshotIndex -> -snapshotIndex.progress(store.shards())));
    return found;
  }

  /** Hands over the records at those of some offsets that exist, in order. */
  private void read(
      Consumer<byte[], byte[]> consumer,
      int partitionNumber,
      NavigableSet<Long> offsets,
      BiConsumer<Long, byte[]> onRecord) {
    List<TopicPartition> all = List.of(new TopicPartition(topics.sums(), partitionNumber));
    TopicPartition partition = all.get(0);
    consumer.assign(all);
    long end = consumer.endOffsets(all).get(partition);
    consumer.seekToBeginning(all);
    long progressMs = TopicTailer.nowMs();
    for (Long next = offsets.ceiling(consumer.position(partition));
        next != null && next < end;
        next = offsets.ceiling(consumer.position(partition))) {
      if (next > consumer.position(partition)) {
        consumer.seek(partition, next);
      }
      for (var record : DamagedBatches.pollPast(consumer, Duration.ofMillis(TopicTailer.WAIT_MS))) {
        progressMs = TopicTailer.nowMs();
        if (offsets.contains(record.offset())) {
          onRecord.accept(record.offset(), record.value());
        }
      }
      if (TopicTailer.nowMs() - progressMs > PATIENCE_MS) {
        throw new TimeoutException("No answer from the leader of " + partition);
      }
    }
  }
}
