package dev.weir.core.merge;

import dev.weir.core.estimate.Bound;
import dev.weir.core.estimate.MinMaxBounds;
import dev.weir.core.job.CompiledJob;
import dev.weir.core.job.GroupMap;
import dev.weir.core.job.Measure;
import dev.weir.core.sample.MinMaxTable;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;

/** Bounds one MIN or MAX for each row of a window, from the tables of the row's strata. */
final class GroupMinMaxBounds {

  private final CompiledJob compiled;
  private final Measure measure;
  private final int table;
  private final int source;
  private final int[] labelPlaces;

  /** Whether each event of the window is in some stratum's sums. */
  private final boolean allScanned;

  // The group in hand. A breakdown's rows come group by group.
  private GroupSums group;
  private Map<List<String>, Long> seen;
  private OptionalLong perhaps;

  GroupMinMaxBounds(
      CompiledJob compiled, CompiledJob.Output output, Measure measure, WindowSums sums) {
    this.compiled = compiled;
    this.measure = measure;
    CompiledJob.Extreme extreme = compiled.extremeOf(output.query(), measure.numerator());
    table = compiled.extremes().indexOf(extreme);
    source = output.sourceOf().get(measure.numerator());
    labelPlaces =
        extreme.labelFields().stream().mapToInt(output.query().groupBy()::indexOf).toArray();
    CompiledJob.Source values = output.sources().get(source);
    allScanned = !sums.input(values).skipsAny() && sums.worstCase(values) == 0;
  }

  /** The bound for a row, which is a group or a part of one. */
  Bound bound(GroupSums ofGroup, List<String> key) {
    if (!ofGroup.equals(group)) {
      gather(ofGroup);
    }
    String[] labels = new String[labelPlaces.length];
    Arrays.setAll(labels, i -> key.get(labelPlaces[i]));
    Long own = seen.get(Arrays.asList(labels));
    return MinMaxBounds.of(
        compiled.job(),
        measure,
        own == null ? OptionalLong.empty() : OptionalLong.of(own),
        perhaps);
  }

  private void gather(GroupSums next) {
    group = next;
    seen = new GroupMap<>();
    perhaps =
        allScanned && group.estimator(source).isWhole()
            ? OptionalLong.empty()
            : OptionalLong.of(MinMaxBounds.mostPossible(compiled.job(), measure));
    for (StratumSums stratum : group.strata()) {
      MinMaxTable values = stratum.extremes(table);
      values.forEach((labels, value) -> seen.merge(labels, value, Math::max));
      values
          .spilled()
          .ifPresent(spill -> perhaps = OptionalLong.of(Math.max(spill, perhaps.orElse(spill))));
    }
  }
}
