package dev.weir.gateway.table;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.stream.IntStream;

/**
 * Makes a table of rows that come in any order. Of two with the same name, the later is kept. It
 * sorts a page at a time and merges those runs, so the heap never holds more than a page.
 */
public final class TableSorter {

  private static final int RUNS_PER_MERGE = 16;

  /** The first two words of its name, which nearly always decide the order. */
  private static final class Row implements Comparable<Row> {
    final long first;
    final long second;
    final byte[] name;
    final double[] cells;

    Row(byte[] name, double[] cells) {
      ByteBuffer head = ByteBuffer.wrap(Arrays.copyOf(name, 2 * Long.BYTES));
      first = head.getLong();
      second = head.getLong();
      this.name = name;
      this.cells = cells;
    }

    @Override
    public int compareTo(Row other) {
      int order = Long.compareUnsigned(first, other.first);
      order = order != 0 ? order : Long.compareUnsigned(second, other.second);
      return order != 0 ? order : Arrays.compareUnsigned(name, other.name);
    }
  }

  private final int fields;
  private final int width;
  private final PageSpace scratch;
  private final List<Row> unsorted = new ArrayList<>();
  private final List<ColumnarTable> runs = new ArrayList<>();
  private long nameBytes;
  private int pages;

  public TableSorter(int fields, int width, PageSpace scratch) {
    this.fields = fields;
    this.width = width;
    this.scratch = scratch;
  }

  /** It keeps both arrays. */
  public void add(byte[] name, double[] cells) {
    unsorted.add(new Row(name, cells));
    nameBytes += name.length;
    if (unsorted.size() == Page.ROWS || nameBytes >= Page.NAME_BYTES) {
      runs.add(sortInto(scratch));
      for (int count = ++pages; count % RUNS_PER_MERGE == 0; count /= RUNS_PER_MERGE) {
        runs.add(mergeInto(scratch, runs.subList(runs.size() - RUNS_PER_MERGE, runs.size())));
      }
    }
  }

  public ColumnarTable finish(PageSpace space) {
    if (runs.isEmpty()) {
      return sortInto(space);
    }
    runs.add(sortInto(scratch));
    return mergeInto(space, runs);
  }

  private ColumnarTable sortInto(PageSpace space) {
    Collections.sort(unsorted);
    TableWriter out = new TableWriter(fields, width, space);
    for (int i = 0; i < unsorted.size(); i++) {
      Row row = unsorted.get(i);
      if (i + 1 == unsorted.size() || row.compareTo(unsorted.get(i + 1)) != 0) {
        out.add(row.name, row.cells);
      }
    }
    unsorted.clear();
    nameBytes = 0;
    return out.finish();
  }

  /** Takes the tables out of their list. */
  private ColumnarTable mergeInto(PageSpace space, List<ColumnarTable> tables) {
    TableMerge merge = new TableMerge(fields, width, space);
    List<TableMerge.Source> sources =
        tables.stream().map(table -> merge.add(table, IntStream.range(0, table.size()))).toList();
    tables.clear();
    return merge.run(
        () -> sources.forEach(source -> source.combine(0, width, TableMerge.Combine.REPLACE)));
  }
}
