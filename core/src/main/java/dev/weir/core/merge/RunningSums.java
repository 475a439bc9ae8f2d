package dev.weir.core.merge;

import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/**
 * A window's sums, built a partition at a time as each closes. Adding them up can take a tenth of a
 * second or more, which is better spent waiting for the slowest reader than after it.
 */
final class RunningSums {

  private final long windowMs;
  private final WindowSums sums;
  private final Map<Integer, Tiling> added = new LinkedHashMap<>();

  RunningSums(long windowMs, WindowSums empty) {
    this.windowMs = windowMs;
    sums = empty;
  }

  long windowMs() {
    return windowMs;
  }

  /** Does nothing if it has the partition already. */
  void add(int partition, Tiling tiling) {
    if (added.putIfAbsent(partition, tiling) == null) {
      sums.add(tiling);
    }
  }

  /** Whether all that it has added is still among these tilings, which are by partition. */
  boolean isPartOf(List<Tiling> tilings) {
    return added.entrySet().stream().allMatch(e -> e.getValue().equals(tilings.get(e.getKey())));
  }

  WindowSums sums() {
    return sums;
  }

  /** In the order in which they were added, so that replay rounds the same way. */
  List<Decision.Used> used() {
    return added.entrySet().stream().map(e -> Decision.Used.of(e.getKey(), e.getValue())).toList();
  }
}
