package dev.weir.gateway.store;

import java.util.ArrayList;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;

/** The rows of one shard's result for one query and window. Immutable. */
public final class Rows {

  /** Column 0 indexes {@link #reasons}; then come estimate, low and high for each measure. */
  private final Table table;

  private final List<List<String>> reasons;
  private final long bytes;
  private final int degraded;

  private Rows(Builder builder) {
    table = Table.of(builder.rows);
    reasons = List.copyOf(builder.reasons);
    bytes = table.bytes() + builder.newGroupBytes;
    degraded = builder.degraded;
  }

  public int size() {
    return table.size();
  }

  /** How many rows are degraded. */
  public int degraded() {
    return degraded;
  }

  public int[] select(Filter filter) {
    return table.select(filter);
  }

  public Group group(int row) {
    return table.group(row);
  }

  public List<String> reasons(int row) {
    return reasons.get((int) table.get(row, 0));
  }

  public Bound bound(int row, int measure) {
    int column = 1 + 3 * measure;
    return new Bound(
        table.get(row, column), table.get(row, column + 1), table.get(row, column + 2));
  }

  long bytes() {
    return bytes;
  }

  /** Collects rows in any order. */
  public static final class Builder {

    private final SortedMap<Group, double[]> rows = new TreeMap<>();
    private final List<List<String>> reasons = new ArrayList<>();
    private long newGroupBytes;
    private int degraded;

    /** Adds a row, with a bound for each of the query's measures in order. */
    public Builder add(Group group, List<Bound> bounds, List<String> rowReasons) {
      if (!reasons.contains(rowReasons)) {
        reasons.add(List.copyOf(rowReasons));
      }
      double[] cells = new double[1 + 3 * bounds.size()];
      int column = 0;
      cells[column++] = reasons.indexOf(rowReasons);
      for (Bound bound : bounds) {
        cells[column++] = bound.estimate();
        cells[column++] = bound.low();
        cells[column++] = bound.high();
      }
      rows.put(group, cells);
      degraded += rowReasons.isEmpty() ? 0 : 1;
      return this;
    }

    /** Counts a group toward these rows' size, because no earlier result shares it. */
    public void own(Group group) {
      newGroupBytes += group.bytes();
    }

    public Rows build() {
      return new Rows(this);
    }
  }
}
