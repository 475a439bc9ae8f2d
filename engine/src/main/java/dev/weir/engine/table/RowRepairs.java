package dev.weir.engine.table;

import dev.weir.query.table.RowChange;
import dev.weir.query.table.RowParser;
import dev.weir.query.table.TableRows;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** What undoes those mistakes of an older build that reading the topic again would not. */
final class RowRepairs {

  /** Its cells are the right ones, or those that are to go. */
  private record Repair(RowChange row, boolean belongs, int lossesBefore) {}

  private final Map<ByteBuffer, Repair> byKey = new LinkedHashMap<>();

  // How often records were gone: so far, and when the history was last fresh.
  private int losses;
  private int lossesWhenFresh;

  /** The history has just dropped a row that belongs, or taken one that does not. */
  void add(RowChange row, boolean belongs) {
    byKey.put(ByteBuffer.wrap(row.recordKey()), new Repair(row, belongs, lossesWhenFresh));
  }

  /** A later record of a key has settled the matter. */
  void remove(ByteBuffer key) {
    byKey.remove(key);
  }

  /** Some records are gone, and any key may have had one of them. */
  void noteLoss() {
    losses++;
  }

  void noteFresh() {
    lossesWhenFresh = losses;
  }

  /** A row is made unknown if a record that is gone, or a rival, may have replaced it. */
  List<RowChange> of(TableRows rows, RowParser parser) {
    Set<ByteBuffer> joinKeys = new HashSet<>();
    List<RowChange> changes = new ArrayList<>();
    for (Repair each : byKey.values()) {
      RowChange row = each.row;
      boolean hasRival =
          each.belongs
              && (rows.hasRival(row.recordKey(), row.cells())
                  || !rows.findableKeyOf(row.cells()).map(joinKeys::add).orElse(true));
      if (hasRival || each.lossesBefore < losses) {
        changes.add(parser.lost(row, 0));
      } else {
        changes.add(each.belongs ? row : new RowChange(row.recordKey(), null, 0));
      }
    }
    return changes;
  }
}
