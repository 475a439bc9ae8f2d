package dev.weir.gateway.totals;

import dev.weir.core.compose.ComputedColumns;
import dev.weir.core.estimate.Bound;
import dev.weir.core.job.Measure;
import dev.weir.core.merge.Result.Basis;
import dev.weir.core.recount.ShortfallCause;
import dev.weir.gateway.row.GroupKeyValues;
import dev.weir.gateway.row.ServedBound;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Turns the sums in a query's {@linkplain TotalsRules slots} into a group's total as it is served:
 * with its bounds, computed columns, basis, reasons and pace.
 */
final class TotalsFinisher {

  private final TotalsRules rules;
  private final List<Measure> totalled;
  private final SketchSlots sketches;
  private final ComputedColumns computed;

  /** By slot. Empty for a sum to which all of the query's sources can add. */
  private final TotalShortfalls unused;

  TotalsFinisher(TotalsRules rules, ComputedColumns computed) {
    this.rules = rules;
    this.computed = computed;
    totalled = rules.measures();
    sketches = rules.sketches();
    unused = new TotalShortfalls(rules);
  }

  TotalShortfalls shortfalls() {
    return unused;
  }

  /**
   * A total inherits its windows' reasons, but its accuracy is judged by its own bounds, and late
   * or invalid input by its share of the whole range.
   */
  GroupTotal finish(
      GroupKeyValues key,
      double[] sums,
      SketchSlots.Merged merged,
      Set<String> windowReasons,
      List<ShortfallCause> shortfalls,
      boolean hasUnseen,
      int missingWindows) {
    Set<String> reasons = new HashSet<>(windowReasons);
    boolean sawInvalid =
        reasons.remove(GroupTotal.INVALID_INPUT)
            || shortfalls.contains(ShortfallCause.INVALID_INPUT);
    reasons.remove(ShortfallCause.LATE_INPUT.code());
    shortfalls.forEach(cause -> reasons.add(cause.code()));
    if (missingWindows > 0) {
      rules.addCeilings(sums, rules.bySlot(slot -> Double.POSITIVE_INFINITY));
      reasons.add(TotalsRules.MISSING_INPUT);
    }
    List<ServedBound> bounds =
        totalled.stream().map(measure -> bound(sums, merged, measure)).toList();
    Basis inexact = hasUnseen || missingWindows > 0 ? Basis.EXTRAPOLATED : Basis.SAMPLED;
    boolean isSketched =
        sketches.size() > 0
            && merged.areComplete()
            && IntStream.range(0, rules.slots()).allMatch(slot -> rules.sum(sums, slot).isExact());
    return judged(
        key, bounds, isSketched ? Basis.SKETCHED : inexact, reasons, sawInvalid, Map.of());
  }

  /** A total of the same events by a query that has all of this one's measures. */
  GroupTotal restate(GroupTotal total, TotalsRules its) {
    List<ServedBound> bounds =
        totalled.stream().map(its.measures()::indexOf).map(total.bounds()::get).toList();
    Map<String, Double> pace = new LinkedHashMap<>(total.pace());
    pace.keySet().retainAll(rules.slotNames());
    return judged(
        total.group(), bounds, total.basis(), total.reasons(), total.sawInvalidInput(), pace);
  }

  /** The total of a longer range, of whose other events nothing is known. */
  GroupTotal ofLongerRange(GroupTotal part, String reason) {
    List<ServedBound> bounds = new ArrayList<>();
    part.bounds()
        .forEach(
            own ->
                bounds.add(
                    new ServedBound(own.estimate(), Bound.NO_LOW, Double.POSITIVE_INFINITY)));
    for (int slot = 0; slot < rules.slots(); slot++) {
      if (rules.limitsParts(slot)) {
        int index = totalled.indexOf(rules.measure(slot));
        ServedBound own = part.bounds().get(index);
        bounds.set(
            index, new ServedBound(own.estimate(), own.orZero().low(), Double.POSITIVE_INFINITY));
      }
    }
    List<String> reasons = Stream.concat(part.reasons().stream(), Stream.of(reason)).toList();
    return new GroupTotal(
        part.group(), bounds, Basis.EXTRAPOLATED, reasons, part.sawInvalidInput(), Map.of());
  }

  /** A total whose sums and counts are no more than those of a total that has all of its events. */
  GroupTotal within(GroupTotal part, GroupTotal whole) {
    List<ServedBound> bounds = new ArrayList<>(part.bounds());
    Map<String, Double> pace = new LinkedHashMap<>(part.pace());
    for (int slot = 0; slot < rules.slots(); slot++) {
      int index = totalled.indexOf(rules.measure(slot));
      ServedBound own = bounds.get(index);
      double most = whole.bounds().get(index).high();
      // Not by the rules, since the sum may have been signed earlier in the range.
      boolean onlyGrows = pace.containsKey(rules.measure(slot).name());
      // A limit that the part's own figures contradict is the one that missed.
      if (onlyGrows && own.estimate() < most && most < own.high()) {
        bounds.set(index, new ServedBound(own.estimate(), own.low(), most));
        pace.merge(rules.measure(slot).name(), most, Math::min);
      }
    }
    return judged(part.group(), bounds, part.basis(), part.reasons(), part.sawInvalidInput(), pace);
  }

  /**
   * It works out the computed columns afresh, from the bounds of the {@link TotalsRules#measures}.
   */
  GroupTotal judged(
      GroupKeyValues key,
      List<ServedBound> given,
      Basis inexact,
      Collection<String> inherited,
      boolean sawInvalid,
      Map<String, Double> pace) {
    List<ServedBound> bounds = new ArrayList<>(given.subList(0, totalled.size()));
    computed
        .of(
            sum ->
                rules
                    .unscaled(
                        given.get(totalled.indexOf(rules.measure(rules.slotOf(sum)))),
                        rules.slotOf(sum))
                    .inCore())
        .forEach(bound -> bounds.add(ServedBound.of(bound)));
    Set<String> reasons = new TreeSet<>(inherited);
    reasons.remove(TotalsRules.ACCURACY);
    if (bounds.stream().anyMatch(this::offTarget)) {
      reasons.add(TotalsRules.ACCURACY);
    }
    boolean isExact = sketches.size() == 0 && bounds.stream().allMatch(ServedBound::isExact);
    Basis basis = isExact ? Basis.EXACT : inexact;
    return new GroupTotal(key, bounds, basis, List.copyOf(reasons), sawInvalid, pace);
  }

  /** See {@link TotalsRules#chosenAmong}. */
  GroupTotal widened(GroupTotal total, double factor) {
    if (total.basis() == Basis.SKETCHED) {
      return total; // It is promised to have only the error of one row.
    }
    List<ServedBound> bounds = new ArrayList<>();
    for (Measure measure : totalled) {
      ServedBound own = total.bounds().get(bounds.size());
      double least = own.low() < 0 || rules.job().isSigned(measure) ? Bound.NO_LOW : 0;
      boolean mayMiss = !own.isExact() && (measure.isOfSums() || measure.numerator().isSketch());
      bounds.add(!mayMiss ? own : ServedBound.of(own.inCore().widened(factor, least)));
    }
    Map<String, Double> pace = new LinkedHashMap<>(total.pace());
    pace.replaceAll(
        (name, most) -> {
          ServedBound own = total.bounds().get(rules.names().indexOf(name)).orZero();
          return new Bound(own.estimate(), own.low(), most).widened(factor, 0).high();
        });
    return judged(
        total.group(), bounds, total.basis(), total.reasons(), total.sawInvalidInput(), pace);
  }

  /** Adds the upper ends of some sums as the pace, which is never more than the upper bound. */
  GroupTotal withPace(GroupTotal total, double[] assumed) {
    Map<String, Double> pace = new LinkedHashMap<>();
    for (int slot = 0; slot < rules.slots(); slot++) {
      if (!rules.limitsParts(slot)) {
        continue; // Nobody paces on a sum that can fall.
      }
      double most = rules.measure(slot).factor().apply(rules.sum(assumed, slot).orZero().high(), 1);
      double high = total.bounds().get(totalled.indexOf(rules.measure(slot))).orZero().high();
      pace.put(rules.measure(slot).name(), Math.min(high, most));
    }
    return new GroupTotal(
        total.group(),
        total.bounds(),
        total.basis(),
        total.reasons(),
        total.sawInvalidInput(),
        pace);
  }

  private boolean offTarget(ServedBound bound) {
    if (Double.isNaN(bound.estimate())) {
      return !bound.isNull();
    }
    return !bound.inCore().isWithin(rules.query().target());
  }

  /** Scales and divides as a merger does, so that a total of one window is that window. */
  private ServedBound bound(double[] sums, SketchSlots.Merged merged, Measure measure) {
    ServedBound top = rules.sum(sums, rules.slotOf(measure.numerator()));
    if (measure.numerator().isSketch()) {
      return merged.bound(rules.slotOf(measure.numerator()), measure, top.orZero().high());
    }
    Optional<ServedBound> bottom = measure.denominator().map(d -> rules.sum(sums, rules.slotOf(d)));
    if (top.isNull() || bottom.filter(ServedBound::isNull).isPresent()) {
      return ServedBound.UNDEFINED;
    }
    if (rules.isSigned(rules.slotOf(measure.numerator()))) {
      return ServedBound.signedRatio(
          top, bottom.orElse(new ServedBound(1, 1, 1)), measure.factor());
    }
    return ServedBound.of(
        bottom.isEmpty()
            ? top.inCore().times(measure.factor())
            : top.inCore().over(bottom.get().inCore(), measure.factor()));
  }
}
