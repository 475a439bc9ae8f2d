package dev.weir.gateway.store;

import static org.assertj.core.api.Assertions.assertThat;

import dev.weir.core.job.Job;
import dev.weir.gateway.Log;
import dev.weir.gateway.MemoryRollupLog;
import dev.weir.gateway.row.ResultLocation;
import dev.weir.gateway.row.ResultTopic;
import dev.weir.gateway.row.ServedBound;
import dev.weir.gateway.row.ShardResult;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.IntPredicate;
import java.util.function.Predicate;
import java.util.stream.IntStream;

/** A job's topics and the log's clock, for {@link SimulatedGateway}s. Windows are numbered. */
final class SimulatedJob implements PastResults, EvictedRowReader {
  static final Job JOB = Log.jobOfMinutes(3);
  static final int SHARDS = 2;
  static final int QUARTER = 5;
  static final int HOUR = 4 * QUARTER;
  static final int DAY = 24 * HOUR;
  static final int RETENTION = 7 * DAY;

  private static final long MIDNIGHT_MS = Log.START - 8 * 3_600_000;

  final MemoryRollupLog rollups = new MemoryRollupLog();
  Optional<DaySumsSnapshot> snapshot = Optional.empty();

  private final Log log = new Log(SHARDS, MIDNIGHT_MS, JOB);
  private final NavigableMap<Long, ShardResult> inOrder = new TreeMap<>();
  private final Map<ResultLocation, ShardResult> byLocation = new HashMap<>();
  private long written;
  private int published;
  private int now;

  static long timeOf(int nth) {
    return MIDNIGHT_MS + nth * JOB.windowLengthMs();
  }

  long nowMs() {
    return timeOf(now);
  }

  int published() {
    return published;
  }

  /** Lets the time of some windows pass with no results, and old results expire. */
  void pause(int windows) {
    now += windows;
    while (!inOrder.isEmpty()
        && inOrder.firstEntry().getValue().committedMs() < timeOf(now - RETENTION)) {
      byLocation.remove(inOrder.pollFirstEntry().getValue().location());
    }
  }

  void publish(int windows) {
    publish(windows, any -> false);
  }

  /** Each is published at its end or, in a backlog, at once. */
  void publish(int windows, IntPredicate isSampled) {
    for (int end = published + windows; published < end; published++) {
      pause(Math.max(0, published + 1 - now));
      for (int shard = 0; shard < SHARDS; shard++) {
        long spend = spendOf(published);
        var bound =
            isSampled.test(published) ? Log.bound(spend + 7, 0, 2 * spend) : Log.exact(spend);
        append(ResultTopic.RESULTS, published, shard, bound);
      }
    }
  }

  void recount(int nth) {
    for (int shard = 0; shard < SHARDS; shard++) {
      append(ResultTopic.RECOUNTS, nth, shard, Log.exact(spendOf(nth)));
    }
  }

  private void append(ResultTopic topic, int nth, int shard, Map<String, Object> spend) {
    ShardResult result =
        log.window(nth, shard)
            .row("c" + shard, "east", spend, 1000, 10)
            .commit(topic, nowMs() - timeOf(nth + 1));
    inOrder.put(written++, result);
    byLocation.put(result.location(), result);
  }

  void delete(ResultTopic topic) {
    inOrder.values().removeIf(each -> each.location().topic() == topic);
    byLocation.keySet().removeIf(each -> each.topic() == topic);
  }

  /** How many results and recounts there have been. */
  long written() {
    return written;
  }

  /** What is left of a topic, from the nth thing that was written to any. */
  List<ShardResult> from(long nth, ResultTopic topic) {
    return inOrder.tailMap(nth).values().stream()
        .filter(each -> each.location().topic() == topic)
        .toList();
  }

  @Override
  public void read(
      ResultTopic topic, long sinceMs, Windows wanted, Predicate<ShardResult> receiver) {
    for (ShardResult each : from(0, topic)) {
      if (each.committedMs() >= sinceMs && !receiver.test(each)) {
        return;
      }
    }
  }

  @Override
  public void read(List<ResultLocation> wanted, Consumer<ShardResult> found) {
    wanted.stream().map(byLocation::get).filter(Objects::nonNull).forEach(found);
  }

  private static long spendOf(int nth) {
    return 1_000_003L + nth;
  }

  static ServedBound truth(int from, int to) {
    double spend =
        SHARDS * (double) IntStream.range(from, to).mapToLong(SimulatedJob::spendOf).sum();
    return new ServedBound(spend, spend, spend);
  }

  /** Lets all results expire, and asks a new gateway for the total of a range. */
  void assertRollupsHave(int from, int to) {
    pause(RETENTION + 1);
    snapshot = Optional.empty();
    assertThat(SimulatedGateway.large(this).spend(from, to)).isEqualTo(truth(from, to));
  }
}
