package dev.weir.gateway.store;

import java.util.Collection;
import java.util.NavigableSet;
import java.util.Optional;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.TreeSet;

/** Picks groups: each restricted position of a group must hold one of the allowed values. */
public final class GroupFilter {

  public static final GroupFilter ALL = new GroupFilter(new TreeMap<>());

  private final SortedMap<Integer, NavigableSet<String>> allowed;
  private final int hash;

  private GroupFilter(SortedMap<Integer, NavigableSet<String>> allowed) {
    this.allowed = allowed;
    this.hash = allowed.hashCode();
  }

  /** A filter that is never wider than this one. */
  public GroupFilter and(int position, Collection<String> values) {
    NavigableSet<String> both = new TreeSet<>(GroupKeyValues.VALUE_ORDER);
    both.addAll(values);
    allowedAt(position).ifPresent(both::retainAll);
    SortedMap<Integer, NavigableSet<String>> narrowed = new TreeMap<>(allowed);
    narrowed.put(position, both);
    return new GroupFilter(narrowed);
  }

  public Optional<NavigableSet<String>> allowedAt(int position) {
    return Optional.ofNullable(allowed.get(position));
  }

  int restrictedPositions() {
    return allowed.size();
  }

  /** The same restrictions, for groups that have only some of the positions. */
  GroupFilter project(int[] positions) {
    SortedMap<Integer, NavigableSet<String>> kept = new TreeMap<>();
    for (int i = 0; i < positions.length; i++) {
      if (allowed.containsKey(positions[i])) {
        kept.put(i, allowed.get(positions[i]));
      }
    }
    return new GroupFilter(kept);
  }

  boolean test(GroupKeyValues group) {
    for (var restriction : allowed.entrySet()) {
      if (!restriction.getValue().contains(group.value(restriction.getKey()))) {
        return false;
      }
    }
    return true;
  }

  @Override
  public boolean equals(Object other) {
    return other instanceof GroupFilter filter && allowed.equals(filter.allowed);
  }

  @Override
  public int hashCode() {
    return hash;
  }
}
