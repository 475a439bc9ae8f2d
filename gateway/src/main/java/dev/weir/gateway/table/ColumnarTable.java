package dev.weir.gateway.table;

import dev.weir.core.wire.WireReader;
import dev.weir.core.wire.WireWriter;
import java.util.List;

/**
 * Numbers by group: immutable, sorted by {@link SortableName}, stored by column and without loss.
 * It has no object for a row, and its pages need not be in the heap.
 *
 * <p>A result row is some 400 bytes of JSON, but most of its numbers repeat: an exact measure is
 * one number three times, and a count is a small integer. So a row takes about 40 bytes here.
 */
public final class ColumnarTable {

  public static final ColumnarTable EMPTY = new ColumnarTable(List.of(), 0);

  /** All but the last are full. */
  private final Page[] pages;

  private final int fields;
  private final int size;
  private final long bytes;

  ColumnarTable(List<Page> pages, int fields) {
    this.pages = pages.toArray(Page[]::new);
    this.fields = fields;
    size = pages.stream().mapToInt(Page::rows).sum();
    bytes = pages.stream().mapToLong(Page::size).sum();
  }

  public int size() {
    return size;
  }

  public long bytes() {
    return bytes;
  }

  Page pageOf(int row) {
    return pages[row / Page.ROWS];
  }

  public byte[] name(int row) {
    return pageOf(row).name(row % Page.ROWS);
  }

  /** A row's values of the group fields. */
  public String[] values(int row) {
    byte[] name = name(row);
    return SortableName.values(name, 0, name.length, fields);
  }

  public double get(int row, int column) {
    return pageOf(row).get(row % Page.ROWS, column);
  }

  /** Adds a row's first columns to an array of sums, one column for each sum. */
  public void addTo(double[] sums, int row) {
    pageOf(row).addTo(sums, row % Page.ROWS);
  }

  /** False for a row past the last. */
  public boolean nameBeginsWith(int row, byte[] prefix) {
    return row < size && pageOf(row).compareStart(row % Page.ROWS, prefix) == 0;
  }

  /** The first row whose name does not sort before some bytes, or else the number of rows. */
  public int firstFrom(byte[] name) {
    int low = 0;
    int high = size;
    while (low < high) {
      int middle = (low + high) >>> 1;
      if (pageOf(middle).compareStart(middle % Page.ROWS, name) < 0) {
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
    if (pages.stream().limit(Math.max(0, pages.size() - 1)).anyMatch(p -> p.rows() < Page.ROWS)) {
      throw new IllegalArgumentException("A page is short");
    }
    return new ColumnarTable(pages, fields);
  }
}
