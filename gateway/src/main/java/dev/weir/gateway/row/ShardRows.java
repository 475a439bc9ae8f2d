package dev.weir.gateway.row;

import dev.weir.core.estimate.SketchBytes;
import dev.weir.core.merge.Result.Basis;
import dev.weir.core.merge.ResultRows;
import dev.weir.core.recount.ShortfallCause;
import dev.weir.core.sketch.Sketch;
import dev.weir.engine.block.ResultBlock;
import dev.weir.gateway.table.Blobs;
import dev.weir.gateway.table.ColumnarTable;
import dev.weir.gateway.table.DiskCache;
import dev.weir.gateway.table.TableSorter;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.function.IntFunction;
import java.util.function.IntToDoubleFunction;
import java.util.stream.IntStream;

/** The rows of one shard's result for one query and window. Immutable. */
public final class ShardRows {

  // A row's columns. Its place is in the order of publication, if the query has an order.
  private static final int REASONS = 0;
  private static final int BASIS = 1;
  private static final int UNCERTAIN = 2;
  private static final int PLACE = 3;

  /**
   * Each measure has an estimate, a low, a high, a standard error, and either replicates or the
   * handle of its sketch.
   */
  private static final int FIRST_MEASURE = 4;

  private static final int PER_MEASURE = 5;
  private static final List<Basis> BASES = List.of(Basis.values());

  private final ColumnarTable table;
  private final Blobs sketches;
  private final int measures;

  private final boolean ordered;

  /** By measure, the width of its widest bound. */
  private final double[] widest;

  private final List<List<String>> reasons;

  private final int offTarget;
  private final boolean anyInexact;
  private final boolean anyExtrapolated;

  private ShardRows(Builder builder) {
    measures = builder.widest.length;
    table = builder.rows.finish(builder.disk.forPagesOf(DiskCache.Lifetime.AN_HOUR));
    sketches = builder.sketches.finish();
    reasons = List.copyOf(builder.reasons);
    ordered = builder.ordered;
    widest = builder.widest;
    anyExtrapolated = builder.anyExtrapolated;
    anyInexact = builder.anyInexact;
    offTarget = builder.offTarget;
  }

  public int size() {
    return table.size();
  }

  /** How many rows are degraded, other than by invalid events, which may be any group's. */
  public int offTarget() {
    return offTarget;
  }

  public int[] select(GroupFilter filter) {
    return new RowSelection(filter).select(table);
  }

  /** The same rows, in the query's order if it has one. */
  public int[] selectInOrder(GroupFilter filter) {
    return !ordered
        ? select(filter)
        : IntStream.of(select(filter))
            .boxed()
            .sorted(Comparator.comparingDouble(row -> table.get(row, PLACE)))
            .mapToInt(row -> row)
            .toArray();
  }

  public GroupKeyValues group(int row) {
    return new GroupKeyValues(table.values(row));
  }

  public List<String> reasons(int row) {
    return reasons.get((int) table.get(row, REASONS));
  }

  /** Whether a row may or may not pass its query's HAVING, or be in its top N. */
  public boolean isUncertain(int row) {
    return table.get(row, UNCERTAIN) != 0;
  }

  public boolean anyExtrapolated() {
    return anyExtrapolated;
  }

  /** Null if the row did not say. */
  Basis basis(int row) {
    int index = (int) table.get(row, BASIS);
    return index < 0 ? null : BASES.get(index);
  }

  boolean isExact(int row) {
    return IntStream.range(0, measures).allMatch(measure -> bound(row, measure).isExact());
  }

  public ServedBound bound(int row, int measure) {
    int column = FIRST_MEASURE + PER_MEASURE * measure;
    return new ServedBound(
        table.get(row, column), table.get(row, column + 1), table.get(row, column + 2));
  }

  /** NaN if the row did not say. */
  public double standardError(int row, int measure) {
    return table.get(row, FIRST_MEASURE + PER_MEASURE * measure + 3);
  }

  /** NaN if the row did not say. */
  public double replicates(int row, int measure) {
    return Double.isNaN(standardError(row, measure))
        ? Double.NaN
        : table.get(row, FIRST_MEASURE + PER_MEASURE * measure + 4);
  }

  /** Of a percentile or a distinct count. Only rows that came in a block have one. */
  public Optional<Sketch> sketch(int row, int measure) {
    double handle = table.get(row, FIRST_MEASURE + PER_MEASURE * measure + 4);
    return handle > 0 ? Optional.of(Sketch.fromBytes(sketches.get(handle))) : Optional.empty();
  }

  public double estimate(int row, int measure) {
    return table.get(row, FIRST_MEASURE + PER_MEASURE * measure);
  }

  /** The width of a measure's widest bound, with a null or a complete sketch counted as exact. */
  public double widest(int measure) {
    return widest[measure];
  }

  /** Whether any row is uncertain, or has a measure that is not exact. */
  public boolean anyInexact() {
    return anyInexact;
  }

  public ColumnarTable table() {
    return table;
  }

  long bytes() {
    return table.bytes() + sketches.bytes();
  }

  /** Collects rows in any order. A row's measures are set, and then it is added. */
  public static final class Builder {
    /** About what its numbers take in a table. */
    private static final int BYTES_PER_ROW = 64;

    private final DiskCache disk;
    private final TableSorter rows;
    private final Blobs.Appender sketches;
    private final List<List<String>> reasons = new ArrayList<>();
    private final boolean ordered;
    private final double[] widest;
    private final double[] cells;
    private boolean anyExtrapolated;
    private boolean anyInexact;
    private int offTarget;
    private int added;
    private long bytes;

    /** If {@code ordered}, it remembers the order in which rows are added. */
    public Builder(int fields, int measures, boolean ordered, DiskCache disk) {
      this(fields, measures, ordered, disk, 0);
    }

    /** One that may hold so much of the heap, and so need not sort in runs. */
    public Builder(int fields, int measures, boolean ordered, DiskCache disk, long heapBytes) {
      this.ordered = ordered;
      this.disk = disk;
      widest = new double[measures];
      sketches = new Blobs.Appender(disk.forPagesOf(DiskCache.Lifetime.AN_HOUR));
      cells = new double[FIRST_MEASURE + PER_MEASURE * measures];
      rows =
          new TableSorter(
              fields, cells.length, disk.forPagesOf(DiskCache.Lifetime.SECONDS), heapBytes);
    }

    /** About the room that its rows take. */
    public long bytes() {
      return bytes;
    }

    /** The last two are NaN if the row has none. */
    public void setMeasure(
        int measure, ServedBound bound, double standardError, double replicates) {
      setCells(measure, bound, standardError, replicates);
      if (!bound.isExact()) {
        noteWidth(measure, bound.width());
      }
    }

    /** The same for a measure that comes with its sketch. */
    public void setMeasure(int measure, ServedBound bound, byte[] sketch) {
      setCells(measure, bound, Double.NaN, handleOf(measure, sketch));
    }

    private double handleOf(int measure, byte[] sketch) {
      bytes += sketch.length;
      if (!Sketch.isComplete(sketch)) {
        noteWidth(measure, 1); // An open bound need not open a total of sketches.
      }
      return sketches.add(sketch);
    }

    private void setCells(int measure, ServedBound bound, double standardError, double last) {
      int column = FIRST_MEASURE + PER_MEASURE * measure;
      cells[column] = bound.estimate();
      cells[column + 1] = bound.low();
      cells[column + 2] = bound.high();
      cells[column + 3] = standardError;
      cells[column + 4] = last;
    }

    private void noteWidth(int measure, double width) {
      anyInexact = true;
      widest[measure] = Math.max(widest[measure], width);
    }

    /** Adds the row, under a {@link SortableName}. */
    public void add(byte[] name, Basis basis, boolean isUncertain, List<String> rowReasons) {
      cells[REASONS] = noteFlags(basis, rowReasons, 1);
      cells[BASIS] = basis == null ? -1 : BASES.indexOf(basis);
      cells[UNCERTAIN] = isUncertain ? 1 : 0;
      cells[PLACE] = ordered ? added++ : 0;
      rows.add(name, cells);
      bytes += BYTES_PER_ROW + name.length;
      anyInexact |= isUncertain;
    }

    /** Counts some rows, and gives the number of their reasons. */
    private int noteFlags(Basis basis, List<String> rowReasons, int count) {
      if (!reasons.contains(rowReasons)) {
        reasons.add(List.copyOf(rowReasons));
      }
      anyExtrapolated |= basis == Basis.EXTRAPOLATED;
      offTarget +=
          Collections.frequency(rowReasons, ShortfallCause.INVALID_INPUT.code()) < rowReasons.size()
              ? count
              : 0;
      return reasons.indexOf(rowReasons);
    }

    /** Adds all of a block's rows, and keeps their columns. */
    public void addAll(ResultBlock.Rows block, IntFunction<byte[]> nameOfRow) {
      ResultRows from = block.columns();
      if (from.isEmpty()) {
        return;
      }
      double[][] columns = new double[cells.length][];
      putFlags(block, columns);
      BitSet uncertain = block.uncertain();
      columns[UNCERTAIN] = column(from, !uncertain.isEmpty(), row -> uncertain.get(row) ? 1 : 0);
      columns[PLACE] = column(from, ordered, row -> ordered ? added++ : 0);
      anyInexact |= !uncertain.get(0, from.size()).isEmpty();
      for (int measure = 0; measure < widest.length; measure++) {
        System.arraycopy(
            columnsOf(from, measure),
            0,
            columns,
            FIRST_MEASURE + PER_MEASURE * measure,
            PER_MEASURE);
      }
      rows.addAll(from.size(), nameOfRow, columns);
      bytes += (long) BYTES_PER_ROW * from.size() + from.names().start(from.size());
    }

    private static double[] column(ResultRows from, boolean varies, IntToDoubleFunction ofRow) {
      double[] values = new double[varies ? from.size() : 1];
      Arrays.setAll(values, ofRow);
      return values;
    }

    private void putFlags(ResultBlock.Rows block, double[][] columns) {
      ResultRows from = block.columns();
      List<List<String>> reasonsByCode = block.reasonsByFlagCode();
      int[] counts = new int[reasonsByCode.size()];
      for (int row = 0; row < from.size(); row++) {
        counts[from.flagCode(row)]++;
      }
      int[] numbers = new int[counts.length];
      int[] bases = new int[counts.length];
      for (int code = 0; code < counts.length; code++) {
        Basis basis = from.distinctFlags().get(code).basis();
        numbers[code] =
            counts[code] == 0 ? 0 : noteFlags(basis, reasonsByCode.get(code), counts[code]);
        bases[code] = BASES.indexOf(basis);
      }
      columns[REASONS] = column(from, counts.length > 1, row -> numbers[from.flagCode(row)]);
      columns[BASIS] = column(from, counts.length > 1, row -> bases[from.flagCode(row)]);
    }

    private double[][] columnsOf(ResultRows from, int measure) {
      double[][] parts = from.columns(measure);
      double[] stated = parts[2];
      for (int row = 0; row < from.size(); row++) {
        if (Double.isNaN(stated[row])) {
          parts[2] = parts[2] == stated ? stated.clone() : parts[2];
          parts[2][row] = Double.POSITIVE_INFINITY;
        }
        var bound = new ServedBound(parts[0][row], parts[1][row], parts[2][row]);
        if (!bound.isExact() && from.sketch(row, measure) == null) {
          noteWidth(measure, bound.width());
        }
      }
      if (from.hasSketches(measure)) {
        IntFunction<SketchBytes> sketch = row -> from.sketch(row, measure);
        parts[3] =
            column(
                from,
                true,
                row -> sketch.apply(row) == null ? from.standardError(row, measure) : Double.NaN);
        parts[4] =
            column(
                from,
                true,
                row ->
                    sketch.apply(row) == null
                        ? from.replicates(row, measure)
                        : handleOf(measure, sketch.apply(row).bytes()));
      } else if (!from.hasStandardErrors(measure)) {
        parts[3] = parts[4] = new double[] {Double.NaN};
      }
      return parts;
    }

    public ShardRows build() {
      return new ShardRows(this);
    }
  }
}
