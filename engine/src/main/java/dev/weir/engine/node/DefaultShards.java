package dev.weir.engine.node;

import dev.weir.core.job.CompiledJob;
import dev.weir.core.job.Job;
import dev.weir.core.job.ShardAdvice;
import dev.weir.core.read.GroupForecast;
import dev.weir.kafka.KafkaSettings;
import dev.weir.kafka.TimeSearch;
import dev.weir.kafka.follow.RecordSink;
import dev.weir.kafka.follow.TopicReader;
import dev.weir.query.decode.Decoders;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.common.TopicPartition;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Chooses the shards of a new job whose file does not: enough for its partitions, and for the
 * groups that the input's latest events suggest. See journal/decisions/default-shards.md.
 */
final class DefaultShards {
  private static final Logger LOG = LoggerFactory.getLogger(DefaultShards.class);

  private static final int PARTITIONS_PER_SHARD = 50;

  /** Each costs every reader a partial, and every window a transaction. */
  private static final int MOST = 24;

  private static final int EVENTS_SAMPLED = 50_000;
  private static final long MOST_SAMPLING_NANOS = 3_000_000_000L;

  /** Events that began less than this long ago do not show their rate. */
  private static final long LEAST_SPAN_MS = 1000;

  private final KafkaSettings kafka;
  private final Admin admin;
  private final Job job;
  private final List<TopicPartition> partitions;

  /** The partitions are those of all sources, in the order of their numbers. */
  DefaultShards(KafkaSettings kafka, Admin admin, Job job, List<TopicPartition> partitions) {
    this.kafka = kafka;
    this.admin = admin;
    this.job = job;
    this.partitions = partitions;
  }

  int forPartitions() {
    return Math.max(1, Math.min(MOST, partitions.size() / PARTITIONS_PER_SHARD));
  }

  /**
   * It may read from Kafka for a moment. No trouble with the input keeps the job from beginning.
   */
  int forGroups(long nowMs) {
    if (forPartitions() == MOST
        || IntStream.range(0, job.fields().size()).anyMatch(job::needsFollowedRow)) {
      return forPartitions();
    }
    long groups =
        CompletableFuture.supplyAsync(
                () -> job.topics().stream().mapToLong(t -> groupsIn(t, nowMs)).max().orElse(0))
            .orTimeout(2 * MOST_SAMPLING_NANOS, TimeUnit.NANOSECONDS)
            .exceptionally(
                trouble -> {
                  LOG.info("The job's shards follow its partitions alone: {}", trouble.toString());
                  return 0L;
                })
            .join();
    int shards = Math.min(MOST, ShardAdvice.shardsFor(groups, job.deadlineMs()));
    if (shards > forPartitions()) {
      LOG.info("A window may have {} groups, so the job gets {} shards", groups, shards);
    }
    return Math.max(forPartitions(), shards);
  }

  /** 0 if a window has too few events for its groups to matter. */
  private long groupsIn(String topic, long nowMs) {
    Map<TopicPartition, TimeSearch.Found> recent =
        new TimeSearch(admin)
            .first(
                partitions.stream().filter(each -> each.topic().equals(topic)).toList(),
                Math.max(0, nowMs - job.windowLengthMs()));
    if (recent.isEmpty()) {
      return 0;
    }
    try (TopicReader reader = TopicReader.sampling(kafka)) {
      Map<TopicPartition, Long> ends = reader.ends(List.copyOf(recent.keySet()));
      long offsets =
          ends.keySet().stream().mapToLong(p -> ends.get(p) - recent.get(p).offset()).sum();
      long firstMs =
          recent.values().stream().mapToLong(TimeSearch.Found::stampMs).min().orElseThrow();
      long spanMs = Math.min(job.windowLengthMs(), Math.max(LEAST_SPAN_MS, nowMs - firstMs));
      long events = (long) ((double) offsets * (double) job.windowLengthMs() / (double) spanMs);
      if (ShardAdvice.shardsFor(events, job.deadlineMs()) <= forPartitions()) {
        return 0;
      }
      double share = Math.min(1, (double) EVENTS_SAMPLED / (double) offsets);
      var forecast = forecast(partitions.indexOf(recent.keySet().iterator().next()), nowMs);
      // A registry may be slow to answer, so then only keys are read.
      boolean readsValues = job.encodings().stream().allMatch(each -> each.registry().isEmpty());
      long beganNanos = System.nanoTime();
      reader.readRanges(
          p ->
              ends.get(p)
                  - (long) Math.ceil(share * (double) (ends.get(p) - recent.get(p).offset())),
          ends,
          RecordSink.of(record -> forecast.add(record.key(), readsValues ? record.value() : null)),
          () -> System.nanoTime() - beganNanos > MOST_SAMPLING_NANOS);
      return forecast.groupsAmong(events);
    }
  }

  private GroupForecast forecast(int partition, long nowMs) {
    CompiledJob compiled = new CompiledJob(job.live());
    return new GroupForecast(compiled, () -> Decoders.of(job), partition, job.windowOf(nowMs));
  }
}
