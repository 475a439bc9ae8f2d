package dev.weir.engine.merge;

import dev.weir.core.fetch.FetchPriority;
import dev.weir.core.fetch.WindowOffsetFinder;
import dev.weir.core.merge.LeaderWindowOffsets;
import dev.weir.engine.InputConnection;
import dev.weir.engine.NodeContext;
import dev.weir.engine.WorkerThread;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/** Runs one {@link WindowOffsetFinder} for all of a node's mergers, on connections of its own. */
final class WindowOffsetLookups implements WorkerThread.Task {

  private static final long BUSY_MS = 20;
  private static final long IDLE_MS = 1000;
  private static final long FORGET_NS = 2_000_000_000L;

  /** For each request, when a merger last made it. */
  private final Map<LeaderWindowOffsets.Request, Long> requests = new ConcurrentHashMap<>();

  /** By window and partition. */
  private final Map<Long, Map<Integer, LeaderWindowOffsets>> found = new ConcurrentHashMap<>();

  private final InputConnection input;
  private final WindowOffsetFinder finder;

  WindowOffsetLookups(NodeContext context) {
    input = context.source().connect();
    input.fetchAs(FetchPriority.COUNTING);
    finder =
        new WindowOffsetFinder(input.log(), context.compiled().job().windowLengthMs(), () -> {});
  }

  /** For any thread. */
  Map<Integer, LeaderWindowOffsets> find(LeaderWindowOffsets.Request request) {
    if (requests.put(request, System.nanoTime()) == null) {
      input.wakeUp();
    }
    return Map.copyOf(found.getOrDefault(request.windowMs(), Map.of()));
  }

  @Override
  public void step() {
    requests.values().removeIf(madeNs -> System.nanoTime() - madeNs > FORGET_NS);
    Map<Long, Map<Integer, LeaderWindowOffsets>> latest = new HashMap<>();
    for (LeaderWindowOffsets.Request request : requests.keySet()) {
      latest.computeIfAbsent(request.windowMs(), w -> new HashMap<>()).putAll(finder.find(request));
    }
    found.putAll(latest);
    found.keySet().retainAll(latest.keySet());
    input.exchange(finder.step() ? BUSY_MS : IDLE_MS);
    input.recycle();
  }

  @Override
  public void wakeUp() {
    input.wakeUp();
  }

  @Override
  public void finish() {
    input.close();
  }
}
