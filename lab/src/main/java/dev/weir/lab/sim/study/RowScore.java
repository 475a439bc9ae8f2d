package dev.weir.lab.sim.study;

import dev.weir.core.estimate.Bound;
import dev.weir.core.estimate.DoubleList;
import dev.weir.core.job.Query;
import dev.weir.core.merge.Merger;
import dev.weir.core.merge.Result;
import java.util.BitSet;
import java.util.List;

/** How often one measure's bounds held in a job's first query, and how wide they were. */
final class RowScore {

  final CoverageCount rows = new CoverageCount();

  /** The rows that would have no flag if this were their only measure. */
  final CoverageCount unflagged = new CoverageCount();

  final CoverageCount byAmount = new CoverageCount();
  private final DoubleList arms = new DoubleList();

  void add(Merger.Draft draft, WindowPopulation window, int measure) {
    Query query = draft.result().answers().get(0).query();
    List<Result.Row> answer = draft.result().answers().get(0).rows();
    BitSet flaggedAnyway = draft.decision().priorEvidence().plannedTooSmall().get(0);
    var truth = window.truth().groups(query);
    for (int row = 0; row < answer.size(); row++) {
      double exact = truth.get(answer.get(row).group()).value(query, measure);
      Bound bound = answer.get(row).measures().get(measure);
      boolean holds = bound.low() <= exact && exact <= bound.high();
      rows.add(holds, 1);
      byAmount.add(holds, exact);
      if (bound.isWithin(query.target()) && !flaggedAnyway.get(row)) {
        unflagged.add(holds, 1);
      }
      arms.add(Math.max(bound.high() - bound.estimate(), bound.estimate() - bound.low()) / exact);
    }
  }

  /** A quantile of the rows' longer arms, as shares of the truth. */
  double arm(double quantile) {
    double[] sorted = arms.sorted();
    return sorted[(int) (quantile * sorted.length)];
  }

  double unflaggedShare() {
    return unflagged.answers() / (double) rows.answers();
  }

  /** Whether rows held at a rate, and unflagged ones did to within two standard errors. */
  boolean holdsAt(double stated) {
    return rows.share() >= stated && unflagged.isAbout(stated);
  }
}
