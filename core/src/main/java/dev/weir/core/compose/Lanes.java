package dev.weir.core.compose;

import java.util.function.IntConsumer;
import java.util.stream.IntStream;

/**
 * The threads among which a composer splits its work. Each group's figures are worked out by one of
 * them, in the order in which one thread would, so no digit depends on the split.
 */
public interface Lanes {

  /** Does everything on the caller's thread. */
  Lanes ONE = (tasks, task) -> IntStream.range(0, tasks).forEach(task);

  /** Runs numbered tasks, in any order or at once, and returns when all that they wrote is seen. */
  void run(int tasks, IntConsumer task);
}
