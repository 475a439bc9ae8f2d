package dev.weir.gateway.store;

import java.util.Arrays;
import java.util.BitSet;
import java.util.HashSet;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;

/** One shard's sums by group over the windows that start in one quarter of an hour. Immutable. */
final class Rollup implements Piece {

  /** Every time zone's midnight falls on a multiple of this. */
  static final long PERIOD_MS = 15 * 60_000;

  /** Which of the period's windows are in the sums, and which of those were late. */
  final BitSet published = new BitSet();

  final BitSet late = new BitSet();

  private final Totalling totalling;
  private final Set<String> reasons = new HashSet<>();
  private final double[] unlisted;

  /** A row holds a group's {@link Sums}, and after them its {@link #unlistedBeside}. */
  private final Table table;

  private final int sumsWidth;

  Rollup(Totalling totalling) {
    this(totalling, Table.EMPTY, totalling.noCeilings());
  }

  private Rollup(Totalling totalling, Table table, double[] unlisted) {
    this.totalling = totalling;
    this.table = table;
    this.unlisted = unlisted;
    this.sumsWidth = totalling.zero().length;
  }

  static long periodOf(long timeMs) {
    return Math.floorDiv(timeMs, PERIOD_MS) * PERIOD_MS;
  }

  /** A result's place among the windows of its period. */
  static int indexOf(Summary summary) {
    long intoPeriodMs = summary.startMs() - periodOf(summary.startMs());
    return (int) (intoPeriodMs / (summary.endMs() - summary.startMs()));
  }

  Rollup plus(Result result, boolean isLate) {
    Piece window = new Single(result, totalling);
    double[] windowUnlisted = window.unlisted();
    SortedMap<Group, double[]> merged = new TreeMap<>();
    // Both are sorted by group, so one pass pairs them.
    int old = 0;
    for (int row : window.select(Filter.ALL)) {
      Group group = window.group(row);
      for (; old < table.size() && table.group(old).compareTo(group) < 0; old++) {
        merged.put(table.group(old), withUnlisted(table.cells(old), windowUnlisted));
      }
      boolean known = old < table.size() && table.group(old).equals(group);
      double[] cells =
          known
              ? table.cells(old++)
              : withUnlisted(new double[sumsWidth + unlisted.length], unlisted);
      window.addRow(cells, row);
      merged.put(group, withUnlisted(cells, window.unlistedBeside(row)));
    }
    for (; old < table.size(); old++) {
      merged.put(table.group(old), withUnlisted(table.cells(old), windowUnlisted));
    }
    Sums.addAll(windowUnlisted, unlisted);
    Rollup next = new Rollup(totalling, Table.of(merged), windowUnlisted);
    next.reasons.addAll(reasons);
    next.reasons.addAll(window.reasons());
    next.published.or(published);
    next.published.set(indexOf(result.summary()));
    next.late.or(late);
    next.late.set(indexOf(result.summary()), isLate);
    return next;
  }

  private double[] withUnlisted(double[] cells, double[] more) {
    for (int slot = 0; slot < more.length; slot++) {
      cells[sumsWidth + slot] += more[slot];
    }
    return cells;
  }

  @Override
  public int[] select(Filter filter) {
    return table.select(filter);
  }

  @Override
  public Group group(int row) {
    return table.group(row);
  }

  @Override
  public void addRow(double[] sums, int row) {
    Sums.addAll(sums, table.cells(row));
  }

  @Override
  public double[] unlisted() {
    return unlisted.clone();
  }

  @Override
  public double[] unlistedBeside(int row) {
    return Arrays.copyOfRange(table.cells(row), sumsWidth, sumsWidth + unlisted.length);
  }

  @Override
  public Set<String> reasons() {
    return reasons;
  }

  long bytes() {
    return table.bytes() + 512;
  }
}
