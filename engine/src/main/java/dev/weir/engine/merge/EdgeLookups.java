package dev.weir.engine.merge;

import dev.weir.core.fetch.EdgeFinder;
import dev.weir.core.merge.Edges;
import dev.weir.engine.Context;
import dev.weir.engine.Worker;
import dev.weir.engine.log.Brokers;
import dev.weir.engine.read.KafkaInputLog;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/** Runs one {@link EdgeFinder} for all of a node's mergers, on connections of its own. */
final class EdgeLookups implements Worker.Task {

  private static final long BUSY_MS = 20;
  private static final long IDLE_MS = 1000;
  private static final long FORGET_NS = 2_000_000_000L;

  /** When each was last made. */
  private final Map<Edges.Request, Long> requests = new ConcurrentHashMap<>();

  /** By window and partition. */
  private final Map<Long, Map<Integer, Edges>> found = new ConcurrentHashMap<>();

  private final Brokers brokers;
  private final EdgeFinder finder;

  EdgeLookups(Context context) {
    brokers = new Brokers(context.kafka(), context.layout().job().topic());
    finder =
        new EdgeFinder(
            new KafkaInputLog(brokers, context.clock(), context.input()),
            context.layout().job().windowMs(),
            () -> {});
  }

  /** For any thread. */
  Map<Integer, Edges> find(Edges.Request request) {
    if (requests.put(request, System.nanoTime()) == null) {
      brokers.wakeUp();
    }
    return Map.copyOf(found.getOrDefault(request.windowMs(), Map.of()));
  }

  @Override
  public void step() {
    requests.values().removeIf(madeNs -> System.nanoTime() - madeNs > FORGET_NS);
    Map<Long, Map<Integer, Edges>> latest = new HashMap<>();
    for (Edges.Request request : requests.keySet()) {
      latest.computeIfAbsent(request.windowMs(), w -> new HashMap<>()).putAll(finder.find(request));
    }
    found.putAll(latest);
    found.keySet().retainAll(latest.keySet());
    brokers.poll(finder.step() ? BUSY_MS : IDLE_MS);
  }

  @Override
  public void wakeUp() {
    brokers.wakeUp();
  }

  @Override
  public void finish() {
    brokers.close();
  }
}
