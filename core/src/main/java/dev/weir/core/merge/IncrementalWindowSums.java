package dev.weir.core.merge;

import dev.weir.core.job.CompiledJob;
import dev.weir.core.sample.Partial;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Supplier;

/**
 * The live window's sums, built as its partials arrive, so that only the last ones are left to add
 * when it closes. It takes each partial that fits beside those it has, which is nearly always what
 * the {@link PartialSelection} will choose.
 *
 * <p>It holds one window at a time, so that a backlog takes no more memory than its partials.
 */
final class IncrementalWindowSums {

  private final CompiledJob compiled;
  private final StratumToGroupCache groupCache;
  private int room;
  private long windowMs;
  private int offered;
  private int lastTailStrata;
  private int partialsAddedInVain;
  private DisjointPartials added;

  /** Null if it holds no window. */
  private WindowSums sums;

  private Optional<WindowStrata> spare = Optional.empty();

  IncrementalWindowSums(CompiledJob compiled, int room) {
    this.compiled = compiled;
    this.room = room;
    groupCache = new StratumToGroupCache(compiled, room);
  }

  /**
   * Changes the room of windows. The one that it holds is added again only if it does not suit the
   * new room, since shards move when nodes fail, and CPU is then short.
   */
  void resize(int newRoom) {
    spare = newRoom < room ? Optional.empty() : spare;
    room = newRoom;
    groupCache.resize(newRoom);
  }

  private void dropUnlessSuited() {
    if (sums != null && !sums.table().suits(room)) {
      sums = null;
    }
  }

  WindowSums emptySums() {
    return emptySums(room);
  }

  private WindowSums emptySums(int itsRoom) {
    var table = new WindowStrata(compiled, groupCache, itsRoom, Optional.empty(), spare);
    spare = Optional.empty();
    return new WindowSums(compiled, table);
  }

  /** Takes back the sums of a window that is published. The next window reuses their columns. */
  void release(WindowSums published) {
    groupCache.forgetAllBut(published.table().head());
    keepAsSpare(published.table());
  }

  private void keepAsSpare(WindowStrata table) {
    spare = Optional.of(table).filter(its -> its.hasTail() && its.room.units() <= room);
  }

  /** The sums of some partials, in less than the usual room. */
  WindowSums squeezed(List<Partial> chosen, int lessRoom) {
    WindowSums all = emptySums(lessRoom);
    chosen.forEach(all::add);
    return all;
  }

  /** Takes a window's partials so far. Readers begin the next window while this one still waits. */
  void offer(long ofWindowMs, List<Partial> partials) {
    dropUnlessSuited();
    if (sums == null || ofWindowMs > windowMs + compiled.job().windowLengthMs()) {
      windowMs = ofWindowMs;
      offered = 0;
      added = new DisjointPartials(Set.of());
      sums = emptySums();
    }
    for (; ofWindowMs == windowMs && offered < partials.size(); offered++) {
      if (added.add(partials.get(offered))) {
        sums.add(partials.get(offered));
      }
    }
    sums.table().groupTail();
  }

  /** Whether there is any point in an {@link #offer} of a window's partials so far. */
  boolean lacksAnyOf(long ofWindowMs, List<Partial> partials) {
    return partials.size() > (holds(ofWindowMs) ? offered : 0);
  }

  /** How many strata the tail of the live window has so far, or that of the last had, if more. */
  int tailStrata() {
    return Math.max(lastTailStrata, sums == null ? 0 : sums.table().tailStrata());
  }

  /** How many partials {@link #take} has had to add again, or to leave out, since the last call. */
  int takeAddedInVain() {
    int count = partialsAddedInVain;
    partialsAddedInVain = 0;
    return count;
  }

  /** Whether {@link #take} would carry on from what has been added. */
  boolean carriesOn(long ofWindowMs, List<Partial> chosen) {
    return holds(ofWindowMs)
        && sums.table().suits(room)
        && Set.copyOf(chosen).containsAll(sums.partials());
  }

  void forget(long ofWindowMs) {
    if (holds(ofWindowMs)) {
      lastTailStrata = tailStrata();
      keepAsSpare(sums.table());
      sums = null;
    }
  }

  boolean holds(long ofWindowMs) {
    return sums != null && ofWindowMs == windowMs;
  }

  /**
   * The sums of the chosen partials. They are added up afresh if one that was added earlier was not
   * chosen.
   */
  WindowSums take(long ofWindowMs, List<Partial> chosen) {
    return takeLater(ofWindowMs, chosen).get();
  }

  /** The same, but what is left to add waits until the sums are asked for, which is done once. */
  Supplier<WindowSums> takeLater(long ofWindowMs, List<Partial> chosen) {
    boolean carriesOn = carriesOn(ofWindowMs, chosen);
    if (!carriesOn) {
      partialsAddedInVain += holds(ofWindowMs) ? sums.partials().size() : 0;
      forget(ofWindowMs);
    }
    WindowSums all = carriesOn ? sums : emptySums();
    sums = carriesOn ? null : sums;
    List<Partial> left =
        chosen.stream().filter(partial -> !carriesOn || !added.has(partial)).toList();
    lastTailStrata = all.table().tailStrata();
    return () -> {
      left.forEach(all::add);
      lastTailStrata = all.table().tailStrata();
      return all;
    };
  }
}
