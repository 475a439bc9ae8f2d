package dev.weir.query.sql;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.weir.core.aggregate.GroupDictionary;
import dev.weir.core.aggregate.GroupNames;
import dev.weir.core.job.Event;
import dev.weir.query.table.UnicodeSpellings;
import java.util.List;

/**
 * A lookup table's column, whose texts are also held as UTF-8, so that a join makes no string for
 * an event. Any thread may use it.
 */
final class PackedColumn {

  static final PackedColumn EMPTY = new PackedColumn(List.of());

  /** A string has this in place of bytes that are not UTF-8. */
  private static final char REPLACEMENT = 0xFFFD;

  private final List<Object> cells;
  private final GroupDictionary texts = new GroupDictionary();
  private final int[] textOfRow;
  private final int[] rowOfText;

  /** Whether every cell is text that only its own bytes decode to, or is null. */
  private final boolean isSearchable;

  PackedColumn(List<Object> cells) {
    this.cells = cells;
    textOfRow = new int[cells.size()];
    rowOfText = new int[cells.size()];
    boolean searchable = !cells.isEmpty();
    for (int row = 0; row < textOfRow.length; row++) {
      if (cells.get(row) instanceof String text) {
        byte[] bytes = text.getBytes(UTF_8);
        textOfRow[row] = texts.add(bytes);
        rowOfText[textOfRow[row]] = row;
        searchable &= text.indexOf(REPLACEMENT) < 0 && text.equals(new String(bytes, UTF_8));
      } else {
        textOfRow[row] = GroupDictionary.ABSENT;
        searchable &= cells.get(row) == null;
      }
    }
    isSearchable = searchable;
  }

  List<Object> cells() {
    return cells;
  }

  /** Sets a field to a row's cell, and says so, if that is text. */
  boolean copyText(int row, Event into, int field) {
    int text = textOfRow[row];
    if (text != GroupDictionary.ABSENT) {
      GroupNames names = texts.names();
      into.setText(field, names.buffer(), names.start(text), names.length(text));
    }
    return text != GroupDictionary.ABSENT;
  }

  /** Sets a field to the row that has another field's text, or to null. False if it cannot tell. */
  boolean findRow(int keyField, Event event, int rowField) {
    if (!isSearchable || !event.has(keyField) || event.isNumber(keyField)) {
      return false;
    }
    byte[] buffer = event.textBuffer(keyField);
    int text = texts.find(buffer, event.textStart(keyField), event.textLength(keyField));
    if (text == GroupDictionary.ABSENT) {
      event.setNull(rowField);
      return UnicodeSpellings.isAscii(
          buffer, event.textStart(keyField), event.textLength(keyField));
    }
    event.setNumber(rowField, rowOfText[text]);
    return true;
  }

  @Override
  public boolean equals(Object other) {
    return other instanceof PackedColumn that && cells.equals(that.cells);
  }

  @Override
  public int hashCode() {
    return cells.hashCode();
  }

  @Override
  public String toString() {
    return cells.toString();
  }
}
