package dev.weir.gateway.store;

import dev.weir.core.job.Query;
import java.util.List;
import java.util.function.ToLongFunction;

/** A query's final result for a window: that of every shard, in shard order. */
public record Window(Query query, List<Result> shards) {

  public long startMs() {
    return shards.get(0).startMs();
  }

  public long endMs() {
    return shards.get(0).summary().endMs();
  }

  /** When the last shard was committed, by the log's clock. */
  public long committedMs() {
    return shards.stream().mapToLong(Result::committedMs).max().orElseThrow();
  }

  public boolean late() {
    return shards.stream().anyMatch(result -> result.late(query.deadlineMs()));
  }

  public List<String> reasons() {
    return shards.stream()
        .flatMap(result -> result.summary().reasons().stream())
        .distinct()
        .sorted()
        .toList();
  }

  /** The most that a group without a row can have, whichever shard it belongs to. */
  public double unlisted(String measure) {
    double most = 0;
    for (Result result : shards) {
      most = Math.max(most, result.summary().eachUnlisted(measure));
    }
    return most;
  }

  public long sum(ToLongFunction<Result> count) {
    return shards.stream().mapToLong(count).sum();
  }
}
