package dev.weir.engine.scan;

import dev.weir.kafka.DaemonThreads;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.Queue;
import java.util.function.Supplier;
import org.apache.kafka.common.errors.InterruptException;

/**
 * Ranges of past input that several threads share. Each is taken once, in the order given, and a
 * thread that fails stops them all. For any thread.
 */
public final class RangeQueue<R> {

  private final Queue<R> untaken = new ArrayDeque<>();
  private long toCome;
  private int running;
  private Throwable failure;
  private volatile boolean isStopped;

  /** For so many ranges, which are {@linkplain #add added} as there is room for what they give. */
  public RangeQueue(long ranges) {
    toCome = ranges;
  }

  public static <R> RangeQueue<R> of(Collection<R> ranges) {
    RangeQueue<R> queue = new RangeQueue<>(ranges.size());
    ranges.forEach(queue::add);
    return queue;
  }

  public synchronized void add(R range) {
    untaken.add(range);
    toCome--;
    notifyAll();
  }

  /** Waits for the next range. Empty once none is left, or it is stopped. */
  public synchronized Optional<R> take() {
    while (untaken.isEmpty() && toCome > 0 && !isStopped) {
      awaitChange();
    }
    return isStopped ? Optional.empty() : Optional.ofNullable(untaken.poll());
  }

  /** Starts threads that each {@link #take} ranges until they get none. It does not wait. */
  public synchronized void start(int mostThreads, Runnable reader) {
    for (int i = 0; i < Math.min(mostThreads, untaken.size() + toCome); i++) {
      Thread thread =
          new DaemonThreads("weir-scan-" + i)
              .newThread(
                  () -> {
                    reader.run();
                    ended();
                  });
      thread.setUncaughtExceptionHandler((its, cause) -> failed(cause));
      thread.start();
      running++;
    }
  }

  /** The same on this machine's cores. It gives what each thread found, or the first failure. */
  public synchronized <T> List<T> run(int mostThreads, Supplier<T> reader) {
    List<T> found = Collections.synchronizedList(new ArrayList<>());
    // On one core too, a second thread can work while the first waits for a fetch.
    int cores = Math.max(2, Runtime.getRuntime().availableProcessors());
    start(Math.min(mostThreads, cores), () -> found.add(reader.get()));
    while (running > 0 && failure == null) {
      awaitChange();
    }
    throwIfFailed();
    return found;
  }

  /** Throws what the first of its threads to fail has thrown. */
  public synchronized void throwIfFailed() {
    if (failure instanceof Error error) {
      throw error;
    } else if (failure != null) {
      throw failure instanceof RuntimeException e ? e : new IllegalStateException(failure);
    }
  }

  /** Gives out no more. Its threads should also drop the ranges that they have in hand. */
  public synchronized void stop() {
    isStopped = true;
    notifyAll();
  }

  public boolean isStopped() {
    return isStopped;
  }

  private synchronized void ended() {
    running--;
    notifyAll();
  }

  private synchronized void failed(Throwable cause) {
    failure = failure == null ? cause : failure;
    stop();
  }

  @SuppressWarnings("WaitNotInLoop") // Its callers loop.
  private void awaitChange() {
    try {
      wait();
    } catch (InterruptedException e) {
      stop();
      throw new InterruptException(e);
    }
  }
}
