package dev.weir.gateway.http;

import dev.weir.gateway.store.ResultStore;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Executor;
import java.util.concurrent.ScheduledThreadPoolExecutor;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A thread that never blocks on a socket, and the subscribers that it alone touches. */
final class SseThread implements Executor, AutoCloseable {

  private static final Logger LOG = LoggerFactory.getLogger(SseThread.class);

  final List<SseSubscriber> subscribers = new ArrayList<>();
  final RenderedSseEventCache events;

  private final ScheduledThreadPoolExecutor thread =
      new ScheduledThreadPoolExecutor(
          1, task -> new Thread(task, "weir-streams"), new ThreadPoolExecutor.DiscardPolicy());

  SseThread(ResultStore store) {
    events = new RenderedSseEventCache(store);
  }

  /** Begins to call {@code sweep} every second. */
  @SuppressWarnings("FutureReturnValueIgnored") // It ends with the thread.
  void sweepWith(Consumer<SseThread> sweep) {
    thread.scheduleWithFixedDelay(
        logged(
            () -> {
              events.forget();
              sweep.accept(this);
            }),
        1,
        1,
        TimeUnit.SECONDS);
  }

  /** Tells every subscriber that there may be a new window. */
  void wake() {
    execute(
        () -> {
          events.forget();
          subscribers.forEach(SseSubscriber::advance);
        });
  }

  @Override
  public void execute(Runnable task) {
    thread.execute(logged(task));
  }

  /** The executor would hide a failure, and never sweep again after one. */
  private static Runnable logged(Runnable task) {
    return () -> {
      try {
        task.run();
      } catch (RuntimeException bug) {
        LOG.error("Failed to serve a stream", bug);
      }
    };
  }

  @Override
  public void close() {
    thread.shutdownNow();
  }
}
