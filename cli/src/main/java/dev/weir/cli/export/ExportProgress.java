package dev.weir.cli.export;

import static dev.weir.kafka.KafkaFutures.await;
import static java.nio.charset.StandardCharsets.UTF_8;

import dev.weir.cli.export.ResultFlattener.Row;
import dev.weir.core.job.SetupException;
import dev.weir.kafka.JobIdHeader;
import dev.weir.kafka.KafkaSettings;
import dev.weir.kafka.follow.PartitionTail;
import dev.weir.kafka.probe.ProvenAdmin;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.OffsetSpec;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.errors.TopicAuthorizationException;

/**
 * How far an export has got. A power cut can take rows and leave their group's offsets, or the
 * reverse. So the rows are the truth: each has a header with the offset reached in every source of
 * its partition. The group's offsets serve only where no row says.
 *
 * <p>A shard stays in the partition that has its rows, its <i>home</i>, even if partitions are
 * added. That keeps its rows in order, and its place in the last of them.
 */
final class ExportProgress {
  private final String job;
  private final String into;
  private final int partitions;

  /** Each source's name in a header. It changes if the source's topic is made again. */
  private final Map<TopicPartition, Long> keys;

  private final Map<TopicPartition, OffsetAndMetadata> saved;
  private final Map<TopicPartition, SourcePosition> next = new HashMap<>();
  private final Set<TopicPartition> cutShort = new HashSet<>();
  private final Map<Integer, Integer> homeByShard = new HashMap<>();

  /** The producer's thread writes it. */
  private final Map<Integer, Long> lastRowByPartition = new ConcurrentHashMap<>();

  /** It goes on from the group's offsets, until it has {@linkplain #followRows seen the rows}. */
  ExportProgress(
      String job,
      String into,
      int partitions,
      Map<TopicPartition, Long> keys,
      Map<TopicPartition, OffsetAndMetadata> saved) {
    this.job = job;
    this.into = into;
    this.partitions = partitions;
    this.keys = keys;
    this.saved = saved;
    for (TopicPartition source : keys.keySet()) {
      next.put(source, SourcePosition.of(savedOf(source)));
      homeByShard.put(source.partition(), source.partition() % partitions);
    }
  }

  /** Finds out where to go on, once every earlier export is fenced. */
  static ExportProgress find(
      KafkaSettings kafka,
      String job,
      String group,
      Set<TopicPartition> sources,
      String into,
      int partitions) {
    try (Admin admin = ProvenAdmin.of(kafka)) {
      var names = sources.stream().map(TopicPartition::topic).distinct().toList();
      var topics = await(admin.describeTopics(names).allTopicNames());
      Map<TopicPartition, Long> keys = new HashMap<>();
      for (TopicPartition source : sources) {
        String name = group + topics.get(source.topic()).topicId() + source.partition();
        keys.put(source, UUID.nameUUIDFromBytes(name.getBytes(UTF_8)).getMostSignificantBits());
      }
      // A consumer would wait for ever if Kafka has forgotten a transaction among the offsets.
      var saved = await(admin.listConsumerGroupOffsets(group).partitionsToOffsetAndMetadata());
      var progress = new ExportProgress(job, into, partitions, keys, saved);
      progress.next.forEach(
          (source, at) -> {
            if (at.offset() > 0 && at.offset() < start(admin, source)) {
              progress.cutShort.add(source);
            }
          });
      try {
        progress.followRows(
            p ->
                new PartitionTail(PartitionTail.readersOf(kafka), new TopicPartition(into, p), 0)
                    .withSoundCopies());
      } catch (TopicAuthorizationException mayOnlyWrite) {
        // The group's offsets are all that it has.
      }
      return progress;
    }
  }

  private static long start(Admin admin, TopicPartition partition) {
    var offsets = admin.listOffsets(Map.of(partition, OffsetSpec.earliest()));
    return await(offsets.partitionResult(partition)).offset();
  }

  OffsetAndMetadata savedOf(TopicPartition source) {
    return Optional.ofNullable(saved.get(source)).orElse(new OffsetAndMetadata(0));
  }

  void followRows(IntFunction<PartitionTail> tails) {
    List<LastRow> rows =
        IntStream.range(0, partitions).mapToObj(p -> LastRow.read(tails.apply(p), keys)).toList();
    if (rows.stream().flatMap(row -> row.job().stream()).anyMatch(its -> !its.equals(job))) {
      throw new SetupException(
          ("Topic %s has the rows of another job, or of this one before it was loaded, and new rows"
                  + " would not replace them all. Name another topic, and table, with --into.")
              .formatted(into));
    }
    homeByShard.replaceAll((shard, usual) -> homeOf(shard, usual, rows));
    for (TopicPartition source : keys.keySet()) {
      LastRow home = rows.get(homeOf(source));
      SourcePosition said = home.positions().getOrDefault(source, SourcePosition.START);
      // The group speaks for damaged rows, unless it also counts later ones, which are lost.
      long savedRow = SourcePosition.lastRowOf(savedOf(source));
      boolean isBelieved = home.isSilent() || home.isDamagedThrough(savedRow);
      next.put(source, isBelieved ? said.orLater(next.get(source)) : said);
      noteRow(homeOf(source), isBelieved ? Math.max(home.offset(), savedRow) : home.offset());
    }
  }

  private int homeOf(int shard, int usual, List<LastRow> rows) {
    int latest =
        IntStream.range(0, partitions)
            .boxed()
            .max(
                Comparator.comparingLong((Integer p) -> rows.get(p).progressOf(shard))
                    .thenComparing(p -> p == usual))
            .orElseThrow();
    boolean isBegun =
        keys.keySet().stream().anyMatch(s -> s.partition() == shard && savedOf(s).offset() > 0);
    if (rows.get(latest).progressOf(shard) >= 0 || !isBegun || rows.get(usual).hidesItsSources()) {
      return latest;
    }
    return IntStream.range(0, partitions)
        .filter(p -> rows.get(p).hidesItsSources())
        .findFirst()
        .orElse(usual);
  }

  private int homeOf(TopicPartition source) {
    return homeByShard.get(source.partition());
  }

  SourcePosition next(TopicPartition source) {
    return next.get(source);
  }

  /** The sources from which records were deleted before they could be copied. */
  Set<TopicPartition> cutShort() {
    return cutShort;
  }

  /** The record for a row that was made from a source. They must come in their sources' order. */
  ProducerRecord<byte[], byte[]> rowFrom(TopicPartition from, SourcePosition after, Row row) {
    next.put(from, after);
    int partition = homeOf(from);
    Map<Long, SourcePosition> feeding = new HashMap<>();
    keys.keySet().stream()
        .filter(source -> homeOf(source) == partition)
        .forEach(source -> feeding.put(keys.get(source), next.get(source)));
    var made = new ProducerRecord<>(into, partition, row.key().getBytes(UTF_8), row.valueBytes());
    made.headers().add(LastRow.HEADER, SourcePosition.toHeader(feeding));
    return JobIdHeader.mark(made, job);
  }

  /** Takes note of where a row was written. For any thread. */
  void noteRow(int partition, long offset) {
    lastRowByPartition.merge(partition, offset, Math::max);
  }

  /** What to commit for a source, once its rows are written. */
  OffsetAndMetadata toGroupOffset(TopicPartition source, SourcePosition at) {
    return at.toGroupOffset(lastRowByPartition.getOrDefault(homeOf(source), -1L));
  }
}
