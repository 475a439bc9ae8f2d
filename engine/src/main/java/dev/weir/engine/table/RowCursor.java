package dev.weir.engine.table;

import dev.weir.query.table.RowChange;
import dev.weir.query.table.TableRows;
import java.util.function.Consumer;

/**
 * A pass over a table's rows that may take many steps. A new chapter numbers them otherwise, so the
 * pass then begins again, and a row may be visited twice.
 */
final class RowCursor {
  private TableRows rows;
  private int next;

  /** Visits rows while a batch has room, and says whether it has visited them all. */
  @SuppressWarnings("ReferenceEquality") // Each chapter has its own instance.
  boolean visit(TableRows present, ChangeBatch batch, Consumer<RowChange> visitor) {
    if (present != rows) {
      rows = present;
      next = 0;
    }
    while (next < rows.versions() && batch.hasRoom()) {
      RowChange row = rows.restate(next++);
      if (row != null) {
        visitor.accept(row);
      }
    }
    return next == rows.versions();
  }
}
