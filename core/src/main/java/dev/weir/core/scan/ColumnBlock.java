package dev.weir.core.scan;

import static dev.weir.core.job.EventColumns.MOST_ROWS;

import dev.weir.core.job.CompiledJob;
import dev.weir.core.job.Event;
import dev.weir.core.job.EventColumns;
import java.util.Arrays;

/**
 * Some records of one source and one pane, in the order in which they were read, from any number of
 * batches. Every event has a row, valid or not. One thread owns an instance, and fills it again and
 * again, so nothing of it may be kept.
 */
public final class ColumnBlock {
  /** The events' fields, after their keys have overridden them. */
  final EventColumns values;

  /** Only for a row that has a reason and a key: the key's fields, and null for the others. */
  final EventColumns keys;

  long paneStartMs;
  int rows;
  int records;
  int rowsWithKeys;

  private final int fields;
  private final int rules;

  // By row.
  private final int[] partitions = new int[MOST_ROWS];
  private final long[] offsets = new long[MOST_ROWS];
  private final long[] stampsMs = new long[MOST_ROWS];
  private final int[] items = new int[MOST_ROWS];
  private final String[] reasons = new String[MOST_ROWS];
  private final boolean[] isRejoined = new boolean[MOST_ROWS];

  // By row, for those that have a reason.
  private final int[] weights = new int[MOST_ROWS];
  private final boolean[] hasKey = new boolean[MOST_ROWS];
  private final boolean[] isInNoStratum = new boolean[MOST_ROWS];
  private final Event[] marks = new Event[MOST_ROWS];
  private final Verdict[] verdicts;

  private boolean hasReasons;
  private boolean hasItems;

  ColumnBlock(CompiledJob compiled) {
    values = new EventColumns(compiled.job().fields());
    keys = new EventColumns(compiled.job().fields());
    fields = compiled.job().fields().size();
    rules = compiled.validity().loosestRule() + 1;
    verdicts = new Verdict[MOST_ROWS * rules];
  }

  void clear() {
    if (hasReasons) {
      Arrays.fill(reasons, 0, rows, null);
      hasReasons = false;
    }
    if (hasItems) {
      Arrays.fill(items, 0, rows, 0);
      hasItems = false;
    }
    Arrays.fill(isRejoined, 0, rows, false);
    rows = records = rowsWithKeys = 0;
  }

  /** Says which record a row is from. */
  void place(int row, int partition, long offset, int item, long stampMs) {
    items[row] = item;
    hasItems |= item > 0;
    partitions[row] = partition;
    offsets[row] = offset;
    stampsMs[row] = stampMs;
  }

  /** The same for the next rows, which are some records of a stretch. */
  void place(Stretch stretch, int from, int count) {
    System.arraycopy(stretch.partitions, from, partitions, rows, count);
    System.arraycopy(stretch.offsets, from, offsets, rows, count);
    System.arraycopy(stretch.stampsMs, from, stampsMs, rows, count);
    if (stretch.hasItems) {
      System.arraycopy(stretch.items, from, items, rows, count);
      hasItems = true;
    }
  }

  /** Gives a row the fields of an event, which must have been judged if it has a reason. */
  void take(int row, EventJudge judged, boolean wasRejoined) {
    values.putRow(row, judged.event());
    isRejoined[row] = wasRejoined;
    if (judged.reason() == null) {
      return;
    }
    hasReasons = true;
    reasons[row] = judged.reason();
    weights[row] = judged.weight();
    isInNoStratum[row] = judged.isInNoStratum();
    hasKey[row] = judged.key() != null;
    if (hasKey[row]) {
      keys.putRow(row, judged.key());
    }
    marks[row] = marks[row] == null ? new Event(fields) : marks[row];
    marks[row].takeMarks(judged.event());
    for (int rule = 0; rule < rules; rule++) {
      verdicts[row * rules + rule] = judged.verdict(rule);
    }
  }

  public long paneStartMs() {
    return paneStartMs;
  }

  public int rows() {
    return rows;
  }

  /** Its events and the tombstones among them, which have no rows. */
  public int records() {
    return records;
  }

  /** How many of those are further items of a record, whose first may be in an earlier block. */
  public int laterItems() {
    int later = 0;
    for (int row = 0; hasItems && row < rows; row++) {
      later += items[row] > 0 ? 1 : 0;
    }
    return later;
  }

  /** How many of its rows had keys that the job reads, well formed or not. */
  public int rowsWithKeys() {
    return rowsWithKeys;
  }

  public int partition(int row) {
    return partitions[row];
  }

  public long offset(int row) {
    return offsets[row];
  }

  /** Which of its record's items a row is, from 0. */
  public int item(int row) {
    return items[row];
  }

  /** As {@link dev.weir.core.job.Decoder.KafkaRecord#timestampMs}. */
  public long stampMs(int row) {
    return stampsMs[row];
  }

  /** Whether a row was decoded again, as {@link ColumnScan.Rejoin} asked. */
  public boolean isRejoined(int row) {
    return isRejoined[row];
  }

  /** False if every row is valid for every query. */
  public boolean hasReasons() {
    return hasReasons;
  }

  /** Why a row is invalid for some query, or null if it is valid for all. */
  public String reason(int row) {
    return reasons[row];
  }

  /** As {@link EventJudge#weight}, for a row that has a reason. */
  public int weight(int row) {
    return weights[row];
  }

  public Verdict verdict(int rule, int row) {
    return reasons[row] == null ? Verdict.ITSELF : verdicts[row * rules + rule];
  }

  /** Whether a row has no key, and is valid for no query. */
  public boolean isInNoStratum(int row) {
    return reasons[row] != null && isInNoStratum[row];
  }

  /**
   * Sets two events to what is known of a row that has a reason.
   *
   * @param event gets its fields, with the marks of those that are bad or unknown
   * @return whether it has a key, whole or short, which {@code key} then has
   */
  public boolean recallInvalid(int row, Event event, Event key) {
    values.copyTo(row, event);
    event.takeMarks(marks[row]);
    if (hasKey[row]) {
      keys.copyTo(row, key);
    }
    return hasKey[row];
  }
}
