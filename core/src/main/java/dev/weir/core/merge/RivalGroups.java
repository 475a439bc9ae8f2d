package dev.weir.core.merge;

import dev.weir.core.sample.OffsetSpan;
import dev.weir.core.sample.Partial;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Set;
import java.util.TreeSet;

/**
 * Sorts a window's partials into groups, so that none clashes with a partial of another group. A
 * choice within one group then leaves all others alone. In a large cluster, nearly every partial is
 * a group by itself, and each rescue makes a small one.
 */
final class RivalGroups {

  /** The spans of one partition, and the place of each one's partial. */
  private record Seen(PartitionSpans spans, List<Integer> places) {}

  private final Set<Integer> lossy;
  private final List<Partial> all = new ArrayList<>();
  private final Map<Integer, Seen> byPartition = new HashMap<>();

  /** By the place of a partial that has a rival, the places of its whole group. */
  private final Map<Integer, NavigableSet<Integer>> groups = new HashMap<>();

  /** A place in each group that has grown since it was last taken. */
  private final NavigableSet<Integer> grown = new TreeSet<>();

  private long rivalSpans;

  /** See {@link DisjointPartials#DisjointPartials}. */
  RivalGroups(Set<Integer> lossy) {
    this.lossy = lossy;
  }

  /** Adds the next partial, and says whether it clashes with any earlier one. */
  boolean add(Partial partial) {
    int place = all.size();
    all.add(partial);
    for (OffsetSpan span : partial.spans()) {
      Seen seen =
          byPartition.computeIfAbsent(
              span.partition(),
              p -> new Seen(new PartitionSpans(!lossy.contains(p)), new ArrayList<>()));
      if (seen.spans().anyClashesWith(span)) {
        for (int i = 0; i < seen.places().size(); i++) {
          if (seen.places().get(i) != place && seen.spans().clash(seen.spans().all.get(i), span)) {
            join(groupOf(place), groupOf(seen.places().get(i)));
            grown.add(place);
          }
        }
      }
      seen.spans().add(span);
      seen.places().add(place);
    }
    return groups.containsKey(place);
  }

  private NavigableSet<Integer> groupOf(int place) {
    if (!groups.containsKey(place)) {
      groups.put(place, new TreeSet<>(Set.of(place)));
      rivalSpans += all.get(place).spans().size();
    }
    return groups.get(place);
  }

  private void join(NavigableSet<Integer> one, NavigableSet<Integer> other) {
    if (one.size() < other.size()) {
      join(other, one);
    } else if (!one.contains(other.first())) {
      one.addAll(other);
      other.forEach(place -> groups.put(place, one));
    }
  }

  /** How many spans the partials that have rivals have in all. */
  long rivalSpans() {
    return rivalSpans;
  }

  /** The groups that have grown since the last call, each in the order in which it was added. */
  List<List<Partial>> takeGrown() {
    List<List<Partial>> taken = new ArrayList<>();
    while (!grown.isEmpty()) {
      NavigableSet<Integer> group = groups.get(grown.first());
      group.forEach(grown::remove);
      taken.add(group.stream().map(all::get).toList());
    }
    return taken;
  }
}
