package dev.weir.gateway.store;

import dev.weir.core.merge.Result.Basis;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.stream.IntStream;

/** The rows of one shard's result for one query and window. Immutable. */
public final class ShardRows {

  // Column 0 indexes the reasons and 1 the bases; then come estimate, low and high for each
  // measure. If any row states a standard error, one for each measure follows, and then their
  // replicates.
  private static final int FIRST_BOUND = 2;
  private static final List<Basis> BASES = List.of(Basis.values());

  private final ColumnarTable table;
  private final int measures;

  /** Each row's place in the order of publication. Null unless the query has an order. */
  private final int[] places;

  private final List<List<String>> reasons;
  private final long bytes;
  private final int offTarget;
  private final Set<GroupKeyValues> uncertain;
  private final boolean anyExtrapolated;

  private ShardRows(Builder builder) {
    measures = builder.measures;
    int width = FIRST_BOUND + (builder.hasErrors ? 5 : 3) * measures;
    table =
        ColumnarTable.of(
            List.copyOf(builder.rows.keySet()),
            builder.rows.values().stream().map(cells -> Arrays.copyOf(cells, width)).iterator());
    reasons = List.copyOf(builder.reasons);
    // Not Set.copyOf, which searches one by one through names that have the same hash code.
    uncertain = builder.uncertain.isEmpty() ? Set.of() : new HashSet<>(builder.uncertain);
    anyExtrapolated = builder.anyExtrapolated;
    places =
        builder.places == null
            ? null
            : builder.rows.keySet().stream().mapToInt(builder.places::get).toArray();
    bytes =
        table.bytes()
            + (long) Long.BYTES * uncertain.size()
            + (places == null ? 0 : (long) Integer.BYTES * places.length);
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
    return table.select(filter);
  }

  /** The same rows, in the query's order if it has one. */
  public int[] selectInOrder(GroupFilter filter) {
    return places == null
        ? select(filter)
        : IntStream.of(select(filter))
            .boxed()
            .sorted(Comparator.comparingInt(row -> places[row]))
            .mapToInt(row -> row)
            .toArray();
  }

  public GroupKeyValues group(int row) {
    return table.group(row);
  }

  public List<String> reasons(int row) {
    return reasons.get((int) table.get(row, 0));
  }

  /** Whether a row may or may not pass its query's HAVING, or be in its top N. */
  public boolean isUncertain(int row) {
    return !uncertain.isEmpty() && uncertain.contains(group(row));
  }

  boolean anyExtrapolated() {
    return anyExtrapolated;
  }

  /** Null if the row did not say. */
  Basis basis(int row) {
    int index = (int) table.get(row, 1);
    return index < 0 ? null : BASES.get(index);
  }

  boolean isExact(int row) {
    return IntStream.range(0, measures).allMatch(measure -> bound(row, measure).isExact());
  }

  public ServedBound bound(int row, int measure) {
    int column = FIRST_BOUND + 3 * measure;
    return new ServedBound(
        table.get(row, column), table.get(row, column + 1), table.get(row, column + 2));
  }

  /** NaN if the row did not say. */
  double standardError(int row, int measure) {
    int column = FIRST_BOUND + 3 * measures + measure;
    return column < table.width() ? table.get(row, column) : Double.NaN;
  }

  /** NaN if the row did not say. */
  double replicates(int row, int measure) {
    int column = FIRST_BOUND + 4 * measures + measure;
    return Double.isNaN(standardError(row, measure)) ? Double.NaN : table.get(row, column);
  }

  ColumnarTable table() {
    return table;
  }

  /** Without its groups, which are {@link HeldGroups}. */
  long bytes() {
    return bytes;
  }

  /** Collects rows in any order. */
  public static final class Builder {

    /** Its group's objects, and the entries that find them. */
    private static final int BYTES_PER_ROW = 300;

    private final SortedMap<GroupKeyValues, double[]> rows = new TreeMap<>();
    private final List<List<String>> reasons = new ArrayList<>();
    private final Set<GroupKeyValues> uncertain = new HashSet<>();
    private final Map<GroupKeyValues, Integer> places;
    private boolean anyExtrapolated;
    private int offTarget;
    private int measures;
    private boolean hasErrors;
    private long bytes;

    /** If {@code ordered}, it remembers the order in which rows are added. */
    public Builder(boolean ordered) {
      places = ordered ? new HashMap<>() : null;
    }

    /** About the heap that its rows take until they are built. */
    public long bytes() {
      return bytes;
    }

    /**
     * Adds a row, with any basis, and a bound for each measure in order.
     *
     * @param errors each measure's standard error, and then each one's replicates; NaN for none
     */
    public Builder add(
        GroupKeyValues group,
        List<ServedBound> bounds,
        double[] errors,
        Basis basis,
        boolean isUncertain,
        List<String> rowReasons) {
      if (!reasons.contains(rowReasons)) {
        reasons.add(List.copyOf(rowReasons));
      }
      measures = bounds.size();
      double[] cells = new double[FIRST_BOUND + 5 * measures];
      int column = 0;
      cells[column++] = reasons.indexOf(rowReasons);
      cells[column++] = basis == null ? -1 : BASES.indexOf(basis);
      for (ServedBound bound : bounds) {
        cells[column++] = bound.estimate();
        cells[column++] = bound.low();
        cells[column++] = bound.high();
      }
      for (double error : errors) {
        cells[column++] = error;
        hasErrors |= !Double.isNaN(error);
      }
      rows.put(group, cells);
      bytes += BYTES_PER_ROW + (long) Double.BYTES * cells.length;
      for (int position = 0; position < group.size(); position++) {
        bytes += group.value(position) == null ? 0 : group.value(position).length();
      }
      if (places != null) {
        places.put(group, places.size());
      }
      if (isUncertain) {
        uncertain.add(group);
      }
      anyExtrapolated |= basis == Basis.EXTRAPOLATED;
      offTarget += rowReasons.stream().allMatch(GroupTotal.INVALID_INPUT::equals) ? 0 : 1;
      return this;
    }

    public ShardRows build() {
      return new ShardRows(this);
    }
  }
}
