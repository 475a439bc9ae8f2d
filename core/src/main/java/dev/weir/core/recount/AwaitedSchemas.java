package dev.weir.core.recount;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.NavigableSet;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Predicate;

/**
 * The {@link SchemaMiss}es that are still to be made good, in bounded memory. One thread owns an
 * instance.
 */
public final class AwaitedSchemas {

  /** By default an older window's input is about to go, and it is in no gateway's totals. */
  private static final long KEPT_MS = 6 * 24 * 3_600_000L;

  private static final int MOST = 100_000;

  private final NavigableSet<SchemaMiss> awaited =
      new TreeSet<>(Comparator.comparingLong(SchemaMiss::windowMs).thenComparing(SchemaMiss::id));

  /** The keys of those that it has let go of, and that the ledger still has. */
  private final Set<String> spentKeys = new HashSet<>();

  public void add(SchemaMiss miss) {
    awaited.add(miss);
    spentKeys.remove(miss.key());
    NavigableSet<SchemaMiss> ofWindow = ofWindow(miss.windowMs());
    if (ofWindow.size() > SchemaMiss.MOST_IN_A_WINDOW) {
      drop(ofWindow.last());
    } else if (awaited.size() > MOST) {
      drop(awaited.first());
    }
  }

  private NavigableSet<SchemaMiss> ofWindow(long windowMs) {
    return awaited.subSet(
        new SchemaMiss(windowMs, 0), true, new SchemaMiss(windowMs, Integer.MAX_VALUE), true);
  }

  private void drop(SchemaMiss miss) {
    awaited.remove(miss);
    spentKeys.add(miss.key());
  }

  /** Oldest first, less those that have grown too old. */
  public List<SchemaMiss> at(long nowMs) {
    List.copyOf(awaited.headSet(new SchemaMiss(nowMs - KEPT_MS, 0))).forEach(this::drop);
    return List.copyOf(awaited);
  }

  /** Lets go of some of a window's, since it will be read again. */
  public void settle(long windowMs, Predicate<SchemaMiss> hasCome) {
    ofWindow(windowMs).stream().filter(hasCome).toList().forEach(this::drop);
  }

  /** The keys to delete from the ledger. Each is given once. */
  public List<String> takeSpentKeys() {
    List<String> keys = new ArrayList<>(spentKeys);
    spentKeys.clear();
    return keys;
  }
}
