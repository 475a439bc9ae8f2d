package dev.weir.gateway.totals;

import dev.weir.core.estimate.BoundAccumulator;
import dev.weir.core.estimate.PowerOfTen;
import dev.weir.core.wire.WireReader;
import dev.weir.core.wire.WireWriter;
import dev.weir.gateway.row.GroupFilter;
import java.util.Arrays;
import java.util.function.DoubleBinaryOperator;
import java.util.function.IntToDoubleFunction;
import java.util.stream.IntStream;

/**
 * What a total must allow for the groups that have no row, in each slot. Immutable.
 *
 * <p>A <em>ceiling</em> is a worst case, or is for input that no draw left out. Ceilings add up.
 *
 * <p>An <em>allowance</em> is for groups whose events were all in skipped ranges. On average the
 * rows of other groups and windows make up for those, since each event that was read stands for
 * some that were not. What remains is the chance that a part of the total was never sampled at all.
 * That chance depends only on the size of the part, and not on how it is spread over groups and
 * windows, so a total needs only the largest of its windows' allowances.
 */
public final class UnlistedAllowance {

  /** The ceilings, and then the allowances. */
  private final double[] cells;

  private UnlistedAllowance(double[] cells) {
    this.cells = cells;
  }

  static UnlistedAllowance none(int slots) {
    return new UnlistedAllowance(new double[2 * slots]);
  }

  static UnlistedAllowance of(double[] ceilings, double[] allowances) {
    double[] cells = Arrays.copyOf(ceilings, 2 * ceilings.length);
    System.arraycopy(allowances, 0, cells, ceilings.length, allowances.length);
    return new UnlistedAllowance(cells);
  }

  /** From the cells that {@link #copyTo} stored. */
  public static UnlistedAllowance ofCells(int slots, IntToDoubleFunction cell) {
    UnlistedAllowance unlisted = none(slots);
    Arrays.setAll(unlisted.cells, cell);
    return unlisted;
  }

  /** The same in other slots, each taken from one of these. A negative one has no ceiling. */
  public UnlistedAllowance inSlots(int[] sources) {
    return of(
        IntStream.of(sources)
            .mapToDouble(s -> s < 0 ? Double.POSITIVE_INFINITY : cells[s])
            .toArray(),
        IntStream.of(sources).mapToDouble(s -> s < 0 ? 0 : cells[slots() + s]).toArray());
  }

  /** The same allowances, with no limit on the worst case. */
  public UnlistedAllowance withoutCeilings() {
    return ofCells(slots(), cell -> cell < slots() ? Double.POSITIVE_INFINITY : cells[cell]);
  }

  UnlistedAllowance finiteCeilings() {
    return ofCells(
        slots(), cell -> cell < slots() && Double.isFinite(cells[cell]) ? cells[cell] : 0);
  }

  /** The same, as whoever has a filter may know it. */
  UnlistedAllowance disclosedTo(GroupFilter filter) {
    return filter.hidesUnlisted()
        ? of(Arrays.stream(amounts()).map(filter::disclose).toArray(), new double[slots()])
        : this;
  }

  /**
   * With each ceiling that is not 0 raised to a figure, or to ten times that as often as it takes.
   */
  UnlistedAllowance withCeilingsRaisedTo(IntToDoubleFunction least) {
    return ofCells(
        slots(),
        cell ->
            cell < slots() && cells[cell] > 0
                ? raised(cells[cell], least.applyAsDouble(cell))
                : cells[cell]);
  }

  private static double raised(double ceiling, double least) {
    return ceiling <= least ? least : least * PowerOfTen.above(ceiling / least);
  }

  private int slots() {
    return cells.length / 2;
  }

  public boolean isNone() {
    for (double cell : cells) {
      if (cell != 0) {
        return false;
      }
    }
    return true;
  }

  boolean hasCeilingsOf(UnlistedAllowance other) {
    return Arrays.equals(cells, 0, slots(), other.cells, 0, slots());
  }

  /** The allowance for two disjoint sets of unseen events. */
  public UnlistedAllowance plus(UnlistedAllowance other) {
    return other.isNone() ? this : with(other, Double::sum);
  }

  /** The larger of two allowances for the same unseen events. */
  UnlistedAllowance max(UnlistedAllowance other) {
    return with(other, Math::max);
  }

  private UnlistedAllowance with(UnlistedAllowance other, DoubleBinaryOperator ofCeilings) {
    return ofCells(
        slots(),
        i ->
            i < slots()
                ? ofCeilings.applyAsDouble(cells[i], other.cells[i])
                : Math.max(cells[i], other.cells[i]));
  }

  /** Widens a total's {@link BoundAccumulator}, once all its rows are in them. */
  void addTo(double[] sums) {
    for (int slot = 0; slot < slots(); slot++) {
      BoundAccumulator.addCeiling(sums, slot, cells[slot]);
    }
    addAllowancesTo(sums);
  }

  /** The same without the worst cases. */
  void addAllowancesTo(double[] sums) {
    for (int slot = 0; slot < slots(); slot++) {
      BoundAccumulator.addAllowance(sums, slot, cells[slots() + slot]);
    }
  }

  /** For each slot, the ceiling and the allowance together. */
  double[] amounts() {
    double[] amounts = new double[slots()];
    Arrays.setAll(amounts, slot -> cells[slot] + cells[slots() + slot]);
    return amounts;
  }

  public int width() {
    return cells.length;
  }

  public void copyTo(double[] row, int column) {
    System.arraycopy(cells, 0, row, column, cells.length);
  }

  public void write(WireWriter out) {
    Arrays.stream(cells).forEach(out::real);
  }

  public static UnlistedAllowance read(WireReader in, int slots) {
    return ofCells(slots, cell -> in.real());
  }
}
