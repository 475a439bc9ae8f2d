package dev.weir.engine;

import dev.weir.kafka.DaemonThreads;
import dev.weir.kafka.ThreadProgress;
import dev.weir.query.expression.MatchProgress;
import java.util.Collections;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;

/**
 * A thread that takes steps until it is stopped. An exception from a step fails the whole node:
 * other nodes are ready to take over, and one that limps could only delay them.
 */
public final class WorkerThread implements AutoCloseable {

  /** Each step must return within about a second. */
  public interface Task {
    void step();

    /** Runs last, on the same thread. */
    void finish();

    /** Called from another thread, to cut a waiting step short. */
    default void wakeUp() {}

    /** False if other nodes do its work anyway while it is stuck, so that its node may run on. */
    default boolean holdsUpOthers() {
      return true;
    }
  }

  private static final long STOP_TIMEOUT_MS = 3000;
  private static final Set<WorkerThread> ALIVE = ConcurrentHashMap.newKeySet();

  /** Only its own thread writes to it. */
  private static final class Activity {
    final ThreadProgress progress = new ThreadProgress();
    volatile boolean rests;
  }

  private static final ThreadLocal<Activity> ACTIVITY = ThreadLocal.withInitial(Activity::new);

  private final Task task;
  private final Thread thread;
  private final CompletableFuture<Void> failure;
  private final Activity activity = new Activity();
  private volatile boolean running = true;

  public WorkerThread(String name, Task task, CompletableFuture<Void> failure) {
    this.task = task;
    this.failure = failure;
    thread = new DaemonThreads("weir-" + name).newThread(this::run);
    thread.setUncaughtExceptionHandler((t, e) -> fail(e));
    thread.start();
  }

  /** Waits inside a step, unless the worker is stopped meanwhile. */
  public static void rest(long millis) {
    noteProgress(); // A loop that polls through a long outage adds up CPU time, but does not spin.
    ACTIVITY.get().rests = true;
    LockSupport.parkNanos(TimeUnit.MILLISECONDS.toNanos(millis));
    ACTIVITY.get().rests = false;
  }

  /** For a step that may rightly take minutes, so that its thread is not taken for stuck. */
  public static void noteProgress() {
    ThreadProgress.note();
  }

  /** All those of this process that have not ended. */
  static Set<WorkerThread> alive() {
    return Collections.unmodifiableSet(ALIVE);
  }

  Thread thread() {
    return thread;
  }

  /** Grows with each step, rest and note of progress. */
  long progress() {
    return activity.progress.count();
  }

  boolean holdsUpOthers() {
    return task.holdsUpOthers();
  }

  boolean isResting() {
    return activity.rests;
  }

  /** Fails the node, unless this worker has been asked to stop. */
  void fail(Throwable cause) {
    if (running) {
      failure.completeExceptionally(cause);
    }
  }

  private void run() {
    ACTIVITY.set(activity);
    activity.progress.adopt();
    MatchProgress.reportTo(ThreadProgress::note);
    ALIVE.add(this);
    try {
      while (running) {
        task.step();
        noteProgress();
      }
    } finally {
      ALIVE.remove(this);
      task.finish();
    }
  }

  /** Asks it to stop, without waiting. */
  public void stop() {
    running = false;
    LockSupport.unpark(thread);
    task.wakeUp();
  }

  /**
   * Stops it by interruption, so that a slow broker cannot delay a handover. Only for a task that
   * has nothing to save.
   */
  public void abandon() {
    stop();
    thread.interrupt();
  }

  @Override
  public void close() {
    stop();
    try {
      thread.join(STOP_TIMEOUT_MS);
      thread.interrupt();
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    }
  }
}
