package dev.weir.engine;

import dev.weir.core.fetch.FetchPriority;
import dev.weir.core.fetch.InputLog;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Consumer;
import org.apache.kafka.common.TopicPartition;

/** One thread's connections to the input topic. Only {@link #wakeUp} is for other threads. */
public interface InputConnection extends AutoCloseable {
  /** What can be asked. Handlers are called from {@link #exchange}. */
  InputLog log();

  /**
   * Gets ready to read a partition between two past boundaries, a little with each call. It says
   * whether it is ready.
   */
  default boolean reachBack(int partition, long fromMs, long toMs) {
    return true;
  }

  /** What a partition's number stands for. */
  TopicPartition at(int partition);

  /** Sends, waits, receives and calls handlers. Responses stay good until {@link #recycle}. */
  void exchange(long timeoutMs);

  /** Reuses the memory of every response so far. */
  default void recycle() {}

  /** Says whether responses may take a little longer, if that saves CPU. */
  default void beUnhurried(boolean unhurried) {}

  /** Holds back this node's fetches for the next moment, if they would delay a commit. */
  void keepLinkClear(long dueInMs);

  /** Says what its fetches are for from now on, those that are waiting included. */
  void fetchAs(FetchPriority priority);

  /** Cuts a wait in {@link #exchange} short. */
  void wakeUp();

  /** Makes a request and waits for its answer about one partition; empty if it failed. */
  default <T> Optional<T> await(
      int partition, Consumer<Consumer<Map<Integer, ? extends T>>> request) {
    List<Map<Integer, ? extends T>> answers = new ArrayList<>();
    request.accept(answers::add);
    while (answers.isEmpty()) {
      exchange(50);
    }
    return Optional.ofNullable(answers.get(0).get(partition));
  }

  @Override
  void close();
}
