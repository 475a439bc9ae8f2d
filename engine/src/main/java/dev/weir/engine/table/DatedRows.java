package dev.weir.engine.table;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.weir.core.aggregate.FlatArrays;
import dev.weir.core.aggregate.GroupDictionary;
import dev.weir.query.table.FollowedTable;
import dev.weir.query.table.RowChange;
import dev.weir.query.table.RowParser;
import dev.weir.query.table.TableRows;
import dev.weir.query.table.TableStep;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.TreeMap;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.common.record.TimestampType;

/**
 * Works out a table's past from its topic alone, where no history has it. Each record holds from
 * its timestamp. A row is unknown for as long as a record that is gone may have been its.
 */
final class DatedRows {

  private static final class Partition {
    /** By the offset after each gap, the time of the record before it. */
    final TreeMap<Long, Long> gaps = new TreeMap<>();

    long next;
    long lastMs;
  }

  /** A time in which a key may have had another record than that of its row. */
  private record Doubt(RowChange row, long untilMs) {}

  private final FollowedTable table;
  private final RowParser parser;
  private final TableRows rows;
  private final List<Partition> partitions = new ArrayList<>();
  private final List<Doubt> doubts = new ArrayList<>();
  private final GroupDictionary keys = new GroupDictionary();

  // By key, of its last record.
  private int[] partitionOf = {};
  private long[] offsetOf = {};
  private long[] timeOf = {};

  private long firstMs = Long.MAX_VALUE;
  private boolean hasChanged;
  private boolean hasProducersStamp;
  private boolean dependsOnStamps = true;

  /** Every lost record is from before this. */
  private long lostUntilMs;

  private DatedRows(FollowedTable table) {
    this.table = table;
    parser = new RowParser(table);
    rows = new TableRows(table);
  }

  /**
   * Reads the whole topic.
   *
   * @param joinedMs when a job first joined a topic of this name, which may have been an earlier
   *     one
   * @param firstCopy how far that job's first copy reached, if that is still known
   */
  static DatedRows read(
      TableTopic topic,
      FollowedTable table,
      long joinedMs,
      Optional<TableStep.SourceReach> firstCopy,
      long nowMs) {
    var dated = new DatedRows(table);
    try (var scan = new TopicScan(topic, dated.parser)) {
      dated.takeAll(scan, nowMs);
      // Only an expired tombstone, or retention, leaves nothing of a key.
      long untracedUntilMs =
          scan.isTrimmed() || dated.lostUntilMs == 0
              ? dated.lostUntilMs
              : Math.min(dated.lostUntilMs, nowMs - topic.tombstoneLifeMs());
      dated.stateBeginning(
          joinedMs, firstCopy.filter(its -> its.topicId().equals(scan.ends().topicId())));
      dated.stateDoubts(untracedUntilMs, scan.isTrimmed());
    }
    return dated;
  }

  TableRows rows() {
    return rows;
  }

  /** Whether a producer whose clock was wrong would have changed which rows an event joins. */
  boolean trustsProducers() {
    return hasProducersStamp && dependsOnStamps;
  }

  private void takeAll(TopicScan scan, long nowMs) {
    List<Long> ends = scan.ends().offsets();
    ends.forEach(any -> partitions.add(new Partition()));
    for (var next = scan.next(ends); next.isPresent(); next = scan.next(ends)) {
      long timeMs = Math.max(0, Math.min(next.get().timestamp(), nowMs));
      reach(scan, next.get().partition(), next.get().offset(), timeMs);
      var record = next.get();
      TableSnapshot.grow(table, rows, () -> take(record, timeMs));
    }
    for (int partition = 0; partition < ends.size(); partition++) {
      reach(scan, partition, ends.get(partition), nowMs);
    }
  }

  private void reach(TopicScan scan, int number, long offset, long timeMs) {
    Partition partition = partitions.get(number);
    if (scan.hasLost(number, partition.next, offset)) {
      partition.gaps.put(offset, partition.lastMs);
      lostUntilMs = Math.max(lostUntilMs, timeMs);
    }
    partition.next = offset + 1;
    partition.lastMs = timeMs;
  }

  private void take(ConsumerRecord<byte[], byte[]> record, long timeMs) {
    RowChange change = parser.parse(record.key(), record.value(), timeMs, rows::rowOf);
    byte[] before = rows.rowOf(change.recordKey());
    int known = keys.size();
    int key = keys.add(change.recordKey());
    partitionOf = FlatArrays.reserve(partitionOf, keys.size());
    offsetOf = FlatArrays.reserve(offsetOf, keys.size());
    timeOf = FlatArrays.reserve(timeOf, keys.size());
    boolean follows = key < known && partitionOf[key] == record.partition();
    var gap = partitions.get(record.partition()).gaps.higherEntry(follows ? offsetOf[key] : -1);
    if (gap != null) {
      // A neighbour that is stamped later than this record has another clock.
      long fromMs = Math.max(timeOf[key], gap.getValue() > timeMs ? 0 : gap.getValue());
      doubts.add(new Doubt(new RowChange(change.recordKey(), before, fromMs), timeMs));
    }
    hasChanged |= before != null && !Arrays.equals(before, change.cells());
    hasChanged |= change.cells() != null && rows.hasRival(change.recordKey(), change.cells());
    var batch = new ChangeBatch(rows, Integer.MAX_VALUE);
    batch.add(change);
    rows.apply(batch.changes());
    partitionOf[key] = record.partition();
    offsetOf[key] = record.offset();
    timeOf[key] = timeMs;
    firstMs = Math.min(firstMs, timeMs);
    hasProducersStamp |= record.timestampType() != TimestampType.LOG_APPEND_TIME;
  }

  private void stateBeginning(long joinedMs, Optional<TableStep.SourceReach> firstCopy) {
    if (parser.rowsHaveKeys()) {
      rows.apply(List.of(new RowChange(parser.namelessKey(), null, 0))); // It is junk, and no row.
    }
    if (firstCopy.filter(its -> its.offsetsCopied() == 0).isPresent()) {
      return; // The job saw this very topic empty.
    }
    if (joinedMs < firstMs && firstCopy.isEmpty()) {
      state(
          parser.lostOfAnyJoinKey(),
          0,
          Math.min(firstMs, Long.MAX_VALUE / 2) + Sweep.LONGEST_REFILL_MS);
    } else if (hasChanged || hasGrown() || lostUntilMs > 0) {
      state(parser.lostOfAnyJoinKey(), 0, firstMs);
    } else { // As in a job, the only rows that a table has had hold before it was filled too.
      dependsOnStamps = false;
      rows.restateAll().toList().forEach(row -> state(row.cells(), 0, row.fromMs()));
    }
  }

  /** Whether a row came after the topic's first fill, which ends as a {@link Sweep}'s does. */
  private boolean hasGrown() {
    long lastMs = firstMs;
    for (long addedMs : rows.restateAll().mapToLong(RowChange::fromMs).sorted().toArray()) {
      if (addedMs - lastMs > Sweep.REFILL_PAUSE_MS || addedMs - firstMs > Sweep.LONGEST_REFILL_MS) {
        return true;
      }
      lastMs = addedMs;
    }
    return false;
  }

  private void stateDoubts(long untracedUntilMs, boolean isTrimmed) {
    boolean isByKey = parser.keysNameRows();
    for (Doubt doubt : doubts) {
      RowChange row = doubt.row;
      state(
          isByKey ? parser.lost(row.recordKey(), row.cells()) : parser.lostOfEveryJoinKey(),
          row.fromMs(),
          doubt.untilMs);
    }
    state(isByKey ? parser.lostOfAnyJoinKey() : parser.lostOfEveryJoinKey(), 0, untracedUntilMs);
    if (isTrimmed) {
      state(parser.lostOfAnyJoinKey(), 0, Long.MAX_VALUE - 1);
    }
  }

  private void state(byte[] row, long fromMs, long untilMs) {
    if (fromMs < untilMs) {
      byte[] key = ("\0weir: dated " + rows.versions()).getBytes(UTF_8);
      rows.apply(List.of(new RowChange(key, row, fromMs), new RowChange(key, null, untilMs)));
    }
  }
}
