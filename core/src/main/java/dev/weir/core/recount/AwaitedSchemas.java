package dev.weir.core.recount;

import dev.weir.core.recount.SchemaMiss.Kind;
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
import java.util.function.Consumer;
import java.util.function.Predicate;

/**
 * The {@link SchemaMiss}es that are still to be made good, in bounded memory. One thread owns an
 * instance.
 */
public final class AwaitedSchemas {

  /**
   * By default an older window's input and decisions are about to go, so it cannot be read again.
   */
  public static final long KEPT_MS = 6 * 24 * 3_600_000L;

  private static final int MOST = 100_000;

  private static final Comparator<SchemaMiss> LIKELIEST_FIRST =
      Comparator.comparing(SchemaMiss::kind).thenComparingInt(SchemaMiss::id);

  private final NavigableMap<Long, NavigableSet<SchemaMiss>> byWindow = new TreeMap<>();

  /** Room is made in the first, so that a flood in one window costs no other its own. */
  private final NavigableSet<Long> fullestFirst =
      new TreeSet<>(Comparator.comparingInt((Long ms) -> -countIn(ms)).thenComparingLong(ms -> ms));

  private int size;

  /** The keys of those that it has let go of, and that the ledger still has. */
  private final Set<String> spentKeys = new HashSet<>();

  /** Those that it has put in the place of others, and that the ledger lacks. */
  private final Set<SchemaMiss> unsaved = new HashSet<>();

  public void add(SchemaMiss miss) {
    put(miss);
    if (size > MOST) {
      makeRoomIn(byWindow.get(fullestFirst.first()));
    }
  }

  private void makeRoomIn(NavigableSet<SchemaMiss> ofWindow) {
    SchemaMiss last = ofWindow.last();
    SchemaMiss previous = ofWindow.lower(last);
    drop(last);
    if (previous != null && previous.kind().compareTo(Kind.UNKNOWN) >= 0) {
      drop(previous);
      var both =
          new SchemaMiss(last.windowMs(), Math.min(previous.id(), last.id()), Kind.UNKNOWN_FROM);
      put(both);
      unsaved.add(both);
    }
  }

  private void put(SchemaMiss miss) {
    change(miss.windowMs(), ofWindow -> ofWindow.add(miss));
    spentKeys.remove(miss.key());
  }

  private void drop(SchemaMiss miss) {
    change(miss.windowMs(), ofWindow -> ofWindow.remove(miss));
    if (!unsaved.remove(miss)) {
      spentKeys.add(miss.key());
    }
  }

  private void change(long windowMs, Consumer<Set<SchemaMiss>> edit) {
    fullestFirst.remove(windowMs);
    size -= countIn(windowMs);
    edit.accept(byWindow.computeIfAbsent(windowMs, any -> new TreeSet<>(LIKELIEST_FIRST)));
    size += countIn(windowMs);
    if (countIn(windowMs) == 0) {
      byWindow.remove(windowMs);
    } else {
      fullestFirst.add(windowMs);
    }
  }

  private int countIn(long windowMs) {
    return in(windowMs).size();
  }

  /** Oldest first, less those that have grown too old. */
  public List<SchemaMiss> at(long nowMs) {
    allOf(byWindow.headMap(nowMs - KEPT_MS)).forEach(this::drop);
    return allOf(byWindow);
  }

  public Set<SchemaMiss> in(long windowMs) {
    return byWindow.containsKey(windowMs) ? byWindow.get(windowMs) : Set.of();
  }

  /** Those of one window that no operator has accepted. */
  public Set<SchemaMiss> unacceptedIn(long windowMs) {
    Set<SchemaMiss> all = in(windowMs);
    return all.contains(SchemaMiss.accepted(windowMs)) ? Set.of() : all;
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

  /** Those to write to the ledger along with that. Each is given once. */
  public List<SchemaMiss> takeUnsaved() {
    List<SchemaMiss> misses = new ArrayList<>(unsaved);
    unsaved.clear();
    return misses;
  }
}
