package dev.weir.core.recount;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;

/** Whose a bill's invalid events are, where they say. A few in all can be all that a group has. */
final class InvalidEventOwners {

  private static final int MOST_GROUPS = 10_000;
  private static final int NAMED_GROUPS = 5;

  private final Map<List<String>, Long> byGroup = new HashMap<>();
  private long selected;

  void addSelected(long events) {
    selected += events;
  }

  void add(List<String> group, long events) {
    if (byGroup.size() < MOST_GROUPS || byGroup.containsKey(group)) {
      byGroup.merge(group, events, Long::sum);
    }
  }

  void absorb(InvalidEventOwners other) {
    selected += other.selected;
    other.byGroup.forEach(this::add);
  }

  /** How many are known to pass the query's WHERE. */
  long selected() {
    return selected;
  }

  /** A space and a sentence that names the groups with most, or nothing if none is known. */
  String mostAffected() {
    if (byGroup.isEmpty()) {
      return "";
    }
    return byGroup.entrySet().stream()
        .sorted(Map.Entry.<List<String>, Long>comparingByValue().reversed())
        .limit(NAMED_GROUPS)
        .map(group -> "%d of %.100s".formatted(group.getValue(), group.getKey()))
        .collect(Collectors.joining(", ", " They include ", "."))
        .replaceAll("\\p{Cntrl}", "?");
  }
}
