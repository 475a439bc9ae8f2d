package dev.weir.gateway.http;

import dev.weir.gateway.store.Filter;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Executor;
import java.util.concurrent.ScheduledThreadPoolExecutor;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;

/** A thread that never blocks on a socket, and the subscribers that it alone touches. */
final class Lane implements Executor, AutoCloseable {

  private static final int MOST_SHARED_BYTES = 4 << 20;

  /** All that decides the bytes of a window's event. */
  record EventKey(String query, long startMs, String id, Filter filter, boolean operator) {}

  final List<Subscriber> subscribers = new ArrayList<>();

  /** Events of one chunk from the last second. Most subscribers want what another just had. */
  private final Map<EventKey, ByteBuffer> shared = new HashMap<>();

  private int sharedBytes;

  private final ScheduledThreadPoolExecutor thread =
      new ScheduledThreadPoolExecutor(
          1, task -> new Thread(task, "weir-streams"), new ThreadPoolExecutor.DiscardPolicy());

  /** Begins to call {@code sweep} every second. */
  @SuppressWarnings("FutureReturnValueIgnored") // It ends with the thread.
  void sweepWith(Consumer<Lane> sweep) {
    thread.scheduleWithFixedDelay(
        () -> {
          shared.clear();
          sharedBytes = 0;
          sweep.accept(this);
        },
        1,
        1,
        TimeUnit.SECONDS);
  }

  /** Null if no subscriber has lately shared it. */
  ByteBuffer shared(EventKey key) {
    ByteBuffer event = shared.get(key);
    return event == null ? null : event.duplicate();
  }

  void share(EventKey key, ByteBuffer event) {
    if (sharedBytes < MOST_SHARED_BYTES) {
      sharedBytes += event.remaining();
      shared.put(key, event.duplicate());
    }
  }

  @Override
  public void execute(Runnable task) {
    thread.execute(task);
  }

  @Override
  public void close() {
    thread.shutdownNow();
  }
}
