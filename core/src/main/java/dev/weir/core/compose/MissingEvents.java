package dev.weir.core.compose;

import dev.weir.core.job.RecordLimits;
import java.util.Set;
import java.util.function.IntToDoubleFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * The events that a run of panes is missing, as each measure must allow for them.
 *
 * @param all infinite if even their number is unknown
 * @param spared the measures whose rows' own bounds are enough, since some sources cannot add to
 *     them
 * @param cap by measure, the most that one of them can be worth
 */
record MissingEvents(double all, Set<Integer> spared, IntToDoubleFunction cap) {
  static final MissingEvents NONE = new MissingEvents(0, Set.of(), measure -> 0);

  static MissingEvents of(PaneColumns columns, PaneInputCounts panes, RecordLimits limits) {
    // A pane that is gone has no rows to widen, but it leaves what is unlisted unbounded.
    return new MissingEvents(
        panes.missing,
        IntStream.of(columns.sums)
            .filter(m -> !columns.isFedByEverySource(m) && Double.isFinite(panes.unlisted[m]))
            .boxed()
            .collect(Collectors.toSet()),
        measure -> limits.mostPerRecord(columns.query.measures().get(measure).numerator()));
  }

  double of(int measure) {
    return all == 0 || spared.contains(measure) ? 0 : all;
  }
}
