package dev.weir.gateway.limit;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The threads that answer questions. Callers take turns, and no caller gets all of several threads,
 * so a flood of costly questions delays only the one who asks them.
 */
public final class FairRequestExecutor implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(FairRequestExecutor.class);

  /** One caller's tasks. It is in {@link #turns} whenever another of them may start. */
  private static final class Caller {
    final Object key;
    final Deque<Task> waiting = new ArrayDeque<>();
    int running;
    boolean hasTurn;

    Caller(Object key) {
      this.key = key;
    }
  }

  /** Either its work is run or, if the queue overflows, its refusal. */
  private static final class Task {
    final Runnable work;
    final Runnable refusal;
    Caller caller;

    Task(Runnable work, Runnable refusal) {
      this.work = work;
      this.refusal = refusal;
    }
  }

  private final Map<Object, Caller> callers = new HashMap<>();
  private final Deque<Caller> turns = new ArrayDeque<>();
  private final List<Task> overflow = new ArrayList<>();
  private final FairShareResourceLimiter<Task> queued;
  private final String name;
  private final int threads;
  private boolean closed;

  public FairRequestExecutor(String name, int threads, int mostQueued) {
    this.name = name;
    this.threads = threads;
    queued = new FairShareResourceLimiter<>(mostQueued, overflow::add);
  }

  public void start() {
    for (int thread = 0; thread < threads; thread++) {
      new Thread(this::work, name).start();
    }
  }

  public void submit(Object callerKey, Runnable work, Runnable refusal) {
    enqueue(callerKey, new Task(work, refusal)).forEach(task -> task.refusal.run());
  }

  /** Returns the tasks that no longer fit. */
  private synchronized List<Task> enqueue(Object callerKey, Task task) {
    task.caller = callers.computeIfAbsent(callerKey, Caller::new);
    task.caller.waiting.add(task);
    overflow.clear();
    queued.add(callerKey, task, 1);
    overflow.forEach(dropped -> dropped.caller.waiting.remove(dropped));
    schedule(task.caller);
    return List.copyOf(overflow);
  }

  private void schedule(Caller caller) {
    if (caller.hasTurn) {
      return;
    }
    if (!caller.waiting.isEmpty() && caller.running < Math.max(1, threads - 1)) {
      caller.hasTurn = true;
      turns.add(caller);
      notifyAll();
    } else if (caller.waiting.isEmpty() && caller.running == 0) {
      callers.remove(caller.key);
    }
  }

  private void work() {
    try {
      for (Task task = take(); task != null; task = take()) {
        run(task);
      }
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    }
  }

  /** No request may cost a worker, or its caller's turn, however it fails. */
  private void run(Task task) {
    try {
      task.work.run();
    } catch (RuntimeException | Error bug) {
      LOG.error("A task of {} failed", name, bug);
    } finally {
      finish(task);
    }
  }

  /** Null once closed. */
  private synchronized Task take() throws InterruptedException {
    while (!closed) {
      Caller caller = turns.poll();
      if (caller == null) {
        wait();
        continue;
      }
      Task task = caller.waiting.poll();
      caller.hasTurn = false;
      caller.running += task == null ? 0 : 1;
      schedule(caller);
      if (task != null) {
        queued.remove(task);
        return task;
      }
    }
    return null;
  }

  private synchronized void finish(Task task) {
    task.caller.running--;
    schedule(task.caller);
  }

  @Override
  public synchronized void close() {
    closed = true;
    notifyAll();
  }
}
