package dev.weir.gateway.totals;

import dev.weir.core.job.Job;
import dev.weir.core.job.Query;
import dev.weir.gateway.row.GroupFilter;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;

/**
 * A total of a breakdown that picks and keeps apart only fields which a plain query has too. Both
 * add up the same events, but the plain query need not allow for what the breakdown left out of
 * other groups. That would swamp the few that were picked, and a limited token may not know it.
 */
public final class TotalsOfWholes {

  private final TotalsRules ofWholes;
  private final TotalsRules ofParts;
  private final GroupFilter filter;
  private final int[] by;

  private TotalsOfWholes(TotalsRules ofWholes, TotalsRules ofParts, GroupFilter filter, int[] by) {
    this.ofWholes = ofWholes;
    this.ofParts = ofParts;
    this.filter = filter;
    this.by = by;
  }

  /** Empty unless the filter picks some groups, and the one query can stand in for the other. */
  public static Optional<TotalsOfWholes> of(
      Job job, Query whole, Query parts, GroupFilter filter, int[] by) {
    if (whole.composition().isPresent()
        || parts.composition().isPresent()
        || job.isBreakdown(whole)
        || !job.isBreakdown(parts)
        || !whole.where().equals(parts.where())
        || whole.confidence() < parts.confidence()) {
      return Optional.empty();
    }
    TotalsRules ofWholes = new TotalsRules(job, whole);
    TotalsRules ofParts = new TotalsRules(job, parts);
    GroupFilter wholeFilter =
        filter.project(whole.groupBy().stream().mapToInt(parts.groupBy()::indexOf).toArray());
    int[] wholeBy =
        IntStream.of(by).map(p -> whole.groupBy().indexOf(parts.groupBy().get(p))).toArray();
    boolean standsIn =
        filter.restrictedPositions() > 0
            && wholeFilter.restrictedPositions() == filter.restrictedPositions()
            && IntStream.of(wholeBy).allMatch(position -> position >= 0)
            && ofWholes.measures().containsAll(ofParts.measures());
    return standsIn
        ? Optional.of(new TotalsOfWholes(ofWholes, ofParts, wholeFilter, wholeBy))
        : Optional.empty();
  }

  /** In the positions of the plain query. */
  public GroupFilter filter() {
    return filter;
  }

  /** In the positions of the plain query. */
  public int[] by() {
    return by.clone();
  }

  /** Narrows the total of some parts by that of their whole groups, once {@link #restate}d. */
  public GroupTotal limit(GroupTotal parts, GroupTotal wholes) {
    return ofParts.finisher().within(parts, wholes);
  }

  /** The plain query's totals, with the breakdown's measures and judged by its target. */
  public List<GroupTotal> restate(List<GroupTotal> totals) {
    return totals.stream().map(total -> ofParts.finisher().restate(total, ofWholes)).toList();
  }
}
