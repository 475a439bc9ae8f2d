package dev.weir.query.table;

import dev.weir.core.job.FieldFormula;
import java.math.BigDecimal;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;

/**
 * The version of a followed table's row that an event matches, or null. It fails instead of giving
 * null while the table has a row whose join key is unknown, since that may be the event's. It also
 * fails on a row that was lost, which may have been a deletion.
 *
 * @param inputs the event's fields that equal the table's key columns
 * @param scales those fields' scales
 * @param rows null until it is given a pane
 * @param mayLackRow whether that pane has such a row
 */
public record FollowedRowProbe(
    FollowedTable table,
    List<Integer> inputs,
    List<Integer> scales,
    TableRows rows,
    long paneMs,
    boolean mayLackRow)
    implements FieldFormula {

  public FollowedRowProbe(FollowedTable table, List<Integer> inputs, List<Integer> scales) {
    this(table, List.copyOf(inputs), List.copyOf(scales), null, 0, false);
  }

  @Override
  public FieldFormula inPane(long startMs, Map<Object, Object> shared) {
    RowsOfPanes.Finder finder = RowsOfPanes.finderOf(table);
    long rowsMs = finder.rowsMs(table, startMs);
    return among(
        (TableRows) shared.computeIfAbsent(table, any -> finder.find(table, rowsMs)), rowsMs);
  }

  FollowedRowProbe among(TableRows found, long startMs) {
    return new FollowedRowProbe(
        table, inputs, scales, found, startMs, found.hasRowOfUnknownKey(startMs));
  }

  @Override
  public String reading() {
    return table.keyColumns().stream().map(table::readingOf).sorted().collect(Collectors.joining());
  }

  @Override
  public boolean findsFollowedRow() {
    return true;
  }

  @Override
  public Object evaluate(Object[] fields) {
    Object[] key = new Object[inputs.size()];
    for (int part = 0; part < key.length; part++) {
      Object value = fields[inputs.get(part)];
      key[part] = value instanceof Long units ? inUnitsOfColumn(part, units) : value;
      if (key[part] == null) {
        return null; // In SQL a null equals nothing.
      }
    }
    int version = rows.find(RowCells.spell(key), paneMs);
    if (version == TableRows.NONE) {
      for (Object[] other : UnicodeSpellings.othersOf(key)) {
        version = version == TableRows.NONE ? rows.find(RowCells.spell(other), paneMs) : version;
      }
    }
    if (version == TableRows.NONE && mayLackRow) {
      rows.noteLackedRow();
      throw new IllegalArgumentException(
          "it has none, unless a row of topic " + table.topic() + " that cannot be read is its");
    }
    if ((version != TableRows.NONE && rows.isLost(version))
        || (mayLackRow && rows.hasLostRowOfUnknownKey(paneMs))) {
      rows.noteLackedRow();
      throw new IllegalArgumentException(
          "its row of that time may have been lost from topic " + table.topic());
    }
    return version == TableRows.NONE ? null : (Object) (long) version;
  }

  /** Null if the column can have no such value. */
  private String inUnitsOfColumn(int part, long units) {
    int excess = scales.get(part) - table.columns().get(table.keyColumns().get(part)).scale();
    try {
      return Long.toString(
          excess == 0 ? units : BigDecimal.valueOf(units, excess).longValueExact());
    } catch (ArithmeticException tooManyDigits) {
      return null;
    }
  }
}
