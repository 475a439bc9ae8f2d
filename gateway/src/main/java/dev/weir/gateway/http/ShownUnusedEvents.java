package dev.weir.gateway.http;

import dev.weir.core.job.Job;
import dev.weir.gateway.totals.UnusedEvents;

/**
 * What one caller is told of the events that a range may lack.
 *
 * @param pastTolerance whether they degrade its totals, even those of groups that have no row
 */
record ShownUnusedEvents(UnusedEvents counts, boolean pastTolerance) {

  static ShownUnusedEvents of(UnusedEvents unused, Job job, boolean readsEveryGroup) {
    return new ShownUnusedEvents(
        readsEveryGroup ? unused : unused.roundedUp(), !unused.causes(job.tolerance()).isEmpty());
  }
}
