package dev.weir.engine.late;

import static dev.weir.kafka.KafkaFutures.await;

import dev.weir.core.job.DeadlineSchedule;
import dev.weir.core.job.Job;
import dev.weir.core.job.SetupException;
import dev.weir.engine.NodeContext;
import dev.weir.engine.WorkerThread;
import dev.weir.engine.job.JobHistory;
import dev.weir.kafka.batch.FetchedBatch;
import dev.weir.kafka.follow.BatchFollower;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.ListConsumerGroupOffsetsOptions;
import org.apache.kafka.clients.admin.ListOffsetsOptions;
import org.apache.kafka.clients.admin.ListOffsetsResult.ListOffsetsResultInfo;
import org.apache.kafka.clients.admin.OffsetSpec;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.common.IsolationLevel;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.errors.OffsetOutOfRangeException;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Runs a {@link ShardLateMarker} for each shard that the node merges, under any version of the job.
 * How far each has got is saved as a consumer group's offset, so that marking goes on where it was
 * after every merger has died. An old offset costs only reading.
 */
public final class LateMarkTask implements WorkerThread.Task {

  private static final Logger LOG = LoggerFactory.getLogger(LateMarkTask.class);
  private static final long REST_MS = 1000;
  private static final long REST_NEAR_CLOSE_MS = 300;
  private static final long NEAR_CLOSE_MS = 1500;
  private static final int ANSWER_MS = 3000;
  private static final Duration ANSWER_TIME = Duration.ofMillis(ANSWER_MS);
  private static final long SAVE_EVERY_NS = TimeUnit.SECONDS.toNanos(30);
  private static final long WARN_AFTER_NS = TimeUnit.MINUTES.toNanos(1);

  /** With no saved offset, it begins this long before the partition's newest record. */
  private static final long LOOK_BACK_MS = 3_600_000;

  private final NodeContext context;
  private final Supplier<Set<Integer>> merging;
  private final Supplier<Set<Integer>> publishing;
  private final Supplier<Set<Integer>> mergingLongWindows;
  private final Map<TopicPartition, ShardLateMarker> markers = new HashMap<>();

  /** Null after a failure, and when the shards that it merges have changed. */
  private BatchFollower log;

  private final Admin admin;

  private long savedNs = System.nanoTime() - SAVE_EVERY_NS;
  private long workedNs = System.nanoTime();

  public LateMarkTask(
      NodeContext context,
      Supplier<Set<Integer>> merging,
      Supplier<Set<Integer>> publishing,
      Supplier<Set<Integer>> mergingLongWindows) {
    this.mergingLongWindows = mergingLongWindows;
    this.merging = merging;
    this.context = context;
    admin = context.admin();
    this.publishing = publishing;
  }

  @Override
  public void step() {
    WorkerThread.rest(restMs());
    Set<TopicPartition> partitions =
        merging.get().stream()
            .map(shard -> new TopicPartition(context.topics().results(), shard))
            .collect(Collectors.toSet());
    if (!markers.keySet().equals(partitions)) {
      closeLog();
      markers.keySet().retainAll(partitions);
    }
    int shards = partitions.stream().mapToInt(each -> each.partition() + 1).max().orElse(0);
    boolean worked = true;
    for (TopicPartition partition : partitions) {
      boolean leads = publishing.get().contains(partition.partition());
      worked &= (leads && isInLongClose(partition)) || catchUp(partition, shards, leads);
    }
    workedNs = worked ? System.nanoTime() : workedNs;
    if (markers.isEmpty()) {
      closeLog();
    } else if (worked && System.nanoTime() - savedNs >= SAVE_EVERY_NS) {
      save();
    }
  }

  /**
   * A shard's leader writes its own receipts, and no mark is due before the deadline. So neither
   * replica fetches a large result while brokers are still taking others, or serving consumers,
   * unless the standby sees that a receipt is missing.
   */
  private boolean isInLongClose(TopicPartition partition) {
    long nowMs = context.clock().nowMs();
    return new DeadlineSchedule(jobAt(nowMs)).longCloseLeftMs(nowMs) > 0
        && mergingLongWindows.get().contains(partition.partition());
  }

  private Job jobAt(long timeMs) {
    JobHistory history = context.history().get();
    return history.outline(history.at(timeMs));
  }

  /** It looks more often just after a close, when a missing receipt can still be made up for. */
  private long restMs() {
    long nowMs = context.clock().nowMs();
    Job job = jobAt(nowMs);
    long sinceCloseMs = nowMs - job.windowOf(nowMs);
    return sinceCloseMs < NEAR_CLOSE_MS
        ? REST_NEAR_CLOSE_MS
        : Math.min(REST_MS, job.windowLengthMs() - sinceCloseMs + 2 * REST_NEAR_CLOSE_MS);
  }

  private boolean catchUp(TopicPartition partition, int shards, boolean leads) {
    try {
      if (log == null) {
        log = new BatchFollower(context.kafka(), partition.topic(), new long[shards], this::take);
      }

      long end = log.end(partition.partition(), IsolationLevel.READ_UNCOMMITTED, ANSWER_TIME);
      ShardLateMarker marker = markers.get(partition);
      if (marker == null || marker.isBeyond(end)) {
        marker = new ShardLateMarker(context, partition, start(partition, end));
        markers.put(partition, marker);
      }
      LongSupplier readableEnd =
          () -> log.end(partition.partition(), IsolationLevel.READ_COMMITTED, ANSWER_TIME);
      if (!isInLongClose(partition) || marker.mayLackAReceipt(log, end, readableEnd)) {
        marker.catchUp(log, end, leads, readableEnd);
      }
      return true;
    } catch (KafkaException | SetupException e) {
      if (e instanceof OffsetOutOfRangeException) {
        markers.remove(partition);
      }
      if (System.nanoTime() - workedNs > WARN_AFTER_NS) {
        workedNs = System.nanoTime();
        LOG.warn("Late results in {} cannot be marked: {}", partition, e.toString());
      }
      closeLog(); // An answer may still come for the read that failed.
      return false;
    }
  }

  private void take(FetchedBatch batch, int shard) {
    markers.get(new TopicPartition(context.topics().results(), shard)).take(batch);
  }

  private long start(TopicPartition partition, long end) {
    var options = new ListConsumerGroupOffsetsOptions().timeoutMs(ANSWER_MS);
    var offsets = admin.listConsumerGroupOffsets(group(), options);
    OffsetAndMetadata saved = await(offsets.partitionsToOffsetAndMetadata()).get(partition);
    long earliest = offsetOf(partition, OffsetSpec.earliest());
    if (saved != null && saved.offset() <= end) {
      return Math.max(earliest, saved.offset());
    }
    long newestMs = find(partition, OffsetSpec.maxTimestamp()).timestamp();
    OffsetSpec recent = OffsetSpec.forTimestamp(Math.max(0, newestMs - LOOK_BACK_MS));
    return Math.max(earliest, offsetOf(partition, recent));
  }

  private long offsetOf(TopicPartition partition, OffsetSpec spec) {
    return find(partition, spec).offset();
  }

  private ListOffsetsResultInfo find(TopicPartition partition, OffsetSpec spec) {
    var options = new ListOffsetsOptions().timeoutMs(ANSWER_MS);
    var found = admin.listOffsets(Map.of(partition, spec), options);
    return await(found.partitionResult(partition));
  }

  private void save() {
    savedNs = System.nanoTime();
    Map<TopicPartition, OffsetAndMetadata> offsets = new HashMap<>();
    markers.forEach((each, its) -> offsets.put(each, new OffsetAndMetadata(its.settledBefore())));
    admin.alterConsumerGroupOffsets(group(), offsets);
  }

  private String group() {
    return context.topics().lateMarkGroup();
  }

  /** The thread may have been interrupted, which a join ignores. */
  @Override
  public void finish() {
    var aborts = markers.values().stream().map(ShardLateMarker::abortUnfinished);
    try {
      CompletableFuture.allOf(aborts.toArray(CompletableFuture<?>[]::new)).join();
    } catch (CompletionException e) {
      LOG.warn(
          "A late mark's transaction may be left open, and hide later results until it times out: {}",
          e.getCause().toString());
    }
    closeLog();
  }

  private void closeLog() {
    if (log != null) {
      log.close();
      log = null;
    }
  }
}
