package dev.weir.engine.table;

import dev.weir.core.aggregate.GroupDictionary;
import dev.weir.query.table.RowChange;
import java.util.BitSet;
import java.util.function.Consumer;

/**
 * A reading of a table's whole topic, which finds the rows of which that has no record any more. It
 * is needed when tombstones may have been missed, when the topic has been made again, and when rows
 * must be made again of their records.
 */
final class Sweep {

  /** A topic that was made again is taken to be filled after a pause this long, or in any case. */
  private static final long REFILL_PAUSE_MS = 5000;

  private static final long LONGEST_REFILL_MS = 60_000;

  private final boolean isOfNewTopic;
  private final boolean rereads;
  private final GroupDictionary met = new GroupDictionary();
  private final BitSet endsInDeletion = new BitSet();
  private RowCursor cursor = new RowCursor();
  private long firstRecordMs;
  private long lastRecordMs;

  Sweep(boolean isOfNewTopic, boolean rereads) {
    this.isOfNewTopic = isOfNewTopic;
    this.rereads = rereads;
  }

  boolean isOfNewTopic() {
    return isOfNewTopic;
  }

  /** Whether the rows that the table has are made again of their records. */
  boolean rereads() {
    return rereads;
  }

  boolean hasMetRecord() {
    return firstRecordMs > 0;
  }

  boolean awaitsRefill(long nowMs) {
    return isOfNewTopic
        && (!hasMetRecord()
            || (nowMs - lastRecordMs <= REFILL_PAUSE_MS
                && nowMs - firstRecordMs <= LONGEST_REFILL_MS));
  }

  boolean hasMet(byte[] key) {
    return met.find(key) != GroupDictionary.ABSENT;
  }

  void meet(byte[] key, boolean isDeletion, long nowMs) {
    endsInDeletion.set(met.add(key), isDeletion);
    firstRecordMs = hasMetRecord() ? firstRecordMs : nowMs;
    lastRecordMs = nowMs;
  }

  /**
   * Visits the rows whose last record deletes them, and those that have none. False if the batch
   * had no room for them all.
   */
  boolean visit(ChangeBatch batch, Consumer<RowChange> deleted, Consumer<RowChange> unmet) {
    boolean isDone =
        cursor.visit(
            batch.rows(),
            batch,
            row -> {
              int key = met.find(row.recordKey());
              if (key == GroupDictionary.ABSENT) {
                unmet.accept(row);
              } else if (endsInDeletion.get(key)) {
                deleted.accept(row);
              }
            });
    cursor = isDone ? new RowCursor() : cursor;
    return isDone;
  }
}
