package dev.weir.gateway.row;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.List;
import java.util.NavigableSet;
import java.util.Optional;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Picks groups: each restricted position of a group must hold one of the allowed values. */
public final class GroupFilter implements Comparable<GroupFilter> {

  public static final GroupFilter ALL = new GroupFilter(new TreeMap<>(), false);

  private final SortedMap<Integer, NavigableSet<String>> allowed;
  private final boolean hidesUnlisted;
  private final int hash;

  private GroupFilter(SortedMap<Integer, NavigableSet<String>> allowed, boolean hidesUnlisted) {
    this.allowed = allowed;
    this.hidesUnlisted = hidesUnlisted;
    this.hash = allowed.hashCode();
  }

  /** A filter that is never wider than this one. */
  public GroupFilter and(int position, Collection<String> values) {
    NavigableSet<String> both = new TreeSet<>(GroupKeyValues.VALUE_ORDER);
    both.addAll(values);
    allowedAt(position).ifPresent(both::retainAll);
    SortedMap<Integer, NavigableSet<String>> narrowed = new TreeMap<>(allowed);
    narrowed.put(position, both);
    return new GroupFilter(narrowed, hidesUnlisted);
  }

  /**
   * The same groups, for someone who may not know how much a breakdown leaves unlisted. That is
   * what the groups of others really had, so they are told only whether it is nothing.
   */
  public GroupFilter hidingUnlisted() {
    return new GroupFilter(allowed, true);
  }

  public boolean hidesUnlisted() {
    return hidesUnlisted;
  }

  /** A bound on what a breakdown leaves unlisted, as whoever has this filter may know it. */
  public double disclose(double unlisted) {
    return hidesUnlisted && unlisted != 0
        ? Math.copySign(Double.POSITIVE_INFINITY, unlisted)
        : unlisted;
  }

  /** The restrictions on the positions that pass a test, and no others. */
  public GroupFilter onlyAt(IntPredicate positions) {
    SortedMap<Integer, NavigableSet<String>> kept = new TreeMap<>(allowed);
    kept.keySet().removeIf(position -> !positions.test(position));
    return new GroupFilter(kept, hidesUnlisted);
  }

  /** Whether totals that keep some positions apart each have a single value at a position. */
  public boolean fixes(int position, int[] by) {
    return IntStream.of(by).anyMatch(kept -> kept == position)
        || allowedAt(position).filter(values -> values.size() == 1).isPresent();
  }

  public Optional<NavigableSet<String>> allowedAt(int position) {
    return Optional.ofNullable(allowed.get(position));
  }

  public Stream<String> values() {
    return allowed.values().stream().flatMap(Collection::stream);
  }

  public int restrictedPositions() {
    return allowed.size();
  }

  /** The same restrictions, for groups that have only some of the positions. */
  public GroupFilter project(int[] positions) {
    SortedMap<Integer, NavigableSet<String>> kept = new TreeMap<>();
    for (int i = 0; i < positions.length; i++) {
      if (allowed.containsKey(positions[i])) {
        kept.put(i, allowed.get(positions[i]));
      }
    }
    return new GroupFilter(kept, hidesUnlisted);
  }

  public boolean test(GroupKeyValues group) {
    for (var restriction : allowed.entrySet()) {
      if (!restriction.getValue().contains(group.value(restriction.getKey()))) {
        return false;
      }
    }
    return true;
  }

  /** Lets a map keep filters in a tree when callers choose values whose hash codes collide. */
  @Override
  public int compareTo(GroupFilter other) {
    return Arrays.compare(spelling(), other.spelling(), GroupKeyValues.VALUE_ORDER);
  }

  private String[] spelling() {
    List<String> words = new ArrayList<>(List.of(Boolean.toString(hidesUnlisted)));
    allowed.forEach(
        (position, values) -> {
          words.add(position + ":" + values.size());
          words.addAll(values);
        });
    return words.toArray(String[]::new);
  }

  @Override
  public boolean equals(Object other) {
    return other instanceof GroupFilter filter
        && allowed.equals(filter.allowed)
        && hidesUnlisted == filter.hidesUnlisted;
  }

  @Override
  public int hashCode() {
    return hash;
  }
}
