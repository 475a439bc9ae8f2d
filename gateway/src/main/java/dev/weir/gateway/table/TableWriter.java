package dev.weir.gateway.table;

import dev.weir.core.aggregate.GroupNames;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/** Makes a table of rows that come in the order of their names. It holds one page at a time. */
public final class TableWriter {
  /**
   * The collector gives whole regions to an array of over half a region, which is 512 KiB in a
   * small heap. Larger pages took up to twice what they were counted as.
   */
  private static final int MOST_BYTES_OF_NUMBERS_IN_HEAP = 420_000;

  /** Adds the name of the nth of some rows to a list. */
  interface NameSource {
    void add(int nth, GroupNames to);
  }

  /** Puts the numbers of some rows, from the nth on, in each {@link #column} from a row on. */
  interface CellSource {
    void put(int nth, int count, int firstRow);
  }

  private final int rowsPerPage;

  private final int fields;
  private final PageSpace space;
  private final long nameBytesPerPage;
  private final List<Page> pages = new ArrayList<>();
  private final GroupNames names = new GroupNames();
  private final FirstValues.Builder firstValues = new FirstValues.Builder();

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
    int fitting = Math.max(64, MOST_BYTES_OF_NUMBERS_IN_HEAP / Double.BYTES / (width + 1));
    rowsPerPage =
        Math.min(Page.ROWS, space.isMapped() ? Page.ROWS : Integer.highestOneBit(fitting));
  }

  public void add(byte[] name, double[] cells) {
    int row = names.add(name, 0, name.length);
    reserve();
    for (int column = 0; column < columns.length; column++) {
      if (columns[column] != null || Double.doubleToRawLongBits(cells[column]) != 0) {
        column(column)[row] = cells[column];
      }
    }
    endPageIfFull();
  }

  /** Adds all of a batch, whose columns are null if they are 0, in some order of its places. */
  void add(NameWords batch, int[] order, double[][] cells) {
    add(
        batch.size(),
        (nth, to) -> {
          byte[] name = batch.name(order[nth]);
          to.add(name, 0, name.length);
        },
        (from, count, firstRow) -> {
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
        });
  }

  /** Adds so many rows, a page's names first and then its columns. */
  void add(int rows, NameSource nameSource, CellSource cellSource) {
    for (int from = 0; from < rows; ) {
      int firstRow = names.size();
      int count = 0;
      for (; from + count < rows && !isPageFull(); count++) {
        nameSource.add(from + count, names);
      }
      reserve();
      cellSource.put(from, count, firstRow);
      from += count;
      endPageIfFull();
    }
  }

  private void reserve() {
    if (names.size() > capacity) {
      capacity = 2 * Integer.highestOneBit(names.size() - 1);
      Arrays.setAll(columns, c -> columns[c] == null ? null : Arrays.copyOf(columns[c], capacity));
    }
  }

  double[] column(int column) {
    if (columns[column] == null) {
      columns[column] = new double[capacity];
    }
    return columns[column];
  }

  private boolean isPageFull() {
    return names.size() == rowsPerPage || names.start(names.size()) >= nameBytesPerPage;
  }

  private void endPageIfFull() {
    if (isPageFull()) {
      endPage();
    }
  }

  private void endPage() {
    pages.add(new Page(space.keep(Page.pack(names, columns)), columns.length));
    firstValues.addAll(names);
    names.clear();
  }

  public ColumnarTable finish() {
    if (names.size() > 0) {
      endPage();
    }
    return new ColumnarTable(pages, fields, firstValues.build());
  }
}
