package dev.weir.gateway.table;

import dev.weir.core.aggregate.GroupNames;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/** Makes a table of rows that come in the order of their names. It holds one page at a time. */
public final class TableWriter {

  private final int fields;
  private final PageSpace space;
  private final long nameBytesPerPage;
  private final List<Page> pages = new ArrayList<>();
  private final GroupNames names = new GroupNames();

  /** Null while a column has had nothing but 0. */
  private final double[][] columns;

  private int capacity = 8;

  public TableWriter(int fields, int width, PageSpace space) {
    this(fields, width, space, Page.NAME_BYTES);
  }

  TableWriter(int fields, int width, PageSpace space, long nameBytesPerPage) {
    this.nameBytesPerPage = nameBytesPerPage;
    this.fields = fields;
    this.space = space;
    columns = new double[width][];
  }

  public void add(byte[] name, double[] cells) {
    int row = addName(name);
    for (int column = 0; column < columns.length; column++) {
      if (columns[column] != null || Double.doubleToRawLongBits(cells[column]) != 0) {
        column(column)[row] = cells[column];
      }
    }
    endPageIfFull();
  }

  /** Adds all of a batch, whose columns are null if they are 0, in some order of its places. */
  void add(NameWords batch, int[] order, double[][] cells) {
    for (int from = 0; from < batch.size(); ) {
      int firstRow = names.size();
      int count = 0;
      for (; from + count < batch.size() && !isPageFull(); count++) {
        addName(batch.name(order[from + count]));
      }
      for (int column = 0; column < columns.length; column++) {
        double[] source = cells[column];
        if (source != null) {
          double[] target = column(column);
          for (int nth = 0; nth < count; nth++) {
            target[firstRow + nth] = source[order[from + nth]];
          }
        } else if (columns[column] != null) {
          Arrays.fill(columns[column], firstRow, firstRow + count, 0);
        }
      }
      from += count;
      endPageIfFull();
    }
  }

  private int addName(byte[] name) {
    int row = names.add(name, 0, name.length);
    if (row == capacity) {
      capacity *= 2;
      Arrays.setAll(columns, c -> columns[c] == null ? null : Arrays.copyOf(columns[c], capacity));
    }
    return row;
  }

  private double[] column(int column) {
    if (columns[column] == null) {
      columns[column] = new double[capacity];
    }
    return columns[column];
  }

  private boolean isPageFull() {
    return names.size() == Page.ROWS || names.start(names.size()) >= nameBytesPerPage;
  }

  private void endPageIfFull() {
    if (isPageFull()) {
      endPage();
    }
  }

  private void endPage() {
    pages.add(new Page(space.keep(Page.pack(names, columns)), columns.length));
    names.clear();
  }

  public ColumnarTable finish() {
    if (names.size() > 0) {
      endPage();
    }
    return new ColumnarTable(pages, fields);
  }
}
