package dev.weir.engine.merge;

import dev.weir.core.merge.Merger;
import dev.weir.engine.Context;
import dev.weir.engine.Worker;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/** A node's merger role: threads for each shard in which it has a seat. For any thread. */
public final class Seats implements AutoCloseable {

  /**
   * A stratum in a merger: its sums, its share of a group, a row, that row's JSON, and its plan.
   */
  private static final int HEAP_BYTES_PER_STRATUM = 3000;

  private static final int MOST_ROOM = 200_000;

  private record Running(Seat seat, List<Worker> workers) {}

  private final Context context;
  private final MergeMeters meters;
  private final long startedMs;
  private final Map<Integer, Running> running = new TreeMap<>();

  public Seats(Context context) {
    this.context = context;
    meters = new MergeMeters(context.meters(), context.layout().job().queries());
    startedMs = context.clock().nowMs();
  }

  /** Makes these the node's seats: for each shard, the nodes that sit in it. */
  public synchronized void take(Map<Integer, List<String>> seats) {
    for (int shard : shards()) {
      if (!seats.containsKey(shard)) {
        running.remove(shard).workers().forEach(Worker::stop);
      }
    }
    long heapEach = Runtime.getRuntime().maxMemory() / 3 / Math.max(1, seats.size());
    int room = (int) Math.min(MOST_ROOM, heapEach / 2 / HEAP_BYTES_PER_STRATUM);
    seats.forEach(
        (shard, nodes) -> {
          if (running.containsKey(shard)) {
            running.get(shard).seat().seated(nodes);
          } else {
            var settings = new Merger.Settings(shard, context.exact(), room, heapEach / 2);
            Seat seat = new Seat(context, settings, nodes, meters, startedMs);
            Worker merging = context.start("shard-" + shard, seat);
            Worker pulsing = context.start("pulse-" + shard, new Pulser(context, seat, shard));
            running.put(shard, new Running(seat, List.of(merging, pulsing)));
          }
        });
  }

  public synchronized List<Integer> shards() {
    return List.copyOf(running.keySet());
  }

  public synchronized List<Integer> publishing() {
    return shards().stream().filter(shard -> running.get(shard).seat().isPublishing()).toList();
  }

  public synchronized double rowsKeptShare() {
    return running.values().stream().mapToDouble(r -> r.seat().rowsKeptShare()).average().orElse(1);
  }

  @Override
  public synchronized void close() {
    running.values().forEach(each -> each.workers().forEach(Worker::stop));
    running.values().forEach(each -> each.workers().forEach(Worker::close));
    running.clear();
  }
}
