package dev.weir.engine.table;

import dev.weir.query.table.RowChange;
import dev.weir.query.table.RowParser;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Queue;
import java.util.Set;
import java.util.function.Predicate;

/**
 * What old records say of rows that may have been made of later ones, which are gone. They wait for
 * the end of a {@link Sweep}, which shows whether their keys stay in one partition.
 */
final class PostponedRows {

  private record Reading(RowChange change, boolean isOfTombstone) {}

  /** In the order of each key's last record. */
  private final Map<ByteBuffer, Reading> waiting = new LinkedHashMap<>();

  private final Set<ByteBuffer> stated = new HashSet<>();

  /** Rivals that were ahead of the last row that was made, and must be so again. */
  private final Queue<byte[]> toRaise = new ArrayDeque<>();

  void put(RowChange change, boolean isOfTombstone) {
    remove(change.recordKey());
    waiting.put(ByteBuffer.wrap(change.recordKey()), new Reading(change, isOfTombstone));
  }

  void remove(byte[] key) {
    waiting.remove(ByteBuffer.wrap(key));
  }

  /** Makes rows of the records that were their keys' last. False unless none was left to make. */
  boolean state(Predicate<byte[]> mayBeReplaced, RowParser parser, long fromMs, ChangeBatch batch) {
    boolean wasDone = waiting.isEmpty() && toRaise.isEmpty();
    if (!batch.changes().isEmpty()) {
      return wasDone; // Rivals are in order only once those are applied.
    }
    while (toRaise.isEmpty() ? !waiting.isEmpty() && batch.hasRoom() : batch.canOverflow()) {
      boolean isRival = !toRaise.isEmpty();
      byte[] key =
          isRival ? toRaise.remove() : waiting.values().iterator().next().change.recordKey();
      Reading reading = waiting.remove(ByteBuffer.wrap(key));
      var row = new RowChange(key, batch.rowOf(key), fromMs);
      RowChange change = row;
      if (reading != null && !mayBeReplaced.test(key)) {
        change = new RowChange(key, reading.change.cells(), fromMs);
        stated.add(ByteBuffer.wrap(key));
      } else if (reading != null
          && row.cells() != null
          && !reading.isOfTombstone
          && parser.mayBeMisreadingOf(row.cells(), reading.change.cells())) {
        change = parser.lost(row, fromMs);
      } else if (!isRival) {
        continue;
      }
      if (batch.add(change) && !isRival && change.cells() != null) {
        batch.rows().rivalsAheadOf(key, change.cells()).stream()
            .filter(rival -> !stated.contains(ByteBuffer.wrap(rival)))
            .forEachOrdered(toRaise::add);
      }
    }
    return wasDone;
  }
}
