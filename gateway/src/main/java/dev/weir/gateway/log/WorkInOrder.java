package dev.weir.gateway.log;

import dev.weir.kafka.DaemonThreads;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.Semaphore;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;

/**
 * One thread's tasks, which other threads run for it, in order. All instances share a thread for
 * each core, and a limit on the bytes that waiting tasks hold.
 */
final class WorkInOrder {
  /** Until a task has so many bytes, none is worth another thread. */
  private static final int LEAST_BYTES = 64 << 10;

  private static final int MOST_BYTES =
      (int) Math.min(256 << 20, Runtime.getRuntime().maxMemory() / 32);
  private static final Semaphore ROOM = new Semaphore(MOST_BYTES);
  private static final ThreadPoolExecutor THREADS = threads();

  /** Null while every task has run on the owner's thread. */
  private CompletableFuture<Void> last;

  private static ThreadPoolExecutor threads() {
    int cores = Runtime.getRuntime().availableProcessors();
    var pool =
        new ThreadPoolExecutor(
            cores,
            cores,
            1,
            TimeUnit.MINUTES,
            new LinkedBlockingQueue<>(),
            new DaemonThreads("weir-rows"));
    pool.allowCoreThreadTimeOut(true);
    return pool;
  }

  /** It waits while too many bytes do. */
  void add(int bytes, Runnable task) {
    if (last == null && (bytes < LEAST_BYTES || THREADS.getMaximumPoolSize() == 1)) {
      task.run();
      return;
    }
    int held = Math.min(bytes, MOST_BYTES);
    ROOM.acquireUninterruptibly(held);
    last =
        (last == null ? CompletableFuture.<Void>completedFuture(null) : last)
            .thenRunAsync(task, THREADS)
            .whenComplete((done, failure) -> ROOM.release(held));
  }

  boolean isDone() {
    return last == null || last.isDone();
  }

  /** Returns once every task has run, and throws if one did. */
  void await() {
    if (last != null) {
      last.join();
    }
  }
}
