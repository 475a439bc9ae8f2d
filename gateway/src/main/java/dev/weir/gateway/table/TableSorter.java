package dev.weir.gateway.table;

import dev.weir.core.aggregate.GroupNames;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.HashMap;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.IntFunction;
import java.util.stream.IntStream;

/**
 * Makes a table of rows that come in any order. Of two with the same name, the later is kept. It
 * leaves the numbers in their columns, and sorts only the names. If the rows outgrow its share of
 * the heap, it sorts them in runs and merges those.
 */
public final class TableSorter {
  private static final int RUNS_PER_MERGE = 16;
  private static final int ROWS_PER_OWN_CHUNK = 128;
  private static final long LEAST_RUN_BYTES = 1 << 20;
  private static final long MOST_RUN_BYTES = 32 << 20;

  /** What a row takes besides its name and numbers, until it is sorted. */
  private static final int BYTES_PER_ROW = 24;

  /** Rows from some number on. A column of one value has that in every row. */
  @SuppressWarnings("ArrayRecordComponent") // It is never compared.
  private record Chunk(int firstRow, double[][] columns) {}

  private final int fields;
  private final int width;
  private final PageSpace scratch;
  private final long runBytes;
  private final GroupNames names = new GroupNames();
  private final List<Chunk> chunks = new ArrayList<>();
  private final List<ColumnarTable> runs = new ArrayList<>();

  /** The last chunk, if single rows are added to it. */
  private Chunk own;

  private long bytes;
  private int runsMade;

  public TableSorter(int fields, int width, PageSpace scratch) {
    this(fields, width, scratch, 0);
  }

  /** It may hold about so much of the heap, or else a megabyte, beyond the last rows added. */
  public TableSorter(int fields, int width, PageSpace scratch, long heapBytes) {
    this.fields = fields;
    this.width = width;
    this.scratch = scratch;
    runBytes = Math.max(LEAST_RUN_BYTES, Math.min(MOST_RUN_BYTES, heapBytes));
  }

  public void add(byte[] name, double[] cells) {
    if (own == null || names.size() - own.firstRow == ROWS_PER_OWN_CHUNK) {
      own = new Chunk(names.size(), new double[width][ROWS_PER_OWN_CHUNK]);
      chunks.add(own);
      bytes += (long) Double.BYTES * width * ROWS_PER_OWN_CHUNK;
    }
    for (int column = 0; column < width; column++) {
      own.columns[column][names.size() - own.firstRow] = cells[column];
    }
    addName(name);
    endRunIfFull();
  }

  /**
   * It keeps the columns. They may be the same array, and one value stands for that in all rows.
   */
  public void addAll(int rows, IntFunction<byte[]> nameOfRow, double[][] columns) {
    own = null;
    chunks.add(new Chunk(names.size(), columns));
    for (int row = 0; row < rows; row++) {
      addName(nameOfRow.apply(row));
    }
    Set<double[]> distinct = Collections.newSetFromMap(new IdentityHashMap<>());
    for (double[] column : columns) {
      bytes += distinct.add(column) ? (long) Double.BYTES * column.length : 0;
    }
    endRunIfFull();
  }

  private void addName(byte[] name) {
    names.add(name, 0, name.length);
    bytes += BYTES_PER_ROW + name.length;
  }

  private void endRunIfFull() {
    if (bytes >= runBytes) {
      runs.add(sortInto(scratch));
      for (int count = ++runsMade; count % RUNS_PER_MERGE == 0; count /= RUNS_PER_MERGE) {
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
    int[] order = NameOrder.of(names);
    int[] places = new int[names.size()];
    Arrays.fill(places, order.length); // For the rows that a later one replaces.
    for (int place = 0; place < order.length; place++) {
      places[order[place]] = place;
    }
    Map<List<double[]>, double[]> known =
        new HashMap<>(); // Equal only if they are the same arrays.
    double[][] sorted = new double[width][];
    for (int column = 0; column < width; column++) {
      int each = column;
      sorted[column] =
          known.computeIfAbsent(
              chunks.stream().map(chunk -> chunk.columns[each]).toList(),
              parts -> scatter(parts, places));
    }
    TableWriter out = new TableWriter(fields, width, space);
    out.add(
        order.length,
        (nth, to) -> to.add(names.buffer(), names.start(order[nth]), names.length(order[nth])),
        (from, count, firstRow) -> {
          for (int column = 0; column < width; column++) {
            if (sorted[column].length == 1) {
              Arrays.fill(out.column(column), firstRow, firstRow + count, sorted[column][0]);
            } else {
              System.arraycopy(sorted[column], from, out.column(column), firstRow, count);
            }
          }
        });
    names.clear();
    chunks.clear();
    own = null;
    bytes = 0;
    return out.finish();
  }

  /**
   * Puts one column's values in their places. A whole column at a time fits the cache, where a page
   * of every column did not.
   */
  private double[] scatter(List<double[]> parts, int[] places) {
    if (!parts.isEmpty()
        && parts.stream().allMatch(its -> its.length == 1 && Arrays.equals(its, parts.get(0)))) {
      return parts.get(0);
    }
    double[] sorted = new double[places.length + 1];
    for (int chunk = 0; chunk < parts.size(); chunk++) {
      double[] values = parts.get(chunk);
      int first = chunks.get(chunk).firstRow;
      int end = chunk + 1 < parts.size() ? chunks.get(chunk + 1).firstRow : places.length;
      for (int row = first; row < end; row++) {
        sorted[places[row]] = values[values.length == 1 ? 0 : row - first];
      }
    }
    return sorted;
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
