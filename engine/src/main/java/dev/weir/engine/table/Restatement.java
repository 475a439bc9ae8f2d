package dev.weir.engine.table;

import dev.weir.query.table.RowChange;
import dev.weir.query.table.TableRows;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;

/**
 * States again, for a new chapter, the rows that a table had when that began. Of two rows with one
 * join key the later wins, so each is stated before any change that displaces it.
 */
final class Restatement {

  private final TableRows rows;

  // By version.
  private final BitSet unstated = new BitSet();
  private final BitSet urgent = new BitSet();

  Restatement(TableRows rows) {
    this.rows = rows;
    unstated.set(0, rows.versions());
  }

  /** Puts first the rows that some changes would displace. */
  void hurryRivalsOf(List<RowChange> changes) {
    for (RowChange change : changes) {
      if (change.cells() != null) {
        // All that is older than a new, stated or urgent version has been seen to already.
        rows.versionsWithJoinKeyOf(change.cells())
            .takeWhile(version -> unstated.get(version) && !urgent.get(version))
            .forEachOrdered(urgent::set);
      }
    }
  }

  boolean hasUrgentRows() {
    return !urgent.isEmpty();
  }

  boolean isDone() {
    return unstated.isEmpty();
  }

  List<RowChange> next(int mostBytes) {
    List<RowChange> again = new ArrayList<>();
    int bytes = 0;
    for (BitSet due : List.of(urgent, unstated)) {
      for (int at = due.nextSetBit(0); at >= 0 && bytes < mostBytes; at = due.nextSetBit(at)) {
        urgent.clear(at);
        unstated.clear(at);
        RowChange row = rows.restate(at);
        if (row != null) {
          again.add(row);
          bytes += row.bytes();
        }
      }
    }
    return again;
  }
}
