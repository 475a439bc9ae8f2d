package dev.weir.gateway.health;

import java.util.List;

/**
 * How one window of the job's most frequent query went.
 *
 * @param delayMs from its close, which is its end plus any lateness, until its last shard was
 *     committed
 * @param rowsOnTarget the rows that are not degraded, other than by invalid events
 */
public record WindowHealth(
    long windowEnd,
    long delayMs,
    boolean late,
    long events,
    long rows,
    long rowsOnTarget,
    List<String> reasons) {}
