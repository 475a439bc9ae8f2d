package dev.weir.gateway.log;

import dev.weir.gateway.row.ResultsCursor;
import dev.weir.gateway.store.DaySumsSnapshot;
import dev.weir.gateway.store.ResultStore;
import dev.weir.gateway.store.SavedPart;
import dev.weir.gateway.store.ShardQuarterHourSums;
import dev.weir.gateway.table.DiskCache;
import dev.weir.gateway.table.PageSpace;
import dev.weir.kafka.TopicNames;
import dev.weir.kafka.follow.RecordSink;
import dev.weir.kafka.follow.TopicReader;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.stream.IntStream;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.errors.AuthorizationException;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Saves snapshots of the day's sums in Kafka, and loads the best, so that a new gateway need not
 * read a day of rows.
 *
 * <p>The topic is only ever appended to. One partition holds the sums that no durable rollup has
 * yet, and the other {@link SnapshotIndex}s, each written after the parts that it lists. Every
 * snapshot index stays valid, and none replaces another, so writers need no lock and no fencing:
 * one that is stale, or that dies half way, only adds records that nobody chooses. Losing the topic
 * costs a slow start and nothing else.
 */
final class SnapshotTopic {

  private static final Logger LOG = LoggerFactory.getLogger(SnapshotTopic.class);

  private static final int SNAPSHOT_INDEXES = 0;

  /** How many of the newest snapshot indexes are compared, and how many of the best are tried. */
  private static final int SNAPSHOT_INDEXES_READ = 32;

  private static final int SNAPSHOT_INDEXES_TRIED = 3;

  private final ResultStore store;
  private final RollupTopics rollups;
  private final int firstShards;
  private final TopicNames topics;
  private final String origin;

  /** Whether the snapshot indexes that were there at the start are sound enough to build on. */
  private boolean trusted = true;

  SnapshotTopic(RollupTopics rollups, ResultTopicIds ids, ResultStore store, int firstShards) {
    this.rollups = rollups;
    this.store = store;
    this.firstShards = firstShards;
    topics = new TopicNames(store.job().namespace());
    origin =
        "%s %s %d %d"
            .formatted(ids.resultsId(), ids.recountsId(), firstShards, store.firstWindowMs());
  }

  /** The newest snapshot that is whole, and that holds nothing which the log has since lost. */
  Optional<DaySumsSnapshot> load(Admin admin) {
    try (TopicReader reader = rollups.reader()) {
      for (SnapshotIndex snapshotIndex :
          snapshotIndexes(reader).stream().limit(SNAPSHOT_INDEXES_TRIED).toList()) {
        if (isInLog(admin, topics.results(), snapshotIndex.results())
            && isInLog(admin, topics.recounts(), snapshotIndex.recounts())) {
          List<ShardQuarterHourSums> sums = readParts(snapshotIndex);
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
    if (IntStream.range(0, store.shards()).allMatch(shard -> cursor.offset(shard) < 0)) {
      return true;
    }
    long[] ends = new OffsetsByTime(admin, topic, store.shards()).ends();
    return IntStream.range(0, ends.length).allMatch(shard -> cursor.offset(shard) < ends[shard]);
  }

  private List<ShardQuarterHourSums> readParts(SnapshotIndex snapshotIndex) {
    Queue<ShardQuarterHourSums> found = new ConcurrentLinkedQueue<>();
    PageSpace space = store.room().disk().forPagesOf(DiskCache.Lifetime.A_DAY);
    rollups.read(
        List.copyOf(snapshotIndex.parts().values()),
        store.room(),
        (part, bytes) ->
            ShardQuarterHourSums.parse(bytes, store.versions()::rulesOfSaved, space)
                .filter(ShardQuarterHourSums::hasAllCounts)
                .filter(sums -> part.equals(snapshotIndex.parts().get(sums.key())))
                .filter(sums -> part.edition().equals(sums.edition()))
                .ifPresent(found::add));
    return List.copyOf(found);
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
    try (TopicReader reader = rollups.reader()) {
      if (!exists(reader)) {
        return; // Nodes make it again within seconds.
      }
      if (trusted) {
        best = snapshotIndexes(reader).stream().findFirst().orElse(best);
        oldestOffset = reader.start(rollups.partitionOf(SavedPart.Tier.DRAFTS));
      }
    }
    if (best.lacks(snapshot) >= worthSaving) {
      write(snapshot, best, oldestOffset);
      trusted = true;
    }
  }

  private void write(DaySumsSnapshot snapshot, SnapshotIndex previous, long oldestOffset) {
    Map<ShardQuarterHourSums.Key, SavedPart> parts = new HashMap<>();
    for (ShardQuarterHourSums sums : snapshot.sums()) {
      Optional<SavedPart> draft =
          Optional.ofNullable(previous.parts().get(sums.key()))
              .filter(
                  part ->
                      part.tier() == SavedPart.Tier.DRAFTS && part.firstOffset() >= oldestOffset)
              .filter(part -> part.standsFor(sums.edition()));
      parts.put(
          sums.key(),
          store
              .archive()
              .partFor(sums)
              .or(() -> draft)
              .orElseGet(() -> rollups.write(SavedPart.Tier.DRAFTS, sums.edition(), sums::write)));
    }
    var written = new SnapshotIndex(origin, snapshot.results(), snapshot.recounts(), parts);
    rollups.append(
        new TopicPartition(topics.sums(), SNAPSHOT_INDEXES), null, written.toBytes(store.shards()));
  }

  private boolean exists(TopicReader reader) {
    return rollups.has(reader, SavedPart.Tier.DRAFTS);
  }

  /** The newest of this origin, the most advanced first. */
  private List<SnapshotIndex> snapshotIndexes(TopicReader reader) {
    List<SnapshotIndex> found = new ArrayList<>();
    if (exists(reader)) {
      var partition = new TopicPartition(topics.sums(), SNAPSHOT_INDEXES);
      long end = reader.end(partition);
      reader.readRange(
          partition,
          Math.max(reader.start(partition), end - SNAPSHOT_INDEXES_READ),
          end,
          RecordSink.of(
              record ->
                  SnapshotIndex.parse(record.value(), origin, firstShards)
                      .ifPresent(each -> found.add(0, each))));
    }
    found.sort(Comparator.comparingLong(snapshotIndex -> -snapshotIndex.progress(store.shards())));
    return found;
  }
}
