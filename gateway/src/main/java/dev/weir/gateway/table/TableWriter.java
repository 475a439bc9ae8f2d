package dev.weir.gateway.table;

import dev.weir.core.aggregate.GroupNames;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/** Makes a table of rows that come in the order of their names. It holds one page at a time. */
public final class TableWriter {

  private final int fields;
  private final PageSpace space;
  private final List<Page> pages = new ArrayList<>();
  private final GroupNames names = new GroupNames();
  private final double[] firstRow;

  /** Null while every row of the page has the value that its first has. */
  private final double[][] columns;

  private int capacity = 16;

  public TableWriter(int fields, int width, PageSpace space) {
    this.fields = fields;
    this.space = space;
    firstRow = new double[width];
    columns = new double[width][];
  }

  public void add(byte[] name, double[] cells) {
    int row = names.add(name, 0, name.length);
    if (row == 0) {
      System.arraycopy(cells, 0, firstRow, 0, firstRow.length);
    } else if (row == capacity) {
      capacity *= 2;
      Arrays.setAll(columns, c -> columns[c] == null ? null : Arrays.copyOf(columns[c], capacity));
    }
    for (int column = 0; column < columns.length; column++) {
      if (columns[column] == null && !areSame(cells[column], firstRow[column])) {
        columns[column] = new double[capacity];
        Arrays.fill(columns[column], 0, row, firstRow[column]);
      }
      if (columns[column] != null) {
        columns[column][row] = cells[column];
      }
    }
    if (names.size() == Page.ROWS) {
      endPage();
    }
  }

  private static boolean areSame(double one, double other) {
    return Double.doubleToRawLongBits(one) == Double.doubleToRawLongBits(other);
  }

  private void endPage() {
    pages.add(new Page(space.keep(Page.pack(names, firstRow, columns)), columns.length));
    names.clear();
    Arrays.fill(columns, null);
  }

  public ColumnarTable finish() {
    if (names.size() > 0) {
      endPage();
    }
    return new ColumnarTable(pages, fields);
  }
}
