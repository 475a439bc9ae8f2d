package dev.weir.gateway.step;

import dev.weir.core.job.Query;

/**
 * The windows of a query that start in one step of time, as far as they have been published. A
 * change of the job that totals do not add up across divides a step in two.
 *
 * @param query as it was in the last of those windows
 * @param fromMs the start of the first, as {@code toMs} is the end of the last
 * @param isOver whether the query can have no later window in the step
 */
public record Step(Query query, long startMs, long endMs, long fromMs, long toMs, boolean isOver) {

  /** It stays the same while the step grows. */
  public String id() {
    return fromMs + "-" + endMs;
  }
}
