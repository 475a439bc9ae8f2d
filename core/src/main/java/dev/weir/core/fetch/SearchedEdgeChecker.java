package dev.weir.core.fetch;

import dev.weir.core.fetch.InputLog.Connection;
import dev.weir.core.fetch.InputLog.Leader;
import dev.weir.core.fetch.InputLog.Want;
import dev.weir.core.sample.EventBatch;
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Queue;
import java.util.function.BooleanSupplier;

/**
 * Checks where a search by time put a window's edge, against the batches on either side. A broker
 * answers with the offset that a record claims, and does not always check the claim. It fetches one
 * batch at a time from each broker, on a connection of its own, so that it delays no search.
 */
final class SearchedEdgeChecker {
  private static final int CONNECTION = 1;

  /**
   * A search's claim that the records before an offset are stamped before a time, and no others.
   *
   * @param isWanted whether anybody would still hear that it is false
   */
  record Edge(long offset, long timeMs, BooleanSupplier isWanted, Runnable onFalse) {}

  private record Look(Edge edge, Want want) {
    boolean refutes(EventBatch batch) {
      boolean shouldBeEarlier = want.offset() < edge.offset();
      return batch.isSound()
          && batch.baseOffset() <= want.offset()
          && shouldBeEarlier != batch.timestampMs() < edge.timeMs();
    }
  }

  private final InputLog log;

  /** A broker has an entry while it owes an answer. */
  private final Map<Integer, Queue<Look>> waiting = new HashMap<>();

  SearchedEdgeChecker(InputLog log) {
    this.log = log;
  }

  /** Fetches the batch at an offset, which is the edge's own or the one before. */
  void check(Edge edge, Leader leader, int partition, long offset) {
    boolean isIdle = !waiting.containsKey(leader.broker());
    Want want = new Want(partition, leader.epoch(), offset, Optional.empty()).upTo(1);
    Queue<Look> looks = waiting.computeIfAbsent(leader.broker(), broker -> new ArrayDeque<>());
    looks.add(new Look(edge, want));
    if (isIdle) {
      askNext(leader.broker(), looks);
    }
  }

  private void askNext(int broker, Queue<Look> looks) {
    looks.removeIf(look -> !look.edge().isWanted().getAsBoolean());
    Look look = looks.poll();
    if (look == null) {
      waiting.remove(broker);
      return;
    }
    log.fetch(
        new Connection(broker, CONNECTION),
        List.of(look.want()),
        answers -> {
          if (answers.values().stream()
              .anyMatch(fetched -> fetched.batches().stream().limit(1).anyMatch(look::refutes))) {
            look.edge().onFalse().run();
          }
          askNext(broker, looks);
        });
  }
}
