package dev.weir.core.compose;

import dev.weir.core.job.Job;
import dev.weir.core.job.Measure;
import dev.weir.core.job.Query;
import dev.weir.core.job.SourceSubset;
import dev.weir.core.signed.SignedSumAnswer;
import java.util.ArrayList;
import java.util.List;
import java.util.function.IntToDoubleFunction;

/** Tells from the measures of a pane's row how many of its events can be of some sources. */
final class RowSources {

  /** A measure to which only a subset can add. */
  private record Witness(int measure, SourceSubset subset, boolean isSum, double cap) {}

  private final List<Witness> witnesses = new ArrayList<>();
  final List<SourceSubset> subsets;

  RowSources(Job job, Query query) {
    subsets = SourceSubset.allOf(job, SignedSumAnswer.stated(job, query));
    for (int at = 0; at < query.measures().size(); at++) {
      Measure measure = query.measures().get(at);
      SourceSubset subset = SourceSubset.of(job, query, measure.numerator()).orElse(null);
      if (subset != null && measure.denominator().isEmpty()) {
        double cap = measure.isAdditive() ? job.mostPerEvent(measure.numerator()) : 0;
        witnesses.add(new Witness(at, subset, measure.isAdditive(), cap));
      }
    }
  }

  /**
   * The most events of a subset that add to a measure which rests on it. Each adds at least one
   * unit to a sum, and the other sources' sums take events too. It is exact if the query counts the
   * subset's events.
   *
   * @param row gives each measure's estimate. Measure 0 counts events
   */
  long mostOf(SourceSubset subset, IntToDoubleFunction row) {
    double events = row.applyAsDouble(0);
    double most = 0;
    double fewestOthers = 0;
    for (Witness witness : witnesses) {
      double value = row.applyAsDouble(witness.measure);
      if (Double.isNaN(value)) {
        continue;
      }
      if (subset.contains(witness.subset)) {
        most += witness.isSum ? value : events;
      } else if (witness.cap > 0 && !subset.overlaps(witness.subset)) {
        fewestOthers = Math.max(fewestOthers, value / witness.cap);
      }
    }
    return Math.max(most > 0 ? 1 : 0, Math.round(Math.min(most, events - fewestOthers)));
  }
}
