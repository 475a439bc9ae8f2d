package dev.weir.core.job;

import java.util.List;

/**
 * One aggregate query over the job's tumbling window.
 *
 * @param target the widest arm of a bound, relative to its estimate, that is not degraded
 * @param deadlineMs how long after the window's end its result is due
 */
public record Query(
    String name,
    List<Integer> groupBy,
    Condition where,
    List<Measure> measures,
    double target,
    double confidence,
    long deadlineMs) {}
