package dev.weir.engine.table;

import dev.weir.core.aggregate.GroupDictionary;
import dev.weir.kafka.KafkaFutures;
import dev.weir.kafka.KafkaSettings;
import dev.weir.kafka.probe.TopicEnds;
import dev.weir.kafka.probe.TopicEndsProbe;
import dev.weir.query.message.InvalidEventMessages;
import dev.weir.query.table.FollowedTable;
import dev.weir.query.table.RowChange;
import dev.weir.query.table.RowParser;
import dev.weir.query.table.TableRows;
import dev.weir.query.table.TableStep.SourceReach;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.DescribeConfigsOptions;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.Node;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.config.ConfigResource;
import org.apache.kafka.common.config.TopicConfig;
import org.apache.kafka.common.errors.AuthorizationException;
import org.apache.kafka.common.errors.UnknownTopicOrPartitionException;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Turns what a table's topic holds beyond some offsets into changes. It waits for a broker only to
 * explain a gap in the offsets. Each batch of changes must be applied before the next is asked for.
 * One thread owns an instance.
 *
 * <p>A <i>sweep</i> reads the whole topic, and deletes the rows whose keys it has not met. It is
 * needed when tombstones may have been missed: after a long absence, since compaction removes them,
 * and when the topic has been made again.
 *
 * <p>Where records were {@linkplain LostRecords lost} before they were copied, the rows that they
 * may have changed are unknown for a time, and no pane is settled until all of those are found.
 */
final class TableCopier implements AutoCloseable {

  private static final Logger LOG = LoggerFactory.getLogger(TableCopier.class);
  private static final long LOOK_EVERY_MS = 100;
  private static final Duration LOOK_PATIENCE = Duration.ofSeconds(6);

  /** Kafka's cleaner needs two passes, 15 s apart, to remove a tombstone. */
  private static final long SWEEP_AFTER_MS = 15_000;

  /** A topic that goes within this time of being read to its end is taken to have been whole. */
  private static final long WATCHED_WITHIN_MS = 15_000;

  /** A topic that was made again is taken to be filled after a pause this long, or in any case. */
  private static final long REFILL_PAUSE_MS = 5000;

  private static final long LONGEST_REFILL_MS = 60_000;

  private record Look(long askedMs, List<Long> copied, CompletableFuture<TopicEnds> ends) {}

  private final KafkaSettings kafka;
  private final TopicEndsProbe probe;
  private final FollowedTable table;
  private final RowParser parser;
  private TimeOrderedRecords records;
  private List<Long> heardEnds = List.of();
  private List<Node> leaders = List.of();
  private String topicId;
  private long freshMs;
  private Look look;
  private boolean hasHeard;

  /**
   * The look whose ends it is reading to, or null. It stays, so that a busy topic's are reached.
   */
  private Look goal;

  /** The oldest look that found records which an open transaction still holds back, or null. */
  private Look held;

  private boolean isAbsent;
  private Throwable failure;
  private String badRow;

  // By partition: the next to copy, and the next to read, which is before that in a sweep.
  private long[] offsets;
  private long[] positions = {};

  /** What was lost since it was last fresh, or null. */
  private LostRecords lost;

  /** When this very copier was last fresh, or began with no rows; or else 0. */
  private long watchedMs;

  // For the first copy: where it found the ends, and whether it has met a gap.
  private List<Long> firstEnds = List.of();
  private boolean hasMetGap;

  /** The record that displaced a lost one may be beyond this look's ends. */
  private Look beforeLoss;

  // The sweep, if there is one.
  private GroupDictionary met;
  private int swept;
  private boolean awaitsRefill;
  private boolean hasSwept;
  private long firstRecordMs;
  private long lastRecordMs;

  // The batch in hand.
  private ChangeBatch batch;
  private long earliestMs;
  private long latestMs;

  /** Takes over a probe of the table's topic, and closes it. */
  TableCopier(
      KafkaSettings kafka,
      TopicEndsProbe probe,
      FollowedTable table,
      SourceReach from,
      long nowMs) {
    this.kafka = kafka;
    this.probe = probe;
    this.table = table;
    parser = new RowParser(table);
    parser.consult(() -> batch.rows());
    topicId = from.topicId();
    freshMs = from.freshMs();
    offsets = from.offsets().stream().mapToLong(Long::longValue).toArray();
    isAbsent = from.isAbsent();
    watchedMs = topicId.isEmpty() ? nowMs : 0;
    if (from.sweeps() || (freshMs > 0 && nowMs - freshMs > SWEEP_AFTER_MS)) {
      beginSweep(from.sweeps());
    }
  }

  /** Where the changes so far reach. It stays before a loss until all its effects are stated. */
  SourceReach reach() {
    if (lost != null) {
      return lost.before();
    }
    // Any other sweep ends before the copy is fresh, so another copier would begin it unasked.
    boolean sweeps = met != null && awaitsRefill;
    boolean isStillEmpty = sweeps && firstRecordMs == 0;
    return new SourceReach(topicId, copied(), freshMs, sweeps, isAbsent || isStillEmpty);
  }

  private List<Long> copied() {
    return LongStream.of(offsets).boxed().toList();
  }

  /** It changes whenever a record is read, also in a sweep. */
  long progress() {
    return LongStream.of(positions).sum();
  }

  /** Since when an open transaction has held records back, or {@link Long#MAX_VALUE}. */
  long heldSinceMs() {
    return held == null ? Long.MAX_VALUE : held.askedMs;
  }

  boolean isAbsent() {
    return isAbsent;
  }

  /** Why the topic could not be read, unless it has been since. */
  Optional<Throwable> failure() {
    return Optional.ofNullable(failure);
  }

  /**
   * The next changes to some rows.
   *
   * @param earliestMs each holds from this time or its record's, but no later than {@code latestMs}
   */
  List<RowChange> next(TableRows rows, long earliestMs, long latestMs, int mostBytes, long nowMs) {
    batch = new ChangeBatch(rows, mostBytes);
    this.earliestMs = earliestMs;
    this.latestMs = latestMs;
    try {
      if (lost != null && lost.isBeingStated()) {
        conclude();
      } else {
        lookAtEnds(nowMs);
        copy(mostBytes / 16, nowMs);
      }
    } catch (KafkaException e) {
      failure = e;
      closeConsumer();
    }
    return batch.changes();
  }

  private void copy(int mostRecords, long nowMs) {
    if (lost != null && lost.hasRowsToWithdraw()) {
      lost.withdraw(earliestMs, batch);
      return;
    }
    if (records != null) {
      int left = mostRecords;
      while (left > 0 && batch.hasRoom() && takeNext(nowMs)) {
        left--;
      }
      IntStream.range(0, positions.length).forEach(p -> skipTo(p, records.position(p)));
    }
    if (isAbsent) {
      conclude();
    } else if (hasReachedEnds() && needsSweep(nowMs)) {
      beginSweep(false);
    } else if (hasReachedEnds() && sweep(nowMs)) {
      if (lost != null && outlastsTombstones(nowMs - freshMs)) {
        lost.addAnyRow();
      }
      conclude();
    }
  }

  private boolean needsSweep(long nowMs) {
    return !hasSwept
        && (freshMs == 0
            ? hasMetGap && outlastsTombstones(nowMs - watchedMs)
            : lost != null && nowMs - freshMs > SWEEP_AFTER_MS);
  }

  /** States what was lost, and then counts the goal as reached. */
  private void conclude() {
    if (lost != null && lost.state(earliestMs, latestMs, batch)) {
      lost = null;
    }
    if (lost == null && goal != null) {
      freshMs = Math.max(freshMs, goal.askedMs);
      watchedMs = freshMs;
      hasSwept = met != null;
      goal = null;
      failure = null;
    }
  }

  private void lookAtEnds(long nowMs) {
    if (look != null && !hasHeard && look.ends.isDone()) {
      hasHeard = true;
      hear(nowMs);
    } else if (look == null || (hasHeard && Math.abs(nowMs - look.askedMs) > LOOK_EVERY_MS)) {
      look = new Look(nowMs, copied(), probe.ask(LOOK_PATIENCE));
      hasHeard = false;
    }
  }

  private void hear(long nowMs) {
    TopicEnds ends;
    try {
      ends = look.ends.join();
    } catch (CompletionException e) {
      failure = e.getCause();
      if (failure instanceof UnknownTopicOrPartitionException) {
        loseTopic(nowMs);
        isAbsent = true;
        goal = null;
        closeConsumer();
        if (freshMs > 0 && lost == null) {
          freshMs = Math.max(freshMs, look.askedMs); // Nobody can have changed a row.
        }
      }
      return;
    }
    if (!topicId.isEmpty() && (!topicId.equals(ends.topicId()) || ends.isBefore(look.copied))) {
      LOG.warn(
          "Topic {} was made again or has lost records, so table {} is read from its start",
          table.topic(),
          table.name());
      loseTopic(nowMs);
      offsets = new long[0];
      beginSweep(true);
    }
    isAbsent = false;
    firstEnds = firstEnds.isEmpty() ? ends.offsets() : firstEnds;
    topicId = ends.topicId();
    if (held == null || ends.releases(held.ends.join())) {
      held = ends.releases(ends) ? null : look;
    }
    goal = goal == null && !look.equals(beforeLoss) ? look : goal;
    heardEnds = ends.offsets();
    // A consumer would stay with a deposed leader, which answers with nothing new.
    if (records == null || !leaders.equals(ends.leaders())) {
      leaders = ends.leaders();
      open(ends.offsets().size());
    }
  }

  /** A topic that went while nobody was reading it may have had changes to any row. */
  private void loseTopic(long nowMs) {
    if (freshMs > 0 && !isAbsent && nowMs - watchedMs > WATCHED_WITHIN_MS) {
      LOG.warn(
          "Topic {} lost its last records while no node read it. Events that join table {} are"
              + " invalid until their rows are written again",
          table.topic(),
          table.name());
      lost = lost == null ? new LostRecords(parser, reach()) : lost;
      lost.addWholeTopic(batch.rows());
    }
  }

  private void beginSweep(boolean ofNewTopic) {
    closeConsumer();
    goal = null;
    held = null;
    hasSwept = true;
    positions = new long[0];
    met = new GroupDictionary();
    swept = 0;
    awaitsRefill = ofNewTopic;
    firstRecordMs = 0;
  }

  private void open(int partitions) {
    closeConsumer();
    offsets = Arrays.copyOf(offsets, Math.max(offsets.length, partitions));
    positions = Arrays.copyOf(met == null ? offsets : positions, partitions);
    records = new TimeOrderedRecords(kafka, table.topic(), leaders, positions);
  }

  private TopicPartition partition(int number) {
    return new TopicPartition(table.topic(), number);
  }

  /** Takes the oldest record that is left, if it can. */
  private boolean takeNext(long nowMs) {
    var record = records.peek(heardEnds).orElse(null);
    if (record == null) {
      return false;
    }
    if (!parser.hasSchemaOf(record.value(), nowMs - record.timestamp())) {
      failure =
          new KafkaException(
              "the registry does not give the schema of offset %d of %s"
                  .formatted(record.offset(), partition(record.partition())));
      return false;
    }
    skipTo(record.partition(), record.offset());
    take(record, nowMs);
    records.remove(record);
    return true;
  }

  /**
   * Moves over offsets that gave no record. It must then read on to whatever displaced theirs, so
   * its goal begins again. The first copy and a sweep lose nothing by such a gap.
   */
  private void skipTo(int partition, long offset) {
    long from = offsets[partition];
    // A compacted topic is full of old gaps, and asking about each would fetch it twice.
    if (freshMs == 0 && partition < firstEnds.size()) {
      from = Math.max(from, firstEnds.get(partition));
    }
    boolean isNew =
        records.gaps().mayHaveHadRecord(partition, from, offset, heardEnds.get(partition));
    if (isNew || positions[partition] < Math.min(from, offset)) {
      hasMetGap = true;
      beforeLoss = look;
      goal = null;
    }
    if (isNew && freshMs > 0) {
      loseOffsets(partition, from, offset);
    }
    readTo(partition, offset);
  }

  private void loseOffsets(int partition, long from, long to) {
    if (lost == null) {
      lost = new LostRecords(parser, reach());
      LOG.warn(
          "Records of table {} were removed before any node read them, first among offsets {} to"
              + " {} of {}. Events whose rows they may have been are invalid. Keep that topic's"
              + " min.compaction.lag.ms above your longest outage",
          table.name(),
          from,
          to - 1,
          partition(partition));
    }
    lost.addGap(partition);
    if (records.gaps().hasMetDeletion()) {
      lost.addAnyRow();
    }
  }

  private void readTo(int partition, long offset) {
    positions[partition] = offset;
    offsets[partition] = Math.max(offsets[partition], offset);
  }

  private void take(ConsumerRecord<byte[], byte[]> record, long nowMs) {
    long fromMs = Math.max(earliestMs, Math.min(record.timestamp(), latestMs));
    boolean isNew = record.offset() >= offsets[record.partition()];
    byte[] key = record.key();
    if (isNew || key == null) {
      RowChange change = parser.parse(key, record.value(), fromMs, batch::rowOf);
      key = change.recordKey();
      byte[] before = batch.rowOf(key);
      if (isNew && !Arrays.equals(change.cells(), before)) {
        batch.add(change);
        noteIfBad(record, key);
      }
      if (isNew && lost != null) {
        lost.addRecord(record.partition(), key, before);
      }
    }
    if (met != null) {
      met.add(key);
      firstRecordMs = firstRecordMs == 0 ? nowMs : firstRecordMs;
      lastRecordMs = nowMs;
    }
    readTo(record.partition(), record.offset() + 1);
  }

  private boolean outlastsTombstones(long durationMs) {
    return durationMs > SWEEP_AFTER_MS && durationMs > tombstoneLifeMs();
  }

  /** How long the topic is sure to keep a tombstone. */
  private long tombstoneLifeMs() {
    var topic = new ConfigResource(ConfigResource.Type.TOPIC, table.topic());
    var options = new DescribeConfigsOptions().timeoutMs((int) LOOK_PATIENCE.toMillis());
    try (Admin admin = kafka.admin()) {
      var configs = KafkaFutures.await(admin.describeConfigs(List.of(topic), options).all());
      return Long.parseLong(configs.get(topic).get(TopicConfig.DELETE_RETENTION_MS_CONFIG).value());
    } catch (AuthorizationException refused) {
      return 0;
    }
  }

  private void noteIfBad(ConsumerRecord<byte[], byte[]> record, byte[] key) {
    if (parser.problem() != null) {
      badRow =
          "that of key '%s', at offset %d of %s: %s"
              .formatted(
                  InvalidEventMessages.value(new String(key, StandardCharsets.UTF_8)),
                  record.offset(),
                  partition(record.partition()),
                  parser.problem());
    }
  }

  /** Describes the last bad row that it has copied. */
  Optional<String> badRow() {
    return Optional.ofNullable(badRow);
  }

  private boolean hasReachedEnds() {
    return goal != null && goal.ends.join().isReachedBy(positions);
  }

  /** False if it has more rows to delete at once. */
  private boolean sweep(long nowMs) {
    boolean isRefilled =
        firstRecordMs > 0
            && (nowMs - lastRecordMs > REFILL_PAUSE_MS
                || nowMs - firstRecordMs > LONGEST_REFILL_MS);
    if (met == null || (awaitsRefill && !isRefilled)) {
      return true;
    }
    TableRows rows = batch.rows();
    for (; swept < rows.versions() && batch.hasRoom(); swept++) {
      RowChange row = rows.restate(swept);
      if (row != null && met.find(row.recordKey()) == GroupDictionary.ABSENT) {
        if (lost != null) {
          lost.addVanished(row);
        }
        batch.add(new RowChange(row.recordKey(), null, earliestMs));
      }
    }
    met = swept < rows.versions() ? met : null;
    return met == null;
  }

  private void closeConsumer() {
    if (records != null) {
      records.close();
      records = null;
    }
  }

  @Override
  public void close() {
    closeConsumer();
    probe.close();
  }
}
