package dev.weir.gateway.totals;

import dev.weir.core.arrival.edge.EdgeAllowance;
import dev.weir.core.arrival.edge.WindowEdges;
import dev.weir.core.job.Measure;
import dev.weir.core.merge.Result.Basis;
import dev.weir.core.recount.ShortfallCause;
import dev.weir.gateway.row.ServedBound;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/** Degrades a total that begins or ends at an unsound cut. Cuts inside it cost nothing. */
final class UncertainCutTotal {
  private UncertainCutTotal() {}

  /** From the total of the offsets between the cuts. Its pace takes the doubt at its worst. */
  static GroupTotal of(TotalsRules rules, GroupTotal asCut, WindowEdges edges) {
    if (edges.isSound()) {
      return asCut;
    }
    var allowance =
        new EdgeAllowance(
            rules.job(),
            rules.limits(),
            rules.measures().stream().map(Optional::of).toList(),
            edges);
    List<ServedBound> bounds =
        allowance
            .widen(
                asCut.bounds().stream()
                    .limit(rules.measures().size())
                    .map(ServedBound::inCore)
                    .toList())
            .stream()
            .map(ServedBound::of)
            .toList();
    Map<String, Double> pace = new LinkedHashMap<>(asCut.pace());
    for (Measure measure : rules.measures()) {
      pace.computeIfPresent(measure.name(), (name, most) -> most + allowance.above(measure));
    }
    List<String> reasons = new ArrayList<>(asCut.reasons());
    reasons.add(ShortfallCause.UNCERTAIN_CUT.code());
    return rules
        .finisher()
        .judged(asCut.group(), bounds, Basis.EXTRAPOLATED, reasons, asCut.sawInvalidInput(), pace);
  }
}
