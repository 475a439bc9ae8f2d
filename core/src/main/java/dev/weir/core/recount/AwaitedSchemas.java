package dev.weir.core.recount;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.NavigableSet;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Predicate;

/**
 * The {@link SchemaMiss}es that are still to be made good, in bounded memory. One thread owns an
 * instance.
 */
public final class AwaitedSchemas {

  /**
   * By default an older window's input and decisions are about to go, so it cannot be read again.
   */
  private static final long KEPT_MS = 6 * 24 * 3_600_000L;

  private static final int MOST = 100_000;

  /** No window is cut to fewer to make room, so that a flood in one costs no other its own. */
  private static final int FEW = 16;

  private static final Comparator<SchemaMiss> LIKELIEST_FIRST =
      Comparator.comparing(SchemaMiss::kind).thenComparingInt(SchemaMiss::id);

  private final NavigableMap<Long, NavigableSet<SchemaMiss>> byWindow = new TreeMap<>();
  private final NavigableSet<Long> crowdedWindows = new TreeSet<>();
  private int size;

  /** The keys of those that it has let go of, and that the ledger still has. */
  private final Set<String> spentKeys = new HashSet<>();

  public void add(SchemaMiss miss) {
    NavigableSet<SchemaMiss> ofWindow =
        byWindow.computeIfAbsent(miss.windowMs(), any -> new TreeSet<>(LIKELIEST_FIRST));
    size += ofWindow.add(miss) ? 1 : 0;
    spentKeys.remove(miss.key());
    if (ofWindow.size() > FEW) {
      crowdedWindows.add(miss.windowMs());
    }
    if (size > MOST) {
      drop(
          byWindow
              .get(crowdedWindows.isEmpty() ? byWindow.firstKey() : crowdedWindows.first())
              .last());
    }
  }

  private void drop(SchemaMiss miss) {
    NavigableSet<SchemaMiss> ofWindow = byWindow.get(miss.windowMs());
    ofWindow.remove(miss);
    size--;
    if (ofWindow.size() <= FEW) {
      crowdedWindows.remove(miss.windowMs());
    }
    if (ofWindow.isEmpty()) {
      byWindow.remove(miss.windowMs());
    }
    spentKeys.add(miss.key());
  }

  /** Oldest first, less those that have grown too old. */
  public List<SchemaMiss> at(long nowMs) {
    allOf(byWindow.headMap(nowMs - KEPT_MS)).forEach(this::drop);
    return allOf(byWindow);
  }

  private static List<SchemaMiss> allOf(Map<Long, NavigableSet<SchemaMiss>> windows) {
    return windows.values().stream().flatMap(Set::stream).toList();
  }

  /** Lets go of some of a window's, since it will be read again or need not be. */
  public void settle(long windowMs, Predicate<SchemaMiss> isSettled) {
    allOf(byWindow.subMap(windowMs, windowMs + 1)).stream().filter(isSettled).forEach(this::drop);
  }

  /** The keys to delete from the ledger. Each is given once. */
  public List<String> takeSpentKeys() {
    List<String> keys = new ArrayList<>(spentKeys);
    spentKeys.clear();
    return keys;
  }
}
