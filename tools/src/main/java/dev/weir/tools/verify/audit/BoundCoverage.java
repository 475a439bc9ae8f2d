package dev.weir.tools.verify.audit;

import dev.weir.core.job.Query;
import dev.weir.tools.verify.audit.ParsedResultRecord.Heading;
import dev.weir.tools.verify.audit.ParsedResultRecord.Row;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * How often bounds that are not exact hold the truth, in every slice that must hold by itself: by
 * query and measure, for each basis, and for flagged and unflagged answers apart. Open bounds have
 * a slice of their own, since they would flatter any other.
 */
final class BoundCoverage {

  /** The chance that an audit of honest results fails, over all slices together. */
  private static final double FALSE_ALARM = 1e-4;

  private static final String ALL = "all";

  private record Slice(String query, String measure, String answers) {}

  private final Map<Slice, MissRateCheck> slices = new HashMap<>();

  void add(PublishedWindow window, Row row, int measure, String name, boolean missed) {
    Heading heading = row.heading();
    boolean independent = heading.query().composition().isEmpty() && isIndependent(row);
    for (String answers : kinds(row, row.measures().get(measure))) {
      rate(heading.query(), name, answers).add(window.trial(), missed, independent);
      // The measures of one row rise and fall together.
      rate(heading.query(), ALL, answers).add(window.trial(), missed, false);
    }
  }

  /** A window's unlisted bounds are one promise, about all of its groups at once. */
  void addUnlisted(PublishedWindow window, boolean missed) {
    rate(window.query(), ALL, "unlisted")
        .add(window.trial(), missed, window.query().composition().isEmpty());
  }

  /** One claim about HAVING or a top-N: that a row belongs, or that a group with none does not. */
  void addSelection(PublishedWindow window, String kind, boolean missed) {
    rate(window.query(), "selection", kind).add(window.trial(), missed, false);
  }

  List<AuditReport.Slice> judge(BreachTally breaches) {
    List<AuditReport.Slice> all = new ArrayList<>();
    slices.forEach(
        (slice, rate) -> all.add(rate.report(slice.query(), slice.measure(), slice.answers())));
    all.sort(Comparator.comparing(AuditReport.Slice::name));
    for (AuditReport.Slice slice : all) {
      if (slice.pValue() < FALSE_ALARM / all.size()) {
        breaches.add(ContractBreachKind.COVERAGE, slice.shortfall());
      }
    }
    return all;
  }

  private static List<String> kinds(Row row, PublishedBound bound) {
    if (bound.isOpen()) {
      return List.of("open");
    }
    List<String> kinds = new ArrayList<>(List.of(ALL));
    kinds.add(row.heading().degraded() ? "flagged" : "unflagged");
    if (row.heading().reasons().contains(DegradedReasons.MISSING_INPUT)) {
      kinds.add(DegradedReasons.MISSING_INPUT);
    }
    if (row.basis() != Basis.UNSTATED) {
      kinds.add(row.basis().word());
    }
    return kinds;
  }

  /**
   * Whether a row's luck is its own. Groups share draws when blocks are skipped. A row then says
   * that it is extrapolated or, if it states no basis, is flagged and has no exact measure.
   * Distinct counts of the same values share their hashes.
   */
  private static boolean isIndependent(Row row) {
    return row.basis() != Basis.EXTRAPOLATED
        && !row.heading().query().hasSketches()
        && (!row.heading().degraded() || row.measures().stream().anyMatch(PublishedBound::isExact));
  }

  private MissRateCheck rate(Query query, String measure, String answers) {
    return slices.computeIfAbsent(
        new Slice(query.name(), measure, answers),
        slice -> new MissRateCheck(query.stated().confidence()));
  }
}
