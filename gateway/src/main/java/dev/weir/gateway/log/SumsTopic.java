package dev.weir.gateway.log;

import static dev.weir.engine.kafka.Replies.await;

import dev.weir.engine.kafka.KafkaSettings;
import dev.weir.engine.kafka.Topics;
import dev.weir.gateway.store.Cursor;
import dev.weir.gateway.store.ShardSums;
import dev.weir.gateway.store.Snapshot;
import dev.weir.gateway.store.Store;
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
 * <p>The topic is only ever appended to. One partition holds {@link ShardSums}, and the other
 * {@link Manifest}s, each written after the parts that it lists. Every manifest is true, and none
 * replaces another, so writers need no lock and no fencing: one that is stale, or that dies half
 * way, only adds records that nobody chooses. Losing the topic costs a slow start and nothing else.
 */
final class SumsTopic {

  private static final Logger LOG = LoggerFactory.getLogger(SumsTopic.class);

  private static final int MANIFESTS = 0;
  private static final int PARTS = 1;

  /** How many of the newest manifests are compared, and how many of the best are tried. */
  private static final int MANIFESTS_READ = 32;

  private static final int MANIFESTS_TRIED = 3;

  private static final long PATIENCE_MS = 15_000;

  private final KafkaSettings kafka;
  private final Store store;
  private final Groups groups;
  private final Topics topics;
  private final String origin;

  /** Whether the manifests that were there at the start are sound enough to build on. */
  private boolean trusted = true;

  SumsTopic(KafkaSettings kafka, Origin ids, Store store, Groups groups) {
    this.kafka = kafka;
    this.store = store;
    this.groups = groups;
    topics = new Topics(store.job().namespace());
    origin =
        "%s %s %d %d"
            .formatted(ids.resultsId(), ids.recountsId(), store.shards(), store.firstWindowMs());
  }

  /** The newest snapshot that is whole, and that holds nothing which the log has since lost. */
  Optional<Snapshot> load(Admin admin) {
    Consumer<byte[], byte[]> consumer = consumer();
    try {
      for (Manifest manifest : manifests(consumer).stream().limit(MANIFESTS_TRIED).toList()) {
        if (isInLog(admin, topics.results(), manifest.results())
            && isInLog(admin, topics.recounts(), manifest.recounts())) {
          List<ShardSums> sums = readParts(consumer, manifest);
          if (sums.size() == manifest.parts().size()) {
            return Optional.of(new Snapshot(manifest.results(), manifest.recounts(), sums));
          }
        }
        LOG.warn("Passing over a snapshot in {} that no longer fits the log", topics.sums());
        trusted = false;
      }
    } catch (AuthorizationException e) {
      LOG.warn("Let this gateway read {}, or it will be slow to start", topics.sums());
    } finally {
      KafkaSettings.closeNow(consumer);
    }
    return Optional.empty();
  }

  private boolean isInLog(Admin admin, String topic, Cursor cursor) {
    if (cursor.equals(Cursor.start(store.shards()))) {
      return true;
    }
    long[] ends = new Landmarks(admin, topic, store.shards()).ends();
    return IntStream.range(0, ends.length).allMatch(shard -> cursor.offset(shard) < ends[shard]);
  }

  private List<ShardSums> readParts(Consumer<byte[], byte[]> consumer, Manifest manifest) {
    List<ShardSums> found = new ArrayList<>();
    NavigableSet<Long> offsets = new TreeSet<>();
    manifest.parts().values().forEach(part -> offsets.add(part.offset()));
    read(
        consumer,
        PARTS,
        offsets,
        (offset, bytes) ->
            ShardSums.parse(bytes, store.job(), groups::intern)
                .filter(
                    s ->
                        new Manifest.Part(s.edition(), offset)
                            .equals(manifest.parts().get(s.key())))
                .ifPresent(found::add));
    return found;
  }

  /**
   * Saves a snapshot, unless the best that is saved lacks fewer than so many of its results and
   * recounts. So of several gateways only the first writes, and one that is behind never does.
   */
  void save(Snapshot snapshot, int worthSaving) {
    Manifest best = new Manifest(origin, snapshot.results(), snapshot.recounts(), Map.of());
    long oldestOffset = 0;
    Consumer<byte[], byte[]> consumer = consumer();
    try {
      if (!exists(consumer)) {
        return; // Nodes make it again within seconds.
      }
      if (trusted) {
        best = manifests(consumer).stream().findFirst().orElse(best);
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

  private void write(Snapshot snapshot, Manifest previous, long oldestOffset) {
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
                Topics.LARGEST_RECORD_BYTES));
    try {
      Map<ShardSums.Key, Manifest.Part> parts = new HashMap<>();
      for (ShardSums sums : snapshot.sums()) {
        Manifest.Part part = previous.parts().get(sums.key());
        if (part == null || part.offset() < oldestOffset || !part.standsFor(sums.edition())) {
          part = new Manifest.Part(sums.edition(), send(producer, PARTS, sums.toBytes()));
        }
        parts.put(sums.key(), part);
      }
      Manifest manifest = new Manifest(origin, snapshot.results(), snapshot.recounts(), parts);
      send(producer, MANIFESTS, manifest.toBytes(store.shards()));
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
  private List<Manifest> manifests(Consumer<byte[], byte[]> consumer) {
    List<Manifest> found = new ArrayList<>();
    if (exists(consumer)) {
      var partition = new TopicPartition(topics.sums(), MANIFESTS);
      long end = consumer.endOffsets(List.of(partition)).get(partition);
      read(
          consumer,
          MANIFESTS,
          new TreeSet<>(LongStream.range(end - MANIFESTS_READ, end).boxed().toList()),
          (offset, bytes) ->
              Manifest.parse(bytes, origin, store.shards()).ifPresent(each -> found.add(0, each)));
    }
    found.sort(Comparator.comparingLong(manifest -> -manifest.progress(store.shards())));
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
    long progressMs = Tail.nowMs();
    for (Long next = offsets.ceiling(consumer.position(partition));
        next != null && next < end;
        next = offsets.ceiling(consumer.position(partition))) {
      if (next > consumer.position(partition)) {
        consumer.seek(partition, next);
      }
      for (var record : consumer.poll(Duration.ofMillis(Tail.WAIT_MS))) {
        progressMs = Tail.nowMs();
        if (offsets.contains(record.offset())) {
          onRecord.accept(record.offset(), record.value());
        }
      }
      if (Tail.nowMs() - progressMs > PATIENCE_MS) {
        throw new TimeoutException("No answer from the leader of " + partition);
      }
    }
  }
}
