package dev.weir.gateway.row;

import dev.weir.core.job.Query;
import dev.weir.core.job.ResultSchedule;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.ToLongFunction;

/**
 * A query's final result for a window: that of every shard, in shard order.
 *
 * @param committedMs when the last shard was committed, by the log's clock
 * @param breakdown whether the query was one when this was published
 */
public record WindowResult(
    Query query,
    List<ShardResult> shards,
    long committedMs,
    boolean late,
    List<String> reasons,
    boolean breakdown) {

  public static WindowResult of(
      Query query, ResultSchedule schedule, boolean breakdown, List<ShardResult> shards) {
    long committedMs = 0;
    boolean late = false;
    Set<String> reasons = new TreeSet<>();
    for (ShardResult result : shards) {
      committedMs = Math.max(committedMs, result.committedMs());
      late |= result.late(schedule);
      reasons.addAll(result.summary().reasons());
    }
    return new WindowResult(query, shards, committedMs, late, List.copyOf(reasons), breakdown);
  }

  /** A recount comes after any deadline, so it is late only if the result was. */
  public WindowResult inPlaceOf(WindowResult result) {
    return new WindowResult(query, shards, committedMs, result.late, reasons, breakdown);
  }

  public long startMs() {
    return shards.get(0).summary().startMs();
  }

  public long endMs() {
    return shards.get(0).summary().endMs();
  }

  /** How a window by arrival was cut, if no node saw its boundary. */
  public Optional<String> cutBy() {
    return shards.stream()
        .map(result -> result.summary().cutBy())
        .filter(Objects::nonNull)
        .findFirst();
  }

  /** The most that a group without a row can have, whichever shard it belongs to. */
  public double unlisted(String measure) {
    double most = 0;
    for (ShardResult result : shards) {
      most = Math.max(most, result.summary().eachUnlisted(measure));
    }
    return most;
  }

  /** The least that any group without a row can have, which is below 0 only for a signed sum. */
  public double leastUnlisted(String measure) {
    return shards.stream().mapToDouble(r -> r.summary().leastUnlisted(measure)).min().orElse(0);
  }

  public long sum(ToLongFunction<ShardResult> count) {
    return shards.stream().mapToLong(count).sum();
  }
}
