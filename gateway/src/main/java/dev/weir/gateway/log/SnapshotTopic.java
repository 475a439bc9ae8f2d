package dev.weir.gateway.log;

import static dev.weir.kafka.KafkaFutures.await;

import dev.weir.gateway.store.DaySumsSnapshot;
import dev.weir.gateway.store.ResultStore;
import dev.weir.gateway.store.ResultsCursor;
import dev.weir.gateway.store.ShardQuarterHourSums;
import dev.weir.kafka.KafkaSettings;
import dev.weir.kafka.TopicNames;
import dev.weir.kafka.follow.RecordSink;
import dev.weir.kafka.follow.TopicReader;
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
import org.apache.kafka.clients.producer.Producer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.IsolationLevel;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.errors.AuthorizationException;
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
  private final ResultTopicIds ids;
  private final String origin;

  /** Whether the snapshot indexes that were there at the start are sound enough to build on. */
  private boolean trusted = true;

  SnapshotTopic(KafkaSettings kafka, ResultTopicIds ids, ResultStore store, GroupInterner groups) {
    this.kafka = kafka;
    this.store = store;
    this.groups = groups;
    topics = new TopicNames(store.job().namespace());
    this.ids = ids;
    origin = originWith(store.shards());
  }

  private String originWith(int shards) {
    return "%s %s %d %d"
        .formatted(ids.resultsId(), ids.recountsId(), shards, store.firstWindowMs());
  }

  /** It may be from before the shards were raised. */
  private Optional<SnapshotIndex> parseIndex(byte[] bytes) {
    return store.shardCounts().stream()
        .flatMap(shards -> SnapshotIndex.parse(bytes, originWith(shards), shards).stream())
        .findAny();
  }

  /** The newest snapshot that is whole, and that holds nothing which the log has since lost. */
  Optional<DaySumsSnapshot> load(Admin admin) {
    try (TopicReader reader = reader()) {
      for (SnapshotIndex snapshotIndex :
          snapshotIndexes(reader).stream().limit(SNAPSHOT_INDEXES_TRIED).toList()) {
        if (isInLog(admin, topics.results(), snapshotIndex.results())
            && isInLog(admin, topics.recounts(), snapshotIndex.recounts())) {
          List<ShardQuarterHourSums> sums = readParts(reader, snapshotIndex);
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

  private List<ShardQuarterHourSums> readParts(TopicReader reader, SnapshotIndex snapshotIndex) {
    List<ShardQuarterHourSums> found = new ArrayList<>();
    NavigableSet<Long> offsets = new TreeSet<>();
    snapshotIndex.parts().values().forEach(part -> offsets.add(part.offset()));
    read(
        reader,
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
    try (TopicReader reader = reader()) {
      if (!exists(reader)) {
        return; // Nodes make it again within seconds.
      }
      if (trusted) {
        best = snapshotIndexes(reader).stream().findFirst().orElse(best);
        var parts = new TopicPartition(topics.sums(), PARTS);
        oldestOffset = reader.start(parts);
      }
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

  private TopicReader reader() {
    return new TopicReader(
        kafka.patient(), IsolationLevel.READ_UNCOMMITTED, Duration.ofMillis(PATIENCE_MS));
  }

  private boolean exists(TopicReader reader) {
    return reader.partitionsOf(topics.sums()).size() > PARTS;
  }

  /** The newest of this origin, the most advanced first. */
  private List<SnapshotIndex> snapshotIndexes(TopicReader reader) {
    List<SnapshotIndex> found = new ArrayList<>();
    if (exists(reader)) {
      var partition = new TopicPartition(topics.sums(), SNAPSHOT_INDEXES);
      long end = reader.end(partition);
      read(
          reader,
          SNAPSHOT_INDEXES,
          new TreeSet<>(LongStream.range(end - SNAPSHOT_INDEXES_READ, end).boxed().toList()),
          (offset, bytes) -> parseIndex(bytes).ifPresent(each -> found.add(0, each)));
    }
    found.sort(Comparator.comparingLong(snapshotIndex -> -snapshotIndex.progress(store.shards())));
    return found;
  }

  /** Hands over the records at those of some offsets that exist, in order. */
  private void read(
      TopicReader reader,
      int partitionNumber,
      NavigableSet<Long> offsets,
      BiConsumer<Long, byte[]> onRecord) {
    var partition = new TopicPartition(topics.sums(), partitionNumber);
    long end = reader.end(partition);
    RecordSink sink = RecordSink.of(record -> onRecord.accept(record.offset(), record.value()));
    for (Long from = offsets.ceiling(reader.start(partition)); from != null && from < end; ) {
      long to = from + 1;
      while (to < end && offsets.contains(to)) {
        to++;
      }
      reader.readRange(partition, from, to, sink);
      from = offsets.higher(to);
    }
  }
}
