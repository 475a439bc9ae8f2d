package dev.weir.core.failover;

import java.util.NavigableMap;
import java.util.OptionalLong;
import java.util.TreeMap;

/**
 * Decides which of one partition's unmarked results were on time. A commit marker's stamp cannot,
 * since a marker may wait for replicas or lie behind another writer's open transaction. So a writer
 * that has seen its result become readable appends a <i>receipt</i>. A result was on time if a
 * receipt for it comes before anything that the log stamped after its deadline.
 *
 * <p>That depends on the log alone, so all who read it agree, whenever they do. Results are named
 * by the offsets of their {@code window} records.
 */
public final class AwaitedReceipts {

  private final NavigableMap<Long, Long> dueMsOfUndecided = new TreeMap<>();
  private final NavigableMap<Long, Long> dueMsOfLate = new TreeMap<>();

  public void await(long offset, long dueMs) {
    dueMsOfUndecided.put(offset, dueMs);
  }

  /** Call with each batch's stamp, before its records are looked at. */
  public void logReached(long stampMs) {
    dueMsOfUndecided.forEach(
        (offset, dueMs) -> {
          if (dueMs < stampMs) {
            dueMsOfLate.put(offset, dueMs);
          }
        });
    dueMsOfUndecided.values().removeIf(dueMs -> dueMs < stampMs);
  }

  /** Takes a receipt. */
  public void wereReadableBefore(long offset) {
    dueMsOfUndecided.headMap(offset).clear();
  }

  public boolean isUndecided(long offset) {
    return dueMsOfUndecided.containsKey(offset);
  }

  public boolean isLate(long offset) {
    return dueMsOfLate.containsKey(offset);
  }

  /** The deadline of a result that is undecided or late. */
  public OptionalLong dueMs(long offset) {
    Long dueMs = dueMsOfUndecided.getOrDefault(offset, dueMsOfLate.get(offset));
    return dueMs == null ? OptionalLong.empty() : OptionalLong.of(dueMs);
  }

  public void forgetBefore(long offset) {
    dueMsOfUndecided.headMap(offset).clear();
    dueMsOfLate.headMap(offset).clear();
  }
}
