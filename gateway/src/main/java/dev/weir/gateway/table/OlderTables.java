package dev.weir.gateway.table;

import dev.weir.core.wire.WireReader;
import java.util.Arrays;
import java.util.List;

/** Reads a table as gateways of formats 1 to 3 saved it. */
public final class OlderTables {

  // How a column is written: as one of these, or as FIRST_TWIN plus the number of an equal column.
  private static final int CONSTANT = 0;
  private static final int WHOLE = 1;
  private static final int REAL = 2;
  private static final int FIRST_TWIN = 3;

  private OlderTables() {}

  public static ColumnarTable read(WireReader in, int fields, int width, PageSpace space) {
    List<byte[]> names = in.list(from -> readName(from, fields));
    double[][] columns = new double[names.isEmpty() ? 0 : width][];
    for (int column = 0; column < columns.length; column++) {
      int form = in.integer();
      columns[column] = form >= FIRST_TWIN ? columns[form - FIRST_TWIN] : new double[names.size()];
      switch (form) {
        case CONSTANT -> Arrays.fill(columns[column], in.real());
        case WHOLE -> Arrays.setAll(columns[column], row -> (double) in.number());
        case REAL -> Arrays.setAll(columns[column], row -> in.real());
        default -> {}
      }
    }
    TableWriter out = new TableWriter(fields, width, space);
    double[] cells = new double[width];
    for (int row = 0; row < names.size(); row++) {
      for (int column = 0; column < width; column++) {
        cells[column] = columns[column][row];
      }
      out.add(names.get(row), cells);
    }
    return out.finish();
  }

  private static byte[] readName(WireReader in, int fields) {
    String[] values = new String[fields];
    for (int position = 0; position < fields; position++) {
      if (in.flag()) {
        char[] units = new char[in.count()];
        for (int unit = 0; unit < units.length; unit++) {
          units[unit] = (char) in.number();
        }
        values[position] = new String(units);
      }
    }
    return SortableName.spell(values);
  }
}
