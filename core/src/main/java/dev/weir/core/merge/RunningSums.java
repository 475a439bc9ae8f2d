package dev.weir.core.merge;

import dev.weir.core.sample.Partial;
import java.util.List;
import java.util.Set;

/**
 * A window's sums, built as its partials arrive, so that only the last ones are left to add when it
 * closes. It takes each partial that fits beside those it has, which is nearly always what the
 * {@link Cover} will choose.
 */
final class RunningSums {

  private final long windowMs;
  private final WindowSums sums;
  private final Packing added = new Packing(Set.of());

  RunningSums(long windowMs, WindowSums empty) {
    this.windowMs = windowMs;
    sums = empty;
  }

  long windowMs() {
    return windowMs;
  }

  void offer(Partial partial) {
    if (added.add(partial)) {
      sums.add(partial);
    }
  }

  /** Whether all that it has added is among these partials. */
  boolean isPartOf(List<Partial> chosen) {
    return Set.copyOf(chosen).containsAll(sums.partials());
  }

  /** Adds the rest of them, and gives the sums. */
  WindowSums completedWith(List<Partial> chosen) {
    chosen.stream().filter(partial -> !added.has(partial)).forEach(sums::add);
    return sums;
  }
}
