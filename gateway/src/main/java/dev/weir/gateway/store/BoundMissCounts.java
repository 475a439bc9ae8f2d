package dev.weir.gateway.store;

import dev.weir.core.job.Query;
import dev.weir.core.job.ResultColumn;
import dev.weir.core.merge.Result.Basis;
import dev.weir.core.wire.WireReader;
import dev.weir.core.wire.WireWriter;
import dev.weir.gateway.row.ServedBound;
import dev.weir.gateway.row.ShardResult;
import dev.weir.gateway.row.ShardRows;
import dev.weir.gateway.store.CoverageAudit.Slice;
import dev.weir.gateway.table.ColumnarTable;
import dev.weir.gateway.totals.TotalsRules;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;

/**
 * How many bounds of a window were compared with its recount, and how many missed. Immutable.
 *
 * <p>Each measure of each row is one bound. One with {@code low == high} counts as exact whatever
 * its row's basis, so that the exact counts of a sampled row do not raise the coverage of its sums.
 * Each sum's {@code unlisted} is one more bound, on all the groups that have no row.
 *
 * <p>They are counted in <em>cells</em>: one for each basis, and then one for each {@link Slice} of
 * each measure. The slices have only the bounds of rows that are not exact.
 */
final class BoundMissCounts {

  private static final List<Basis> BASES = CoverageAudit.BASES;
  private static final List<Slice> SLICES = List.of(Slice.values());

  static final BoundMissCounts NONE = new BoundMissCounts(0);

  private final double[] checked;
  private final double[] missed;

  private BoundMissCounts(int cells) {
    checked = new double[cells];
    missed = new double[cells];
  }

  static int cell(Basis basis) {
    return BASES.indexOf(basis == Basis.SKETCHED ? Basis.SAMPLED : basis);
  }

  static int cell(int measure, Slice slice) {
    return BASES.size() + measure * SLICES.size() + SLICES.indexOf(slice);
  }

  static BoundMissCounts of(Query query, ShardResult result, ShardResult recount) {
    BoundMissCounts checks =
        new BoundMissCounts(BASES.size() + query.columns().size() * SLICES.size());
    int[] pairs = pairUp(result.rows().table(), recount.rows().table());
    for (int measure = 0; measure < query.columns().size(); measure++) {
      checks.compare(query, measure, result, recount, pairs);
    }
    return checks;
  }

  /** For each row, the recount's row or -1. Both are in the order of their groups. */
  private static int[] pairUp(ColumnarTable claims, ColumnarTable truths) {
    int[] pairs = new int[claims.size()];
    for (int claim = 0, truth = 0; claim < pairs.length; claim++) {
      byte[] name = claims.name(claim);
      truth = truths.nextFrom(name, truth, pairs.length);
      pairs[claim] = truths.nameBeginsWith(truth, name) ? truth++ : -1;
    }
    return pairs;
  }

  private void compare(
      Query query, int index, ShardResult result, ShardResult recount, int[] pairs) {
    ResultColumn measure = query.columns().get(index);
    boolean isRatio = !measure.isAdditive(); // So are extremes and computed columns judged.
    ShardRows truths = recount.rows();
    BitSet unlisted = new BitSet();
    unlisted.set(0, truths.size());
    for (int claim = 0; claim < pairs.length; claim++) {
      ServedBound actual = ServedBound.UNDEFINED;
      if (pairs[claim] >= 0) {
        actual = truths.bound(pairs[claim], index);
        unlisted.clear(pairs[claim]);
      } else if (query.isSelective()) {
        continue; // The recount ruled this group out, and does not give its values.
      }
      checkRow(result, claim, index, isRatio ? actual : actual.orZero(), isRatio);
    }
    double largestUnlisted =
        unlisted.stream()
            .mapToDouble(row -> truths.bound(row, index).orZero().low())
            .reduce(0, Math::max);
    if (!isRatio && !query.isSelective()) {
      Basis basis = result.summary().hasUnseen() ? Basis.EXTRAPOLATED : Basis.SAMPLED;
      double ceiling = result.summary().eachUnlisted(measure.name());
      count(cell(ceiling == 0 ? Basis.EXACT : basis), 1, largestUnlisted <= ceiling);
    }
  }

  private void checkRow(
      ShardResult result, int row, int measure, ServedBound actual, boolean isRatio) {
    ServedBound claim = result.rows().bound(row, measure);
    if (claim.isExact()) {
      count(cell(Basis.EXACT), 1, actual.isNull() ? claim.isNull() : holds(claim, actual));
      return;
    }
    if (actual.isNull()) {
      return; // A ratio that turns out to be undefined is neither inside a bound nor outside.
    }
    boolean held = holds(claim, actual);
    count(cell(result.basis(row)), 1, held);
    if (result.summary().reasons().contains(TotalsRules.MISSING_INPUT)) {
      count(cell(measure, Slice.UNREAD), result.summary().missesOnlyUnread() ? 1 : 0, held);
      return;
    }
    count(cell(measure, Slice.ROWS), 1, held);
    if (!isRatio) {
      count(cell(measure, Slice.AMOUNT), Math.abs(actual.low()), held);
    }
    if (result.rows().reasons(row).isEmpty()) {
      count(cell(measure, Slice.UNFLAGGED), 1, held);
    }
  }

  /** A recount is an interval too, where a sum is too large for a double. */
  private static boolean holds(ServedBound claim, ServedBound actual) {
    ServedBound promised = claim.orZero();
    return promised.low() <= actual.high() && actual.low() <= promised.high();
  }

  private void count(int cell, double weight, boolean held) {
    checked[cell] += weight;
    missed[cell] += held ? 0 : weight;
  }

  double checked(int cell) {
    return cell < checked.length ? checked[cell] : 0;
  }

  double missed(int cell) {
    return cell < missed.length ? missed[cell] : 0;
  }

  BoundMissCounts plus(BoundMissCounts more) {
    BoundMissCounts both = new BoundMissCounts(Math.max(checked.length, more.checked.length));
    Arrays.setAll(both.checked, cell -> checked(cell) + more.checked(cell));
    Arrays.setAll(both.missed, cell -> missed(cell) + more.missed(cell));
    return both;
  }

  int bytes() {
    return 2 * Double.BYTES * checked.length;
  }

  void write(WireWriter out) {
    out.number(checked.length);
    for (int cell = 0; cell < checked.length; cell++) {
      out.real(checked[cell]).real(missed[cell]);
    }
  }

  static BoundMissCounts read(WireReader in) {
    BoundMissCounts checks = new BoundMissCounts(in.count());
    for (int cell = 0; cell < checks.checked.length; cell++) {
      checks.checked[cell] = in.real();
      checks.missed[cell] = in.real();
    }
    return checks;
  }
}
