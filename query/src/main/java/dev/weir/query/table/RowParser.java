package dev.weir.query.table;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.weir.core.job.Event;
import dev.weir.core.job.Field;
import dev.weir.query.binary.SchemaReadyBatchGate;
import dev.weir.query.format.FieldValues;
import dev.weir.query.message.InvalidEventMessages;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;

/** Makes rows of the records of a table's topic. One thread owns an instance. */
public final class RowParser {

  /** So that a row of 64 columns fits in a record of Kafka's usual size. */
  private static final int LONGEST_TEXT_BYTES = 4096;

  /** It is plain text, since operators end the doubt about every row with its tombstone. */
  private static final String TRUNCATION_KEY = "weir-truncated";

  private final FollowedTable table;
  private final List<Field> columns;
  private final Event judged = new Event(1);

  private final RowValueReader reader;

  /** Null without a registry. */
  private final SchemaReadyBatchGate schemas;

  private String problem;
  private boolean wasUnreadable;

  // What the good rows so far show of how the topic is keyed.
  private boolean hasSeenRow;
  private boolean hasSeenOtherKey;
  private boolean hasSeenNoKey;

  /** Rows that others have copied, which are looked at only if that is needed; or null. */
  private Supplier<TableRows> unseen;

  public RowParser(FollowedTable table) {
    this.table = table;
    columns = table.columns();
    reader = new RowValueReader(table);
    schemas = SchemaReadyBatchGate.of(table.encoding()).orElse(null);
  }

  /**
   * What a record does to the table. One without a key stands for the row that its value names. If
   * nothing shows which events a row is for, its join key is bad, and never a guess.
   *
   * @param recordMs the record's own timestamp
   * @param rowOf gives a record key's row so far, whose join key a value that cannot be read keeps
   */
  public RowChange parse(
      byte[] key, byte[] value, long recordMs, long fromMs, UnaryOperator<byte[]> rowOf) {
    judged.setRecordMs(recordMs);
    problem = null;
    wasUnreadable = false;
    if (value == null) {
      return new RowChange(key == null ? namelessKey() : key, null, fromMs);
    }
    problem = reader.read(value);
    wasUnreadable = problem != null;
    if (reader.isTruncation()) {
      problem =
          "the table was truncated. Write a tombstone for each of its old rows, and then for this key";
      return new RowChange(TRUNCATION_KEY.getBytes(UTF_8), lostOfEveryJoinKey(), fromMs);
    }
    Object[] cells = wasUnreadable ? null : cellsRead(key);
    // A budget's group keeps a bad row, since with none it would have no gauge and hold no bot.
    if (cells == null || (table.isOfBudget() && lacksJoinKey(cells))) {
      byte[] known = key == null ? null : rowOf.apply(key);
      cells = cells == null || known != null ? cellsUnread(key, known) : cells;
    }
    byte[] row = RowCells.spell(cells);
    problem = reader.isDeletion() ? null : problem;
    var change =
        new RowChange(key == null ? keyOf(row) : key, reader.isDeletion() ? null : row, fromMs);
    learnFrom(change);
    return change;
  }

  /** The same for a record that holds from its timestamp. */
  public RowChange parse(byte[] key, byte[] value, long fromMs, UnaryOperator<byte[]> rowOf) {
    return parse(key, value, fromMs, fromMs, rowOf);
  }

  private Object[] cellsRead(byte[] key) {
    Object[] cells = new Object[columns.size()];
    for (int column = 0; column < cells.length; column++) {
      boolean isInKey = key != null && table.keyColumns().contains(column) && reader.lacks(column);
      cells[column] = judge(column, isInKey ? reader.inKey(key, column) : reader.member(column));
    }
    return cells;
  }

  private boolean lacksJoinKey(Object[] cells) {
    return table.keyColumns().stream().anyMatch(column -> RowCells.BAD.equals(cells[column]));
  }

  /** All are bad, but for the join key if a known row or the record's key gives that. */
  private Object[] cellsUnread(byte[] key, byte[] known) {
    Object[] cells = badCells();
    for (int column : table.keyColumns()) {
      if (known != null) {
        cells[column] = RowCells.cell(known, 0, column);
      } else if (key != null && keysNameRows()) {
        cells[column] = judge(column, reader.inKey(key, column));
      }
    }
    return cells;
  }

  /** The record key that stands in for a missing one. */
  private byte[] keyOf(byte[] row) {
    byte[] joinKey = RowCells.project(row, table.keyColumns());
    return RowCells.hasBad(joinKey) ? namelessKey() : joinKey;
  }

  /** That of all records which have no key, and whose values do not say which row they are. */
  public byte[] namelessKey() {
    return RowCells.project(lostOfAnyJoinKey(), table.keyColumns());
  }

  /**
   * A row that stands for whatever a key's lost records said.
   *
   * @param known a row that the key has had, whose join key it keeps, or null
   */
  public byte[] lost(byte[] key, byte[] known) {
    byte[] row = RowCells.spell(cellsUnread(key, known));
    return RowCells.hasBad(keyOf(row)) ? lostOfAnyJoinKey() : RowCells.asLost(row);
  }

  /** The change that makes a row unknown. */
  public RowChange lost(RowChange row, long fromMs) {
    return new RowChange(row.recordKey(), lost(row.recordKey(), row.cells()), fromMs);
  }

  /** The same for a row that its record may restore, which is told by the cells that it keeps. */
  public RowChange withdrawn(RowChange row, long fromMs) {
    byte[] cells = row.cells();
    if (isLost(cells)) {
      return new RowChange(row.recordKey(), cells, fromMs);
    }
    return RowCells.hasBad(keyOf(cells))
        ? lost(row, fromMs)
        : new RowChange(row.recordKey(), RowCells.asLost(cells), fromMs);
  }

  /** A row's text or units, column by column, with null where a cell is null or bad. */
  public List<String> cellsOf(byte[] row) {
    return IntStream.range(0, columns.size())
        .mapToObj(column -> RowCells.cell(row, 0, column) instanceof String text ? text : null)
        .toList();
  }

  public boolean isBad(byte[] row, int column) {
    return RowCells.BAD.equals(RowCells.cell(row, 0, column));
  }

  /** Whether there is a row, and it is lost or withdrawn. */
  public boolean isLost(byte[] row) {
    return row != null && RowCells.isLost(row, 0);
  }

  /** Whether it is lost, and not only withdrawn. */
  public boolean isBlank(byte[] row) {
    return isLost(row) && Arrays.equals(row, lost(null, row));
  }

  /**
   * Whether a build from before format 5 may have made a row of a value that now gives another, or
   * deletes it. Those builds overlooked deletions, and mistook nulls.
   */
  public boolean mayBeMisreadingOf(byte[] row, byte[] reading) {
    return reading == null
        || (RowCells.hasBad(keyOf(reading)) && !RowCells.hasBad(keyOf(row)))
        || IntStream.range(0, columns.size())
            .filter(column -> !RowCells.BAD.equals(RowCells.cell(row, 0, column)))
            .anyMatch(
                column ->
                    (RowCells.cell(row, 0, column) == null)
                        != (RowCells.cell(reading, 0, column) == null));
  }

  /** A row that stands for lost records which may have had any join key that no row has. */
  public byte[] lostOfAnyJoinKey() {
    return RowCells.spell(badCells());
  }

  /** The same for records which may also have taken the place of any row. */
  public byte[] lostOfEveryJoinKey() {
    return RowCells.asLost(lostOfAnyJoinKey());
  }

  /**
   * Turns the rows of another table of this topic into first rows of this one. A column that the
   * other lacks is bad.
   */
  public UnaryOperator<RowChange> conversionFrom(FollowedTable other) {
    List<Integer> places = columns.stream().map(other::columnLike).toList();
    return old -> {
      byte[] row =
          RowCells.spell(
              places.stream()
                  .map(place -> place < 0 ? RowCells.BAD : RowCells.cell(old.cells(), 0, place))
                  .toArray());
      byte[] oldJoinKey = RowCells.project(old.cells(), other.keyColumns());
      boolean hadNoKey = Arrays.equals(old.recordKey(), oldJoinKey);
      byte[] key = hadNoKey ? keyOf(row) : old.recordKey();
      if (isLost(old.cells()) && RowCells.hasBad(oldJoinKey)) {
        return new RowChange(key, lostOfEveryJoinKey(), 0);
      }
      var first = new RowChange(key, row, 0);
      return isLost(old.cells()) ? withdrawn(first, 0) : first;
    };
  }

  private Object[] badCells() {
    return columns.stream().map(any -> RowCells.BAD).toArray();
  }

  /** Takes the rows that it did not parse itself as evidence of how the topic is keyed. */
  public void consult(Supplier<TableRows> rows) {
    unseen = rows;
  }

  /** Whether record keys are join keys in every good row, of which there is one at least. */
  public boolean keysNameRows() {
    learnFromUnseen();
    return hasSeenRow && !hasSeenOtherKey;
  }

  /** Whether every good row's record had a key, and there is one at least. */
  public boolean rowsHaveKeys() {
    learnFromUnseen();
    return hasSeenRow && !hasSeenNoKey;
  }

  private void learnFromUnseen() {
    if (unseen != null) {
      TableRows rows = unseen.get();
      unseen = null;
      IntStream.range(0, rows.versions()).mapToObj(rows::restate).forEach(this::learnFrom);
    }
  }

  private void learnFrom(RowChange row) {
    if (row == null || row.cells() == null || RowCells.hasBad(row.cells()) || isLost(row.cells())) {
      return;
    }
    String earlier = problem;
    hasSeenRow = true;
    hasSeenNoKey |= Arrays.equals(row.recordKey(), keyOf(row.cells()));
    for (int column : table.keyColumns()) {
      hasSeenOtherKey =
          hasSeenOtherKey
              || !Objects.equals(
                  judge(column, reader.inKey(row.recordKey(), column)),
                  RowCells.cell(row.cells(), 0, column));
    }
    problem = earlier;
  }

  /**
   * Whether {@link #parse} would neither wait for a schema registry, nor take a replica's lag for a
   * schema that does not exist.
   */
  public boolean hasSchemaOf(byte[] value, long ageMs) {
    return schemas == null || value == null || schemas.passes(value, ageMs);
  }

  /** Whether the last value was ill formed, or its schema unknown. */
  public boolean wasUnreadable() {
    return wasUnreadable;
  }

  /** Why the last row has a bad cell, or null if it has none. */
  public String problem() {
    return problem;
  }

  private Object judge(int column, Object member) {
    Field field = columns.get(column);
    String why;
    if (!FieldValues.set(0, field, member, judged)) {
      why =
          member == null
              ? InvalidEventMessages.missing(field)
              : "%s, but is '%s'"
                  .formatted(
                      InvalidEventMessages.rule(field),
                      InvalidEventMessages.value(member.toString()));
    } else if (judged.textLength(0) > LONGEST_TEXT_BYTES) {
      why = "%s is longer than %d bytes".formatted(field.name(), LONGEST_TEXT_BYTES);
    } else {
      return judged.text(0);
    }
    problem = problem == null ? why : problem;
    return RowCells.BAD;
  }
}
