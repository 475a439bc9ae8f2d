package dev.weir.gateway.store;

import dev.weir.core.job.Measure;
import dev.weir.core.job.Query;
import dev.weir.core.merge.Result.Basis;
import dev.weir.core.wire.In;
import dev.weir.core.wire.Out;
import java.util.Arrays;
import java.util.List;

/**
 * How many bounds of a window were compared with its recount, and how many missed. Immutable.
 *
 * <p>Each measure of each row is one bound. One with {@code low == high} counts as exact whatever
 * its row's basis, so that the exact counts of a sampled row do not flatter its sums. Each sum's
 * {@code unlisted} is one more bound, on all the groups that have no row.
 */
final class Checks {

  private static final List<Basis> BASES = List.of(Basis.values());

  static final Checks NONE = new Checks();

  private final int[] checked = new int[BASES.size()];
  private final int[] missed = new int[BASES.size()];

  private Checks() {}

  static Checks of(Query query, Result result, Result recount) {
    Checks checks = new Checks();
    for (int measure = 0; measure < query.measures().size(); measure++) {
      checks.compare(query.measures().get(measure), measure, result, recount);
    }
    return checks;
  }

  /** Both have their rows in the order of their groups, so one pass pairs them. */
  private void compare(Measure measure, int index, Result result, Result recount) {
    boolean isRatio = measure.denominator().isPresent();
    Rows claims = result.rows();
    Rows truths = recount.rows();
    double largestUnlisted = 0;
    int claim = 0;
    int truth = 0;
    while (claim < claims.size() || truth < truths.size()) {
      int order =
          claim == claims.size() || truth == truths.size()
              ? (claim == claims.size() ? 1 : -1)
              : claims.group(claim).compareTo(truths.group(truth));
      if (order > 0) {
        largestUnlisted = Math.max(largestUnlisted, truths.bound(truth++, index).orZero().low());
      } else {
        Bound actual = order == 0 ? truths.bound(truth++, index) : Bound.UNDEFINED;
        check(claims.bound(claim, index), isRatio ? actual : actual.orZero(), result.basis(claim));
        claim++;
      }
    }
    if (!isRatio) {
      Basis basis = result.summary().hasUnseen() ? Basis.EXTRAPOLATED : Basis.SAMPLED;
      double ceiling = result.summary().eachUnlisted(measure.name());
      check(new Bound(0, 0, ceiling), new Bound(0, largestUnlisted, largestUnlisted), basis);
    }
  }

  private void check(Bound claim, Bound actual, Basis ofRow) {
    boolean held;
    if (actual.isNull()) {
      if (!claim.isExact()) {
        return; // A ratio that turns out to be undefined is neither inside a bound nor outside.
      }
      held = claim.isNull();
    } else {
      // A recount is an interval too, where a sum is too large for a double.
      Bound promised = claim.orZero();
      held = promised.low() <= actual.high() && actual.low() <= promised.high();
    }
    int basis = BASES.indexOf(claim.isExact() ? Basis.EXACT : ofRow);
    checked[basis]++;
    missed[basis] += held ? 0 : 1;
  }

  int checked(Basis basis) {
    return checked[BASES.indexOf(basis)];
  }

  int missed(Basis basis) {
    return missed[BASES.indexOf(basis)];
  }

  Checks plus(Checks more) {
    Checks both = new Checks();
    Arrays.setAll(both.checked, basis -> checked[basis] + more.checked[basis]);
    Arrays.setAll(both.missed, basis -> missed[basis] + more.missed[basis]);
    return both;
  }

  void write(Out out) {
    for (int basis = 0; basis < checked.length; basis++) {
      out.number(checked[basis]).number(missed[basis]);
    }
  }

  static Checks read(In in) {
    Checks checks = new Checks();
    for (int basis = 0; basis < checks.checked.length; basis++) {
      checks.checked[basis] = in.integer();
      checks.missed[basis] = in.integer();
    }
    return checks;
  }
}
