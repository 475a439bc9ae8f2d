package dev.weir.core.merge;

import dev.weir.core.aggregate.GroupNames;
import dev.weir.core.estimate.Bound;
import dev.weir.core.estimate.SketchBytes;
import java.util.AbstractList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.RandomAccess;
import java.util.Set;
import java.util.function.UnaryOperator;

/**
 * The rows of one query in one shard's finished window, as flat columns by row number. Whatever
 * handles many rows should read the columns. As a list, it makes a row's objects on each request.
 *
 * <p>It is filled once, and may then be read by any thread.
 */
public final class ResultRows extends AbstractList<Result.Row> implements RandomAccess {
  /** What a row says of itself. An answer has only a few different ones. */
  public record Flags(Result.Basis basis, Set<Result.Reason> reasons) {}

  private final GroupNames names = new GroupNames();
  private final List<Flags> distinctFlags = new ArrayList<>();
  private final byte[] flagCodes;

  // By measure and row. While a measure is exact in every row, its first three are one array.
  private final double[][] estimates;
  private final double[][] lows;
  private final double[][] highs;
  private final double[][] standardErrors;
  private final double[][] replicates;
  private final SketchBytes[][] sketches;

  /** The first rows, as far as they were given as objects. */
  private final List<Result.Row> given = new ArrayList<>();

  /** Has no rows yet, and room for so many. */
  public ResultRows(int measures, int mostRows) {
    this(new double[measures][mostRows], mostRows);
  }

  /** The same, but each measure must be given with {@link #setColumns}. */
  public static ResultRows awaitingColumns(int measures, int rows) {
    return new ResultRows(new double[measures][], rows);
  }

  private ResultRows(double[][] estimates, int mostRows) {
    int measures = estimates.length;
    flagCodes = new byte[mostRows];
    this.estimates = estimates;
    lows = estimates.clone();
    highs = estimates.clone();
    standardErrors = new double[measures][];
    replicates = new double[measures][];
    sketches = new SketchBytes[measures][];
    names.reserve(mostRows, 0);
  }

  /** Any rows as columns. It costs nothing if they are in columns already. */
  public static ResultRows of(int measures, List<Result.Row> rows) {
    if (rows instanceof ResultRows columns) {
      return columns;
    }
    ResultRows columns = new ResultRows(measures, rows.size());
    rows.forEach(columns::append);
    return columns;
  }

  /**
   * Changes each of some rows. It keeps no objects, which take several times the heap of columns.
   */
  public static ResultRows mapped(
      int measures, List<Result.Row> rows, UnaryOperator<Result.Row> change) {
    ResultRows columns = new ResultRows(measures, rows.size());
    rows.forEach(row -> columns.appendColumns(change.apply(row)));
    return columns;
  }

  public void append(Result.Row row) {
    if (given.size() == size()) {
      given.add(row);
    }
    appendColumns(row);
  }

  private void appendColumns(Result.Row row) {
    byte[] name = GroupNames.spell(row.group());
    int number = append(name, 0, name.length, codeOf(new Flags(row.basis(), row.reasons())));
    for (int measure = 0; measure < measures(); measure++) {
      setBound(number, measure, row.measures().get(measure));
    }
  }

  /** Begins a row, whose measures must then be set, and gives its number. */
  public int append(byte[] name, int start, int length, int flagCode) {
    flagCodes[size()] = (byte) flagCode;
    return names.add(name, start, length);
  }

  /** The same for a block of rows, given their numbers among some names. It gives the first. */
  int append(GroupNames all, int[] numbers, byte[] itsFlagCodes, int count) {
    int first = size();
    System.arraycopy(itsFlagCodes, 0, flagCodes, first, count);
    for (int row = 0; row < count; row++) {
      names.add(all.buffer(), all.start(numbers[row]), all.length(numbers[row]));
    }
    return first;
  }

  /** The index of some flags in {@link #distinctFlags}, to which they are added if they are new. */
  public int codeOf(Flags flags) {
    for (int code = 0; code < distinctFlags.size(); code++) {
      Flags known = distinctFlags.get(code);
      if (known.basis() == flags.basis() && known.reasons() == flags.reasons()) {
        return code; // Comparing two sets would cost as much as the rest of a row.
      }
    }
    int code = distinctFlags.indexOf(flags);
    if (code < 0) {
      code = Objects.checkIndex(distinctFlags.size(), 1 << Byte.SIZE);
      distinctFlags.add(flags);
    }
    return code;
  }

  /**
   * Takes over all of a measure's {@link #columns}, which must have a place for each row.
   *
   * @param itsSketches null if there are none
   */
  public void setColumns(int measure, double[][] columns, SketchBytes[] itsSketches) {
    boolean isExact = columns[1] == columns[0] && columns[2] == columns[0];
    estimates[measure] = columns[0];
    lows[measure] = isExact || columns[1] != columns[0] ? columns[1] : columns[1].clone();
    highs[measure] = columns[2];
    standardErrors[measure] = columns[3];
    replicates[measure] = columns[4];
    sketches[measure] = itsSketches;
  }

  /** Replaces a row's reasons. */
  void setReasons(int row, Set<Result.Reason> reasons) {
    flagCodes[row] = (byte) codeOf(new Flags(flags(row).basis(), reasons));
    if (row < given.size()) {
      Result.Row old = given.get(row);
      given.set(row, new Result.Row(old.group(), old.measures(), old.basis(), reasons));
    }
  }

  /** Sets a measure to a value that is exact, or to NaN for SQL's null. */
  public void setExact(int row, int measure, double value) {
    estimates[measure][row] = lows[measure][row] = highs[measure][row] = value;
  }

  public void setBound(int row, int measure, Bound bound) {
    boolean isPoint = bound.isExact() && Double.compare(bound.estimate(), bound.low()) == 0;
    if (!isPoint) {
      separateEnds(measure);
    }
    estimates[measure][row] = bound.estimate();
    lows[measure][row] = bound.low();
    highs[measure][row] = bound.high();
    if (bound.sketch() != null) {
      if (!hasSketches(measure)) {
        sketches[measure] = new SketchBytes[flagCodes.length];
      }
      sketches[measure][row] = bound.sketch();
    }
    if (!Double.isNaN(bound.standardError())) {
      makeRoomForErrors(measure);
      standardErrors[measure][row] = bound.standardError();
      replicates[measure][row] = bound.replicates();
    }
  }

  /** Sets a measure of consecutive rows. */
  void setBounds(int first, int count, int measure, BoundColumns bounds) {
    if (isExact(measure) && !bounds.areAllPoints(count)) {
      separateEnds(measure);
    }
    System.arraycopy(bounds.estimates, 0, estimates[measure], first, count);
    if (!isExact(measure)) {
      System.arraycopy(bounds.lows, 0, lows[measure], first, count);
      System.arraycopy(bounds.highs, 0, highs[measure], first, count);
    }
    if (bounds.hasErrors()) {
      makeRoomForErrors(measure);
      System.arraycopy(bounds.standardErrors, 0, standardErrors[measure], first, count);
      System.arraycopy(bounds.replicates, 0, replicates[measure], first, count);
    }
  }

  private void separateEnds(int measure) {
    if (isExact(measure)) {
      lows[measure] = estimates[measure].clone();
      highs[measure] = estimates[measure].clone();
    }
  }

  private void makeRoomForErrors(int measure) {
    if (!hasStandardErrors(measure)) {
      standardErrors[measure] = new double[flagCodes.length];
      Arrays.fill(standardErrors[measure], Double.NaN);
      replicates[measure] = standardErrors[measure].clone();
    }
  }

  @Override
  public int size() {
    return names.size();
  }

  public int measures() {
    return estimates.length;
  }

  /** Each row's values of the GROUP BY fields. */
  public GroupNames names() {
    return names;
  }

  /** Whether a measure's low and high equal its estimate in every row. */
  public boolean isExact(int measure) {
    return lows[measure] == estimates[measure];
  }

  public boolean hasStandardErrors(int measure) {
    return standardErrors[measure] != null;
  }

  public boolean hasSketches(int measure) {
    return sketches[measure] != null;
  }

  // These six are as in a Bound.

  public double estimate(int row, int measure) {
    return estimates[measure][row];
  }

  public double low(int row, int measure) {
    return lows[measure][row];
  }

  public double high(int row, int measure) {
    return highs[measure][row];
  }

  public double standardError(int row, int measure) {
    return hasStandardErrors(measure) ? standardErrors[measure][row] : Double.NaN;
  }

  public double replicates(int row, int measure) {
    return hasStandardErrors(measure) ? replicates[measure][row] : Double.NaN;
  }

  public SketchBytes sketch(int row, int measure) {
    return hasSketches(measure) ? sketches[measure][row] : null;
  }

  public Bound bound(int row, int measure) {
    return new Bound(
        estimate(row, measure),
        low(row, measure),
        high(row, measure),
        standardError(row, measure),
        replicates(row, measure),
        sketch(row, measure));
  }

  /** A measure's columns, in the order of a {@link Bound}. The caller must not change them. */
  public double[][] columns(int measure) {
    return new double[][] {
      estimates[measure],
      lows[measure],
      highs[measure],
      standardErrors[measure],
      replicates[measure]
    };
  }

  /** Every row's flags are among these. */
  public List<Flags> distinctFlags() {
    return distinctFlags;
  }

  /** The index of a row's flags in {@link #distinctFlags}. */
  public int flagCode(int row) {
    return Byte.toUnsignedInt(flagCodes[row]);
  }

  public Flags flags(int row) {
    return distinctFlags.get(flagCode(row));
  }

  @Override
  public Result.Row get(int row) {
    if (Objects.checkIndex(row, size()) < given.size()) {
      return given.get(row);
    }
    Bound[] bounds = new Bound[measures()];
    Arrays.setAll(bounds, measure -> bound(row, measure));
    Flags flags = flags(row);
    return new Result.Row(names.values(row), Arrays.asList(bounds), flags.basis(), flags.reasons());
  }
}
