package dev.weir.gateway.row;

import dev.weir.core.job.Query;
import dev.weir.core.job.ResultSchedule;
import dev.weir.core.merge.Result.Basis;
import dev.weir.core.recount.ShortfallCause;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.OptionalDouble;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.ToLongFunction;
import java.util.stream.Stream;

/**
 * A query's final result for a window: that of every shard, in shard order.
 *
 * @param committedMs when the last shard was committed, by the log's clock
 * @param breakdown whether the query was one when this was published
 * @param misreadLow the lower bound of every value, if it is {@linkplain #asMisread misread}
 */
public record WindowResult(
    Query query,
    List<ShardResult> shards,
    long committedMs,
    boolean late,
    List<String> reasons,
    boolean breakdown,
    OptionalDouble misreadLow) {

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
    return new WindowResult(
        query, shards, committedMs, late, List.copyOf(reasons), breakdown, OptionalDouble.empty());
  }

  /**
   * What to answer about this window alone. Beside an uncertain cut, the values between its cuts
   * are right only as terms of a total.
   */
  public WindowResult asPublished() {
    List<ShardResult> published = shards.stream().map(ShardResult::asPublished).toList();
    List<String> all =
        Stream.concat(
                reasons.stream(), published.stream().flatMap(it -> it.summary().reasons().stream()))
            .distinct()
            .sorted()
            .toList();
    return new WindowResult(query, published, committedMs, late, all, breakdown, misreadLow);
  }

  /** A recount comes after any deadline, so it is late only if the result was. */
  public WindowResult inPlaceOf(WindowResult result) {
    return new WindowResult(
        query, shards, committedMs, result.late, reasons, breakdown, misreadLow);
  }

  /** The same, of a query that an earlier release may have misread. Only its estimates are left. */
  public WindowResult asMisread(double low) {
    return new WindowResult(
        query, shards, committedMs, late, withMisread(reasons), breakdown, OptionalDouble.of(low));
  }

  private static List<String> withMisread(List<String> reasons) {
    return Stream.concat(reasons.stream(), Stream.of(ShortfallCause.MISREAD.code()))
        .distinct()
        .sorted()
        .toList();
  }

  public ServedBound bound(ShardResult result, int row, int measure) {
    ServedBound stated = result.rows().bound(row, measure);
    return misreadLow.isPresent()
        ? new ServedBound(stated.estimate(), misreadLow.getAsDouble(), Double.POSITIVE_INFINITY)
        : stated;
  }

  public List<String> reasons(ShardResult result, int row) {
    return misreadLow.isPresent()
        ? withMisread(result.rows().reasons(row))
        : result.rows().reasons(row);
  }

  public Basis basis(ShardResult result, int row) {
    return misreadLow.isPresent() ? Basis.EXTRAPOLATED : result.basis(row);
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
    double most = misreadLow.isPresent() ? Double.POSITIVE_INFINITY : 0;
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
