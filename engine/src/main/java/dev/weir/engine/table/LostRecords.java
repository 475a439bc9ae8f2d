package dev.weir.engine.table;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.weir.core.aggregate.GroupDictionary;
import dev.weir.query.table.RowChange;
import dev.weir.query.table.RowParser;
import dev.weir.query.table.TableHistory;
import dev.weir.query.table.TableStep.SourceReach;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * The rows that may have been changed by records which were removed before anyone copied them.
 * Compaction removes a record only for a later one of the same key and partition, so those are the
 * rows of the keys that came after a gap, by the time that it was found. If keys do not name rows,
 * or the topic itself is gone, it is every row.
 *
 * <p>Nothing says when a lost record was written, since its neighbours' timestamps are from other
 * clocks. So each such row is unknown in every unsettled pane until the last of those records
 * holds. After any other kind of loss, it is until the copy has caught up. That is stated last,
 * under record keys of its own, and so hides all else that was copied for those panes. One thread
 * owns an instance.
 */
final class LostRecords {

  private static final String OWN_KEY = TableHistory.WITHDRAWAL_KEY;

  /** It is plain text, since operators end that doubt with a tombstone of this key. */
  static final String TRIMMED_ROWS_KEY = "weir-lost-rows";

  private final RowParser parser;
  private final SourceReach before;

  /** By partition with a gap, an offset after every record that has displaced a lost one. */
  private final Map<Integer, Long> displacersEnds = new HashMap<>();

  private GroupDictionary unknownRows = new GroupDictionary();
  private final GroupDictionary otherWrittenRows = new GroupDictionary();
  private final GroupDictionary rowsAfterDisplacers = new GroupDictionary();
  private boolean isEveryRow;

  /** When the lost records have all been replaced. */
  private long replacedMs;

  /** Null unless rows are yet to be withdrawn. */
  private RowCursor toWithdraw;

  private int stated;

  LostRecords(RowParser parser, SourceReach before) {
    this.parser = parser;
    this.before = before;
  }

  /** From where another copier would find all this again. */
  SourceReach before() {
    return before;
  }

  void addGap(int partition) {
    displacersEnds.put(partition, Long.MAX_VALUE);
  }

  /** Takes the partitions' ends from after every gap so far was found. */
  void boundGapsBy(List<Long> ends) {
    if (replacedMs < Long.MAX_VALUE) {
      displacersEnds.replaceAll((partition, end) -> Math.min(end, ends.get(partition)));
    }
  }

  /** Takes a loss that no later record is sure to have mended. */
  void unbound() {
    if (replacedMs < Long.MAX_VALUE) {
      addAll(rowsAfterDisplacers);
      isEveryRow |= rowsAfterDisplacers.size() > 0 && !parser.keysNameRows();
      displacersEnds.replaceAll((partition, end) -> Long.MAX_VALUE);
      replacedMs = Long.MAX_VALUE;
    }
  }

  /** Takes the loss of a topic's last records, of which no offsets tell and none was displaced. */
  void addWholeTopic() {
    addEveryRow();
    toWithdraw = new RowCursor();
  }

  /** Takes a record that is copied, and its key's row before it, or null. */
  void addRecord(int partition, long offset, RowChange change, byte[] rowBefore) {
    Long end = displacersEnds.get(partition);
    boolean mayDisplace = end != null && offset < end;
    if (!isEveryRow) {
      var rows = mayDisplace ? unknownRows : end == null ? otherWrittenRows : rowsAfterDisplacers;
      rows.add(parser.lost(change.recordKey(), rowBefore));
    }
    if (mayDisplace) {
      isEveryRow |= !parser.keysNameRows();
      replacedMs = Math.max(replacedMs, change.fromMs());
    }
  }

  /** Takes a key whose row cannot be made again, and that row. */
  void addRow(byte[] key, byte[] row) {
    unknownRows.add(parser.lost(key, row));
    unbound();
  }

  /** Takes a row of which the topic has no record any more. */
  void addVanished(RowChange row) {
    unknownRows.add(parser.lost(row.recordKey(), row.cells()));
    addAnyRow();
  }

  /**
   * Allows for records that none has displaced. Their keys may have gone on in other partitions.
   */
  void addUntracedRecords(int partitions) {
    addAnyRow();
    if (partitions > 1) {
      addAll(otherWrittenRows);
    }
  }

  private void addAll(GroupDictionary rows) {
    for (int row = 0; row < rows.size(); row++) {
      unknownRows.add(rows.names().copyOf(row));
    }
  }

  /** Allows for rows that have left no trace, and so may have been those of any event. */
  private void addAnyRow() {
    unbound();
    unknownRows.add(parser.lostOfAnyJoinKey());
    isEveryRow |= !parser.keysNameRows();
  }

  boolean hasRowsToWithdraw() {
    return toWithdraw != null;
  }

  static boolean hasWithdrawn(ChangeBatch batch) {
    return batch.rowOf(OWN_KEY.getBytes(UTF_8)) != null;
  }

  /** Ends the doubt about the rows that a withdrawn table lacks. */
  static void endWithdrawal(long fromMs, ChangeBatch batch) {
    batch.add(new RowChange(OWN_KEY.getBytes(UTF_8), null, fromMs));
  }

  void addEveryRow() {
    unbound();
    isEveryRow = true;
  }

  /**
   * Makes every row of a lost topic unknown, and one more for all that it lacks. They stay so until
   * they are written again or swept away.
   */
  void withdraw(long fromMs, ChangeBatch batch) {
    if (toWithdraw.visit(
        batch.rows(), batch, row -> batch.addIfDifferent(parser.withdrawn(row, fromMs)))) {
      toWithdraw = null;
    }
    batch.add(new RowChange(OWN_KEY.getBytes(UTF_8), parser.lostOfAnyJoinKey(), fromMs));
  }

  /** No record may be copied meanwhile, since it would hide what has been stated. */
  boolean isBeingStated() {
    return stated > 0;
  }

  /** Makes the rows unknown within some time. False if the batch had no room for them all. */
  boolean state(long fromMs, long latestMs, ChangeBatch batch) {
    long untilMs = Math.min(latestMs, replacedMs);
    if (fromMs >= untilMs) {
      return true;
    }
    if (isEveryRow && stated == 0) {
      unknownRows = new GroupDictionary();
      unknownRows.add(parser.lostOfEveryJoinKey());
    }
    int count = unknownRows.size();
    for (; stated < count && (stated == 0 || batch.hasRoom()); stated++) {
      byte[] key = (OWN_KEY + " " + untilMs + " " + stated).getBytes(UTF_8);
      byte[] row = unknownRows.names().copyOf(stated);
      batch.add(new RowChange(key, row, fromMs));
      batch.add(new RowChange(key, null, untilMs));
    }
    return stated == count;
  }
}
