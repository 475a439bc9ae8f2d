package dev.weir.gateway.table;

import dev.weir.core.wire.WireReader;
import dev.weir.core.wire.WireWriter;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/**
 * Numbers by group: immutable, sorted by {@link SortableName}, stored by column and without loss.
 * It has no object for a row, and its pages need not be in the heap.
 *
 * <p>A result row is some 400 bytes of JSON, but most of its numbers repeat: an exact measure is
 * one number three times, and a count is a small integer. So a row takes about 40 bytes here.
 */
public final class ColumnarTable {

  public static final ColumnarTable EMPTY = new ColumnarTable(List.of(), 0, FirstValues.ANY);

  private final Page[] pages;

  /** The first row of each page. Null if all but the last have 2^{@link #pageBits}, as is usual. */
  private final int[] firstRows;

  private final int pageBits;

  private final int fields;
  private final int size;
  private final long bytes;
  private final FirstValues firstValues;

  /** Null until it is first searched. */
  private volatile NameGuide guide;

  /** One for each set of positions that has been asked about. */
  private volatile List<OddSpellings> oddSpellings = List.of();

  ColumnarTable(List<Page> pages, int fields, FirstValues firstValues) {
    this.firstValues = firstValues;
    this.pages = pages.toArray(Page[]::new);
    this.fields = fields;
    size = pages.stream().mapToInt(Page::rows).sum();
    bytes = pages.stream().mapToLong(Page::size).sum();
    int rowsPerPage = pages.size() < 2 ? Page.ROWS : Integer.highestOneBit(pages.get(0).rows());
    pageBits = Integer.numberOfTrailingZeros(rowsPerPage);
    firstRows = areEven(pages, rowsPerPage) ? null : firstRowsOf(pages);
  }

  private static boolean areEven(List<Page> pages, int rows) {
    for (int at = 0; at < pages.size(); at++) {
      if (at + 1 < pages.size() ? pages.get(at).rows() != rows : pages.get(at).rows() > rows) {
        return false;
      }
    }
    return true;
  }

  private static int[] firstRowsOf(List<Page> pages) {
    int[] firsts = new int[pages.size()];
    Arrays.setAll(firsts, at -> at == 0 ? 0 : firsts[at - 1] + pages.get(at - 1).rows());
    return firsts;
  }

  public int size() {
    return size;
  }

  public long bytes() {
    return bytes;
  }

  FirstValues firstValues() {
    return firstValues;
  }

  Page pageOf(int row) {
    return pages[numberOfPage(row)];
  }

  private int numberOfPage(int row) {
    if (firstRows == null) {
      return row >> pageBits;
    }
    int found = Arrays.binarySearch(firstRows, row);
    return found < 0 ? -2 - found : found;
  }

  int placeInPage(int row) {
    return firstRows == null ? row & ((1 << pageBits) - 1) : row - firstRows[numberOfPage(row)];
  }

  /** Counting the row itself. */
  int rowsLeftInPage(int row) {
    return pageOf(row).rows() - placeInPage(row);
  }

  public byte[] name(int row) {
    return pageOf(row).name(placeInPage(row));
  }

  /** A row's values of the group fields. */
  public String[] values(int row) {
    byte[] name = name(row);
    return SortableName.values(name, 0, name.length, fields);
  }

  /** The first call for some positions reads every name. */
  public OddSpellings oddSpellingsAt(int[] positions) {
    for (OddSpellings known : oddSpellings) {
      if (known.isAt(positions)) {
        return known;
      }
    }
    var found = new OddSpellings(this, positions);
    // A race only loses one, which is then made again.
    List<OddSpellings> all = new ArrayList<>(oddSpellings);
    all.add(found);
    oddSpellings = List.copyOf(all);
    return found;
  }

  public double get(int row, int column) {
    return pageOf(row).get(placeInPage(row), column);
  }

  /** Adds a row's first columns to an array of sums, one column for each sum. */
  public void addTo(double[] sums, int row) {
    pageOf(row).addTo(sums, placeInPage(row));
  }

  /** False for a row past the last. */
  public boolean nameBeginsWith(int row, byte[] prefix) {
    return row < size && compareStart(row, prefix) == 0;
  }

  /** The first row whose name does not sort before some bytes, or else the number of rows. */
  public int firstFrom(byte[] name) {
    if (size < 4 * NameGuide.ROWS_PER_WORD) {
      return firstFrom(name, 0, size);
    }
    if (guide == null) {
      guide = new NameGuide(this);
    }
    return guide.firstFrom(name, this);
  }

  /**
   * The same from a row on, for one of so many names that are looked for in order. If they lie
   * close together, the strides begin at their mean distance, and double.
   */
  public int nextFrom(byte[] name, int row, int names) {
    if (size / names > NameGuide.ROWS_PER_WORD) {
      return Math.max(row, firstFrom(name));
    }
    int low = row;
    int high = row;
    for (long stride = 1L + size / names;
        high < size && compareStart(high, name) < 0;
        stride *= 2) {
      low = high + 1;
      high = (int) Math.min(size, high + stride);
    }
    return firstFrom(name, low, high);
  }

  private int compareStart(int row, byte[] name) {
    return pageOf(row).compareStart(placeInPage(row), name);
  }

  int firstFrom(byte[] name, int low, int high) {
    while (low < high) {
      int middle = (low + high) >>> 1;
      if (compareStart(middle, name) < 0) {
        low = middle + 1;
      } else {
        high = middle;
      }
    }
    return low;
  }

  public void write(WireWriter out) {
    out.list(List.of(pages), (page, to) -> to.bytes(page.toBytes()));
  }

  /** Throws if it is not a table of this shape. */
  public static ColumnarTable read(WireReader in, int fields, int width, PageSpace space) {
    List<Page> pages = in.list(from -> new Page(space.keep(from.bytes()), width).checked());
    return new ColumnarTable(pages, fields, FirstValues.ANY);
  }
}
