package dev.weir.engine.table;

import dev.weir.core.aggregate.GroupDictionary;
import dev.weir.kafka.KafkaFutures;
import dev.weir.kafka.KafkaSettings;
import dev.weir.kafka.log.TopicEnds;
import dev.weir.kafka.log.TopicEndsProbe;
import dev.weir.query.message.InvalidEventMessages;
import dev.weir.query.table.FollowedTable;
import dev.weir.query.table.RowChange;
import dev.weir.query.table.RowParser;
import dev.weir.query.table.TableRows;
import dev.weir.query.table.TableStep.SourceReach;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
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

  /** A topic that was made again is taken to be filled after a pause this long, or in any case. */
  private static final long REFILL_PAUSE_MS = 5000;

  private static final long LONGEST_REFILL_MS = 60_000;

  private record Look(long askedMs, SourceReach before, CompletableFuture<TopicEnds> ends) {}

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

  // The timestamp of the last record read in each partition, and the gaps since it was last fresh.
  private final Map<Integer, Long> lastStampsMs = new HashMap<>();
  private LostRecords lost;

  /** The record that displaced a lost one may be beyond this look's ends. */
  private Look beforeLoss;

  // The search for a row that shows the parser how the topic is keyed.
  private int toLearnFrom;
  private boolean hasExample;

  // The sweep, if there is one.
  private GroupDictionary met;
  private int swept;
  private boolean awaitsRefill;
  private long firstRecordMs;
  private long lastRecordMs;

  // The batch in hand.
  private final List<RowChange> changes = new ArrayList<>();
  private final Map<ByteBuffer, Integer> placeByKey = new HashMap<>();
  private int bytes;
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
    topicId = from.topicId();
    freshMs = from.freshMs();
    offsets = from.offsets().stream().mapToLong(Long::longValue).toArray();
    if (from.sweeps() || (freshMs > 0 && nowMs - freshMs > SWEEP_AFTER_MS)) {
      beginSweep(from.sweeps());
    }
  }

  /** Where the changes so far reach. It stays before a loss until all its effects are stated. */
  SourceReach reach() {
    boolean isStillEmpty = met != null && awaitsRefill && firstRecordMs == 0;
    return new SourceReach(
        topicId,
        lost == null ? LongStream.of(offsets).boxed().toList() : lost.offsetsBefore(),
        freshMs,
        met != null,
        isAbsent || isStillEmpty);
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
    changes.clear();
    placeByKey.clear();
    bytes = 0;
    this.earliestMs = earliestMs;
    this.latestMs = latestMs;
    while (toLearnFrom < rows.versions() && !hasExample) {
      hasExample = parser.learnFrom(rows.restate(toLearnFrom++));
    }
    if (lost != null && met == null && nowMs - freshMs > SWEEP_AFTER_MS) {
      offsets = lost.offsetsBefore().stream().mapToLong(Long::longValue).toArray();
      beginSweep(false);
    }
    try {
      lookAtEnds(nowMs);
      if (records != null) {
        int left = mostBytes / 16;
        while (left > 0 && bytes < mostBytes && takeNext(rows, nowMs)) {
          left--;
        }
        IntStream.range(0, positions.length).forEach(p -> skipTo(p, records.position(p)));
      }
      if (hasReachedEnds() && sweep(rows, mostBytes, nowMs)) {
        concludeLoss(nowMs);
        freshMs = Math.max(freshMs, goal.askedMs);
        goal = null;
        failure = null;
      }
    } catch (KafkaException e) {
      failure = e;
      closeConsumer();
    }
    return List.copyOf(changes);
  }

  private void lookAtEnds(long nowMs) {
    if (look != null && !hasHeard && look.ends.isDone()) {
      hasHeard = true;
      hear();
    } else if (look == null || (hasHeard && Math.abs(nowMs - look.askedMs) > LOOK_EVERY_MS)) {
      look = new Look(nowMs, reach(), probe.ask(LOOK_PATIENCE));
      hasHeard = false;
    }
  }

  private void hear() {
    TopicEnds ends;
    try {
      ends = look.ends.join();
    } catch (CompletionException e) {
      isAbsent = e.getCause() instanceof UnknownTopicOrPartitionException;
      failure = e.getCause();
      if (isAbsent && freshMs > 0) {
        freshMs = Math.max(freshMs, look.askedMs); // Nobody can have changed a row.
        closeConsumer();
      }
      return;
    }
    isAbsent = false;
    if (!topicId.isEmpty()
        && (!topicId.equals(ends.topicId()) || ends.isBefore(look.before.offsets()))) {
      LOG.warn(
          "Topic {} was made again or has lost records, so table {} is read from its start",
          table.topic(),
          table.name());
      offsets = new long[0];
      beginSweep(true);
    }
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

  private void beginSweep(boolean ofNewTopic) {
    closeConsumer();
    goal = null;
    held = null;
    lost = null;
    lastStampsMs.clear();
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
  private boolean takeNext(TableRows rows, long nowMs) {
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
    take(record, rows, nowMs);
    records.remove(record);
    return true;
  }

  /** From when a change with some timestamp holds. */
  private long heldFrom(long stampMs) {
    return Math.max(earliestMs, Math.min(stampMs, latestMs));
  }

  /** Moves over offsets that gave no record. What went before the first copy is no loss. */
  private void skipTo(int partition, long offset) {
    long from = offsets[partition];
    if (freshMs > 0
        && records.gaps().mayHaveHadRecord(partition, from, offset, heardEnds.get(partition))) {
      if (lost == null) {
        lost = new LostRecords(reach().offsets());
        LOG.warn(
            "Records of table {} were removed before any node read them, first among offsets {} to"
                + " {} of {}. Events whose rows they may have been are invalid. Keep that topic's"
                + " min.compaction.lag.ms above your longest outage",
            table.name(),
            from,
            offset - 1,
            partition(partition));
      }
      lost.addGap(partition, lastStampsMs.getOrDefault(partition, 0L));
      beforeLoss = look;
      goal = null;
    }
    readTo(partition, offset);
  }

  private void readTo(int partition, long offset) {
    positions[partition] = offset;
    offsets[partition] = Math.max(offsets[partition], offset);
  }

  private void take(ConsumerRecord<byte[], byte[]> record, TableRows rows, long nowMs) {
    long fromMs = heldFrom(record.timestamp());
    boolean isNew = record.offset() >= offsets[record.partition()];
    byte[] key = record.key();
    if (isNew && key != null && lost != null) {
      addLost(key, rows, lost.addRecord(record.partition(), key, record.timestamp()), fromMs);
    }
    lastStampsMs.put(record.partition(), record.timestamp());
    if (isNew || key == null) {
      RowChange change = parser.parse(key, record.value(), fromMs, each -> rowOf(each, rows));
      key = change.recordKey();
      if (isNew && !Arrays.equals(change.cells(), rowOf(key, rows))) {
        add(change);
        noteIfBad(record, key);
      }
    }
    if (met != null) {
      met.add(key);
      firstRecordMs = firstRecordMs == 0 ? nowMs : firstRecordMs;
      lastRecordMs = nowMs;
    }
    readTo(record.partition(), record.offset() + 1);
  }

  /** Makes a key's row unknown until its next change, if any time comes before that. */
  private void addLost(byte[] key, TableRows rows, long sinceMs, long untilMs) {
    if (heldFrom(sinceMs) < untilMs) {
      add(parser.lost(key, rowOf(key, rows), heldFrom(sinceMs)));
      if (!parser.keysNameRows()) {
        lost.allowAnyJoinKeyUntil(untilMs);
      }
    }
  }

  /** Allows for rows that have left no trace, as one does whose tombstone is gone too. */
  private void concludeLoss(long nowMs) {
    if (lost == null) {
      return;
    }
    if (nowMs - freshMs > SWEEP_AFTER_MS && nowMs - freshMs > tombstoneLifeMs()) {
      lost.allowAnyJoinKeyUntil(lost.lastMs());
    }
    RowChange any = parser.lostOfAnyJoinKey(heldFrom(lost.firstMs()));
    long untilMs = heldFrom(lost.anyJoinKeyUntilMs());
    if (any.fromMs() < untilMs) {
      add(any);
      add(new RowChange(any.recordKey(), null, untilMs));
    }
    lost = null;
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

  private byte[] rowOf(byte[] recordKey, TableRows rows) {
    Integer place = placeByKey.get(ByteBuffer.wrap(recordKey));
    return place == null ? rows.rowOf(recordKey) : changes.get(place).cells();
  }

  private void add(RowChange change) {
    bytes += change.bytes();
    ByteBuffer key = ByteBuffer.wrap(change.recordKey());
    Integer place = placeByKey.get(key);
    if (place != null && changes.get(place).fromMs() == change.fromMs()) {
      changes.set(place, change);
    } else {
      placeByKey.put(key, changes.size());
      changes.add(change);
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
  private boolean sweep(TableRows rows, int mostBytes, long nowMs) {
    boolean isRefilled =
        firstRecordMs > 0
            && (nowMs - lastRecordMs > REFILL_PAUSE_MS
                || nowMs - firstRecordMs > LONGEST_REFILL_MS);
    if (met == null || (awaitsRefill && !isRefilled)) {
      return true;
    }
    long fromMs = lost == null ? earliestMs : heldFrom(lost.lastMs());
    for (; swept < rows.versions() && bytes < mostBytes; swept++) {
      RowChange row = rows.restate(swept);
      if (row != null && met.find(row.recordKey()) == GroupDictionary.ABSENT) {
        if (lost != null) {
          addLost(row.recordKey(), rows, lost.firstMs(), fromMs);
          lost.allowAnyJoinKeyUntil(fromMs);
        }
        add(new RowChange(row.recordKey(), null, fromMs));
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
