package dev.weir.engine.table;

import dev.weir.query.table.FollowedTable;
import dev.weir.query.table.RowChange;
import dev.weir.query.table.RowParser;
import dev.weir.query.table.TableRows;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/**
 * The rows that a history may have wrongly, or wrongly lack, and when. An event that looked for
 * none of them was joined rightly.
 */
final class SuspectRows {

  private final TableRows rows;
  private final byte[] everyRow;

  // The keys under which it holds rows: by their record keys, and those that are about to end.
  private final Map<ByteBuffer, List<byte[]>> open = new HashMap<>();
  private final List<byte[]> replaced = new ArrayList<>();

  SuspectRows(FollowedTable table) {
    rows = new TableRows(table);
    everyRow = new RowParser(table).lostOfEveryJoinKey();
  }

  /** Suspects a row, unless it is null, until its record key is {@linkplain #replace replaced}. */
  void add(ByteBuffer recordKey, byte[] row, long fromMs) {
    if (row != null) {
      open.computeIfAbsent(recordKey, any -> new ArrayList<>()).add(begin(row, fromMs));
    }
  }

  void add(byte[] row, HistoryAudit.Span span) {
    if (row != null) {
      end(begin(row, span.fromMs()), span.toMs());
    }
  }

  void addEveryRow(HistoryAudit.Span span) {
    add(everyRow, span);
  }

  private byte[] begin(byte[] row, long fromMs) {
    byte[] key = ByteBuffer.allocate(Integer.BYTES).putInt(rows.versions()).array();
    rows.apply(List.of(new RowChange(key, row, fromMs)));
    return key;
  }

  private void end(byte[] key, long toMs) {
    rows.apply(List.of(new RowChange(key, null, toMs)));
  }

  /** The history has taken in a later record of a key. */
  void replace(ByteBuffer recordKey) {
    Optional.ofNullable(open.remove(recordKey)).ifPresent(replaced::addAll);
  }

  /** All that the history has taken in holds by a time. */
  void endReplaced(long toMs) {
    replaced.forEach(key -> end(key, toMs));
    replaced.clear();
  }

  TableRows rows() {
    return rows;
  }

  /** About the heap that it takes. */
  long bytes() {
    return rows.bytes() + 200L * open.size();
  }
}
