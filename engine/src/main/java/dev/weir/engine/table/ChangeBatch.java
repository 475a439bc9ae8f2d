package dev.weir.engine.table;

import dev.weir.query.table.RowChange;
import dev.weir.query.table.TableRows;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Changes to some rows, gathered for one step and not yet applied. */
final class ChangeBatch {
  private final TableRows rows;
  private final List<RowChange> changes = new ArrayList<>();
  private final Map<ByteBuffer, Integer> placeByKey = new HashMap<>();
  private int bytesLeft;

  ChangeBatch(TableRows rows, int mostBytes) {
    this.rows = rows;
    bytesLeft = mostBytes;
  }

  /** Without these changes. */
  TableRows rows() {
    return rows;
  }

  /** With these changes, or null. */
  byte[] rowOf(byte[] recordKey) {
    Integer place = placeByKey.get(ByteBuffer.wrap(recordKey));
    return place == null ? rows.rowOf(recordKey) : changes.get(place).cells();
  }

  void add(RowChange change) {
    bytesLeft -= change.bytes();
    ByteBuffer key = ByteBuffer.wrap(change.recordKey());
    Integer place = placeByKey.get(key);
    if (place != null && changes.get(place).fromMs() == change.fromMs()) {
      changes.set(place, change);
    } else {
      placeByKey.put(key, changes.size());
      changes.add(change);
    }
  }

  boolean hasRoom() {
    return bytesLeft > 0;
  }

  List<RowChange> changes() {
    return List.copyOf(changes);
  }
}
