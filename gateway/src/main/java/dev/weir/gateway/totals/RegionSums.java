package dev.weir.gateway.totals;

import dev.weir.core.estimate.Bound;
import dev.weir.core.estimate.BoundAccumulator;
import dev.weir.core.merge.Result.Basis;
import dev.weir.core.recount.ShortfallCause;
import dev.weir.gateway.row.GroupKeyValues;
import dev.weir.gateway.row.ServedBound;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;

/**
 * Adds up one group's totals from several regions. A region's bound mixes luck with worst cases,
 * and only luck cancels, so the arms of sums add linearly. Ratios and other arithmetic are then
 * worked out from those sums. journal/decisions/regions.md has the coverage and the price in width.
 */
public final class RegionSums {
  private static final ServedBound NOTHING = new ServedBound(0, 0, 0);

  private RegionSums() {}

  /**
   * The query must have no sketches.
   *
   * @param rows of the regions in which the group has a total
   * @param withoutRows what each of the others allows for a group that has none
   * @param lacksARegion whether some region has said nothing
   */
  public static GroupTotal of(
      TotalsRules own,
      GroupKeyValues group,
      List<GroupTotal> rows,
      List<GroupTotal> withoutRows,
      boolean lacksARegion) {
    List<GroupTotal> all = Stream.concat(rows.stream(), withoutRows.stream()).toList();
    // An earlier version of a region's job may have let a sum fall.
    TotalsRules rules =
        own.signedAlsoIn(slot -> all.stream().anyMatch(its -> sumOf(its, own, slot).low() < 0));
    double[] sums = rules.zero();
    for (int slot = 0; slot < rules.slots(); slot++) {
      for (int nth = 0; nth < all.size(); nth++) {
        ServedBound sum = sumOf(all.get(nth), rules, slot);
        // Adding a zero for no rows would turn a sum of only nulls into a number.
        if (nth < rows.size() || !sum.equals(NOTHING)) {
          add(rules, sums, slot, sum);
        }
      }
    }
    Set<String> reasons = new HashSet<>();
    all.forEach(each -> reasons.addAll(each.reasons()));
    GroupTotal total =
        rules
            .finisher()
            .finish(
                group,
                sums,
                rules.sketches().none(),
                reasons,
                Stream.of(ShortfallCause.values())
                    .filter(it -> reasons.contains(it.code()))
                    .toList(),
                all.stream().anyMatch(each -> each.basis() == Basis.EXTRAPOLATED),
                lacksARegion ? 1 : 0);
    return new GroupTotal(
        group,
        total.bounds(),
        total.basis(),
        total.reasons(),
        all.stream().anyMatch(GroupTotal::sawInvalidInput),
        paceOf(rules, all, total, lacksARegion));
  }

  private static ServedBound sumOf(GroupTotal total, TotalsRules rules, int slot) {
    return total.bounds().get(rules.measures().indexOf(rules.measure(slot)));
  }

  private static void add(TotalsRules rules, double[] sums, int slot, ServedBound sum) {
    Bound term = rules.unscaled(sum, slot).inCore();
    if (rules.isSigned(slot)) {
      BoundAccumulator.addSigned(sums, slot, term);
    } else {
      var kind = sum.isExact() ? BoundAccumulator.Kind.EXACT : BoundAccumulator.Kind.WORST_CASE;
      BoundAccumulator.add(sums, slot, term, kind, Double.NaN);
    }
  }

  /** A region that has no pace for a sum leaves only its upper bound. */
  private static Map<String, Double> paceOf(
      TotalsRules rules, List<GroupTotal> all, GroupTotal total, boolean lacksARegion) {
    Map<String, Double> pace = new LinkedHashMap<>();
    for (int slot = 0; slot < rules.slots(); slot++) {
      String name = rules.measure(slot).name();
      double above = lacksARegion ? Double.POSITIVE_INFINITY : 0;
      for (GroupTotal each : all) {
        ServedBound own = sumOf(each, rules, slot).orZero();
        above += each.pace().getOrDefault(name, own.high()) - own.low();
      }
      ServedBound sum = sumOf(total, rules, slot).orZero();
      if (rules.limitsParts(slot)) {
        pace.put(name, Math.min(sum.high(), sum.low() + above));
      }
    }
    return pace;
  }
}
