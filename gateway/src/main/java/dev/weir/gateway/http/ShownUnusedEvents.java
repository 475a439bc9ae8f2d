package dev.weir.gateway.http;

import dev.weir.core.job.Job;
import dev.weir.core.recount.ShortfallCause;
import dev.weir.gateway.totals.GroupTotal;
import dev.weir.gateway.totals.UnusedEvents;
import java.util.List;

/**
 * What one caller is told of the events that a range may lack.
 *
 * @param pastTolerance whether they degrade any total of the answer, or would degrade every one
 */
record ShownUnusedEvents(UnusedEvents counts, boolean pastTolerance) {

  static ShownUnusedEvents of(
      UnusedEvents unused, Job job, boolean readsEveryGroup, List<GroupTotal> totals) {
    boolean degradesOne =
        totals.stream()
            .map(GroupTotal::reasons)
            .anyMatch(
                its ->
                    its.contains(ShortfallCause.INVALID_INPUT.code())
                        || its.contains(ShortfallCause.LATE_INPUT.code()));
    return new ShownUnusedEvents(
        readsEveryGroup ? unused : unused.roundedUp(),
        degradesOne || !unused.causes(job.tolerance()).isEmpty());
  }
}
